package hearthcast.core.gateway;

/** By how much reading ahead has fallen behind the clock since it last kept up. Thread-safe. */
final class Drain {
    /** Three segments may come together, so a supply that keeps up can be three behind for a moment. */
    private static final double MOST_SEGMENTS = 3.5;

    private static final long LEAST_US = 10_000_000;

    /** A player that was silent for so many segments had paused, and nothing was read for it meanwhile. */
    private static final int PAUSE_SEGMENTS = 3;

    /** For so long after a player has stepped down, what is still in hand would lure it back. */
    private static final int WARNED_SEGMENTS = 3;

    private int firstMissing = -1;
    private long observedUs;
    private long behindUs;
    private volatile long warnsUntilUs = Long.MIN_VALUE;

    /** @param missing the first segment that is not in hand, or -1 to start afresh */
    synchronized void observe(int missing, long segmentUs, long nowUs) {
        long passedUs = nowUs - observedUs;
        boolean isAfresh = missing < 0 || firstMissing < 0 || passedUs > PAUSE_SEGMENTS * segmentUs;
        behindUs = isAfresh ? 0 : Math.max(0, behindUs + passedUs - (missing - firstMissing) * segmentUs);
        boolean isBehind = behindUs > Math.max(LEAST_US, (long) (MOST_SEGMENTS * (double) segmentUs));
        warnsUntilUs = isBehind ? nowUs + WARNED_SEGMENTS * segmentUs : Long.MIN_VALUE;
        firstMissing = missing;
        observedUs = nowUs;
    }

    boolean isDraining(long nowUs) {
        return nowUs < warnsUntilUs;
    }
}
