package hearthcast.core.viewer;

import hearthcast.core.Backoff;
import hearthcast.core.K;
import hearthcast.core.Times;
import hearthcast.core.catalog.Reel;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import org.jspecify.annotations.Nullable;

/**
 * The home's one controller for a shortage: which rung it can count on. Three things lower a rung.
 *
 * <ol>
 *   <li><b>Fit.</b> The bytes must fit the time, at the rate that the line, the pool and recent fetches have shown.
 *   <li><b>The ceiling.</b> A close call cuts what a player is promised. It doubles back at a pace of this home's own, so
 *       that a crowd does not climb in step.
 *   <li><b>The price.</b> A player that cannot read ahead stops climbing, and then steps down, as its tries find boxes full.
 * </ol>
 */
final class Steering {
    /** A promise needs this many times the supply that it takes, or this share of the line where that is the limit. */
    private static final double SAFETY = K.d("safety", 2);

    private static final double LINE_SHARE = K.d("lineShare", 0.7);

    /** And this home's part of its boxes, among their other viewers, must be this many times the rung. */
    private static final double FAIR_TIMES = K.d("fair", 1.5);

    private static final double FAIR_LIVE = K.d("fairLive", 0.15);
private static final int SAFE_HOLDERS = 3;

    /** The shares of busy tries at which a blind player stops climbing and steps down, over about so many tries. */
    private static final double STAY_PUT = K.d("stayPut", 0.4);

    private static final double STEP_DOWN = K.d("stepDown", 0.6);
    private static final double TRIES = 12;

    /** A fetch that met a full box or none this often was hindered by a shortage, and not by one slow box. */
    private static final int HINDERED = 3;

    /** How long trouble is remembered. */
    private static final long CALM_US = 15_000_000;

    private final Pools home;
    private double rate;
private boolean fellShort;
private long learnedUs;
private static final double AGAIN = K.d("again", 10);
    private double ceiling = Double.POSITIVE_INFINITY;
    private double doublingUs = 1;
    private long loweredUs;
    private double busyShare;
    private long triedUs = Times.LONG_AGO;
    private double lastBytesPerS = Double.POSITIVE_INFINITY;
    private long pricedUs = Times.LONG_AGO;
    private long troubledUs = Times.LONG_AGO;
    private long allowedUs = 4_000_000;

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

    void onTrouble() {
        troubledUs = home.nowUs();
    }

    void onRequest(double bytesPerS, long timeUs) {
        lastBytesPerS = bytesPerS;
        allowedUs = timeUs;
        pricedUs = busyShare > STEP_DOWN ? home.nowUs() : pricedUs;
    }

    void onTried(boolean busy) {
        // Where tries are rare, old ones lapse all the same.
        double weight = Math.clamp((double) (home.nowUs() - triedUs) / (2 * CALM_US), 1 / TRIES, 1.0 / 4);
        triedUs = home.nowUs();
        busyShare += ((busy ? 1 : 0) - busyShare) * weight;
    }

    /** The best rung, up to {@code top}, that the home's own line carries. */
    int carried(Reel reel, int top) {
        if (home.jam.isOn(home.nowUs())) {
            return 0;
        }
        int rung = top;
        while (rung > 0 && home.line.isKnown() && reel.bytesPerS(rung) > CARRIES * home.line.bytesPerS() && MIDDLE) {
            rung--;
        }
        return rung == top ? top : Math.min(rung, lower(reel, rung));
    }

    private int lower(Reel reel, int from) {
        int rung = from;
        while (rung > 0 && reel.bytesPerS(rung) > MIDDLE_SHARE * home.line.bytesPerS()) {
            rung--;
        }
        return rung;
    }

    private static final boolean MIDDLE = K.on("middle");
    private static final double CARRIES = K.d("carries", 0.95);
    private static final double MIDDLE_SHARE = K.d("middleShare", 0.6);

    /** Whether so many bytes are worth a try in this time, when the lowest rung can still stand in. */
    boolean fits(double bytes, long timeUs) {
        return rate == 0 || home.nowUs() - learnedUs > 2 * CALM_US
 || bytes
                        < Math.min(home.line.bytesPerS(), rate * (isTroubled() ? 1 : OPTIMISM)) * (double) timeUs / 1e6;
    }

