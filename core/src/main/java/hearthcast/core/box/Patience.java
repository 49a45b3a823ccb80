package hearthcast.core.box;

/**
 * Decides whether a box need ask if its shard is still there. Silence means little to a box that rarely gets a lease, so
 * it waits for as long as the shard allows. To a box that is in demand it is a bad sign, and that box is the one worth
 * moving quickly.
 */
final class Patience {
    /** So many of the usual gaps between leases pass without one about once in twelve times. */
    private static final float GAPS = 2.5f;

    /** An ack brings a fresh stamp, which no shard may put off for longer. */
    private static final int MOST_US = 40_000_000;

    private int allowedUs;
    private int usualGapUs = MOST_US;
    private long leasedUs;
    private long heardUs;

    /** Until the next ack. */
    void reset() {
        allowedUs = 0;
    }

    void onAck(int offeredUs, long nowUs) {
        allowedUs = Math.clamp(offeredUs, 0, MOST_US);
        heardUs = nowUs;
    }

    void onLease(long nowUs) {
        usualGapUs += (int) (Math.min(nowUs - leasedUs, MOST_US) - usualGapUs) / 3;
        leasedUs = nowUs;
        heardUs = nowUs;
    }

    boolean lasts(long nowUs) {
        // Once the shard has answered during a lull, the lull is no longer suspicious.
        return nowUs - heardUs < (heardUs > leasedUs ? allowedUs : Math.min(allowedUs, GAPS * usualGapUs));
    }
}
