package hearthcast.transport.net;

import hearthcast.protocol.TokenBucket;

/** A steady rate, like a wire's: idle time earns nothing. One thread owns an instance. */
public final class Rate implements Budget {
    /** How late a pacer's tick may come without losing any of the rate. Catching up adds at most 4% over any 3 s. */
    private static final double CATCH_UP_S = 0.12;

    private final TokenBucket bucket = new TokenBucket(Loop.nowUs());
    private long bytesPerS;

    public Rate(long bytesPerS) {
        this.bytesPerS = bytesPerS;
    }

    public void set(long newBytesPerS) {
        fill(Loop.nowUs());
        bytesPerS = newBytesPerS;
    }

    @Override
    public long take(long wanted, long nowUs) {
        fill(nowUs);
        return bucket.take(wanted);
    }

    @Override
    public long bytesPerS() {
        return bytesPerS;
    }

    @Override
    public void onIdle(long nowUs) {
        bucket.empty(nowUs);
    }

    private void fill(long nowUs) {
        bucket.fill((double) bytesPerS, Math.ceil((double) bytesPerS * CATCH_UP_S), nowUs);
    }
}