    private static final double OPTIMISM = K.d("optimism", 2);

    /**
     * The best rung that may be promised. Only a player that cannot read ahead uses those between the top and the lowest.
     *
     * @param pool null if there is none yet
     * @param queuedBytes what has to come first
     */
    int safest(Reel reel, @Nullable Pool pool, int top, int sequence, double queuedBytes, long timeUs) {
        for (int rung = top; rung > 0 && (rung == top || home.isBlind()); rung--) {
            if ((reel.bytesPerS(rung) < 0.8 * rate || no(reel, rung, rate == 0 ? "fresh" : "lowRate")) && isSafe(reel, pool, rung, sequence, reel.bytes(rung) + queuedBytes, timeUs)) {
                return rung;
            }
        }
        return 0;
    }

    /** Whether so many bytes of this rung would come with time to spare, even if a source or two failed. */
    boolean isSafe(Reel reel, @Nullable Pool pool, int rung, int sequence, double bytes, long timeUs) {
        double bytesPerS = reel.bytesPerS(rung);
        if (bytesPerS > ceiling() || (home.isBlind() && bytesPerS > lastBytesPerS * mostClimb())) {
return no(reel, rung, bytesPerS > ceiling() ? "ceiling" + lowered : "price");
        }
        boolean central = !reel.isLive() && home.origins.willDo(bytesPerS);
        boolean unknown = pool == null || pool.isNew();
        double supply = rate;
        if (pool == null || unknown) {
            boolean likely = central || (home.isPlentiful() && reel.title().popularity() > 0 && !reel.isLive());
if (!likely && K.WHY && home.isScored() && rung == reel.top()) { K.count("thin." + home.isPlentiful() + (reel.title().popularity() > 0) + home.origins.describe()); }
            if (!likely || home.nowUs() - troubledUs < CALM_US * 2 / 3) {
return no(reel, rung, likely ? "startTrouble" : "startThin");
            }
        } else if (!central || !isUncrowded(pool, rung, sequence)) {
            // Relays that have the segment before it will soon have this one.
            int shown = reel.isLive()
                            && sequence >= pool.edge.sequence()
                            && pool.holders(rung, sequence, -1) < SAFE_HOLDERS - 1
                    ? sequence - 1
                    : sequence;
            boolean enough = pool.holders(rung, shown, -1) >= SAFE_HOLDERS - (reel.isLive() ? 1 : 0) && pool.supply(rung, shown, true) >= (reel.isLive() ? FAIR_LIVE : FAIR_TIMES) * bytesPerS;
            if (!enough) {
return no(reel, rung, pool.holders(rung, shown, -1) < SAFE_HOLDERS - (reel.isLive() ? 1 : 0) ? "holders" : "crowd") || (TRACE2 && rung == reel.top() && home.isScored() && home.hashCode() % 20 == 0 && print(home.describe() + " seq " + sequence + " shown " + shown + " edge " + pool.edge.sequence() + pool.describe(rung, shown)));
            }
            supply = Math.min(supply, 0.8 * pool.supply(rung, shown, false));
        }
        double line = home.line.bytesPerS();
        double timeS = (double) (timeUs - (unknown ? 6 : 3) * home.roundTripUs()) / 1e6;
        return bytes < timeS * (supply >= 0.95 * line ? LINE_SHARE * line : supply / SAFETY) || no(reel, rung, (unknown ? "start" : "") + (supply >= 0.95 * line ? "Line" : supply == rate ? "Rate" : "Supply"));
}

private static final boolean TRACE2 = K.d("trace2", 0) > 0;
private static boolean print(String s) { System.out.println("POOL " + s); return false; }
String why = "";
String lowered = "";

boolean no(Reel reel, int rung, String reason) {
why = rung == reel.top() ? reason : why;
return false;
}

    /** Takes a promised fetch that is still open when the next promise is due. */
    void onOpen(Fetch fetch) {
        boolean failing = fetch.busy + fetch.stuck >= HINDERED
                && fetch.activeUs > 3 * home.roundTripUs() + 300_000
                && fetch.paceUs() > fetch.dueUs() - home.nowUs();
        if (failing || isOverdue(fetch)) {
            lower(fetch, 3);
        }
    }

