package hearthcast.core.pool;

/**
 * How fast bytes come while any source is sending. {@link Line} reads its transfers every 40 ms, which is longer than many a part's
 * takes.
 */
public final class Throughput {
    /** Bytes that came in less were one burst. */
    private static final long LEAST_US = 10_000;

    private int sending;
    private long sinceUs;
    private long sendingUs;
    private long bytes;

    void onStart(long nowUs) {
        count(nowUs);
        sending++;
    }

    void onEnd(int receivedBytes, long nowUs) {
        count(nowUs);
        sending--;
        bytes += receivedBytes;
    }

    /** In bytes a second, since it was last read. */
    public double read(long nowUs) {
        count(nowUs);
        double bytesPerS = (double) bytes * 1e6 / (double) Math.max(LEAST_US, sendingUs);
        // The bytes of a transfer that goes on are not counted yet, so its time must stay.
        if (sending == 0) {
            bytes = 0;
            sendingUs = 0;
        }
        return bytesPerS;
    }

    private void count(long nowUs) {
        sendingUs += sending > 0 ? nowUs - sinceUs : 0;
        sinceUs = nowUs;
    }
}
