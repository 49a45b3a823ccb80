package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import org.jspecify.annotations.Nullable;

/** One segment that the player has asked for or is expected to: the rung that is tried, and the lowest as insurance. */
final class SegmentRequest {
    /** What the lowest rung is allowed beyond its bytes and round trips, and where only the line holds the upper one up. */
    private static final long RESERVE_US = 600_000;

    private static final long STEADY_US = 220_000;

    /** A segment that takes the line more than this share of its time is bound by the line. */
    private static final double LINE_BOUND_SHARE = 0.5;

    /** With less time than this, a try that has hardly begun would seldom finish. */
    private static final long LAST_START_US = 1_500_000;

    /** A try is on course if so many times its present speed would do. Its last chance to insure is this share of the reserve. */
    private static final double ON_COURSE = 1.3;

    private static final double LAST_CHANCE_SHARE = 0.8;

    final int sequence;
    final Pool pool;
    long dueUs;

    /** Null until a rung is chosen. */
    @Nullable
    Fetch best;

    @Nullable
    Fetch low;

    /** Both null while the segment is only being read ahead. */
    @Nullable
    Requester requester;

    @Nullable
    Deadline deadline;

    /** Whether its rung is fixed: the player has been told it, or will take no other. */
    boolean fixed;

    boolean upgraded;

    /** Whether its rung was read ahead for a player that named it, and that now takes any. Such a rung shows no shortage. */
    boolean isLeftOver;

    /** What its request named, and whether a lower rung will do. Planning cannot take it outside these. */
    private int askedRung;

    private boolean mayDowngrade;
    private long askedUs;

    /** How many times its track's mean it is taken to be, until a chunk shows its size. */
    private double swell = 1;

    private boolean wasShed;
    private boolean isSetAside;

    private final Pools home;
    private final Steering steering;
    private final Turns turns;

    SegmentRequest(Pools home, Steering steering, Turns turns, Pool pool, int sequence) {
        this.home = home;
        this.steering = steering;
        this.turns = turns;
        this.pool = pool;
        this.sequence = sequence;
    }

    /** Makes it a request. One that will take no other rung is put on its own. */
    void ask(int rung, boolean orLower, Requester by, Deadline until) {
        askedRung = rung;
        askedUs = home.nowUs();
        mayDowngrade = orLower;
        requester = by;
        deadline = until;
        if (!orLower) {
            fix(rung);
        }
    }

    boolean isRequestFor(long segment) {
        return requester != null && pool.reel.segment(askedRung, sequence) == segment;
    }

    /** Since its request. */
    long waitedUs() {
        return home.nowUs() - askedUs;
    }

    /** Whether the lowest rung may stand in. For what is only read ahead, that goes by the player's habit. */
    boolean takesAny(boolean asUsual) {
        return !fixed && (requester == null ? asUsual : mayDowngrade);
    }

    /**
     * Whether nothing can supply its request. One that was made while an origin might only be restarting waits for it, and so
     * does one that a lower rung may yet serve.
     */
    boolean isUnavailable(Fetch fetch) {
        boolean isLastChoice = fetch.rung == 0 || !takesAny(false);
        return !pool.reel.isLive()
                && (fetch.isMissing() || (isLastChoice && home.origins.wereGoneAt(askedUs) && fetch.isOutOfReach()));
    }

    /**
     * Ends its request, but keeps the chunks that are verified, since the player will probably ask again. It fetches nothing
     * until it is given a new time. Returns false if there is nothing to keep.
     */
    boolean setAside() {
        stop();
        if (mayDowngrade
                && low != null
                && low.heldBytes() > 0
                && (best == null || low.missingBytes() < best.missingBytes())) {
            best = low;
        }
        low = null;
        isSetAside = best != null && best.heldBytes() > 0;
        requester = null;
        deadline = null;
        fixed = false;
        return isSetAside;
    }

    boolean isSetAside() {
        return isSetAside;
    }

    void dueAt(long atUs) {
        dueUs = atUs;
        if (isSetAside && best != null) {
            turns.resume(best);
        }
        isSetAside = false;
        if (best != null) {
            best.dueAt(atUs);
        }
        if (low != null) {
            low.dueAt(atUs - 1);
        }
    }

    /** Fetches this rung and no other, keeping whatever it has of it. A request stays within what it asked for. */
    Fetch take(int wished) {
        int rung = requester == null ? wished : mayDowngrade ? Math.min(wished, askedRung) : askedRung;
        Fetch kept = best != null && best.rung == rung ? best : low != null && low.rung == rung ? low : null;
        if (best != null && best.rung != rung) {
            turns.stop(best);
        }
        if (low != null && low.rung != rung) {
            turns.stop(low);
        }
        low = null;
        isLeftOver = false;
        best = kept != null ? kept : turns.start(pool, rung, sequence, dueUs);
        best.dueAt(dueUs);
        best.must = rung == 0;
        return best;
    }

