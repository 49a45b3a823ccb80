package hearthcast.core.pool;

import hearthcast.protocol.Times;

/** What a home has learned about boxes in general, and expects of one that it has not tried. */
final class Neighbours {
    /** Added to a round trip with another region. */
    private static final long FAR_US = 130_000;

    private static final long MOST_ROUND_TRIP_US = 500_000;

    /** How long a measured speed stands before its box gets another try. */
    static final long SPEED_VALID_US = 8_000_000;

    /** The link from other regions is full while none of their boxes gives this share of its advertised speed. */
    private static final double FULL_LINK_SHARE = 0.15;

    private long roundTripUs = 80_000;
    private boolean timed;
    private double realShare = 1;
    private double farBytesPerS;
    private double farShare;
    private long farUs = Times.LONG_AGO;

    long roundTripUs() {
        return roundTripUs;
    }

    /** When a box's answer is overdue. */
    long overdueUs(boolean far) {
        return roundTripUs * 3 / 2 + 20_000 + (far ? FAR_US : 0);
    }

    void onRoundTrip(long tookUs) {
        roundTripUs += (Math.min(MOST_ROUND_TRIP_US, tookUs) - roundTripUs) / (timed ? 4 : 1);
        timed = true;
    }

    /** The share of their advertised speed that boxes have lately given. */
    double realShare() {
        return realShare;
    }

    void onFirstSpeed(double shareOfAdvertised) {
        realShare += (Math.min(1.3, shareOfAdvertised) - realShare) / 4;
    }

    /** Boxes of other regions share one link, and so one speed. */
    void onFarSpeed(double bytesPerS, double shareOfAdvertised, long nowUs) {
        double kept = nowUs - farUs > SPEED_VALID_US ? 0 : 0.9;
        farBytesPerS = Math.max(bytesPerS, kept * farBytesPerS);
        farShare = Math.max(shareOfAdvertised, kept * farShare);
        farUs = nowUs;
    }

    /** Whether it was the link that held other regions' boxes back, when they were last used. */
    boolean isLinkFull() {
        return farShare < FULL_LINK_SHARE;
    }

    /** Unlimited unless it was measured within this time. */
    double farBytesPerS(long withinUs, long nowUs) {
        return nowUs - farUs < withinUs ? farBytesPerS : Double.POSITIVE_INFINITY;
    }
}
