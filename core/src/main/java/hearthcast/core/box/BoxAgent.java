package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.auth.Run;
import hearthcast.core.auth.Ticket;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.ledger.ReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.reach.Reach;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transport;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.wire.AckDecoder;
import hearthcast.wire.FillDecoder;
import hearthcast.wire.NoticeDecoder;
import hearthcast.wire.RequestDecoder;
import hearthcast.wire.WelcomeDecoder;
import org.jspecify.annotations.Nullable;

/** Joins the parts of a box, and hands each message to the part that it is for. */
public final class BoxAgent implements Source {
    private final HomeLink link;
    private final Outbox outbox;
    private final Slots slots;
    private final Membership membership;
    private final Shelves shelves;
    private final Runs runs;
    private final Uploads uploads;
    private final Relays relays;
    private final Filler filler;
    private Offer offer;
    private long fillTerm;
    private long fillStampUs;

    public BoxAgent(
            HomeLink link,
            Reach reach,
            Fetcher fetcher,
            Transport transport,
            Offer offer,
            Cache cache,
            UptimeHistory history,
            ReceiptStore receipts) {
        this.link = link;
        this.offer = offer;
        outbox = new Outbox(link.env(), link.me(), link.directory(), receipts, link.witness());
        slots = new Slots(offer.slots(), link.tuning().maxLeaseUs(), link.witness(), link.nowUs());
        runs = new Runs(link, this::term, outbox);
        membership = new Membership(link, reach, history, outbox.terms(), this::offerNow, runs, slots.openUs());
        shelves = new Shelves(link, membership, cache, () -> this.offer.cacheBytes());
        uploads = new Uploads(link, transport, slots, runs, outbox, this::has, offer.uplinkBytesPerS());
        relays = new Relays(link, fetcher, cache, uploads::serve);
        filler = new Filler(link, fetcher, shelves, cache);
        fetcher.relayThrough(membership::shard);
    }

    public void advertise(Offer next) {
        offer = next;
        slots.resize(next.slots());
        link.env().wakeAt(link.nowUs());
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        return uploads.secret(presented);
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        return uploads.open(ticket, first, end, cutOff);
    }

    public void onLost(long segment) {
        filler.onLost(segment);
        shelves.onLost(segment);
    }

    public void onWake() {
        uploads.onWake();
        runs.onWake();
        relays.onWake();
        membership.onWake();
        outbox.onWake();
        filler.onWake();
    }

    public void onWelcome(WelcomeDecoder welcome) {
        membership.onWelcome(welcome);
    }

    /** Takes a framed request whose seal has not been checked, and returns whether it was genuine. */
    public boolean onRequest(Inbound inbound, long from) {
        GrantedRun run = runs.onRequest(inbound, inbound.read(new RequestDecoder()), from);
        if (run == null) {
            return false;
        }
        boolean allowed = offerNow().slots() > 0 && runs.allows(run);
        if (run.waiting && !(allowed && (run.grant.isRelayed() || has(run)))) {
            link.counters().increment(HomeCounter.LEASES_NOT_HELD);
            run.waiting = false;
        }
        uploads.onRequest(run);
        if (allowed && run.grant.isRelayed()) {
            relays.want(
                    run.segment,
                    run.grant.stripe(),
                    run.waiting ? run.dueUs : link.nowUs() + 2L * link.tuning().maxLeaseUs(),
                    Run.isForCopy(run.grant.mint()));
        }
        return true;
    }

    /** Takes a message from a server, and returns whether it was for the box. */
    public boolean onMessage(Inbound inbound) {
        switch (inbound.type()) {
            case NoticeDecoder.TEMPLATE_ID -> {
                if (runs.onNotice(inbound.read(new NoticeDecoder()))) {
                    membership.onNotice();
                }
            }
            case AckDecoder.TEMPLATE_ID -> {
                AckDecoder ack = inbound.read(new AckDecoder());
                if (membership.onAck(ack)) {
                    shelves.onDigest(ack.digest());
                }
            }
            case FillDecoder.TEMPLATE_ID -> onFill(inbound.read(new FillDecoder()));
            default -> {
                return outbox.onMessage(inbound);
            }
        }
        return true;
    }

    /** An order counts only in its term, and not after a later one. */
    private void onFill(FillDecoder fill) {
        if (fill.term() == membership.term() && (fill.term() != fillTerm || fill.stampUs() > fillStampUs)) {
            fillTerm = fill.term();
            fillStampUs = fill.stampUs();
            filler.fill(fill.shelf(), fill.cells(), fill.displace() != 0, fill.seed() != 0);
        }
    }

    private long term() {
        return membership.term();
    }

    private Offer offerNow() {
        boolean mayServe = link.directory().topology().peerUpload() && !outbox.isFull();
        return mayServe ? offer : new Offer(0, offer.uplinkBytesPerS(), offer.cacheBytes());
    }

    private boolean has(GrantedRun run) {
        return run.grant.isRelayed() ? relays.has(run.segment, run.grant.stripe()) : shelves.holds(run.segment);
    }
}
