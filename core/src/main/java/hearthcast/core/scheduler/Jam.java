package hearthcast.core.scheduler;

/**
 * Notices that the way between homes is overloaded, and sets how much may be put on it: first a share of each ask's
 * bytes, and below the lowest rung a share of the requests.
 *
 * <p>Viewers can tell congestion themselves only when it delays their asks. When it lies elsewhere, each sees just
 * one bad source after another, and only the shard sees that most transfers fail. Boxes that leave look the same, but
 * only until the roll has been called, so the failures must last. Holding back is also a test: a lesser share of
 * failures that goes on at the least load does not come from load, and counts as usual from then on.
 */
final class Jam {
    /** Hedging copes while this share of the leases ends badly, as where many pairs cannot connect. */
    private static final double BEARABLE_SHARE = 0.52;

    /** A jam starts when the shares above that add up to this: after five seconds if all fail, later if fewer do. */
    private static final double ALARMING_SUM = 24;

    /** It goes on, or soon returns, while the share is this far above the usual. */
    private static final double TOLERATED_EXCESS = 0.1;

    private static final double FIRST_USUAL_SHARE = 0.15;

    /** About where a ladder ends, and a quarter of that. */
    private static final double LOWEST_RUNG = 0.08;

    private static final double LEAST_LEVEL = LOWEST_RUNG / 4;

    /** These count, or apply to each of, {@link Load}'s windows. */
    private static final int TEST_WINDOWS = 40;

    private static final int WARY_WINDOWS = 300;
    private static final double LEAST_FAILURES = 0.5;
    private static final double SMOOTHING = 0.2;
    private static final double USUAL_SMOOTHING = 0.003;
    private static final double FALL = 0.96;

    /** The level rises by this much more in each window without a jam. */
    private static final double RISE = 0.0003;

    private long leasesBefore;
    private long failuresBefore;
    private double leases;
    private double failures;
    private double usualShare = FIRST_USUAL_SHARE;
    private double alarm;
    private int leastWindows;
    private int clearWindows = WARY_WINDOWS;
    private double level = 1;

    /** The share of an ask's bytes to grant. */
    double byteShare() {
        return level;
    }

    /** The share of the requests to give a box to. */
    double requestShare() {
        return Math.min(1, level / LOWEST_RUNG);
    }

    /** Whether transfers are failing now, so that a retry would most likely fail too. */
    boolean isJammed() {
        return clearWindows == 0;
    }

    /** The share of recent leases that ended badly. */
    double failedShare() {
        return failures < LEAST_FAILURES ? 0 : Math.min(1, failures / leases);
    }

    /** Takes the shard's running totals. */
    void onWindow(long allLeases, long allFailures) {
        leases += ((double) (allLeases - leasesBefore) - leases) * SMOOTHING;
        failures += ((double) (allFailures - failuresBefore) - failures) * SMOOTHING;
        leasesBefore = allLeases;
        failuresBefore = allFailures;
        double failedShare = failedShare();
        boolean excessive = failedShare > usualShare + TOLERATED_EXCESS;

        boolean wary = clearWindows < WARY_WINDOWS;
        alarm = wary ? 0 : Math.max(0, alarm + failedShare - BEARABLE_SHARE);
        boolean jammed = alarm >= ALARMING_SUM || (wary && excessive);
        clearWindows = jammed ? 0 : Math.min(WARY_WINDOWS, clearWindows + 1);
        level = Math.clamp(level * (jammed ? FALL : 1 + RISE * clearWindows), LEAST_LEVEL, 1);
        leastWindows = level < 2 * LEAST_LEVEL && excessive ? leastWindows + 1 : 0;
        if (leastWindows >= TEST_WINDOWS && failedShare < BEARABLE_SHARE + TOLERATED_EXCESS) {
            usualShare = Math.min(failedShare, BEARABLE_SHARE);
            clearWindows = WARY_WINDOWS;
        } else if (!wary) {
            usualShare += (Math.min(failedShare, BEARABLE_SHARE) - usualShare) * USUAL_SMOOTHING;
        }
    }
}
