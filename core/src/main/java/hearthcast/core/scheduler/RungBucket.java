package hearthcast.core.scheduler;

/**
 * A token bucket for a scarce link, which shares it out by steering rungs.
 *
 * <p>The dearer a choice is, the fuller the bucket must be for it; the cheapest needs only its own bytes. Under load
 * the level settles between the thresholds of two neighbouring rungs, so the link is full, everyone is lowered alike,
 * and the bottom of the bucket is left for rescues. There is no state to oscillate or to climb back from.
 */
final class RungBucket {
    private static final double BURST_S = 0.4;

    /** The dearest choice needs the bucket this full. */
    private static final double TOP_THRESHOLD = 0.75;

    private static final double CONTENDED = 0.9;

    private double bytesPerS;
    private double tokens;
    private double largestBytes;
    private long filledUs;

    void setRate(double rate, long nowUs) {
        fill(nowUs);
        bytesPerS = rate;
    }

    double bytesPerS() {
        return bytesPerS;
    }

    /**
     * Whether the link can afford these bytes now.
     *
     * @param cost from 0 for the cheapest way to serve the request to 1 for the top rung, whole
     */
    boolean allows(double bytes, double cost, long nowUs) {
        largestBytes = Math.max(largestBytes, bytes);
        fill(nowUs);
        return bytesPerS > 0 && tokens >= Math.max(bytes, cost * TOP_THRESHOLD * capacity());
    }

    /** Whether the bucket owes no more than this much of its rate, and so may be taken further into debt once. */
    boolean allowsDebt(double seconds, long nowUs) {
        fill(nowUs);
        return bytesPerS > 0 && tokens >= -seconds * bytesPerS;
    }

    boolean isFull(long nowUs) {
        fill(nowUs);
        return bytesPerS > 0 && tokens >= 0.98 * capacity();
    }

    void take(double bytes) {
        tokens -= bytes;
    }

    /** True before the dearest choice is denied, so that one home cannot hold the level down for everyone. */
    boolean isContended() {
        return tokens < CONTENDED * capacity();
    }

    private double capacity() {
        return Math.max(bytesPerS * BURST_S, largestBytes * 3);
    }

    private void fill(long nowUs) {
        tokens = Math.min(capacity(), tokens + bytesPerS * (double) (nowUs - filledUs) / 1e6);
        filledUs = nowUs;
    }
}
