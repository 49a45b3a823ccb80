package hearthcast.publisher.hls;

import hearthcast.publisher.read.Rendition.Segment;
import java.time.InstantSource;
import java.util.List;

/**
 * When an encoder made the segments of one playlist, by the publisher's calendar. A segment may be taken long after that, and the
 * time since is what a successor owes from another encoder. See journal/pages.md.
 */
final class EncoderTime {
    private final InstantSource calendar;

    /** Of the newest segment that was listed, or else adopted. */
    private long madeMs;

    /** When the playlist could last be read. */
    private long lookedMs;

    private long missedMs;
    private boolean hasListed;

    EncoderTime(InstantSource calendar) {
        this.calendar = calendar;
    }

    /** @param missed zero if players are to go on at the edge */
    void adopt(long missed, long atMs) {
        missedMs = missed;
        madeMs = atMs - missed;
    }

    /** Call after {@link #onListed}. */
    void onLooked() {
        lookedMs = calendar.millis();
    }

    /** @param fresh those that follow the newest so far without a break, as far as that is known */
    void onListed(List<Segment> fresh, boolean follows) {
        long nowMs = calendar.millis();
        long freshMs = durationMs(fresh);
        if (missedMs > 0) {
            // Another encoder's edge has moved on since the adoption.
            missedMs = hasListed ? missedMs + freshMs : Math.max(missedMs, nowMs - madeMs);
        }
        boolean sawThemCome =
                !fresh.isEmpty() && nowMs - lookedMs <= fresh.getLast().durationMs();
        madeMs = follows && !sawThemCome ? Math.min(nowMs, madeMs + freshMs) : nowMs;
        hasListed = true;
    }

    /** How much of the newest listing comes after the adopted index. */
    long missedMs() {
        return missedMs;
    }

    /** Of the segment before these, which are the last that are listed. */
    long madeMs(List<Segment> later) {
        return madeMs - durationMs(later);
    }

    private static long durationMs(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::durationMs).sum();
    }
}
