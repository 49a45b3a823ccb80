package hearthcast.server.publish;

import hearthcast.client.hls.TitleIndex;
import java.time.Duration;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * Takes a programme's numbers beyond any that another publisher can have given players out of this one's sight. A number may
 * not go back or name a second segment (RFC 8216, 6.2.1), and hls.js stops for good at one that does. Thread-safe.
 *
 * <p>The other may go on for as long as a cut lasts, so the leap is long. That costs players no more than a short one: see
 * journal/live-programmes.md.
 */
final class Leap {

    /** More than a day of one-second segments. */
    private static final int SEGMENTS = 100_000;

    /** Discontinuities or periods: more than a day of advertisements. */
    private static final int BREAKS = 1_000;

    /** It is as long again for each such time since the last known index. Segments of half a second use 86,400 numbers in it. */
    private static final Duration COVERS = Duration.ofHours(12);

    /** An index or an encoder may catch one rendition this many segments ahead of another. */
    private static final int APART = 2;

    /** A playlist's first segment after the leap. {@code number} is the encoder's. */
    record Landing(long number, long sequence, long discontinuities) {}

    private final int lengths;
    private final boolean isWindowLost;
    private @Nullable Landing first;

    /** @param from the last index that is known, which may come from a disk of any age */
    Leap(InstantSource calendar, TitleIndex from, boolean isWindowLost) {
        this.lengths = 1 + (int) (Math.max(0, ageMs(from, calendar)) / COVERS.toMillis());
        this.isWindowLost = isWindowLost;
    }

    /** A publisher of 0.4.0 does not date its indexes. */
    static long ageMs(TitleIndex index, InstantSource calendar) {
        return index.writtenMs() == 0 ? 0 : calendar.millis() - index.writtenMs();
    }

    /** How many discontinuities or period ids it skips. */
    int breaks() {
        return lengths * BREAKS;
    }

    /** Whether the origins have lost what was listed before it. */
    boolean isWindowLost() {
        return isWindowLost;
    }

    /** Playlists that were numbered alike land alike, so that players can still switch between them. */
    synchronized Landing land(long lastSequence, long lastDiscontinuities, long number) {
        Landing own = new Landing(number, lastSequence + (long) lengths * SEGMENTS, lastDiscontinuities + breaks());
        first = first == null ? own : first;
        long ahead = number - first.number;
        return Math.abs(ahead) > APART || Math.abs(own.sequence - first.sequence) > APART
                ? own
                : new Landing(number, first.sequence + ahead, first.discontinuities);
    }
}
