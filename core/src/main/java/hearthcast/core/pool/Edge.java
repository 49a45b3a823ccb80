package hearthcast.core.pool;

import hearthcast.protocol.Times;

/** The newest segment of a channel that a home knows of, and so when the next ones are to be expected. */
public final class Edge {
    /** A segment reaches most relays this soon after it is published. */
    static final long SPREADING_US = 3_000_000;

    /** Beyond a quarter of a period, for an encoder that is uneven, this allows for relays that are. */
    private static final long SLACK_US = 300_000;

    /** No channel gets this far, and counting on from a higher one could overflow. */
    private static final int HIGHEST = Integer.MAX_VALUE - (1 << 20);

    private static final int FIRST_LEAD_SHARE = 8;

    private final long periodUs;
    private int sequence = -1;
    private long publishedUs;

    /** The last part that came from an origin, and how much earlier it was dated. */
    private int pulled = -1;

    private long leadUs;

    Edge(long periodUs) {
        this.periodUs = periodUs;
    }

    /** At this age an edge is overdue: either the channel stands still, or whoever tells of it is behind. */
    public static long overdueAfterUs(long periodUs) {
        return periodUs * 5 / 4 + SLACK_US;
    }

    /** -1 if none is known. */
    public int sequence() {
        return sequence;
    }

    /** When the segment was or should be published. Without an edge, long ago. */
    public long publishedUs(int other) {
        return sequence < 0 ? Times.LONG_AGO : publishedUs + (other - sequence) * periodUs;
    }

    /** For how long this segment has been the newest, or 0 if it is not. */
    long ageUs(int newest, long nowUs) {
        return newest == sequence ? Math.max(0, nowUs - publishedUs) : 0;
    }

    /** Whether a later segment should have come by now. */
    boolean isOverdue(long nowUs) {
        return nowUs - publishedUs(sequence) >= overdueAfterUs(periodUs);
    }

    /** A server says so. */
    public void onPublished(int newest, long atUs) {
        if (newest >= Math.max(0, sequence) && newest <= HIGHEST) {
            sequence = newest;
            publishedUs = atUs;
        }
    }

    /**
     * An origin has sent this part. Parts may be shorter than their period, so one that was there at the first try may be old. The next
     * are then expected ever sooner, until one is asked for too soon.
     */
    void onPulled(int part, boolean wasMissed, long nowUs) {
        onSeen(part, nowUs);
        if (part == sequence && part > pulled) {
            pulled = part;
            leadUs = wasMissed ? 0 : Math.clamp(2 * leadUs, periodUs / FIRST_LEAD_SHARE, periodUs);
            publishedUs = Math.max(publishedUs - leadUs, nowUs - periodUs);
        }
    }

    /** A source has it. One that claims to be far ahead of the clock is not believed. */
    void onSeen(int seen, long nowUs) {
        if (sequence >= 0 && seen > sequence && publishedUs(seen) <= nowUs + periodUs) {
            onPublished(seen, Math.clamp(publishedUs(seen), nowUs - SPREADING_US, nowUs));
        }
    }
}
