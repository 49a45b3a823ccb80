package hearthcast.net.peer;

/**
 * How much queue a box may keep on its own line. It gives way only to traffic that queues more, which a short buffer or
 * CoDel never lets the household do. So a loss at a queue lowers the target to a small part of that queue.
 *
 * <p>While the box fills the line, random loss comes at a queue too. But it goes on once the queue is gone, which restores
 * the target and excuses the next losses. journal/awkward-lines.md has the runs behind the constants.
 */
final class Target {
    /** Below the queue that a sender such as BBR keeps, so that the box gives way even to that. */
    static final int MOST_US = 10_000;

    private static final int LEAST_US = 1_000;

    /** No queue drops below this. CoDel's target is 5 ms. */
    private static final int SHORTEST_BUFFER_US = 3_000;

    /** CUBIC's mean queue behind CoDel is under half of that at its losses. */
    private static final double SHARE_OF_BUFFER = 0.2;

    /** The most that one loss does, so that a stray one costs nothing. */
    private static final double STEP = 0.6;

    /** Packets that share a line wait for one another by this much. Jitter beyond it peaks at several times its mean. */
    private static final int BUSY_JITTER_US = 500;

    private static final int JITTER_PEAK = 4;

    private static final int EXCUSED_LOSSES = 24;

    /** Without losses the target grows e-fold in this time. */
    private static final double RELAXING_US = 30e6;

    private double queueUs = MOST_US;
    private long relaxedUs;
    private long nextLossUs;
    private int excused;

    /** Jitter looks like queue, and would leave a low target no room. */
    double us(long jitterUs, long nowUs) {
        queueUs = Math.min(MOST_US, queueUs * (1 + (double) (nowUs - relaxedUs) / RELAXING_US));
        relaxedUs = nowUs;
        return Math.min(MOST_US, queueUs + 1.5 * (double) jitterUs);
    }

    /**
     * One loss counts in a round trip.
     *
     * @param heldBack whether other traffic has most of the line, and so is the likely cause
     */
    void onLoss(Route route, boolean heldBack, long nowUs) {
        if (nowUs < nextLossUs) {
            return;
        }
        nextLossUs = nowUs + (long) route.roundTripUs();
        double atUs = route.peakQueueUs() - (double) (JITTER_PEAK * Math.max(0, route.jitterUs() - BUSY_JITTER_US));
        if (atUs >= SHORTEST_BUFFER_US && excused > 0) {
            excused--;
        } else if (atUs >= SHORTEST_BUFFER_US) {
            queueUs = Math.max(LEAST_US, Math.clamp(SHARE_OF_BUFFER * atUs, STEP * queueUs, queueUs));
        } else if (queueUs < SHORTEST_BUFFER_US && !heldBack) {
            queueUs = MOST_US;
            excused = EXCUSED_LOSSES;
        }
    }
}
