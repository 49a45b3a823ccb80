package hearthcast.hls.gateway;

import hearthcast.client.Fetched;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.gateway.HandOver;
import hearthcast.hls.Layout;
import hearthcast.hls.Piece;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How one edition's segments are asked for, and how fast they go to the player. Thread-safe; calls block. */
final class Playback {
    private static final Duration LEAST_ATTEMPT = Duration.ofSeconds(4);

    /** A player that changes rung may repeat or pass a segment or two. Anything further is a seek. */
    private static final int MOST_STEP = 2;

    private static final Duration SHORT_BUFFER = Duration.ofSeconds(20);

    /** One segment may use one part in this many of what a buffer has beyond two segments. */
    private static final int SPARE_PARTS = 4;

    /** For a player still on the top rung. Advice flickers, and one fast segment undoes what three slow ones taught it. */
    private static final Duration WARNING_LASTS = Duration.ofSeconds(8);

    private final int id;
    private final SegmentFetcher fetcher;
    private final Segments segments;

    /** Where the player is on each ladder, by its top track. */
    private final Map<Integer, Position> positions = new ConcurrentHashMap<>();

    private volatile @Nullable Warning warning;

    private record Warning(int top, int advised, long atNs) {}

    /** @param bufferNs what the player had to play at {@code askedNs}, with this segment, had it never paused */
    private record Position(int sequence, long askedNs, long bufferNs) {}

    /** @param isAwaited whether a person is waiting for it, at the start or after a seek */
    record Verified(Fetched fetched, boolean isAwaited) {}

    /** @param isShort whether a lower rung than the top is advised */
    record Pace(Duration time, boolean isShort) {
        static final Pace NONE = new Pace(Duration.ZERO, false);
    }

    Playback(int id, SegmentFetcher fetcher, Segments segments) {
        this.id = id;
        this.fetcher = fetcher;
        this.segments = segments;
    }

    long key(Piece piece) {
        return piece.key(id);
    }

    Verified fetch(Piece piece, Patience patience, Memory.Share room) throws Unavailable, InterruptedException {
        long segment = key(piece);
        byte[] inline = piece.inline();
        if (inline != null) {
            return new Verified(new Fetched(segment, inline, Fetched.From.CACHE), true);
        }
        Title title = fetcher.catalog().title(id);
        Track track = title == null ? null : title.track(piece.track());
        if (title == null
                || track == null
                || piece.track() < Layout.FIRST_MEDIA_TRACK
                || piece.track() == Layout.KEY_TRACK) {
            return new Verified(segments.fetch(segment, LEAST_ATTEMPT, patience.left(), true, room), true);
        }
        boolean isAwaited = moveTo(title.top(piece.track()), piece.sequence(), track.segmentMs());
        Duration attempt = Duration.ofMillis(Math.max(LEAST_ATTEMPT.toMillis(), track.segmentMs()));
        return new Verified(segments.fetch(segment, attempt, patience.left(), isAwaited, room), isAwaited);
    }

    /**
     * How long after the request these bytes of the piece should have been handed over, for the player to take the rung
     * that supply can sustain. The viewer is not asked to prepare that rung: a real player takes several segments to
     * follow, and reading ahead is of most use on the rung that it is really on.
     */
    Pace pace(Piece piece, int bytes, boolean isBrowser) throws InterruptedException {
        Title title = fetcher.catalog().title(id);
        int track = piece.track();
        int top = title == null || track >= title.tracks().size() ? Track.NONE : title.top(track);
        if (title == null || top == Track.NONE || title.rungsBelow(top) == 0) {
            return Pace.NONE;
        }
        int advised = Segments.await(fetcher.outlook(SegmentKey.of(id, top, piece.sequence() + 1)));
        Warning last = warning;
        if (advised != top) {
            segments.onShortage();
            warning = new Warning(top, advised, System.nanoTime());
        } else if (track == top
                && last != null
                && last.top == top
                && System.nanoTime() - last.atNs < WARNING_LASTS.toNanos()) {
            advised = last.advised;
        }
        Position position = positions.get(top);
        long bufferUs = position == null ? 0 : TimeUnit.NANOSECONDS.toMicros(position.bufferNs);
        boolean isBufferShort = bufferUs < TimeUnit.MICROSECONDS.convert(SHORT_BUFFER);
        // Top segments are in hand and cost no supply, so a short buffer is kept for the rungs on the way down.
        long spareUs = !isBrowser || (isBufferShort && track == top)
                ? 0
                : Math.max(0, bufferUs - 2_000L * title.tracks().get(track).segmentMs()) / SPARE_PARTS;
        long wholeUs = HandOver.delayUs(title, track, advised, piece.length(), Integer.MAX_VALUE, spareUs);
        if (isBrowser && isBufferShort) {
            wholeUs = Math.max(wholeUs, HandOver.briskUs(title.tracks().get(top).kbps(), piece.length()));
        }
        return new Pace(
                Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(wholeUs * bytes / piece.length())), advised != top);
    }

    /** Returns whether that is a start or a seek. */
    private boolean moveTo(int ladder, int sequence, int segmentMs) {
        long nowNs = System.nanoTime();
        Position before = positions.get(ladder);
        long segmentNs = TimeUnit.MILLISECONDS.toNanos(segmentMs);
        if (before == null || Math.abs((long) sequence - before.sequence) > MOST_STEP) {
            positions.put(ladder, new Position(sequence, nowNs, segmentNs));
            return true;
        }
        long bufferNs =
                Math.max(0, before.bufferNs - (nowNs - before.askedNs)) + (sequence - before.sequence) * segmentNs;
        positions.put(ladder, new Position(sequence, nowNs, bufferNs));
        return false;
    }
}
