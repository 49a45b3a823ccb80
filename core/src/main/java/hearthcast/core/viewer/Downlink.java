package hearthcast.core.viewer;

/**
 * What a home has learned about its own connection, so that it neither blames sources for it nor asks more of it than
 * it can carry.
 *
 * <p>The link counts as the limit once several sources at a time have repeatedly given no more than the best speed seen
 * so far, although far more was expected of them. Any faster transfer withdraws that finding.
 */
final class Downlink {
    private static final long FIRST_SET_UP_US = 100_000;
    private static final long MOST_SET_UP_US = 900_000;
    private static final double MOST_PATIENCE = 5;
    private static final int READINGS_TO_BELIEVE = 2;

    /** The share of a request's time that the link may need for the bytes alone. */
    private static final double FITS = 0.88;

    private long setUpUs = FIRST_SET_UP_US;
    private double patience = 1;
    private double peakBytesPerS;
    private int limitedReadings;

    /** How long a source's first byte usually takes. */
    long setUpUs() {
        return setUpUs;
    }

    boolean carries(double bytes, long timeUs) {
        return limitedReadings < READINGS_TO_BELIEVE
                || bytes <= peakBytesPerS * FITS * (double) (timeUs - setUpUs) / 1e6;
    }

    /** Takes the speed of all of one fetch's sources together, and returns whether the link is what limits it. */
    boolean onSpeed(double bytesPerS, double expectedBytesPerS, int sources) {
        if (bytesPerS > 1.2 * peakBytesPerS) {
            limitedReadings = 0;
        }
        boolean shortfall = sources > 1 && expectedBytesPerS > 2 * Math.max(bytesPerS, peakBytesPerS);
        peakBytesPerS = Math.max(bytesPerS, shortfall ? peakBytesPerS * 0.97 : peakBytesPerS);
        if (shortfall && bytesPerS > 0.8 * peakBytesPerS) {
            limitedReadings = Math.min(READINGS_TO_BELIEVE, limitedReadings + 1);
        }
        return limitedReadings >= READINGS_TO_BELIEVE && bytesPerS > 0.8 * peakBytesPerS;
    }

    /**
     * By how much to stretch the silence that a source is allowed. It grows while one source after another falls
     * silent: the fault is then likelier to be a general slowness, which dropping each in turn would only feed.
     */
    double patience() {
        return Math.max(1, patience / 1.5);
    }

    void onSilence() {
        patience = Math.min(MOST_PATIENCE, patience * 1.35);
    }

    /** The time to the first byte is negative if the transfer was too quick to measure. */
    void onDelivery(long firstByteUs) {
        patience = Math.max(1, patience * 0.6);
        long sampleUs = firstByteUs < 0 ? Math.min(setUpUs, FIRST_SET_UP_US) : Math.min(firstByteUs, MOST_SET_UP_US);
        setUpUs += (sampleUs - setUpUs) / 4;
    }
}
