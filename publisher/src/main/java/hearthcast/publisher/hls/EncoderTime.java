package hearthcast.publisher.hls;

import hearthcast.publisher.live.Leap;
import hearthcast.publisher.read.Rendition.Segment;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** How much of the newest listing comes after the adopted index. */
    private long missedMs;

    private boolean goesToEdge = true;

    /** Whether {@link #madeMs} was known for the first listing. Otherwise that may have been a segment old. */
    private boolean isExact;

    private boolean hasListed;

    EncoderTime(InstantSource calendar) {
        this.calendar = calendar;
    }

    /** @param missed zero if players are to go on at the edge */
    void adopt(long missed, long atMs) {
        missedMs = missed;
        goesToEdge = missed == 0;
        madeMs = atMs - missed;
    }

    /** Call after {@link #onListed}. */
    void onLooked() {
        lookedMs = calendar.millis();
    }

    /**
     * @param fresh those that follow the newest so far without a break, as far as that is known
     * @param writtenMs the playlist's date if it is a file on this machine, and otherwise 0
     */
    void onListed(List<Segment> fresh, boolean follows, long writtenMs, boolean isEnded) {
        long nowMs = calendar.millis();
        long freshMs = durationMs(fresh);
        long lastMs = fresh.isEmpty() ? 0 : fresh.getLast().durationMs();
        long stillMs = 0;
        if (!hasListed) {
            // A file system may have a calendar of its own, so its date has to fit.
            long mostMs = lastMs * 3 / 2 + (isEnded && !goesToEdge ? nowMs - madeMs : 0);
            isExact = writtenMs <= nowMs && nowMs - writtenMs <= mostMs;
            stillMs = isExact ? nowMs - writtenMs : 0;
        }
        // Another encoder's edge has moved on since the adoption.
        missedMs = hasListed ? missedMs + freshMs : Math.max(missedMs, nowMs - madeMs) - stillMs;
        boolean sawThemCome = !fresh.isEmpty() && nowMs - lookedMs <= lastMs;
        madeMs = follows && !sawThemCome ? Math.min(nowMs - stillMs, madeMs + freshMs) : nowMs - stillMs;
        hasListed = true;
    }

    /**
     * The place of the first of these that came after the adopted index. Players have seen the older ones, as another encoder's pictures.
     *
     * @param mostMs how far back players may be sent
     */
    int firstMissed(List<Segment> listed, @Nullable Leap leap, long mostMs) {
        int segmentMs = listed.getLast().durationMs();
        long leftMs = leap != null ? leap.hiddenMs() : goesToEdge ? 0 : Math.min(missedMs, mostMs);
        if (isExact && (leap != null || !goesToEdge)) {
            // In doubt, a moment is rather repeated than left out.
            leftMs += segmentMs * 3L / 4 - (leap == null ? 0 : calendar.millis() - madeMs);
        } else {
            leftMs = Math.max(segmentMs, leftMs + (leap == null ? 0 : segmentMs - 1));
        }
        int at = listed.size();
        while (at > 0 && leftMs >= listed.get(at - 1).durationMs()) {
            leftMs -= listed.get(--at).durationMs();
        }
        return at;
    }

    /** Of the segment before these, which are the last that are listed. */
    long madeMs(List<Segment> later) {
        return madeMs - durationMs(later);
    }

    private static long durationMs(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::durationMs).sum();
    }
}
