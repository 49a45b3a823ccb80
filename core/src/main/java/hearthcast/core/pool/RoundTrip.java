package hearthcast.core.pool;

/** A smoothed delay and its spread, as TCP keeps them (RFC 6298). */
public final class RoundTrip {
    /** Anything longer was a fault on the way. Believing it would leave no time to repeat a lost ask. */
    private static final long LONGEST_US = 700_000;

    /** On a short path, a server's ordinary pauses would otherwise have every reply asked for again. */
    private static final long LEAST_OVERDUE_US = 13_000;

    private long meanUs;
    private long spreadUs;
    private long leastUs = LONGEST_US;
    private boolean measured;

    public RoundTrip(long guessUs) {
        this.meanUs = guessUs;
        this.spreadUs = guessUs / 8;
    }

    public void sample(long tookUs) {
        long us = Math.min(tookUs, LONGEST_US);
        leastUs = Math.min(us, leastUs + (us - leastUs) / 16);
        if (!measured) {
            measured = true;
            meanUs = us;
            spreadUs = us / 8;
        }
        // One answer from a shard that was paused says nothing about the next.
        long bounded = Math.min(us, 4 * meanUs + 4_000);
        spreadUs += (Math.abs(bounded - meanUs) - spreadUs) / 4;
        meanUs += (bounded - meanUs) / 8;
    }

    boolean isMeasured() {
        return measured;
    }

    /** When a reply is late, if queues are short. Samples are rare, so one from a long queue would count for minutes. */
    public long promptUs() {
        return Math.clamp(3 * leastUs, LEAST_OVERDUE_US, overdueUs());
    }

    /** When a reply is late enough to act on. Bounded by the mean, since the spread balloons in an outage. */
    public long overdueUs() {
        return Math.max(
                LEAST_OVERDUE_US,
                meanUs + 3_000 + Math.min(Math.clamp(4 * spreadUs, meanUs / 4, 2 * meanUs), LONGEST_US / 2));
    }
}
