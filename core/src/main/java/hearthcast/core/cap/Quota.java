package hearthcast.core.cap;

import static hearthcast.core.cap.SlidingBudget.SECOND_US;

import hearthcast.protocol.Times;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The limiter on what one sender sends homes. Its limit is its {@linkplain Floors floor}, less what it has lent of that to
 * origins, plus what they have granted. It lends the floor to origins that are busy, and asks for a little more than it
 * uses, so content has the rest of the cap.
 *
 * <p>Loans and grants cannot be taken back, and end by themselves within {@link #TERM_US}. Each is timed from a reading that its
 * user took before its giver made it, so it ends for the user first. Messages may therefore be lost, late or repeated, neither
 * side stores anything, and silence puts both back on the floor. {@link Reservations} is the origins' side. Thread-safe.
 */
public final class Quota {
    /** Outlasts three lost requests. It is also how long a sender cannot grow once its origin has died. */
    public static final long TERM_US = 2_000_000;

    /** Either side must look at its terms this often. */
    public static final long TICK_US = 100_000;

    /** A giver keeps to a term this much longer than its user, for drift and for the time between ticks. */
    static final long MARGIN_US = 250_000;

    /** Shorter than a grant, so that the floor is back before the last grant ends. */
    static final long LOAN_US = TERM_US - 2 * MARGIN_US;

    private static final long ASK_EVERY_US = 400_000;

    /** It asks again this soon if it needs more, or has news of the origin. */
    private static final long HASTE_US = 40_000;

    /** It asks for so many times what it uses. That is unused under a full cap, and with less, datagrams wait more often. */
    private static final double HEADROOM = 1.25;

    /** It also asks for this part of its floor, to begin a burst with. */
    private static final double STANDING_PART = 0.1;

    /** A burst is judged over this long, and what waits should have gone within it. */
    private static final long BURST_US = SECOND_US / 4;

    /** Live titles bring a burst with each segment, so the rate that it goes by falls over about a segment's length. */
    private static final double FADES_US = 4_000_000;

    /**
     * What the sender's directory says.
     *
     * @param sender its name in the origins' {@link Floors}
     */
    public record Standing(long sender, long floorBytesPerS, List<Long> origins) {}

    /**
     * Rates are in bytes a second.
     *
     * @param run tells this start of the sender from others
     * @param token the origin's last, from which the loan is timed
     * @param held the most that this origin may lately have granted, in case it has restarted
     */
    public record Request(
            long sender, long run, long origin, long stampUs, long token, long lent, long wanted, long held) {}

    /**
     * Repeats the request's run, origin, stamp and loan.
     *
     * @param part of the sender's floor, which this origin answers for
     * @param borrows whether it has a use for that
     */
    public record Grant(
            long run, long origin, long stampUs, long lent, long token, long granted, long part, boolean borrows) {}

    /** With one origin. */
    private static final class Deal {
        final Peak granted = new Peak();
        final Peak lent = new Peak();
        final Peak held = new Peak();
        long answeredStampUs = Times.LONG_AGO;
        long heardUs = Times.LONG_AGO;
        long token;
        long part;
        boolean borrows;

        long weight(long nowUs) {
            return nowUs - heardUs < LOAN_US ? part : 0;
        }
    }

    private final LongSupplier clockUs;
    private final long run;
    private final long startedUs;
    private final SlidingBudget budget;
    private final Map<Long, Deal> deals = new LinkedHashMap<>();
    private long floorBytesPerS;
    private long bytesPerS;
    private double usualBytesPerS;
    private long tickedUs;
    private long askedUs = Times.LONG_AGO;
    private long askedBytesPerS;
    private boolean hasNews;
    private long waitingBytes;
    private long sentBytes;
    private long droppedBytes;

    /** The clock must count the time for which the machine was suspended and never run fast, and {@code run} must be random. */
    public Quota(LongSupplier clockUs, long run) {
        this.clockUs = clockUs;
        this.run = run;
        startedUs = clockUs.getAsLong();
        tickedUs = startedUs;
        budget = new SlidingBudget(startedUs);
    }

    /** Whether these bytes may be sent now. They then count as sent. */
    public synchronized boolean tryTake(int bytes) {
        boolean isTaken = budget.tryTake(bytes, clockUs.getAsLong());
        sentBytes += isTaken ? bytes : 0;
        return isTaken;
    }

    /** For bytes that the kernel has sent of its own accord. Others wait until they are made up for. */
    public synchronized void charge(long bytes) {
        budget.charge(bytes, clockUs.getAsLong());
        sentBytes += bytes;
    }

    /** Has it ask for room for these bytes too, until {@link #endWait}. */
    public synchronized void beginWait(int bytes) {
        waitingBytes += bytes;
    }

    public synchronized void endWait(int bytes, boolean isSent) {
        waitingBytes -= bytes;
        droppedBytes += isSent ? 0 : bytes;
    }

    /** The present limit. */
    public synchronized long bytesPerS() {
        return bytesPerS;
    }

    public synchronized long sentBytes() {
        return sentBytes;
    }

    /** Those that waited in vain. */
    public synchronized long droppedBytes() {
        return droppedBytes;
    }

    /** The requests to send now. Call it every {@link #TICK_US}, and more often while bytes wait. */
    public synchronized List<Request> poll(Standing standing) {
        long nowUs = clockUs.getAsLong();
        // An earlier run may have lent the floor.
        boolean hasFloor = nowUs - startedUs >= TERM_US || standing.floorBytesPerS == Floors.UNLIMITED;
        floorBytesPerS = hasFloor ? standing.floorBytesPerS : 0;
        follow(nowUs);
        long wanted = wanted(standing.floorBytesPerS, nowUs);
        boolean isPressing = hasNews || (double) wanted > HEADROOM * (double) askedBytesPerS;
        if (floorBytesPerS == Floors.UNLIMITED || nowUs - askedUs < (isPressing ? HASTE_US : ASK_EVERY_US)) {
            return List.of();
        }
        askedUs = nowUs;
        askedBytesPerS = wanted;
        hasNews = false;
        List<Request> requests = ask(standing, wanted, nowUs);
        follow(nowUs);
        return requests;
    }

    /** An answer, however late or often it comes. */
    public synchronized void onGrant(Grant grant) {
        long nowUs = clockUs.getAsLong();
        Deal deal = deals.get(grant.origin);
        if (grant.run != run || deal == null || grant.stampUs <= deal.answeredStampUs) {
            return;
        }
        hasNews |= nowUs - deal.heardUs > LOAN_US || Math.abs(grant.token - deal.token) > 2 * TERM_US;
        deal.answeredStampUs = grant.stampUs;
        deal.heardUs = nowUs;
        deal.token = grant.token;
        hasNews |= grant.borrows && !deal.borrows;
        deal.part = grant.part;
        deal.borrows = grant.borrows;
        // Part of the grant is the loan, given back.
        deal.lent.add(grant.lent, grant.stampUs + TERM_US);
        deal.granted.add(grant.granted, grant.stampUs + TERM_US);
        deal.held.add(grant.granted, grant.stampUs + TERM_US + SECOND_US);
        follow(nowUs);
    }

    /**
     * An origin of 0.6.0 has said what it can send. It answers no request, and makes up for a shard's bytes once it is told of
     * them, so this counts as a grant of all that.
     */
    public synchronized void onEarlierOrigin(long origin, long ableBytesPerS) {
        long nowUs = clockUs.getAsLong();
        Deal deal = deals.get(origin);
        if (deal != null) {
            deal.granted.add(ableBytesPerS, nowUs + TERM_US);
            follow(nowUs);
        }
    }

    private List<Request> ask(Standing standing, long wanted, long nowUs) {
        standing.origins.forEach(origin -> deals.computeIfAbsent(origin, _ -> new Deal()));
        deals.entrySet()
                .removeIf(
                        each -> !standing.origins.contains(each.getKey()) && nowUs - each.getValue().heardUs > TERM_US);
        long unlent = unlent(nowUs);
        double weights = 0;
        long[] loans = new long[standing.origins.size()];
        for (int place = 0; place < loans.length; place++) {
            Deal deal = deals.computeIfAbsent(standing.origins.get(place), _ -> new Deal());
            long before = deal.lent.at(nowUs);
            loans[place] = deal.borrows ? Math.clamp(before + unlent, 0, deal.weight(nowUs)) : 0;
            deal.lent.add(loans[place], deal.heardUs + LOAN_US + MARGIN_US);
            unlent -= Math.max(0, loans[place] - before);
            weights += (double) deal.weight(nowUs);
        }
        List<Request> requests = new ArrayList<>();
        for (int place = 0; place < loans.length; place++) {
            long origin = standing.origins.get(place);
            Deal deal = deals.computeIfAbsent(origin, _ -> new Deal());
            double part = weights == 0 ? 1.0 / loans.length : (double) deal.weight(nowUs) / weights;
            long ofIt = (long) Math.ceil(part * (double) Math.max(0, wanted - Math.max(0, unlent)));
            // It cannot say what an earlier run held, so an origin that has just started must not count it as heard
            // yet.
            long token = nowUs - startedUs > SECOND_US ? deal.token : 0;
            requests.add(
                    new Request(standing.sender, run, origin, nowUs, token, loans[place], ofIt, deal.held.at(nowUs)));
        }
        return requests;
    }

    private long wanted(long floor, long nowUs) {
        usualBytesPerS = Math.max(
                (double) budget.sentPerS(SECOND_US),
                usualBytesPerS * StrictMath.exp((double) (tickedUs - nowUs) / FADES_US));
        tickedUs = nowUs;
        long ofBurst = budget.sentPerS(BURST_US);
        boolean runsOut = budget.leftBytes() < (ofBurst - bytesPerS) * BURST_US / SECOND_US;
        double used = Math.max(usualBytesPerS, runsOut ? (double) ofBurst : 0);
        return (long) (STANDING_PART * (double) floor + HEADROOM * used) + waitingBytes * SECOND_US / BURST_US;
    }

    /** Below zero if the floor has fallen since it was lent. */
    private long unlent(long nowUs) {
        long left = floorBytesPerS;
        for (Deal deal : deals.values()) {
            left -= deal.lent.at(nowUs);
        }
        return left;
    }

    private void follow(long nowUs) {
        bytesPerS = Math.max(0, unlent(nowUs));
        for (Deal deal : deals.values()) {
            bytesPerS += deal.granted.at(nowUs);
        }
        budget.setRate(bytesPerS, nowUs, nowUs + 2 * TICK_US);
    }
}