    Fetch fix(int rung) {
        Fetch fetch = take(rung);
        fetch.promise();
        fixed = true;
        return fetch;
    }

    /** Its player no longer insists on the rung that was read ahead. */
    void release() {
        if (requester == null && best != null) {
            fixed = false;
            isLeftOver = true;
        }
    }

    /** Tries for a better rung than the one that it holds. */
    void upgrade(int rung) {
        if (low != null) {
            turns.stop(low);
        }
        low = best;
        best = turns.start(pool, rung, sequence, dueUs);
        upgraded = true;
        isLeftOver = false;
    }

    /** Fetches a lower rung as well as the one that it holds, since the player may be on either by then. */
    Fetch spare(int rung) {
        if (low == null) {
            low = turns.start(pool, rung, sequence, dueUs - 1);
        }
        return low;
    }

    /** Gives its spare a want of its own. A player that steps down in mid-segment asks for the same one again. */
    SegmentRequest split() {
        SegmentRequest other = new SegmentRequest(home, steering, turns, pool, sequence);
        other.best = low;
        other.dueAt(dueUs + pool.reel.periodUs());
        low = null;
        return other;
    }

    /**
     * The same segment has been asked for on this rung. If that is lower, the player has probably given this request up. It
     * may as well be another player's, so it goes on, at first behind all others.
     */
    void yieldTo(int rung) {
        if (deadline != null && best != null && best.rung > rung) {
            best.standAside();
            dueAt(deadline.endUs());
        }
    }

    /** Whether no box has the upper rung that it reads ahead and the origin is full, while the lowest is too dear to leave until late. */
    boolean isTriedInVain() {
        return best != null
                && requester == null
                && !best.must
                && !best.isDone()
                && !best.isMoving()
                && dueUs - home.nowUs() < 4 * Fetch.URGENT_US
                && 3 * pool.reel.bytes(0) > best.bytes()
                && best.originRefusals() >= 2
                && best.holders() == 0;
    }

    boolean hasYielded() {
        return best != null && best.yields;
    }

    /** Whether it has this very rung whole. */
    boolean holds(int rung) {
        return (best != null && best.rung == rung && best.isDone())
                || (low != null && low.rung == rung && low.isDone());
    }

    /** The fetch that would be played now, if any. */
    @Nullable
    Fetch playable(boolean lastChance) {
        boolean lowWillDo = lastChance && mayDowngrade;
        return best != null && best.isDone() ? best : lowWillDo && low != null && low.isDone() ? low : null;
    }

    /** A channel's lower rung may have filler or nothing where the one that was asked for has video, so a request goes on above it. */
    void passOverGaps() {
        if (best != null && isGap(best)) {
            fix(best.rung + 1);
        } else if (best != null && low != null && isGap(low)) {
            fix(best.rung);
        }
    }

    private boolean isGap(Fetch fetch) {
        return requester != null && fetch.rung < askedRung && fetch.isGap();
    }

    /** Gives up a spare that is still under way. */
    void stopSpare() {
        if (low != null && !low.isDone()) {
            turns.stop(low);
            low = null;
        }
    }

    /** Takes it to be as much over its track's mean as the segment before it, unless it knows better. Returns how much. */
    double swellLike(double before) {
        if (best != null && best.heldBytes() > 0) {
            swell = Math.max(1, best.bytes() / pool.reel.bytes(best.rung));
        } else if (best == null && !wasShed) {
            swell = before;
        }
        return swell;
    }

    /** The memory that its fetches take, or are about to. */
    double bytes() {
        return bytes(best) + bytes(low);
    }

    private double bytes(@Nullable Fetch fetch) {
        return fetch == null ? 0 : fetch.heldBytes() > 0 ? fetch.bytes() : bytesOn(fetch.rung);
    }

    /** What it would take to begin on this rung. */
    double bytesOn(int rung) {
        return swell * pool.reel.bytes(rung);
    }

    /** Lets go of what it has read ahead. It may begin again when there is room. */
    void shed() {
        swellLike(swell);
        wasShed |= best != null && best.heldBytes() > 0;
        stop();
        best = null;
        low = null;
        fixed = false;
    }

    void stop() {
        if (best != null) {
            turns.stop(best);
        }
        if (low != null) {
            turns.stop(low);
        }
    }

