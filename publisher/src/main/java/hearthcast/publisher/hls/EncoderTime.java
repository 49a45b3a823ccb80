package hearthcast.publisher.hls;

import hearthcast.publisher.live.Adoption;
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

    /** Whether only its file's date tells. One that was seen to come is new in any case, and one without a date may be. */
    private boolean isExact;

    /** Of the newest segment that was adopted. */
    private long adoptedMs;

    /** When the playlist could last be read. */
    private long lookedMs;

    private boolean leaps;

    EncoderTime(InstantSource calendar) {
        this.calendar = calendar;
    }

    void adopt(Adoption from) {
        Leap leap = from.leap();
        leaps = leap != null;
        adoptedMs = leap != null ? calendar.millis() - leap.hiddenMs() : from.atMs() - from.missedMs();
        madeMs = adoptedMs;
    }

    /** Call after {@link #onNews}. */
    void onLooked() {
        lookedMs = calendar.millis();
    }

    /**
     * The playlist ends on another segment than before.
     *
     * @param fresh those that follow the newest so far without a break, or null if that is not known
     * @param writtenMs the date of the newest if it is a file on this machine, and otherwise 0
     */
    void onNews(@Nullable List<Segment> fresh, int lastMs, long writtenMs, boolean isEnded) {
        long nowMs = calendar.millis();
        // A file system may have a calendar of its own. A date that would leave out moments counts only if no more are
        // to come.
        boolean isBeforeAdopted = writtenMs <= adoptedMs + lastMs / 4;
        boolean isDated = writtenMs <= nowMs
                && (nowMs - writtenMs <= lastMs * 3L / 2
                        || (adoptedMs > 0
                                && writtenMs > adoptedMs - Adoption.MOST_STALE_MS
                                && (isEnded || isBeforeAdopted)));
        boolean sawItCome = nowMs - lookedMs <= lastMs;
        isExact = isDated && !sawItCome;
        madeMs = isDated ? writtenMs : fresh == null || sawItCome ? nowMs : Math.min(nowMs, madeMs + durationMs(fresh));
    }

    /**
     * The place of the first of these that came after the adopted index. Players have seen the older ones, as another encoder's pictures.
     * It may be beyond them all.
     *
     * @param mostMs how far back players may be sent
     */
    int firstMissed(List<Segment> listed, long mostMs) {
        int segmentMs = listed.getLast().durationMs();
        long missedMs = leaps ? madeMs - adoptedMs : Math.min(madeMs - adoptedMs, mostMs);
        // In doubt, a moment is rather repeated than left out.
        long leftMs =
                isExact ? missedMs + segmentMs * 3L / 4 : Math.max(segmentMs, missedMs + (leaps ? segmentMs - 1 : 0));
        int at = listed.size() - (int) Math.min(0, Math.floorDiv(leftMs, Math.max(1, segmentMs)));
        while (at > 0 && leftMs > 0 && leftMs >= listed.get(at - 1).durationMs()) {
            leftMs -= listed.get(--at).durationMs();
        }
        return at;
    }

    /** Whether a file of this date came after the adopted index. */
    boolean isAfterAdopted(long writtenMs) {
        return writtenMs > adoptedMs && writtenMs <= calendar.millis();
    }

    /** That of a file of this date, or 0 if that is none or seems to be of another calendar. */
    long ageMs(long writtenMs) {
        return writtenMs > adoptedMs - Adoption.MOST_STALE_MS ? calendar.millis() - writtenMs : 0;
    }

    /** Of the segment before these, which are the last that are listed. */
    long madeMs(List<Segment> later) {
        return madeMs - durationMs(later);
    }

    private static long durationMs(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::durationMs).sum();
    }
}
