package hearthcast.publisher.live;

import hearthcast.origin.format.Containers;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.PlaylistReader;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Dates the segments of an encoder that does not. hls.js places a playlist of sound by its dates, or by a segment that it has had
 * before, and with neither it stops for good. The dates need not be true, but all playlists have to agree on them. Thread-safe.
 */
public final class LiveDates {
    /** Renditions that seem further apart than so many segments have numbers or clocks of their own. */
    private static final int APART = 3;

    /** A number or timestamp of the encoder's, and its date. */
    private record Mark(long at, Instant date) {}

    private final InstantSource calendar;
    /** The last timestamp, by the count of discontinuities before it. */
    private final NavigableMap<Long, Mark> stamps = new TreeMap<>();
    /** Where the last playlist ended that began a run. */
    private @Nullable Mark edge;

    LiveDates(InstantSource calendar) {
        this.calendar = calendar;
    }

    /** Not rounded to milliseconds, whose sum would part sound and pictures by 0.6 s an hour. */
    public static Duration lengthOf(Item segment) {
        double seconds = segment.described() == null
                ? 0
                : PlaylistReader.number(segment.described().value());
        return Duration.ofNanos(Math.round(seconds * 1e9));
    }

    /** For the segment of this number, with which a run begins. The playlist's last has only just been made. */
    public synchronized Instant begin(Playlist source, long number) {
        List<Duration> rest = source.items().stream()
                .filter(item -> item.line().isUri())
                .skip(number - source.number("EXT-X-MEDIA-SEQUENCE"))
                .map(LiveDates::lengthOf)
                .toList();
        long until = number + rest.size();
        Instant end = calendar.instant();
        if (edge != null && Math.abs(until - edge.at) <= APART) {
            end = ifNear(edge.date.plus(rest.getLast().multipliedBy(until - edge.at)), end, rest.getLast());
        }
        edge = new Mark(until, end);
        return end.minus(rest.stream().reduce(Duration.ZERO, Duration::plus));
    }

    /** Corrects a date that has been added up from durations by the segment's timestamp. */
    public synchronized Instant byTimestamp(Instant added, long discontinuities, long timestampMs, Duration length) {
        Mark last = stamps.get(discontinuities);
        Instant date = last == null
                ? added
                : ifNear(last.date.plusMillis(Containers.sinceMs(last.at, timestampMs)), added, length);
        stamps.put(discontinuities, new Mark(timestampMs, date));
        stamps.headMap(discontinuities - APART).clear();
        return date;
    }

    private static Instant ifNear(Instant shared, Instant own, Duration length) {
        return Duration.between(shared, own).abs().compareTo(length.multipliedBy(APART)) <= 0 ? shared : own;
    }
}
