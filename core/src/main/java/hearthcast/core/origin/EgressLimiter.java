package hearthcast.core.origin;

import hearthcast.protocol.TokenBucket;
import java.util.function.LongSupplier;

/**
 * The authority on the cap: a token bucket that starts empty, whose rate plus burst fit the cap over any one second.
 *
 * <p>One hundredth of the cap is the burst. Another is held back for clock drift and for the transport, which must keep
 * the bytes waiting in its socket buffers within {@link #burstBytes}. Under a small cap both are larger, since a piece
 * of a hundredth would be mostly its packet's headers. One thread owns an instance.
 */
public final class EgressLimiter {
    private static final double BURST_SHARE = 0.01;
    private static final double RATE_SHARE = 0.975;

    /** Two full packets. A larger burst saves no headers. */
    private static final double AMPLE_BURST_BYTES = 2_800;

    private static final double MOST_BURST_SHARE = 0.1;

    /** Under a tiny cap, pieces are smaller than their headers. Some requests must still be let in. */
    private static final double MOST_CHARGED_SHARE = 0.9;

    private final TokenBucket bucket;
    private final LongSupplier leasedBytesPerS;
    private final double headerBytes;
    private long capBytesPerS;

    // Of about the last second's worth of the cap.
    private double takenBytes;
    private double chargedBytes;
    private volatile double chargedShare;

    public EgressLimiter(long capBytesPerS, long nowUs) {
        this(capBytesPerS, () -> Long.MAX_VALUE, nowUs);
    }

    public EgressLimiter(long capBytesPerS, LongSupplier leasedBytesPerS, long nowUs) {
        this(capBytesPerS, leasedBytesPerS, 0, nowUs);
    }

    /**
     * The lease is looked at before any bytes are taken, since after a pause a sender may run before any timer does. It can
     * only lower the cap.
     *
     * @param headerBytes what is {@link #charge charged} for each packet
     */
    public EgressLimiter(long capBytesPerS, LongSupplier leasedBytesPerS, double headerBytes, long nowUs) {
        this.capBytesPerS = capBytesPerS;
        this.leasedBytesPerS = leasedBytesPerS;
        this.headerBytes = headerBytes;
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
        return (long) (rate() * (1 - chargedShare));
    }

    /** The same with that included. */
    public long wholeBytesPerS() {
        return (long) rate();
    }

    public long burstBytes() {
        return (long) (capBytesPerS * BURST_SHARE + addedBurst());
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

    private double rate() {
        return capBytesPerS * RATE_SHARE - 2 * addedBurst();
    }

    /** A burst is sent as two pieces and costs the rate twice its size, so the two losses are least at this root. */
    private double addedBurst() {
        double best = Math.min(Math.sqrt(headerBytes * (double) capBytesPerS), AMPLE_BURST_BYTES);
        return Math.max(0, Math.min(best, capBytesPerS * MOST_BURST_SHARE) - capBytesPerS * BURST_SHARE);
    }

    private void fill(long nowUs) {
        capBytesPerS = Math.min(capBytesPerS, leasedBytesPerS.getAsLong());
        bucket.fill((double) wholeBytesPerS(), (double) burstBytes(), nowUs);
    }
}
