package hearthcast.transport.net;

/** A steady rate, like a wire's: idle time earns nothing. One thread owns an instance. */
public final class Rate implements Budget {
    /** How late a pacer's tick may come without losing any of the rate. */
    private static final double CATCH_UP_S = 0.25;

    private long bytesPerS;
    private double tokens;
    private long filledAtUs = Loop.nowUs();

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
        long taken = Math.min(wanted, (long) tokens);
        tokens -= (double) taken;
        return taken;
    }

    @Override
    public long bytesPerS() {
        return bytesPerS;
    }

    private long burstBytes() {
        return (long) Math.ceil((double) bytesPerS * CATCH_UP_S);
    }

    @Override
    public void onIdle(long nowUs) {
        tokens = 0;
        filledAtUs = nowUs;
    }

    private void fill(long nowUs) {
        tokens = Math.min((double) burstBytes(), tokens + (double) (nowUs - filledAtUs) * (double) bytesPerS / 1e6);
        filledAtUs = nowUs;
    }
}
