package hearthcast.publisher.live;

import hearthcast.client.index.TitleIndex;
import hearthcast.common.process.Ambient;
import java.time.Duration;
import java.time.InstantSource;

/**
 * Takes a programme's numbers beyond any that another publisher can have given players out of this one's sight. A number may
 * not go back or name a second segment (RFC 8216, 6.2.1), and hls.js stops for good at one that does. The past moves along, under a
 * new {@linkplain TitleIndex#START_NOTE start}. Thread-safe.
 *
 * <p>The other may go on for as long as a cut lasts, so the leap is long. That costs players no more than a short one: see
 * journal/live-programmes.md.
 */
public final class Leap {
    /** More than a day of one-second segments. */
    private static final int SEGMENTS = 100_000;

    /** Discontinuities or periods: more than a day of advertisements. */
    private static final int BREAKS = 1_000;

    /** It is as long again for each such time since the last known index. Segments of half a second use 86,400 numbers in it. */
    private static final Duration COVERS = Duration.ofHours(12);

    private final InstantSource calendar;
    /** By that calendar. */
    private final long writtenMs;

    private final long numbers;
    private final int breaks;
    private final boolean isWindowLost;
    private final boolean isBlind;
    private final String start = newStart();

    /** @param from the last index that is known, which may come from a disk of any age */
    public Leap(InstantSource calendar, TitleIndex from, long ageMs, boolean isWindowLost) {
        this(calendar, from, ageMs, isWindowLost, true);
    }

    /** For a publisher that wrote that index itself, and none after it. */
    public static Leap fromOwn(InstantSource calendar, TitleIndex last, long ageMs, boolean isWindowLost) {
        return new Leap(calendar, last, ageMs, isWindowLost, false);
    }

    private Leap(InstantSource calendar, TitleIndex from, long ageMs, boolean isWindowLost, boolean isBlind) {
        this.isBlind = isBlind;
        int lengths = 1 + (int) (ageMs / COVERS.toMillis());
        this.calendar = calendar;
        this.writtenMs = calendar.millis() - ageMs;
        this.numbers = (long) lengths * SEGMENTS + most(from, "#EXTINF");
        this.breaks = lengths * BREAKS + most(from, "#EXT-X-DISCONTINUITY");
        this.isWindowLost = isWindowLost;
    }

    /** An id that no other publisher can have given players. */
    public static String newStart() {
        return Long.toString(Ambient.here().draw(1, Integer.MAX_VALUE));
    }

    /** How much of the programme may have been on air since the last index that is known. */
    public long hiddenMs() {
        return calendar.millis() - writtenMs;
    }

    public String start() {
        return start;
    }

    /** How many segments' numbers it skips. */
    public long numbers() {
        return numbers;
    }

    /** How many discontinuities or period ids it skips. */
    public int breaks() {
        return breaks;
    }

    /** Whether players may have had later indexes than the one that it is from. */
    public boolean isBlind() {
        return isBlind;
    }

    /** Whether the origins have lost what was listed before it. */
    public boolean isWindowLost() {
        return isWindowLost;
    }

    /** The leap is longer by as many as one playlist has, so that even its oldest segment is beyond. */
    private static int most(TitleIndex index, String tag) {
        return index.playlists().values().stream()
                .mapToInt(text -> (int) text.lines()
                        .filter(line -> line.strip().equals(tag) || line.startsWith(tag + ":"))
                        .count())
                .max()
                .orElse(0);
    }
}
