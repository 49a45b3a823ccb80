package hearthcast.core.viewer;

import hearthcast.core.pool.Download;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.auth.Rank;

/** A {@link Follower}'s download. It is small, so one source sends it all, and a free one is tried before any is interrupted. */
final class NewestFetch extends Download {
    /** A player awaits it, and has about this long to spare. */
    static final int DUE_US = 1_000_000;

    /** Long enough to try three boxes in turn, in round trips. */
    private static final int POLITE_TRIPS = 3;

    /** Relays get this long, or so many round trips, before an origin or a shard is asked. A small segment reaches them sooner. */
    private static final long PATIENCE_US = 400_000;

    private static final int PATIENT_TRIPS = 6;
    private static final long TICK_US = 50_000;

    /** Requests may be a period apart, so it has stalled only after so many without a chunk. */
    private static final int STALLED_PERIODS = 2;

    final long begunUs;
    private boolean isCertain;

    NewestFetch(Pools home, Pool pool, int rung, int sequence) {
        super(home, pool, rung, sequence, home.nowUs() + DUE_US);
        begunUs = home.nowUs();
    }

    /** @param exists whether a shard says so. No origin is troubled on a relay's word. */
    void pursue(boolean exists, long nowUs) {
        isCertain = exists || heldBytes() > 0;
        dueUs = nowUs + DUE_US;
        dial(nowUs);
        home.alarm.wakeAt(nowUs + TICK_US);
    }

    boolean isOverdue(long nowUs) {
        return nowUs - begunUs > patienceUs();
    }

    boolean isStalled() {
        return home.nowUs() - Math.max(begunUs, verifiedUs()) > STALLED_PERIODS * pool.reel.periodUs() + DUE_US
                && !isLeased();
    }

    /** Chunks in hand are worth going on from only while the rest keeps coming. Origins drop old indexes. */
    boolean isOvertakenBy(int newest) {
        boolean isInVain =
                (heldBytes() == 0 || isMissing()) && !isMoving() && holders() == 0 && isOverdue(home.nowUs());
        return newest > sequence && (isInVain || isStalled());
    }

    @Override
    protected Rank rank(long nowUs) {
        return holders() > 0 && nowUs - begunUs < POLITE_TRIPS * home.roundTripUs() ? Rank.SOON : Rank.RESCUE;
    }

    @Override
    protected double spanS(long nowUs) {
        return horizonS(nowUs) / 2;
    }

    @Override
    protected double horizonS(long nowUs) {
        return DUE_US / 1e6;
    }

    @Override
    protected boolean isAwaited() {
        return true;
    }

    @Override
    protected boolean turnsToOrigin(boolean boxAtHand, long waitedUs, long nowUs) {
        boolean isSpreading = pool.connected() > 0 && nowUs < pool.edge.publishedUs(sequence) + patienceUs();
        return isCertain && (isOverdue(nowUs) || (holders() == 0 && !pool.isConnecting() && !isSpreading));
    }

    @Override
    protected void onStuck(long waitedUs, long nowUs) {
        if (isCertain && isOverdue(nowUs)) {
            pool.onShort(rung);
        }
    }

    private long patienceUs() {
        return Math.max(PATIENCE_US, PATIENT_TRIPS * home.roundTripUs());
    }
}
