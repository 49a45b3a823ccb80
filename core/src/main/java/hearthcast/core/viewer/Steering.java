package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.Times;
import org.jspecify.annotations.Nullable;

/**
 * The home's one controller for a shortage: which rung it can count on. Three things lower a rung.
 *
 * <ol>
 *   <li><b>Fit.</b> The bytes must fit the time, at the rate that the line, the pool and recent fetches have shown.
 *   <li><b>A jam.</b> Behind a queue that holds up all sources, only the lowest rung is taken.
 *   <li><b>The price.</b> A player that cannot read ahead stops climbing, and then steps down, as its tries find boxes full.
 * </ol>
 */
final class Steering {
    /** A promise needs this many times the supply that it takes, or this share of the line where that is the limit. */
    private static final double SAFETY = 2.5;

    private static final double LINE_SHARE = 0.7;

    /** And this home's part of its boxes, among their other viewers, must be this many times the rung. */
    private static final double FAIR_TIMES = 1.5;

    /** A relay's viewers take turns at it, and each takes little of its stripe from any one. */
    private static final double FAIR_LIVE_TIMES = 0.15;

    private static final int SAFE_HOLDERS = 3;

    /** A line carries the top rung at this share of its speed, and others at the smaller one, which leaves time to catch up. */
    private static final double TOP_SHARE = 0.95;

    private static final double MIDDLE_SHARE = 0.6;

    /** The shares of busy tries at which a blind player stops climbing and drops to a fifth, over about so many tries. */
    private static final double STAY_PUT = 0.3;

    private static final double STEP_DOWN = 0.45;
    private static final double TRIES = 12;

    /** One fetch can meet dozens of full boxes. A higher share would change nothing but the time that it takes to lapse. */
    private static final double MOST_PRICE = 0.6;

    /** It then climbs by this factor, about a rung, for each segment or in this time, whichever is quicker. */
    private static final double CLIMB = 2.8;

    private static final long CLIMB_US = 4_000_000;

    /** A fetch that met a full box or none this often was hindered by a shortage, and not by one slow box. */
    private static final int HINDERED = 3;

    /** How long trouble is remembered. */
    private static final long CALM_US = 15_000_000;

    private final Pools home;
    private double rate;
    private boolean fellShort;
    private long learnedUs;
    private double busyShare;
    private long triedUs = Times.LONG_AGO;
    private double lastBytesPerS = Double.POSITIVE_INFINITY;
    private long pricedUs = Times.LONG_AGO;
    private long troubledUs = Times.LONG_AGO;
    private long allowedUs = 4_000_000;
    private long roomyUs = Times.LONG_AGO;

    Steering(Pools home) {
        this.home = home;
    }

    /** What boxes can be expected to give, or 0 before anything has come. */
    double rate() {
        return rate;
    }

    /** The time that the latest request allowed. */
    long allowedUs() {
        return allowedUs;
    }

    boolean isTroubled() {
        return home.nowUs() - troubledUs < CALM_US;
    }

    /** When a fetch that could have waited was last served without being turned away, and not by a slow origin. */
    long roomyUs() {
        return roomyUs;
    }

    void onTrouble() {
        troubledUs = home.nowUs();
    }

    void onRequest(double bytesPerS, long timeUs) {
        lastBytesPerS = bytesPerS;
        allowedUs = timeUs;
        pricedUs = busyShare > STEP_DOWN ? home.nowUs() : pricedUs;
    }

    void onTried(boolean busy) {
        // Where tries are rare, old ones lapse all the same, and a few unlucky ones never add up to a price.
        busyShare *= StrictMath.exp((double) (triedUs - home.nowUs()) / (2 * CALM_US));
        triedUs = home.nowUs();
        busyShare = Math.min(MOST_PRICE, busyShare + ((busy ? 1 : 0) - busyShare) / TRIES);
    }

    /** The best rung, up to {@code top}, that the home's own line carries. */
    int carried(Reel reel, int top) {
        if (home.jam.isOn(home.nowUs())) {
            return 0;
        }
        double line = home.line.isKnown() ? home.line.bytesPerS() : Double.POSITIVE_INFINITY;
        int rung = top;
        while (rung > 0 && reel.bytesPerS(rung) > (rung == top ? TOP_SHARE : MIDDLE_SHARE) * line) {
            rung--;
        }
        return rung;
    }

    /** Whether so many bytes are worth a try in this time, when the lowest rung can still stand in. */
    boolean fits(double bytes, long timeUs) {
        return rate == 0
                || home.nowUs() - learnedUs > 2 * CALM_US
                || bytes < Math.min(home.line.bytesPerS(), rate * (isTroubled() ? 1 : 2)) * (double) timeUs / 1e6;
    }

    /**
     * The best rung that may be promised. Only a player that cannot read ahead uses those between the top and the lowest.
     *
     * @param pool null if there is none yet
     * @param queuedBytes what has to come first
     */
    int safest(Reel reel, @Nullable Pool pool, int top, int sequence, double queuedBytes, long timeUs) {
        for (int rung = top; rung > 0 && (rung == top || home.isBlind()); rung--) {
            if (reel.bytesPerS(rung) < 0.8 * rate
                    && isSafe(reel, pool, rung, sequence, reel.bytes(rung) + queuedBytes, timeUs)) {
                return rung;
            }
        }
        return 0;
    }

