package hearthcast.core.viewer;

/** By when a fetch is wanted. Promise 2 rests on {@link #endUs}, which leaves a margin for a late timer. */
final class Timing {
    /** Shares of the time allowed. The first absorbs a late timer; a transfer projected to end in the second is hedged. */
    private static final double TIMER_MARGIN = 0.08;

    private static final double HEDGE_MARGIN = 0.1;

    /** Where timers have been late, the margin grows to so many times their lateness, up to this share. */
    private static final double LATENESS_MARGIN = 2.5;

    private static final double MOST_TIMER_MARGIN = 0.35;

    private long allowedUs;
    private long deadlineUs = Long.MAX_VALUE / 2;
    private long endUs = Long.MAX_VALUE / 2;
    private long dueUs;
    private long patienceUs;
    private long notBeforeUs;
    private boolean urgent;

    /** Someone waits for the segment, and must have an answer within this time. */
    void limit(int timeUs, long nowUs) {
        allowedUs = timeUs;
        deadlineUs = nowUs + timeUs;
        endUs = nowUs + (long) (timeUs * (1 - TIMER_MARGIN));
        dueUs = endUs;
        patienceUs = 0;
        urgent = true;
    }

    /**
     * Judges each source by its own start rather than by the deadline, for a fetch that has none or a far one.
     *
     * @param due its place in the boxes' queues
     * @param patience how long a source may take, counted from no earlier than {@code notBefore}
     */
    void pace(long due, long patience, long notBefore, boolean isUrgent) {
        dueUs = due;
        patienceUs = patience;
        notBeforeUs = notBefore;
        urgent = isUrgent;
    }

    /** Sets only the fetch's place in the boxes' queues. */
    void dueAt(long atUs) {
        dueUs = atUs;
    }

    void allowForLateness(long lateUs) {
        double marginUs = Math.min((double) lateUs * LATENESS_MARGIN, (double) allowedUs * MOST_TIMER_MARGIN);
        endUs = Math.min(endUs, deadlineUs - (long) marginUs);
    }

    long endUs() {
        return endUs;
    }

    long dueUs() {
        return dueUs;
    }

    boolean isUrgent() {
        return urgent;
    }

    /** When a transfer that began then should be done. */
    long aimUs(long beganUs, long nowUs) {
        long latestUs = endUs - Math.min((long) ((double) allowedUs * HEDGE_MARGIN), (endUs - nowUs) / 3);
        return patienceUs == 0 ? latestUs : Math.min(latestUs, Math.max(beganUs, notBeforeUs) + patienceUs);
    }

    /** Whether less than this share of the time allowed is left. */
    boolean isWithin(double share, long nowUs) {
        return (double) (endUs - nowUs) < (double) allowedUs * share;
    }
}