    /** Takes a promised fetch as its request ends. */
    void onEnd(Fetch fetch) {
        if (fetch.dueUs() - home.nowUs() < allowedUs / 5) {
            lower(fetch, 4);
        } else if (fetch.must && fetch.crowded > TRIES) {
            lower(fetch, 1);
        }
    }

    /** A fetch that kept to its plan raises the rate toward the line's. One that did not shows what there is. */
    void learn(Fetch fetch) {
        Reel reel = fetch.pool.reel;
        if (reel.top() == 0 || fetch.activeUs == 0) {
            return;
        }
        learnedUs = home.nowUs();
double got = fetch.heldBytes() * 1e6 / (double) Math.max(20_000, fetch.activeUs - home.roundTripUs());
        if (fetch.isDone()) {
            home.line.onCarried(0.95e6 * fetch.heldBytes() / (double) Math.max(1_000, fetch.activeUs));
        }
        boolean planned = fetch.isDone() && (!isOverdue(fetch) || (fetch.leisurely && fetch.busy + fetch.stuck < HINDERED && LEISURE));
        if (planned) {
            rate = Math.max(got, rate * (fetch.rung == reel.top() ? 1.5 : CLIMB));
        } else if (fetch.isDone() || fetch.activeUs > fetch.plannedUs) {
            // One slow fetch may be chance. A second in a row is the supply.
rate = Math.max(got, rate / (fellShort ? AGAIN : 3));
        }
        fellShort = fetch.rung > 0 ? !planned : fellShort;
if (!planned && fetch.isDone() && fetch.must) {
            onTrouble();
        }
        rate = Math.min(Math.max(rate, reel.bytesPerS(0) / 2), home.line.bytesPerS());
    }

    private static final boolean LEISURE = K.on("leisure");
private static final double CLIMB = K.d("climb", 1.2);

    /** Few boxes will do while the origin has room, unless a crowd is about to turn to it too. */
    private boolean isUncrowded(Pool pool, int rung, int sequence) {
        return pool.holders(rung, sequence, -1) >= (home.isBlind() ? 2 : 0)
                && 2 * pool.supply(rung, sequence, true) >= pool.supply(rung, sequence, false);
    }

    /** By what factor a blind player's next rung may exceed its last. After a high price it climbs a rung at a time. */
    private double mostClimb() {
        if (busyShare > STAY_PUT) {
            return busyShare > STEP_DOWN ? 0.9 : 1.01;
        }
        return home.nowUs() - pricedUs < 2 * CALM_US ? 2.8 : Double.POSITIVE_INFINITY;
    }

    private double ceiling() {
        return ceiling * StrictMath.pow(2, Math.min(30, (double) (home.nowUs() - loweredUs) / doublingUs));
    }

    private void lower(Fetch fetch, double divisor) {
        Reel reel = fetch.pool.reel;
        double bytesPerS = Math.max(reel.bytesPerS(0), reel.bytesPerS(fetch.rung) / divisor);
if (reel.top() > 0 && !fetch.pool.isNew() && bytesPerS < ceiling() && CEILING) {
            ceiling = bytesPerS;
lowered = divisor + (fetch.hurried ? "S" : "");
            loweredUs = home.nowUs();
            doublingUs = (double) Backoff.spread(Math.max(3_000_000, (long) (reel.periodUs() * HOLD)), home.random());
        }
    }

    private static final boolean CEILING = K.on("ceiling");
    private static final double HOLD = K.d("hold", 1.5);

    private boolean isOverdue(Fetch fetch) {
        double share = fetch.busy + fetch.stuck >= HINDERED ? 0.5 : 0.75;
        return fetch.activeUs
                > Math.max(
                        1.4 * (double) fetch.plannedUs + 3.0 * (double) home.roundTripUs(), share * (double) allowedUs);
    }

    @Override
    public String toString() {
        return "line " + (int) (home.line.bytesPerS() / 125) + (home.line.isKnown() ? "k" : "") + " rate "
                + (int) (rate / 125) + " rtt " + home.roundTripUs() / 1000 + (home.isBlind() ? " blind" : "");
    }
}
