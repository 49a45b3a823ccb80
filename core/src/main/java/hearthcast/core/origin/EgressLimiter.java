package hearthcast.core.origin;

import hearthcast.protocol.TokenBucket;
import java.util.function.LongSupplier;

/**
 * The authority on the cap: a token bucket that starts empty, whose rate plus burst fit the cap over any one second.
 *
 * <p>One hundredth of the cap is the burst. Another is held back for clock drift and for the transport, which must keep
 * the bytes waiting in its socket buffers within {@link #burstBytes}. One thread owns an instance.
 */
public final class EgressLimiter {
    private static final double BURST_SHARE = 0.01;
    private static final double RATE_SHARE = 0.975;

    /** Under a tiny cap, pieces are smaller than their headers. Some requests must still be let in. */
    private static final double MOST_CHARGED_SHARE = 0.9;

    private final TokenBucket bucket;
    private final LongSupplier leasedBytesPerS;
    private long capBytesPerS;

    // Of about the last second's worth of the cap.
    private double takenBytes;
    private double chargedBytes;
    private volatile double chargedShare;

    public EgressLimiter(long capBytesPerS, long nowUs) {
        this(capBytesPerS, () -> Long.MAX_VALUE, nowUs);
    }

    /**
     * The lease is looked at before any bytes are taken, since after a pause a sender may run before any timer does. It can
     * only lower the cap.
     */
    public EgressLimiter(long capBytesPerS, LongSupplier leasedBytesPerS, long nowUs) {
        this.capBytesPerS = capBytesPerS;
        this.leasedBytesPerS = leasedBytesPerS;
        bucket = new TokenBucket(nowUs);
    }

    /** Starts again, on whichever clock this is. */
    public void empty(long nowUs) {
        bucket.empty(nowUs);
    }

    public void setCap(long bytesPerS, long nowUs) {
        fill(nowUs);
        capBytesPerS = bytesPerS;
    }

    /** The rate that can be sustained, beside what has lately been {@link #charge charged}. */
    public long bytesPerS() {
        return (long) (capBytesPerS * RATE_SHARE * (1 - chargedShare));
    }

    /** The same with that included. */
    public long wholeBytesPerS() {
        return (long) (capBytesPerS * RATE_SHARE);
    }

    public long burstBytes() {
        return (long) (capBytesPerS * BURST_SHARE);
    }

    /** Takes up to {@code wanted} bytes and returns how many may be sent now. */
    public long take(long wanted, long nowUs) {
        fill(nowUs);
        long taken = bucket.take(wanted);
        takenBytes += (double) taken;
        return taken;
    }

    /** Takes all of these bytes, or none. */
    public boolean tryTake(long bytes, long nowUs) {
        fill(nowUs);
        return bucket.bytes() >= bytes && take(bytes, nowUs) == bytes;
    }

    /** For bytes that have left unasked, such as headers and retransmissions. Nothing more is taken until they are earned. */
    public void charge(long bytes, long nowUs) {
        fill(nowUs);
        bucket.charge(bytes);
        chargedBytes += (double) bytes;
        double all = Math.max(takenBytes + chargedBytes, (double) Math.max(1, capBytesPerS));
        chargedShare = Math.min(MOST_CHARGED_SHARE, chargedBytes / all);
        takenBytes *= (double) capBytesPerS / all;
        chargedBytes *= (double) capBytesPerS / all;
    }

    /** The same for a datagram. Those go out while the origin is idle too, so they say nothing of what its content will cost. */
    public void chargeDatagram(long bytes) {
        bucket.charge(bytes);
    }

    private void fill(long nowUs) {
        capBytesPerS = Math.min(capBytesPerS, leasedBytesPerS.getAsLong());
        bucket.fill((double) wholeBytesPerS(), (double) burstBytes(), nowUs);
    }
}
