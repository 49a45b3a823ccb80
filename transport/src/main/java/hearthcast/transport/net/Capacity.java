package hearthcast.transport.net;

/**
 * Finds what an origin can really send, from how late its queues run. While it is behind, that is a little less than
 * what it is sending, so that the backlog drains. Otherwise the figure creeps up until it is no limit.
 */
final class Capacity {
    static final long EVERY_US = 100_000;
    static final long UNLIMITED = Long.MAX_VALUE;

    /** Half of the wait at which requests are turned away, so that shards hear before viewers do. */
    static final long BEHIND_US = 50_000;

    private static final double DRAINING = 0.9;

    /** The figure creeps at first, to pass the true one gently, and rises by a quarter a reading after so many. */
    private static final int CALM_READINGS = 30;

    private static final double LEAST_OF_CAP = 0.001;

    private double bytesPerS = UNLIMITED;
    private int calmReadings = CALM_READINGS;
    private double usualPerS;
    private long readUs;
    private long readBytes;

    /** @param sentBytes since the start */
    long onReading(long nowUs, long sentBytes, long lateUs, long capBytesPerS) {
        double sentPerS = (double) (sentBytes - readBytes) * 1e6 / (double) Math.max(1, nowUs - readUs);
        usualPerS += (sentPerS - usualPerS) / 10;
        readUs = nowUs;
        readBytes = sentBytes;
        if (lateUs <= BEHIND_US) {
            calmReadings = Math.min(CALM_READINGS, calmReadings + 1);
            bytesPerS *= 1.01 + 0.25 * Math.pow((double) calmReadings / CALM_READINGS, 2);
        } else if (calmReadings > 0) {
            // It may have been idle for part of this reading, or paused. The next one tells.
            calmReadings = 0;
        } else {
            // A stall says little, so the figure comes down by halves, from twice what was sent of late.
            double half = Math.min(bytesPerS / 2, 2 * usualPerS);
            bytesPerS = Math.max(Math.max(half, sentPerS * DRAINING), (double) capBytesPerS * LEAST_OF_CAP);
        }
        bytesPerS = bytesPerS < (double) capBytesPerS ? bytesPerS : UNLIMITED;
        return (long) bytesPerS;
    }
}
