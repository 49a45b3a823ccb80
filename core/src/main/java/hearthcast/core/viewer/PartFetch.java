package hearthcast.core.viewer;

import hearthcast.core.pool.Download;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;

/** A viewer's download of one part. Each stripe comes from one relay, as soon as any has it. */
final class PartFetch extends Download {
    /** With this long to go, it cuts off other viewers, and then turns to an origin. */
    private static final long PRESSED_US = 1_000_000;

    private static final long LAST_TRY_US = 650_000;
    /** A stripe takes a healthy relay a tenth of a second. What will take longer than this goes to another. */
    private static final double HORIZON_S = 0.25;
    /** How often origins may turn away a part that a throng wants. */
    private static final int THRONG_BIDS = 3;

    /** A part is late if it leaves less time than this to spare, or than the second if it is on trial. */
    private static final long SPARE_US = 250_000;

    private static final long TRIAL_SPARE_US = 350_000;
    /** Whatever its deadline, it is never late within the first time of being known, and always after the second. */
    private static final long LEAST_LATE_US = 800_000;

    private static final long MOST_LATE_US = 2_300_000;
    /** If its relays are still full after this long, it asks for others. A stream's first viewers have those that now feed the rest. */
    private static final long SHORT_US = 1_100_000;

    /** Whether the player gets this or nothing. */
    boolean must;
    /** Whether it is on a better rung than the player has now. */
    boolean climbs;

    boolean isHandedOver;
    /** Since when it is known to be published. */
    private long knownUs = Times.NEVER;

    private boolean isJudged;

    PartFetch(Pools home, Pool pool, int rung, int sequence, long dueUs) {
        super(home, pool, rung, sequence, dueUs);
    }

    void dueAt(long atUs) {
        dueUs = atUs;
    }

    /** Tells the advice, once, whether it came in time. */
    void judge(PartAdvice advice, long nowUs) {
        if (sequence > pool.edge.sequence() && heldBytes() > 0) {
            // Numbers jump at a takeover. A relay's word on that is not believed, but a verified chunk is.
            pool.edge.onPublished(sequence, nowUs);
        }
        knownUs = sequence <= pool.edge.sequence() ? Math.min(knownUs, nowUs) : knownUs;
        if (!isJudged
                && nowUs - knownUs
                        > Math.clamp(
                                dueUs - (climbs ? TRIAL_SPARE_US : SPARE_US) - knownUs, LEAST_LATE_US, MOST_LATE_US)) {
            isJudged = true;
            advice.onLate(rung);
        } else if (!isJudged && isDone()) {
            isJudged = true;
            advice.onInTime(rung);
        }
    }

    boolean isJudged() {
        return isJudged;
    }

    void pursue(long nowUs) {
        dial(nowUs);
        if (knownUs != Times.NEVER || must) {
            home.alarm.wakeAt(nowUs + Pool.PART_TICK_US);
        }
    }

    @Override
    protected Rank rank(long nowUs) {
        if (must && dueUs - nowUs < PRESSED_US) {
            return rung == 0 ? Rank.RESCUE : Rank.NEEDED;
        }
        return climbs ? Rank.SOON : Rank.COPY;
    }

    @Override
    protected double spanS(long nowUs) {
        return horizonS(nowUs);
    }

    @Override
    protected double horizonS(long nowUs) {
        return Math.max(HORIZON_S, 1.5 * home.line.seconds(missingBytes()));
    }

    @Override
    protected boolean isAwaited() {
        return must;
    }

    @Override
    protected boolean turnsToOrigin(boolean boxAtHand, long waitedUs, long nowUs) {
        boolean isLastTry = must && dueUs - nowUs < LAST_TRY_US;
        if ((boxAtHand && !isLastTry) || !(must || home.origins.willDo(pool.reel.bytesPerS(rung)))) {
            return false;
        } else if (pool.isThronged()) {
            // If the encoder stalls, a whole audience must not ask for what is not there.
            return isLastTry && originRefusals() < THRONG_BIDS && (knownUs != Times.NEVER || pool.isThin());
        }
        return nowUs >= pool.edge.publishedUs(sequence) && (isLastTry || (pool.isThin() && !pool.isConnecting()));
    }

    @Override
    protected void onStuck(long waitedUs, long nowUs) {
        if (holders() > 0 && knownUs < nowUs - SHORT_US) {
            pool.onShort(rung);
        }
    }
}
