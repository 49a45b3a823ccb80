package hearthcast.transport.peer;

import java.util.Arrays;

/**
 * What a box knows of the way to one holder, kept from lease to lease.
 *
 * <p>The queue on the way out is the one-way delay above its least, as in LEDBAT (RFC 6817), so a slow way back is not
 * mistaken for it. It can be no more than the round trip above its own least, which corrects the drift between the two
 * clocks. For a holder whose word is doubted, it is all of that.
 */
final class Route {
    /** Above the uplink's, so that it bites only on a queue at the holder's end. */
    private static final int TARGET_US = 2 * QueueTarget.MOST_US;

    private static final int ASSUMED_ROUND_TRIP_US = 100_000;
    private static final int LEAST_TIMEOUT_MARGIN_US = 15_000;

    /** The least round trip is that of this period and the last, so that any longer route is accepted in the end. */
    private static final int PERIOD_US = 120_000_000;

    /** How long a queue that other routes measured is believed. */
    private static final int HEARSAY_US = 10_000_000;

    /** The least of a few samples ignores a holder's short pauses. */
    private static final int SAMPLES = 3;

    /** Loss below this is taken as random. At twice this, the rate stops growing even without a queue. */
    private static final double RANDOM_LOSS = 0.05;

    private static final int LOSS_MEMORY_PACKETS = 200;

    private static final int JITTER_MEMORY_SAMPLES = 32;

    final Throttle throttle;
    final Detour detour = new Detour();
    final Width width = new Width();
    final Candour candour;

    private final long[] queuesUs = new long[SAMPLES];
    private final long standingUs;
    private long assumedLeastUs;
    private long assumedUntilUs;
    private int samples;
    private long sampledUs;
    private long periodEndsUs;
    private long leastUs = Long.MAX_VALUE;
    private long lastLeastUs = Long.MAX_VALUE;
    private long leastOneWayUs = Long.MAX_VALUE;
    private double smoothedUs = ASSUMED_ROUND_TRIP_US;
    private double deviationUs = ASSUMED_ROUND_TRIP_US / 2.0;
    private double withoutQueueUs = ASSUMED_ROUND_TRIP_US;
    private double jitterUs;
    private double peakQueueUs;
    private double loss;
    private int newLosses;
    private int reorderEighths = 1;

    /** @param standingUs the queue that the first sample will meet, which it cannot tell from distance */
    Route(double bytesPerS, long standingUs, Candour candour) {
        this.candour = candour;
        this.standingUs = standingUs;
        throttle = new Throttle(TARGET_US, bytesPerS);
    }

    /**
     * Returns whether a new least delay is being sought, which needs a moment with an empty queue.
     *
     * @param heldUs the part of {@code tookUs} that the holder says it waited. It shortens the round trip, but excuses no queue.
     * @param oneWayUs between the two clocks
     * @param ownQueueUs the longest queue that a pause clears of the box's own packets
     */
    boolean onSample(long tookUs, long heldUs, long oneWayUs, long ownQueueUs, long nowUs) {
        long roundTripUs = tookUs - heldUs;
        boolean newPeriod = nowUs >= periodEndsUs;
        if (newPeriod) {
            lastLeastUs = leastUs;
            leastUs = Long.MAX_VALUE;
            periodEndsUs = nowUs + PERIOD_US;
        }
        leastUs = Math.min(leastUs, roundTripUs);
        long delayUs = delayUs(oneWayUs, tookUs - Math.min(leastUs, lastLeastUs), nowUs);
        long queueUs = detour.queueUs(delayUs, jitterUs(), nowUs - roundTripUs, delayUs <= ownQueueUs);
        if (samples == 0) {
            assumedLeastUs = roundTripUs - standingUs;
            assumedUntilUs = nowUs + HEARSAY_US;
            smoothedUs = (double) roundTripUs;
            deviationUs = smoothedUs / 4;
            withoutQueueUs = smoothedUs;
        }
        deviationUs += (Math.abs((double) roundTripUs - smoothedUs) - deviationUs) / 4;
        smoothedUs += ((double) roundTripUs - smoothedUs) / 8;
        withoutQueueUs += ((double) Math.max(0, roundTripUs - queueUs) - withoutQueueUs) / 8;
        if (nowUs - sampledUs > timeoutUs()) {
            Arrays.fill(queuesUs, queueUs);
        }
        queuesUs[Math.floorMod(samples++, SAMPLES)] = queueUs;
        jitterUs += ((double) Math.min(QueueTarget.MOST_US, queueUs - measuredQueueUs()) - jitterUs)
                / JITTER_MEMORY_SAMPLES;
        peakQueueUs =
                Math.max((double) queueUs, peakQueueUs * Math.exp((double) (sampledUs - nowUs) / (1 + smoothedUs)));
        sampledUs = nowUs;
        return newPeriod && samples > 1;
    }

