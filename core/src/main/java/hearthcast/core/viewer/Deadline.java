package hearthcast.core.viewer;

/** When a request must have its answer. Promise 2 rests on {@link #endUs}, which leaves a margin for a late timer. */
public final class Deadline {
    /** Shares of the time allowed. Where timers have been late, the margin grows to so many times their lateness. */
    private static final double MARGIN = 0.08;

    private static final double MOST_MARGIN = 0.35;
    private static final double TIMES_LATENESS = 2.5;

    private final long allowedUs;
    private final long atUs;
    private long endUs;

    public Deadline(int allowedUs, long nowUs) {
        this.allowedUs = allowedUs;
        atUs = nowUs + allowedUs;
        endUs = atUs - (long) (allowedUs * MARGIN);
    }

    public long endUs() {
        return endUs;
    }

    public void allowForLateness(long lateUs) {
        endUs = Math.min(
                endUs, atUs - (long) Math.min((double) lateUs * TIMES_LATENESS, (double) allowedUs * MOST_MARGIN));
    }
}
