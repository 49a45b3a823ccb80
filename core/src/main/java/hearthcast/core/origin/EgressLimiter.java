package hearthcast.core.origin;

import hearthcast.protocol.TokenBucket;

/**
 * The authority on the cap: a token bucket that starts empty, whose rate plus burst fit the cap over any one second.
 *
 * <p>One hundredth of the cap is the burst. Another is held back for clock drift and for the transport, which must keep
 * the bytes waiting in its socket buffers within {@link #burstBytes}. One thread owns an instance.
 */
public final class EgressLimiter {
    private static final double BURST_SHARE = 0.01;
    private static final double RATE_SHARE = 0.975;

    private final TokenBucket bucket;
    private long capBytesPerS;

    public EgressLimiter(long capBytesPerS, long nowUs) {
        this.capBytesPerS = capBytesPerS;
        bucket = new TokenBucket(nowUs);
    }

    public void setCap(long bytesPerS, long nowUs) {
        fill(nowUs);
        capBytesPerS = bytesPerS;
    }

    /** The rate that can be sustained. */
    public long bytesPerS() {
        return (long) (capBytesPerS * RATE_SHARE);
    }

    public long burstBytes() {
        return (long) (capBytesPerS * BURST_SHARE);
    }

    /** Takes up to {@code wanted} bytes and returns how many may be sent now. */
    public long take(long wanted, long nowUs) {
        fill(nowUs);
        return bucket.take(wanted);
    }

    /** Takes all of these bytes, or none. */
    public boolean tryTake(long bytes, long nowUs) {
        fill(nowUs);
        return bucket.bytes() >= bytes && bucket.take(bytes) == bytes;
    }

    private void fill(long nowUs) {
        bucket.fill((double) bytesPerS(), (double) burstBytes(), nowUs);
    }
}
