package hearthcast.core.viewer;

/** What a home has lately got while it wanted more. All homes' inflows add up to no more than the fleet can send. */
final class Inflow {
    /** It is a mean over about so much waiting. */
    private static final double WINDOW_US = 8_000_000;

    private double bytes;
    private double waitedUs;

    void add(double moreBytes, long moreUs) {
        double kept = StrictMath.exp(-(double) moreUs / WINDOW_US);
        bytes = kept * bytes + moreBytes;
        waitedUs = kept * waitedUs + (double) moreUs;
    }

    double bytesIn(long timeUs) {
        return bytes * (double) timeUs / Math.max(1, waitedUs);
    }
}
