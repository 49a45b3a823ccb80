package hearthcast.core.box;

import hearthcast.core.pool.Download;
import hearthcast.core.pool.Pool;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;

/** A download for the box's own cache or for a relay. It is never too late, so it keeps to few sources and is patient. */
final class Copying extends Download {
    private static final double LONGEST_RANGE_S = 3.5;

    /** How long boxes that have the segment may be full before the origin is asked, where that is allowed at all. */
    private static final long PATIENCE_US = 1_250_000;

    final long begunUs;

    /** The chunks that have been made ready for its children so far. */
    int passed;

    int passedBytes;

    /** For how long an origin has been sending it to a root. */
    long sentForUs;

    private final Copier copier;
    private Rank rank = Rank.BACKGROUND;
    private long originFromUs = Times.NEVER;

    Copying(Copier copier, Pool pool, int rung, int sequence) {
        super(copier.home, pool, rung, sequence, 0);
        this.copier = copier;
        begunUs = home.nowUs();
    }

    /** @param fromUs when it may first ask an origin */
    void plan(Rank newRank, long atUs, long fromUs) {
        rank = newRank;
        dueUs = atUs;
        originFromUs = fromUs;
    }

    /** Whether a throng waits for it to come from an origin. It then waits for none of the box's lesser downloads. */
    boolean leads() {
        return rank == Rank.RESCUE && (rung > 0 || originFromUs == 0);
    }

    /** Whether more of its first chunks are in than it has passed on. */
    boolean hasMoreToPass() {
        return (prefix() & ~passed) != 0;
    }

    /** When it may next ask an origin. */
    long originUs() {
        return Math.max(
                Math.max(originFromUs, originRestsUntilUs()),
                pool.reel.isLive() || leads() ? 0 : home.origins.restsUntilUs());
    }

    @Override
    protected Rank rank(long nowUs) {
        return rank;
    }

    @Override
    protected double spanS(long nowUs) {
        return pool.reel.isLive() ? horizonS(nowUs) : LONGEST_RANGE_S;
    }

    @Override
    protected double horizonS(long nowUs) {
        return pool.reel.isLive() ? 0.6e-6 * (double) (dueUs - nowUs) : Double.POSITIVE_INFINITY;
    }

    @Override
    protected boolean turnsToOrigin(boolean boxAtHand, long waitedUs, long nowUs) {
        if (nowUs < originUs() || chunksAtOrigin() != 0) {
            return false;
        } else if (pool.reel.isLive()) {
            // A part that waited as long would reach the tree's viewers after they need it.
            long patienceUs = pool.reel.isOfParts() ? Math.min(PATIENCE_US, pool.reel.periodUs()) : PATIENCE_US;
            return holders() == 0 || (!boxAtHand && waitedUs > patienceUs);
        }
        return !boxAtHand
                && !copier.isAtOrigin(rank)
                && !pool.isConnecting()
                && (holders() == 0 || (rung == 0 && rank != Rank.BACKGROUND && waitedUs > PATIENCE_US));
    }

    @Override
    protected void onStuck(long waitedUs, long nowUs) {
        if (rank.isAbove(Rank.SOON) && holders() > 0 && waitedUs > Math.max(PATIENCE_US, (dueUs - nowUs) / 3)) {
            pool.onShort(rung);
        }
    }
}
