package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.auth.HomeId;
import hearthcast.core.ledger.TermIds;
import hearthcast.core.predict.Outlook;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AckDecoder;
import hearthcast.wire.HabitsEncoder;
import hearthcast.wire.HelloEncoder;
import hearthcast.wire.LendEncoder;
import hearthcast.wire.PledgeEncoder;
import hearthcast.wire.RenewEncoder;
import hearthcast.wire.Standing;
import hearthcast.wire.WelcomeDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The box's side of promise 3: it lends its slots to one incarnation of one shard at a time.
 *
 * <p>Everything rests on {@code boundUntilUs}. No pledge reaches beyond it, and no new term opens before it. It starts
 * one term ahead, since the box may have pledged just before it restarted. A term is extended only if the shard has
 * been heard from since the last extension, or within the box's {@link Patience}, so retries to a dead shard do not
 * keep the box tied to it.
 */
public final class Lending {
    private static final long RETRY_US = 250_000;
    private static final long MOST_GREETING_PAUSE_US = 4_000_000;
    private static final long WELCOME_VALID_US = 2_000_000;
    private static final long STAMP_VALID_US = 60_000_000;
    private static final long MOVE_SPREAD_US = 20_000_000;
    private static final long OUTLOOK_VALID_US = 30_000_000;
    private static final int OUTLOOK_HORIZON_S = 600;
    private static final long NEVER = Long.MAX_VALUE;

    /** Per thread, so that pledging makes no garbage: the placement benchmark runs millions of these in one process. */
    private static final ThreadLocal<RenewEncoder> RENEW = ThreadLocal.withInitial(RenewEncoder::new);

    private static final ThreadLocal<LendEncoder> LEND = ThreadLocal.withInitial(LendEncoder::new);
    private static final ThreadLocal<HelloEncoder> HELLO = ThreadLocal.withInitial(HelloEncoder::new);

    private final HomeLink link;
    private final UptimeHistory history;
    private final TermIds termIds;
    private final BooleanSupplier mayLend;
    private final Patience patience = new Patience();
    private Offer wanted;
    private Offer offer;

    private long boundUntilUs;
    private long term;
    private boolean hasLent;
    private long shard;
    private long cookie;
    private long stampUs;
    private long stampHeardUs;
    private boolean confirmed;
    private boolean heardSinceExtension;
    private boolean leaving;
    private long leaveAtUs = NEVER;
    private long nextSendUs;
    private int unanswered;
    private int sequence;

    private long helloUs = -1;
    private long helloShard;
    private long nextHelloUs;
    private int greetings;

    private float uptimeS;
    private float departuresPerDay;
    private float habit;
    private long outlookUntilUs;

    public Lending(HomeLink link, Offer offer, UptimeHistory history, TermIds termIds, BooleanSupplier mayLend) {
        this.link = link;
        this.history = history;
        this.termIds = termIds;
        this.mayLend = mayLend;
        this.wanted = offer;
        this.offer = offer;
        this.boundUntilUs = link.nowUs() + link.tuning().termUs();
        this.nextHelloUs = boundUntilUs + link.env().random().nextLong(RETRY_US);
        history.online(link.env().wallMs() / 1_000);
    }

    /** The open term, or 0. */
    public long term() {
        return link.nowUs() < boundUntilUs ? term : 0;
    }

    public long shard() {
        return shard;
    }

    /** Numbers the box's reports, so that its shard can ignore a late or repeated one. */
    public int nextSequence() {
        return ++sequence;
    }

    /** What was lent for the open term. */
    Offer offer() {
        return offer;
    }

    void advertise(Offer next) {
        wanted = next;
        leaving |= !next.equals(offer);
        link.env().wakeAt(link.nowUs());
    }

    public void onWake() {
        long now = link.nowUs();
        if (term != 0 && now >= boundUntilUs) {
            term = 0;
            greetings = 0;
            nextHelloUs = now;
        }
        leaving |= now >= leaveAtUs || termIds.isOutranked() || !mayLend.getAsBoolean();
        if (term != 0 && now >= nextSendUs) {
            boolean answered = unanswered == 0;
            heardSinceExtension |= answered && patience.lasts(now);
            pledge(-1, !answered || !patience.lasts(now + link.tuning().renewEveryUs()));
        }
        if (now >= nextHelloUs) {
            greet(now);
        }
        link.env().wakeAt(term == 0 ? nextHelloUs : Math.min(nextHelloUs, Math.min(nextSendUs, boundUntilUs)));
    }

    /** A valid lease shows that the shard is alive as well as an ack does. */
    public void onLease() {
        patience.onLease(link.nowUs());
        onHeard();
    }

    public void onSpent(long leaseTerm, int number) {
        if (leaseTerm == term()) {
            pledge(number, unanswered > 0 || link.nowUs() - stampHeardUs > STAMP_VALID_US);
        }
    }

    /** Brings the next ack forward. */
    public void checkSoon() {
        patience.reset();
        nextSendUs = Math.min(nextSendUs, link.nowUs() + 2 * RETRY_US);
        link.env().wakeAt(nextSendUs);
    }

