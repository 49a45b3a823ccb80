package hearthcast.protocol;

/** Bytes that may be sent, earned at a steady rate and saved up to a burst. It starts empty. One thread owns an instance. */
public final class TokenBucket {
    private double tokens;
    private long filledAtUs;

    public TokenBucket(long nowUs) {
        filledAtUs = nowUs;
    }

    /** Adds what this rate has earned since the last call. So call it before the rate changes. */
    public void fill(double bytesPerS, double burstBytes, long nowUs) {
        tokens = Math.min(burstBytes, tokens + (double) (nowUs - filledAtUs) * bytesPerS / 1e6);
        filledAtUs = nowUs;
    }

    /** The whole bytes in hand. */
    public long bytes() {
        return (long) Math.max(0, tokens);
    }

    /** Takes up to {@code wanted} bytes, and returns how many. */
    public long take(long wanted) {
        long taken = Math.min(wanted, bytes());
        tokens -= (double) taken;
        return taken;
    }

    /** Takes these bytes, in debt if need be. */
    public void charge(long bytes) {
        tokens -= (double) bytes;
    }

    /** Forfeits all that was earned until now. */
    public void empty(long nowUs) {
        tokens = 0;
        filledAtUs = nowUs;
    }
}