    /** The delay on the way out. {@code excessUs} is that of both ways, by the box's own clock. */
    private long delayUs(long oneWayUs, long excessUs, long nowUs) {
        long reportedUs = samples == 0 ? 0 : oneWayUs - leastOneWayUs;
        long admittedUs = Math.clamp(reportedUs, 0, excessUs);
        leastOneWayUs = oneWayUs - admittedUs;
        candour.onSample(excessUs - admittedUs, -Math.clamp(reportedUs, -PERIOD_US, 0), lossPressure() > 0, nowUs);
        return candour.isDoubted(nowUs) ? excessUs : admittedUs;
    }

    /** Loss at a long queue is no news: the queue has already been answered. A box at its least rate forgets slowly. */
    void onFate(boolean lost) {
        loss += ((lost && queueUs() < 2 * TARGET_US ? 1 : 0) - loss) / LOSS_MEMORY_PACKETS;
        loss = Math.min(loss, 3 * RANDOM_LOSS);
        newLosses += lost ? 1 : 0;
    }

    /** How many packets have been lost since the last call. */
    int pollLosses() {
        int losses = newLosses;
        newLosses = 0;
        return losses;
    }

    /** A packet that was given up for lost has arrived. */
    void onReordered() {
        reorderEighths = Math.min(8, 2 * reorderEighths);
    }

    /** Another has measured so much queue that this route takes for distance. */
    void assumeQueue(long queueUs, long untilUs) {
        assumedLeastUs = leastUs - queueUs;
        assumedUntilUs = untilUs;
    }

    long leastRoundTripUs() {
        return Math.min(leastUs, lastLeastUs);
    }

    /** What queues both ways have lately added to the round trip, at the most. */
    long excessUs() {
        return (long) Math.max(peakQueueUs, smoothedUs + deviationUs - (double) leastRoundTripUs());
    }

    boolean isMeasured() {
        return samples > 0;
    }

    /** Whether {@link #queueUs} describes the present. */
    boolean isFresh(long nowUs) {
        return isMeasured() && nowUs - sampledUs <= timeoutUs();
    }

    long queueUs() {
        return queueUs(1);
    }

    /** As one of so many routes whose least is taken. They filter one another, and older samples would only add lag. */
    long queueUs(int routes) {
        return leastOfLast(Math.ceilDiv(SAMPLES, routes))
                + (sampledUs < assumedUntilUs ? Math.max(0, leastUs - assumedLeastUs) : 0);
    }

    long measuredQueueUs() {
        return leastOfLast(SAMPLES);
    }

    private long leastOfLast(int count) {
        long least = Long.MAX_VALUE;
        for (int back = 1; back <= count; back++) {
            least = Math.min(least, queuesUs[Math.floorMod(samples - back, SAMPLES)]);
        }
        return least;
    }

    /** About the longest queue of the last round trip, which is the one that a lost packet met. */
    double peakQueueUs() {
        return peakQueueUs;
    }

    /** How far a sample lies above the least of the last few, on average. */
    long jitterUs() {
        return (long) jitterUs;
    }

    double roundTripUs() {
        return withoutQueueUs;
    }

    /** Whether one of the last few hundred packets was lost. */
    boolean isLossy() {
        return loss > 0.2 / LOSS_MEMORY_PACKETS;
    }

    /** The share lost of the last few hundred packets. */
    double loss() {
        return loss;
    }

    /** Rises once loss is too heavy to be random, as behind a policer. */
    double lossPressure() {
        return pressure(loss);
    }

    static double pressure(double loss) {
        return Math.max(0, loss / RANDOM_LOSS - 1);
    }

    /** How long a packet may trail one that was sent after it (RFC 8985). */
    long reorderUs() {
        return (long) (smoothedUs * reorderEighths / 8);
    }

    long timeoutUs() {
        return (long) (smoothedUs + Math.max(LEAST_TIMEOUT_MARGIN_US, 4 * deviationUs));
    }
}
