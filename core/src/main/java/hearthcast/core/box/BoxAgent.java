package hearthcast.core.box;

import hearthcast.core.Home;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.transfer.Source;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.wire.AckDecoder;
import hearthcast.wire.FillDecoder;
import hearthcast.wire.FollowDecoder;
import hearthcast.wire.WelcomeDecoder;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins the parts of a box, and hands each message to the part that it is for. */
public final class BoxAgent implements Source {
    private static final int MOST_RELAYS = 16;
    private static final int MOST_RELAYED_SEGMENTS = 64;

    final HomeLink link;
    final Fetcher fetcher;
    final Cache cache;
    final Lending lending;
    private final Shelves shelves;
    private final Outbox outbox;
    private final Uploads uploads;
    private final Filler filler;
    private final Map<Long, Relay> relays = new TreeMap<>();
    private long orderTerm;
    private long orderStampUs;

    public BoxAgent(HomeLink link, Fetcher fetcher, Home.Box box) {
        this.link = link;
        this.fetcher = fetcher;
        this.cache = box.cache();
        this.outbox = new Outbox(link.env(), link.me(), link.directory(), box.receipts(), link.witness());
        this.lending = new Lending(
                link,
                box.offer(),
                box.history(),
                outbox.terms(),
                () -> link.directory().topology().peerUpload() && !outbox.isFull());
        this.shelves = new Shelves(link, lending, cache);
        this.uploads = new Uploads(link, lending, outbox, this::holds);
        this.filler = new Filler(link, fetcher, shelves, cache, this::discard);
    }

    public void advertise(Offer offer) {
        lending.advertise(offer);
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        return uploads.open(ticket, first, end, cutOff);
    }

    public void onLost(long segment) {
        filler.onLost(segment);
        shelves.onLost(segment);
        Relay relay = relayOf(segment);
        if (relay != null) {
            relay.onLost(segment);
        }
    }

    public void onWake() {
        uploads.onWake();
        lending.onWake();
        outbox.onWake();
        filler.onWake();
        if (!relays.isEmpty()) {
            relays.values().removeIf(Relay::stopIfForgotten);
        }
    }

    /** Returns whether the message was for the box. */
    public boolean onMessage(Inbound inbound) {
        switch (inbound.type()) {
            case WelcomeDecoder.TEMPLATE_ID -> lending.onWelcome(inbound.read(new WelcomeDecoder()));
            case AckDecoder.TEMPLATE_ID -> {
                AckDecoder ack = inbound.read(new AckDecoder());
                if (lending.onAck(ack)) {
                    shelves.onDigest(ack.digest());
                }
            }
            case FillDecoder.TEMPLATE_ID -> {
                FillDecoder fill = inbound.read(new FillDecoder());
                if (isCurrent(fill.term(), fill.stampUs())) {
                    filler.fill(fill.shelf(), fill.evict());
                }
            }
            case FollowDecoder.TEMPLATE_ID -> {
                FollowDecoder follow = inbound.read(new FollowDecoder());
                if (isCurrent(follow.term(), follow.stampUs())) {
                    follow(follow);
                }
            }
            default -> {
                return outbox.onMessage(inbound);
            }
        }
        return true;
    }

    /** An order counts only in its term, and not after a later one. */
    private boolean isCurrent(long term, long stampUs) {
        if (term != lending.term() || (term == orderTerm && stampUs < orderStampUs)) {
            return false;
        }
        orderTerm = term;
        orderStampUs = stampUs;
        return true;
    }

    private void follow(FollowDecoder order) {
        long spread = order.spread();
        Track track = link.directory().catalog().track(spread);
        boolean exists = spread == SegmentKey.whole(spread) || shelves.isOnDemand(spread);
        if (!relays.containsKey(spread) && track != null && exists && relays.size() < MOST_RELAYS) {
            // Each further relay gets a smaller part of the spare room, so that together they never exceed it.
            double roomBytes = (double) lending.offer().cacheBytes()
                    * (1 - Shelf.CACHE_SHARE)
                    / ((relays.size() + 1) * (relays.size() + 2));
            int segments = (int) Math.clamp(roomBytes / Math.max(1, track.segmentBytes()), 8, MOST_RELAYED_SEGMENTS);
            relays.put(spread, new Relay(this, spread, segments));
        }
        Relay relay = relays.get(spread);
        if (relay != null) {
            relay.onOrder(order);
            relay.stopIfForgotten();
        }
    }

    /** Removes a segment from the cache, unless a shelf, a relay or the fill in hand still counts on it. */
    void discard(long segment) {
        if (!holds(segment) && !filler.needs(segment)) {
            cache.remove(segment);
        }
    }

    private @Nullable Relay relayOf(long segment) {
        return relays.getOrDefault(segment, relays.get(SegmentKey.whole(segment)));
    }

    private boolean holds(long segment) {
        if (shelves.holds(segment)) {
            return true;
        }
        Relay relay = relayOf(segment);
        return relay != null && relay.holds(segment);
    }
}
