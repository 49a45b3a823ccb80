package hearthcast.core.viewer;

/**
 * What a home has learned about its own connection, so that it neither blames sources for it nor asks more of it than
 * it can carry.
 *
 * <p>The line counts as the limit once two different sets of sources have given no more than the best speed seen so far,
 * although far more was expected of them. Any faster transfer withdraws that finding.
 */
final class Downlink {
    private static final long LEAST_SILENCE_US = 240_000;
    private static final double MOST_PATIENCE = 5;
    private static final int READINGS_TO_BELIEVE = 2;

    /** A speed this close to the best is the line's. */
    private static final double FULL = 0.85;

    private final RoundTrip toPeers = new RoundTrip(30_000);
    private final Restraint restraint;
    private double patience = 1;
    private double peakBytesPerS;
    private int limitedReadings;
    private long lastSources;

    Downlink(Restraint restraint) {
        this.restraint = restraint;
    }

    Restraint restraint() {
        return restraint;
    }

    RoundTrip toPeers() {
        return toPeers;
    }

    /** The line's speed if it is the limit, otherwise 0. */
    double limitBytesPerS() {
        return limitedReadings < READINGS_TO_BELIEVE ? 0 : peakBytesPerS;
    }

    boolean carries(double bytes, long timeUs) {
        return limitBytesPerS() == 0 || bytes <= peakBytesPerS * (double) (timeUs - 3 * toPeers.meanUs()) / 1e6;
    }

    /**
     * Takes the speed of all of one fetch's sources together, and returns whether the line is what limits it.
     *
     * @param sources differs for different sets of them
     */
    boolean onSpeed(double bytesPerS, double expectedBytesPerS, long sources) {
        if (bytesPerS > 1.25 * peakBytesPerS) {
            limitedReadings = 0;
        }
        boolean shortfall = expectedBytesPerS > 1.5 * bytesPerS;
        boolean full = bytesPerS > FULL * peakBytesPerS;
        // A line may become slower, so a best speed that is no longer reached is slowly forgotten.
        peakBytesPerS = Math.max(bytesPerS, shortfall && sources != lastSources ? peakBytesPerS * 0.97 : peakBytesPerS);
        if (shortfall && full && (sources != lastSources || limitedReadings == 0)) {
            limitedReadings = Math.min(READINGS_TO_BELIEVE, limitedReadings + 1);
        }
        lastSources = shortfall ? sources : lastSources;
        return isFull(bytesPerS);
    }

    /** Whether this speed is all that the line has been found to carry. */
    boolean isFull(double bytesPerS) {
        return limitBytesPerS() > 0 && bytesPerS > FULL * peakBytesPerS;
    }

    /** The speed of a source that could give this much, as far as the line allows. */
    double through(double bytesPerS) {
        return limitBytesPerS() > 0 ? Math.min(bytesPerS, peakBytesPerS) : bytesPerS;
    }

    /**
     * How long a source may be silent. It grows while one source after another falls silent: the fault is then likelier
     * to be a general slowness, which dropping each in turn would only feed.
     */
    long silenceUs() {
        long usualUs = Math.max(LEAST_SILENCE_US, 3 * toPeers.overdueUs());
        return Math.max(restraint.silenceUs(), (long) (Math.max(1, patience / 1.5) * (double) usualUs));
    }

    /** Takes a round trip to a box. One that outlasts the silence allowed shows that boxes are being given up too soon. */
    void onRoundTrip(long tookUs) {
        toPeers.sample(tookUs);
        if (tookUs > silenceUs()) {
            patience = MOST_PATIENCE;
        }
    }

    void onSilence() {
        patience = Math.min(MOST_PATIENCE, patience * 1.35);
    }

    void onDelivery() {
        patience = Math.max(1, patience * 0.6);
    }
}
