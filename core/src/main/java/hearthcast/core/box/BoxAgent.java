package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.ledger.ReceiptStore;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Asker;
import hearthcast.core.pool.Pools;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.reach.Reach;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.LodgedDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.PublishedDecoder;
import hearthcast.protocol.message.Stage;
import hearthcast.protocol.message.SubscribeDecoder;
import hearthcast.protocol.message.UnshelveDecoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.message.WithdrawDecoder;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Inbound;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Joins the parts of a box, and hands each message to the part that it is for. */
public final class BoxAgent implements Source {
    private final HomeLink link;
    private final Reach reach;
    private final Outbox outbox;
    private final Slots slots;
    private final Membership membership;
    private final Guests guests;
    private final Subscribers subscribers;
    private final Uploads uploads;
    private final Pools pools;
    private final Stock stock;
    private final Porter porter;
    private final Lodging lodging;
    private Offer offer;

    public BoxAgent(
            HomeLink link,
            Reach reach,
            Asker asker,
            Transport transport,
            Offer offer,
            Cache cache,
            UptimeHistory history,
            ReceiptStore receipts) {
        this.link = link;
        this.reach = reach;
        this.offer = offer;
        porter = new Porter(link);
        lodging = new Lodging(link);
        Wiring wiring = new Wiring();
        outbox = new Outbox(link.env(), link.me(), link.directory(), receipts, link.witness());
        slots = new Slots(offer.slots(), link.tuning().maxLeaseUs(), link.witness(), link.nowUs());
        guests = new Guests(link, wiring, outbox);
        membership = new Membership(link, reach, history, outbox.terms(), this::offerNow, wiring, slots.openUs());
        subscribers = new Subscribers(link, wiring);
        uploads = new Uploads(link, wiring, slots, guests, subscribers, outbox);
        pools = new Pools(link, transport, asker, membership::shard);
        stock = new Stock(link, pools, membership, cache, () -> this.offer.cacheBytes(), wiring);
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

    public boolean hasTwin() {
        return membership.hasTwin() || outbox.standsBack();
    }

    public void onLost(long segment) {
        stock.onLost(segment);
    }

    public void onWake() {
        uploads.onWake();
        guests.onWake();
        membership.onWake();
        if (membership.shard() == 0) {
            lodging.leave();
        }
        lodging.onWake();
        outbox.onWake();
        stock.onWake();
        subscribers.onWake();
    }

    public void onWelcome(WelcomeDecoder welcome) {
        membership.onWelcome(welcome);
    }

    /** Takes a framed greeting whose seal has not been checked, and returns whether it was genuine. */
    public boolean onGreet(Inbound inbound, int length, long from) {
        return guests.onGreet(inbound, length, from);
    }

    /** Takes a framed list whose seal has not been checked. One for a grant that has just ended is no fault of its sender. */
    public boolean onSubscribe(Inbound inbound) {
        SubscribeDecoder list = inbound.read(new SubscribeDecoder());
        Guest guest = guests.find(list.term(), list.grant());
        if (guest == null || !inbound.isSealed(link.mac(guest.key))) {
            return guest == null;
        } else if (guest.accept(list)) {
            boolean isCarried = offerNow().slots() > 0 && stock.held(guest.reel) != null;
            subscribers.onSubscribe(
                    guest, isCarried, stock.copies.find(guest.reel) instanceof Relay relay ? relay : null, list);
        }
        return true;
    }

    /** Takes a framed message between a porter and its ward. An answer may be from a porter that the box has just left. */
    public boolean onLodging(Inbound inbound, long from) {
        if (inbound.type() == LodgedDecoder.TEMPLATE_ID) {
            lodging.onLodged(inbound, membership.keepOpenUs());
            return true;
        }
        return porter.onLodge(inbound, from, offerNow().slots() > 0);
    }

    /** See {@link Porter#onTip}. */
    public boolean passOn(long box, DirectBuffer tip, int length, long from) {
        return offerNow().slots() > 0 && porter.onTip(box, tip, length, from);
    }

    /** See {@link Pools#onPeerMessage}. */
    public boolean onPeerMessage(Inbound inbound, long from) {
        return pools.onPeerMessage(inbound, from);
    }

    /** See {@link Outbox#onFormerMessage}. */
    public boolean onFormerMessage(Inbound inbound) {
        return outbox.onFormerMessage(inbound);
    }

    /** Takes a message from a server, and returns whether it was for the box. */
    public boolean onMessage(Inbound inbound, long from) {
        switch (inbound.type()) {
            case NoticeDecoder.TEMPLATE_ID -> {
                // A holder opens its router before it sends its tip.
                if (guests.onNotice(
                        inbound.read(new NoticeDecoder()), lodging.isPorter(from) ? 0 : reach.openingUs())) {
                    membership.onNotice();
                }
            }
            case UnshelveDecoder.TEMPLATE_ID -> onUnshelve(inbound.read(new UnshelveDecoder()));
            case WithdrawDecoder.TEMPLATE_ID -> guests.onWithdraw(inbound.read(new WithdrawDecoder()), uploads::cutOff);
            case AckDecoder.TEMPLATE_ID -> {
                AckDecoder ack = inbound.read(new AckDecoder(), AckDecoder.peakSEncodingOffset());
                if (inbound.hasBlock(AckDecoder.BLOCK_LENGTH)) {
                    membership.onPeak(ack.peakS());
                }
                if (membership.onAck(ack)) {
                    stock.shelves.onDigest(ack.digest());
                    if (ack.limit() < ack.buffer().capacity()) {
                        ack.porter().forEach(offer -> lodging.onOffer(ack.term(), offer));
                    }
                }
            }
            case FillDecoder.TEMPLATE_ID ->
                onFill(
                        inbound.read(new FillDecoder(), FillDecoder.awaitedEncodingOffset()),
                        inbound.hasBlock(FillDecoder.BLOCK_LENGTH));
            case OrderDecoder.TEMPLATE_ID -> onOrder(inbound.read(new OrderDecoder()));
            case PublishedDecoder.TEMPLATE_ID ->
                inbound.read(new PublishedDecoder()).edges().forEach(edge -> stock.copies.onPublished(edge.segment()));
            default -> {
                return outbox.onMessage(inbound);
            }
        }
        return true;
    }

    private void onFill(FillDecoder fill, boolean isWhole) {
        if (membership.onCommand(fill.term(), fill.stampUs())) {
            stock.filler.fill(
                    fill.shelf(), fill.cells(), fill.displace() != 0, fill.seed() != 0, isWhole && fill.awaited() != 0);
        }
    }

    private void onUnshelve(UnshelveDecoder order) {
        if (membership.onCommand(order.term(), order.stampUs())) {
            stock.shelves.remove(order.shelf(), order.cells());
        }
    }

    private void onOrder(OrderDecoder order) {
        if (membership.onOrder(order.term(), order.stampUs())) {
            stock.copies.onOrder(order);
        }
    }

    private Offer offerNow() {
        boolean mayServe = link.directory().topology().peerUpload()
                && !link.directory().isLatelyRevoked(link.me().id())
                && !outbox.isFull()
                && !outbox.standsBack();
        return mayServe ? offer : new Offer(0, offer.uplinkBytesPerS(), offer.cacheBytes());
    }

    /** What each part needs of the others. */
    private final class Wiring
            implements Guests.Host, Uploads.Host, Subscribers.Host, Copies.Listener, Membership.Workload {
        @Override
        public long term() {
            return membership.term();
        }

        @Override
        public @Nullable Held held(Reel reel) {
            return isLending() ? stock.held(reel) : null;
        }

        @Override
        public void onGreeted(Guest guest, boolean shardIsYoung) {
            if (shardIsYoung) {
                membership.checkSoon();
            }
            Copy copy = stock.copies.find(guest.reel);
            if (copy instanceof Relay relay) {
                relay.onWanted(guest.rungs, guest.sequence, link.nowUs());
                relay.onUsed(0, !guest.isForCopy(), link.nowUs());
            } else if (copy instanceof RunCopy run) {
                run.onWatchedBy(guests.viewers(guest.reel));
            }
        }

        @Override
        public long porter() {
            return lodging.state();
        }

        @Override
        public void onEmptyGrant() {
            membership.beatSoon();
        }

        @Override
        public void onUnanswered() {
            membership.onUnanswered();
        }

        @Override
        public boolean isLending() {
            return offerNow().slots() > 0;
        }

        @Override
        public int chunks(Reel reel, long segment) {
            return stock.chunks(reel, segment);
        }

        @Override
        public long pieces(Reel reel, long segment) {
            return stock.pieces(reel, segment);
        }

        @Override
        public int room(Rank rank) {
            return uploads.room(rank);
        }

        @Override
        public long uplinkBytesPerS() {
            return offer.uplinkBytesPerS();
        }

        @Override
        public void onUsed(Guest guest, long segment, Rank claimed) {
            int rung = guest.reel.rung(segment);
            Copy copy = stock.copies.find(guest.reel);
            if (copy instanceof Relay relay && guest.isForCopy()) {
                relay.onPulled(rung, SegmentKey.sequence(segment), claimed, link.nowUs());
            } else if (copy instanceof Relay relay) {
                relay.onUsed(rung, true, link.nowUs());
            } else if (copy != null && (!guest.isForCopy() || stock.isBare())) {
                // Where shelves stand behind them, copies that only feed each other are not in use.
                copy.usedUs = link.nowUs();
            }
        }

        @Override
        public void onSent(Guest guest, int bytes, long tookUs) {
            if (guest.relaysParts() && stock.copies.find(guest.reel) instanceof Relay relay) {
                relay.onFed(bytes, tookUs, offer);
            }
        }

        @Override
        public void onHeld(Reel reel) {
            guests.tellAll(reel);
        }

        @Override
        public void onListChanged() {
            membership.beatSoon();
        }

        @Override
        public int liked(Reel reel) {
            int liked = 0;
            for (Guest guest : guests.all()) {
                liked |= guest.reel.isSame(reel) && !guest.isForCopy() && guest.stage != Stage.LEFT ? guest.rungs : 0;
            }
            return liked;
        }

        @Override
        public boolean hasCopies() {
            return !stock.copies.isEmpty();
        }

        @Override
        public boolean relays() {
            return stock.copies.hasRelay();
        }

        @Override
        public boolean leadsParts() {
            return stock.copies.leadsParts();
        }

        @Override
        public void settle() {
            stock.shelves.followCatalog();
        }

        @Override
        public void write(BeatEncoder beat) {
            stock.copies.write(beat.loadPercent((short) (100 * slots.load(link.nowUs())))
                    .grants(guests.all().size()));
            uploads.sent.write(beat, membership.term());
            List<Long> words = link.witness().words();
            BeatEncoder.WordsEncoder said = beat.wordsCount(words.size());
            words.forEach(word -> said.next().word(word));
        }
    }
}