    /** How long before it is due a segment gives way to the lowest rung. In trouble, boxes may be slow to send even that. */
    long reserveUs(boolean inTrouble) {
        Reel reel = pool.reel;
        double line = home.line.bytesPerS();
        double lowS = reel.bytes(0) / Math.clamp(line, 1.5 * reel.bytesPerS(0), 4 * reel.bytesPerS(0));
        if (line > 0) {
            lowS = Math.min(lowS, 1.5 * reel.bytes(0) / (inTrouble ? Math.min(line, 500_000) : line));
        }
        return (long) (1e6 * lowS) + 5 * home.roundTripUs() + RESERVE_US;
    }

    /** For a player that takes any rung: fetches the lowest too when the better one may not come in time. */
    void insure(Fetch upper, boolean readsAhead, long nowUs) {
        if (home.jam.isOn(nowUs)) {
            take(0).requested = requester != null;
            return;
        }
        long reserveUs = reserveUs(steering.isTroubled());
        long leftUs = dueUs - nowUs;
        long etaUs = upper.etaUs(nowUs);
        long roundTripUs = home.roundTripUs();
        boolean scarce =
                !pool.isConnecting() && upper.holders() < 2 && (upper.originRefusals() > 0 || pool.reel.isLive());
        boolean troubled = scarce || steering.isTroubled();
        long fromUs = troubled ? 2 * reserveUs + (readsAhead ? pool.reel.periodUs() : 0) : reserveUs * 13 / 10;
        boolean tooEarly =
                requester != null && upper.activeUs < 2 * roundTripUs + 100_000 && leftUs > reserveUs && !troubled;
        boolean hopeless = upper.activeUs > steering.allowedUs() / 4 + 2 * roundTripUs
                && upper.paceUs() > 4.0 * (double) leftUs
                && etaUs > dueUs
                && leftUs < steering.allowedUs() + pool.reel.periodUs();
        // On a link that others wait for, insurance takes their room. So a try that is on course waits for its last
        // chance.
        tooEarly |= !scarce
                && upper.wasAdmitted()
                && leftUs > LAST_CHANCE_SHARE * (double) reserveUs
                && upper.missingBytes() < ON_COURSE * upper.expectedBytesPerS() * (double) leftUs / 1e6;
        long slackUs = Math.min(reserveUs, leftUs * 6 / 10);
        if (low == null
                && !scarce
                && home.line.isKnown()
                && home.line.seconds(upper.bytes()) > LINE_BOUND_SHARE * (double) steering.allowedUs() / 1e6
                && upper.keepsUpWithLine(leftUs)) {
            decideLate(upper, leftUs);
            return;
        }
        if (low == null && (hopeless || (leftUs < fromUs && !tooEarly && etaUs > dueUs - slackUs))) {
            // It hurries whichever has less to come.
            upper.must = upper.missingBytes() < pool.reel.bytes(0) && upper.holders() > 1 && !upper.isHindered();
            if (!upper.must) {
                low = turns.start(pool, 0, sequence, dueUs - 1);
                low.must = true;
                low.requested = requester != null;
            }
            steering.onTrouble();
        }
        boolean tooLong = leftUs < fromUs
                && upper.missingBytes() > home.line.bytesPerS() * (double) leftUs / 1e6
                && upper.activeUs > 400_000;
        if (low != null && ((hopeless && !mayYetBegin(upper, leftUs)) || tooLong)) {
            steering.giveUp(upper);
            take(0);
        }
    }

    /** A try that waits for a slot costs nothing, and its pace so far says nothing of what it will do with one. */
    private boolean mayYetBegin(Fetch upper, long leftUs) {
        return requester != null
                && (!upper.isLeased() || holds(0))
                && steering.mostlyWins()
                && !upper.wasTurnedBack()
                && upper.holders() > 0
                && !upper.isWellBegun()
                && leftUs > Math.max(LAST_START_US, 2e6 * home.line.seconds(upper.missingBytes()));
    }

    /** Where the line is the limit, a second fetch would only slow the first. At the last moment, the one with less to come is taken. */
    private void decideLate(Fetch upper, long leftUs) {
        double lowBytes = pool.reel.bytes(0);
        double marginUs = STEADY_US + 4.0 * (double) home.roundTripUs();
        if (leftUs < 1e6 * home.line.seconds(lowBytes) + marginUs && !upper.must) {
            upper.must = upper.missingBytes() <= lowBytes;
            if (!upper.must) {
                take(0).requested = requester != null;
            }
        }
    }
}