    public void onWelcome(WelcomeDecoder welcome) {
        long now = link.nowUs();
        if (welcome.boxClockUs() != helloUs || now - helloUs > WELCOME_VALID_US) {
            return;
        }
        helloUs = -1;
        if (now < boundUntilUs) {
            leaving = true; // The home shard is back.
            return;
        }
        if (!hasLent || offer.slots() != wanted.slots()) {
            link.witness().slotsAdvertised(wanted.slots());
        }
        offer = wanted;
        term = termIds.next(welcome.wallMs());
        hasLent = true;
        shard = helloShard;
        cookie = welcome.cookie();
        stampUs = welcome.stampUs();
        stampHeardUs = now;
        confirmed = false;
        patience.reset();
        heardSinceExtension = true;
        leaving = false;
        leaveAtUs = NEVER;
        unanswered = 0;
        nextHelloUs = now + moveDelayUs();
        link.counters().increment(HomeCounter.TERMS);
        pledge(-1, true);
    }

    /** Returns whether the ack is news about the open term. */
    public boolean onAck(AckDecoder ack) {
        if (ack.term() != term()) {
            return false;
        }
        long now = link.nowUs();
        switch (ack.standing()) {
            case UNKNOWN -> {
                leaving = true;
                nextSendUs = NEVER;
                return false;
            }
            case DRAINING ->
                leaveAtUs = Math.min(leaveAtUs, now + link.env().random().nextLong(MOVE_SPREAD_US));
            default -> {}
        }
        if (ack.stampUs() < stampUs) {
            return false;
        }
        if (ack.stampUs() > stampUs) {
            stampUs = ack.stampUs();
            stampHeardUs = now;
        }
        onHeard();
        patience.onAck(ack.patienceUs(), now);
        unanswered = 0;
        nextSendUs = renewalDueUs();
        if (ack.standing() == Standing.ROLL_CALL) {
            pledge(-1, false);
        }
        return true;
    }

    private void onHeard() {
        heardSinceExtension = true;
        confirmed = true;
    }

    private void pledge(int spent, boolean wantsAck) {
        long now = link.nowUs();
        if (heardSinceExtension && !leaving) {
            boundUntilUs = now + link.tuning().termUs();
            heardSinceExtension = false;
        }
        if (confirmed) {
            RenewEncoder renew = link.begin(RENEW.get()).spent(spent).wantsAck((short) (wantsAck ? 1 : 0));
            write(renew.pledge(), renew.habits(), now);
            link.send(shard, renew);
        } else {
            LendEncoder lend = link.begin(LEND.get())
                    .cookie(cookie)
                    .slots((short) offer.slots())
                    .uplinkBytesPerS(offer.uplinkBytesPerS())
                    .cacheBytes(offer.cacheBytes());
            write(lend.pledge(), lend.habits(), now);
            link.send(shard, lend);
        }
        nextSendUs = wantsAck ? now + (RETRY_US << Math.min(unanswered++, 3)) : renewalDueUs();
        link.env().wakeAt(Math.min(nextSendUs, boundUntilUs));
    }

    private long renewalDueUs() {
        return leaving
                ? NEVER
                : boundUntilUs
                        - link.tuning().termUs()
                        + link.tuning().renewEveryUs()
                        - link.env().random().nextLong(RETRY_US);
    }

    private void write(PledgeEncoder pledge, HabitsEncoder habits, long now) {
        pledge.term(term)
                .stampUs(stampUs)
                .heldUs((int) Math.min(now - stampHeardUs, Integer.MAX_VALUE))
                .remainingUs((int) (boundUntilUs - now))
                .boxClockUs(now);
        if (now >= outlookUntilUs) {
            long wallS = link.env().wallMs() / 1_000;
            history.alive(wallS);
            Outlook outlook = history.outlook(wallS, OUTLOOK_HORIZON_S);
            uptimeS = outlook.uptimeS();
            departuresPerDay = outlook.departuresPerDay();
            habit = outlook.habit();
            outlookUntilUs = now + OUTLOOK_VALID_US;
        }
        habits.uptimeS(uptimeS).departuresPerDay(departuresPerDay).habit(habit);
    }

    /** Without a term, tries each shard of the ring twice, from its home on. With one, only looks whether home is back. */
    private void greet(long now) {
        List<Long> ring = link.shards();
        int home = HomeId.homeShard(link.me().id(), ring.size());
        if (term != 0) {
            nextHelloUs = now + moveDelayUs();
            if (shard != ring.get(home)) {
                hello(ring.get(home), now);
            }
        } else if (wanted.slots() == 0 || !mayLend.getAsBoolean()) {
            history.alive(link.env().wallMs() / 1_000);
            nextHelloUs = now + MOST_GREETING_PAUSE_US;
        } else {
            int laps = greetings / (2 * ring.size());
            hello(ring.get((home + greetings++ / 2) % ring.size()), now);
            long pauseUs = Math.min(MOST_GREETING_PAUSE_US, RETRY_US << Math.min(laps, 8));
            nextHelloUs = now + link.env().random().nextLong(pauseUs * 3 / 4, pauseUs * 5 / 4);
        }
    }

    private void hello(long address, long now) {
        helloUs = now;
        helloShard = address;
        link.sendPadded(address, link.begin(HELLO.get()).boxClockUs(now), Sizes.HELLO_BYTES);
    }

    private long moveDelayUs() {
        return link.env().random().nextLong(MOVE_SPREAD_US / 2, MOVE_SPREAD_US * 3 / 2);
    }
}