    /** Whether so many bytes of this rung would come with time to spare, even if a source or two failed. */
    boolean isSafe(Reel reel, @Nullable Pool pool, int rung, int sequence, double bytes, long timeUs) {
        double bytesPerS = reel.bytesPerS(rung);
        if (home.isBlind() && bytesPerS > lastBytesPerS * mostClimb(reel)) {
            return false;
        }
        boolean central = !reel.isLive() && home.origins.willDo(bytesPerS);
        boolean unknown = pool == null || pool.isNew();
        double supply = rate;
        if (pool == null || unknown) {
            boolean likely = central || (home.isPlentiful() && reel.title().popularity() > 0 && !reel.isLive());
            if (!likely || home.nowUs() - troubledUs < CALM_US * 2 / 3) {
                return false;
            }
        } else if (!central || !isUncrowded(pool, rung, sequence)) {
            // Relays that have the segment before it will soon have this one.
            int shown = reel.isLive()
                            && sequence >= pool.edge.sequence()
                            && pool.holders(rung, sequence, -1) < SAFE_HOLDERS - 1
                    ? sequence - 1
                    : sequence;
            boolean enough = pool.holders(rung, shown, -1) >= SAFE_HOLDERS - (reel.isLive() ? 1 : 0)
                    && pool.supply(rung, shown, true) >= (reel.isLive() ? FAIR_LIVE_TIMES : FAIR_TIMES) * bytesPerS;
            if (!enough) {
                return false;
            }
            supply = Math.min(supply, 0.8 * pool.supply(rung, shown, false));
        }
        double line = home.line.bytesPerS();
        double timeS = (double) (timeUs - (unknown ? 6 : 3) * home.roundTripUs()) / 1e6;
        return bytes < timeS * (supply >= 0.95 * line ? LINE_SHARE * line : supply / SAFETY);
    }

    /** A fetch that kept to its plan raises the rate toward the line's. One that did not shows what there is. */
    void learn(Fetch fetch) {
        Reel reel = fetch.pool.reel;
        // Boxes that take up a lease for the lowest rung and send none of it have failed, and are not slow.
        boolean failed = fetch.rung == 0 && fetch.wasLeased() && fetch.heldBytes() == 0 && fetch.busy == 0;
        if (reel.top() == 0 || fetch.activeUs == 0 || failed) {
            return;
        }
        learnedUs = home.nowUs();
        double got = fetch.heldBytes() * 1e6 / (double) Math.max(20_000, fetch.activeUs - home.roundTripUs());
        if (fetch.isDone()) {
            boolean couldWait = fetch.dueUs() - learnedUs > 2 * Fetch.URGENT_US;
            boolean couldClimb =
                    fetch.centralBytes() == 0 || got > reel.bytesPerS(Math.min(reel.top(), fetch.rung + 1));
            roomyUs = couldWait && couldClimb && !fetch.eager && fetch.turnedAway() == 0 ? learnedUs : roomyUs;
            home.line.onCarried(0.95e6 * fetch.heldBytes() / (double) Math.max(1_000, fetch.activeUs));
        }
        boolean planned =
                fetch.isDone() && (!isOverdue(fetch) || (fetch.leisurely && fetch.busy + fetch.stuck < HINDERED));
        if (!planned && !fellShort && wasMerelyPatient(fetch)) {
            fellShort = true;
            return;
        } else if (planned) {
            rate = Math.max(got, rate * (fetch.rung == reel.top() ? 1.5 : 1.2));
        } else if (fetch.isDone() || fetch.activeUs > fetch.plannedUs) {
            // One slow fetch may be chance. A second in a row is the supply.
            rate = Math.max(got, rate / (fellShort ? 10 : 3));
        }
        fellShort = fetch.rung > 0 ? !planned : fellShort;
        if (!planned && fetch.isDone() && fetch.must) {
            onTrouble();
        }
        rate = Math.min(Math.max(rate, reel.bytesPerS(0) / 2), home.line.bytesPerS());
    }

    /** The better rung was tried, and will not come. */
    void giveUp(Fetch fetch) {
        learn(fetch);
        onTrouble();
    }

    /** Few boxes will do while the origin has room, unless a crowd is about to turn to it too. */
    private boolean isUncrowded(Pool pool, int rung, int sequence) {
        return pool.holders(rung, sequence, -1) >= (home.isBlind() ? 2 : 0)
                && 2 * pool.supply(rung, sequence, true) >= pool.supply(rung, sequence, false);
    }

    /** By what factor a blind player's next rung may exceed its last. After a high price it climbs by degrees. */
    private double mostClimb(Reel reel) {
        if (busyShare > STAY_PUT) {
            return busyShare > STEP_DOWN ? 0.2 : 1.01;
        }
        return home.nowUs() - pricedUs < 2 * CALM_US
                ? StrictMath.pow(CLIMB, Math.max(1, (double) reel.periodUs() / CLIMB_US))
                : Double.POSITIVE_INFINITY;
    }

    /** A fetch that has the time stays with a slow box. If no other was full, that says nothing about them. */
    private boolean wasMerelyPatient(Fetch fetch) {
        return fetch.isDone()
                && fetch.rung > 0
                && fetch.busy + fetch.stuck == 0
                && fetch.dueUs() - home.nowUs() > allowedUs / 2;
    }

    private boolean isOverdue(Fetch fetch) {
        double share = fetch.busy + fetch.stuck >= HINDERED ? 0.5 : 0.75;
        return fetch.activeUs
                > Math.max(
                        1.4 * (double) fetch.plannedUs + 3.0 * (double) home.roundTripUs(), share * (double) allowedUs);
    }
}
