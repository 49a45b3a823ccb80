package hearthcast.core.scheduler;

/** How many requests a rendition draws, how fast that is growing, and which segments they are for. */
final class Audience {
    private static final long SPAN_US = 4_500_000;
    private static final double FAST_S = 2;
    private static final double SLOW_S = 5;

    private int requests;
    private double perS;
    private double slowPerS;
    private long lastRequestUs;
    private long spanStartUs;
    private int lowest = Integer.MAX_VALUE;
    private int highest = -1;
    private int earlierLowest = Integer.MAX_VALUE;
    private int earlierHighest = -1;

    Audience(long nowUs) {
        this.lastRequestUs = nowUs;
        this.spanStartUs = nowUs;
    }

    void onRequest(int sequence, long nowUs) {
        requests++;
        lastRequestUs = nowUs;
        lowest = Math.min(lowest, sequence);
        highest = Math.max(highest, sequence);
    }

    /** Starts from a rate that was measured elsewhere. */
    void assume(double requestsPerS) {
        perS = requestsPerS;
        slowPerS = requestsPerS / 2;
    }

    void update(long elapsedUs, long nowUs) {
        double seconds = (double) elapsedUs / 1e6;
        perS += (requests / seconds - perS) * Math.min(1, seconds / FAST_S);
        slowPerS += (perS - slowPerS) * Math.min(1, seconds / SLOW_S);
        requests = 0;
        if (nowUs - spanStartUs >= SPAN_US) {
            spanStartUs = nowUs;
            earlierLowest = lowest;
            earlierHighest = highest;
            lowest = Integer.MAX_VALUE;
            highest = -1;
        }
    }

    /** Requests a second that far ahead, if growth goes on. The slow mean trails a ramp by its own time constant. */
    double expectedPerS(double aheadS) {
        return perS + Math.max(0, perS - slowPerS) / SLOW_S * (aheadS + FAST_S);
    }

    boolean isPresent() {
        return highest() >= 0;
    }

    long idleUs(long nowUs) {
        return nowUs - lastRequestUs;
    }

    int lowest() {
        return Math.min(lowest, earlierLowest);
    }

    int highest() {
        return Math.max(highest, earlierHighest);
    }
}
