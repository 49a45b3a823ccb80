package hearthcast.core.pool;

import hearthcast.core.K;

/**
 * What a home has learned about its own downlink, so that it neither blames sources for it nor asks more of it than it
 * can carry. Until something is measured, the line counts as 0 and is never full.
 */
public final class Line {
    /** A flow measured over less is mostly noise. */
    static final long SAMPLE_US = 40_000;

    private static final double FULL = 0.88;

    private double bytesPerS;
    private double flowingBytesPerS;
    private boolean known;
    private long receivedBytes;
    private long sampledUs;
    private int transfers;

    /** The most that it has carried. */
    public double bytesPerS() {
        return bytesPerS;
    }

    /** Whether it has held several sources to what it had carried before, and so carries no more. */
    public boolean isKnown() {
        return known;
    }

    public boolean isFull() {
        return bytesPerS > 0 && flowingBytesPerS >= FULL * bytesPerS;
    }

    /** How long it needs for so many bytes, or 0 if that is unknown. */
    public double seconds(double bytes) {
        return bytesPerS == 0 ? 0 : bytes / bytesPerS;
    }

    /** A whole download has come this fast. A line may become slower, so each also forgets a little of the best. */
    public void onCarried(double meanBytesPerS) {
        bytesPerS = Math.max(bytesPerS * FORGET, meanBytesPerS);
    }

    private static final double FORGET = K.d("forget", 0.997);

    public long sampledUs() {
        return sampledUs;
    }

    /** Whether a transfer at this rate is held back by the line, and not by its source. */
    boolean limits(double rate) {
        return bytesPerS > 0 && (rate > 0.85 * bytesPerS || (isFull() && rate > bytesPerS / (2 * transfers)));
    }

    void onOpened(long nowUs) {
        sampledUs = transfers++ == 0 && receivedBytes == 0 ? nowUs : sampledUs;
    }

    void onClosed() {
        transfers--;
    }

    void onReceived(int bytes) {
        receivedBytes += bytes;
    }

    /** @param sending how many sources were */
    void onSampled(int sending, boolean measure, long nowUs) {
        flowingBytesPerS = measure ? (double) receivedBytes * 1e6 / (double) (nowUs - sampledUs) : 0;
        known = flowingBytesPerS < 1.1 * bytesPerS && (known || (sending > 1 && flowingBytesPerS > 0.97 * bytesPerS));
        bytesPerS = Math.max(bytesPerS, flowingBytesPerS);
        receivedBytes = 0;
        sampledUs = nowUs;
    }
}
