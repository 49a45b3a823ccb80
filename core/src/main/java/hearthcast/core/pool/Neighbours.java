package hearthcast.core.pool;

import hearthcast.protocol.Times;
import java.util.HashSet;
import java.util.Set;

/** What a home has learned about boxes in general, and expects of one that it has not tried. */
final class Neighbours {
    /** Added to a round trip with another region. */
    private static final long FAR_US = 130_000;

    private static final long MOST_ROUND_TRIP_US = 500_000;

    /** How long a measured speed stands before its box gets another try. */
    static final long SPEED_VALID_US = 8_000_000;

    /** The link from other regions is full once so many of their boxes in a row give under this share of their advertised speed. */
    private static final int FULL_LINK_BOXES = 3;

    private static final double FULL_LINK_SHARE = 0.15;

    /** Readings further apart than this say nothing of each other. */
    private static final long IN_A_ROW_US = 60_000_000;

    /** How long a link that has turned a download back is crossed with care. */
    private static final long TIGHT_US = 30_000_000;

    private final Set<Long> slowFarBoxes = new HashSet<>(0);
    private long roundTripUs = 80_000;
    private boolean timed;
    private double realShare = 1;
    private double farBytesPerS;
    private long farUs = Times.LONG_AGO;
    private long tightUs = Times.LONG_AGO;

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
    void onFarSpeed(long box, double bytesPerS, double shareOfAdvertised, long nowUs) {
        farBytesPerS = nowUs - farUs > SPEED_VALID_US ? bytesPerS : Math.max(bytesPerS, 0.9 * farBytesPerS);
        if (nowUs - farUs > IN_A_ROW_US) {
            slowFarBoxes.clear();
        }
        farUs = nowUs;
        if (shareOfAdvertised >= FULL_LINK_SHARE) {
            slowFarBoxes.clear();
        } else if (!isLinkFull()) {
            slowFarBoxes.add(box);
        }
    }

    /** Whether it was the link that held other regions' boxes back, when they were last used. */
    boolean isLinkFull() {
        return slowFarBoxes.size() >= FULL_LINK_BOXES;
    }

    /** See {@link Crossing}. */
    void onLinkTight(long nowUs) {
        tightUs = nowUs;
    }

    boolean isLinkTight(long nowUs) {
        return nowUs - tightUs < TIGHT_US;
    }

    /** Unlimited unless it was measured within this time. */
    double farBytesPerS(long withinUs, long nowUs) {
        return nowUs - farUs < withinUs ? farBytesPerS : Double.POSITIVE_INFINITY;
    }
}
