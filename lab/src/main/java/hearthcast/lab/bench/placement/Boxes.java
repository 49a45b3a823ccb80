package hearthcast.lab.bench.placement;

import hearthcast.core.box.Membership;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.ledger.TermIds;
import hearthcast.core.link.HomeLink;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.reach.Reach;
import hearthcast.core.scheduler.WarmStart;
import hearthcast.lab.bench.placement.PlacementTally.Time;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.StockEncoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's boxes. Each runs the product's own {@link Membership}, so it joins, beats and fails over as a real one
 * does. In place of a cache and uploads it has a {@link Truth}, and checks each grant that it is shown.
 */
final class Boxes {
    /** A grant can overtake the order that it follows from, and counts as unordered from this long after until that comes. */
    private static final int ORDER_US = 1_000_000;

    private record Early(Box box, long reel, long untilUs) {}

    private record Awaited(long box, long reel) {}

    private static final long NEVER = Long.MAX_VALUE;
    private static final int TIMER_STEP_US = 1_024;
    /** A shard forgives a beat that is this late. */
    private static final int GRACE_US = 3_000_000;

    private static final int HISTORIES = 64;
    private static final int MOST_UPTIME_S = 100_000;

    private final RegionHomes fleet;
    private final Wire wire;
    private final WarmStart warm;
    private final List<Box> boxes = new ArrayList<>();
    private final UptimeHistory[] histories = new UptimeHistory[HISTORIES];
    private final Counters<HomeCounter> unread = new Counters<>(HomeCounter.class);
    private final ArrayDeque<Early> early = new ArrayDeque<>();
    private final Set<Awaited> unordered = new HashSet<>();
    private final Wheel wakes;
    private final long[] due = new long[PlacementDriver.BATCH];
    private final StockEncoder stock = new StockEncoder();
    private final BeatEncoder beat = new BeatEncoder();
    private final WelcomeDecoder welcome = new WelcomeDecoder();
    private final AckDecoder ack = new AckDecoder();

    /** Boxes from this number on are not yet switched on. */
    private int running;

    private int called;
    private int wanted;
    private boolean hushing;
    private double nextCallUs;
    private double callGapUs;

    Boxes(RegionHomes fleet, Wire wire) {
        this.fleet = fleet;
        this.wire = wire;
        warm = new WarmStart(fleet.catalog(), fleet.ownRegion(), wire.random().nextLong());
        wakes = new Wheel(TIMER_STEP_US, wire.nowUs());
        for (int at = 0; at < HISTORIES; at++) {
            histories[at] = new UptimeHistory();
            histories[at].online(wire.wallMs() / 1_000 - wire.random().nextInt(MOST_UPTIME_S));
        }
    }

    /** Makes and stocks some more boxes, which stay switched off, and returns whether there are now so many. */
    boolean build(int count) {
        wakes.reserve(3 * count);
        for (int left = PlacementDriver.BATCH; left > 0 && boxes.size() < count; left--) {
            boxes.add(new Box(boxes.size()));
        }
        return boxes.size() >= count;
    }

    /** Switches boxes on, up to this number, evenly over this time. With {@code hush}, all beat and then keep silent for as long as they may. */
    void run(int count, long overUs, boolean hush) {
        wanted = count;
        hushing = hush;
        called = hush ? 0 : running;
        callGapUs = (double) overUs / Math.max(1, wanted - called);
        nextCallUs = (double) wire.nowUs();
    }

    /** How many have not yet joined and listed their shelves. */
    int unready() {
        int unready = wanted - called;
        for (int own = 0; own < called; own++) {
            unready += boxes.get(own).listedTerm != 0 ? 0 : 1;
        }
        return unready;
    }

    int built() {
        return boxes.size();
    }

    /** Marks the boxes whose home shard is about to die, to time their failover, and returns their number. */
    int orphan(IntPredicate dies) {
        int orphans = 0;
        for (Box box : boxes.subList(0, wanted)) {
            box.awaitsMove = dies.test(fleet.ownRegion().choice(box.id, 0));
            box.awaitsGrant = box.awaitsMove;
            orphans += box.awaitsMove ? 1 : 0;
        }
        return orphans;
    }

    int anyOne() {
        return wire.random().nextInt(running);
    }

    /** The place of the shard that the box has joined, or -1. */
    int shardOf(int own) {
        return fleet.shards().indexOf(boxes.get(own).membership.shard());
    }

    /** A beat besides the box's own. */
    void beat(int own, boolean wantsAck) {
        Box box = boxes.get(own);
        if (box.membership.shard() != 0 && box.listedTerm == box.membership.term()) {
            wire.outbound.begin(beat).term(box.listedTerm).clockUs(wire.nowUs());
            beat.wantsAck((short) (wantsAck ? 1 : 0)).leaving((short) 0).porter(box.truth.porter);
            beat.orderedUs(box.membership.orderedUs());
            beat.habits().uptimeS(MOST_UPTIME_S).departuresPerDay(1).habit(1);
            box.truth.write(beat);
            wire.from(own).sendAs(box.id, box.membership.shard(), beat, 0);
        }
    }

    /** Has the box open a new term, by changing its offer a little. */
    void rejoin(int own) {
        Box box = boxes.get(own);
        box.offer = new Offer(box.offer.slots(), box.offer.uplinkBytesPerS(), box.offer.cacheBytes() + 1);
        box.membership.onWake();
    }

    /** Does a batch of each kind of work, and returns whether more is due. */
    boolean turn() {
        long nowUs = wire.nowUs();
        for (int left = PlacementDriver.BATCH; left > 0 && called < wanted && nextCallUs <= (double) nowUs; left--) {
            nextCallUs += callGapUs;
            running = Math.max(running, called + 1);
            Box box = boxes.get(called++);
            if (hushing) {
                beat(box.own, false);
                box.wakeUs = nowUs + Tuning.DEFAULT.beatUs() + GRACE_US;
                wakes.add(box.wakeUs, box.own);
            } else {
                box.membership.onWake();
            }
        }
        while (!early.isEmpty() && early.getFirst().untilUs < nowUs) {
            Early grant = early.removeFirst();
            if (!grant.box.truth.wasOrdered(grant.reel) && unordered.add(new Awaited(grant.box.id, grant.reel))) {
                wire.counts.increment(Count.UNORDERED);
            }
        }
        int woken = wakes.drain(nowUs, due);
        for (int at = 0; at < woken; at++) {
            Box box = boxes.get((int) due[at]);
            if (box.wakeUs <= nowUs) {
                box.wakeUs = NEVER;
                box.membership.onWake();
            }
        }
        return woken == due.length;
    }

    void onMessage(Inbound inbound) {
        int own = fleet.ownOf(inbound.home());
        if (own >= running) {
            return;
        }
        Box box = boxes.get(own);
        if (inbound.type() == NoticeDecoder.TEMPLATE_ID) {
            wire.counts.increment(Count.NOTICES);
            box.membership.onNotice();
        } else if (inbound.type() == WelcomeDecoder.TEMPLATE_ID) {
            box.membership.onWelcome(inbound.read(welcome));
        } else if (inbound.type() == AckDecoder.TEMPLATE_ID && box.membership.onAck(inbound.read(ack))) {
            box.onDigest(ack.digest());
            if (ack.limit() < ack.buffer().capacity()) {
                AckDecoder.PorterDecoder offer = ack.porter().next();
                boolean isOpen = fleet.isBox(offer.box())
                        && HomeLine.of(fleet.mix(), offer.box()).router() == Router.OPEN;
                // An offer of no box withdraws the last.
                wire.counts.add(Count.WRONG_PAIR, isOpen || offer.box() == 0 ? 0 : 1);
                box.truth.porter = offer.address();
            }
        }
    }

    /** Returns whether the box begins a copy. */
    boolean onOrder(long id, OrderDecoder order) {
        long reel = fleet.library().reel(order.segment());
        Box box = boxes.get(fleet.ownOf(id));
        wire.counts.increment(Count.ORDERS);
        box.membership.onOrder(order.term(), order.stampUs());
        if (order.stripe() == Reel.DISMISSED) {
            box.truth.dismiss(reel);
            box.membership.beatSoon();
            return false;
        }
        boolean isLive = fleet.library().isLive(reel);
        boolean begins = !isLive || !box.truth.carries(reel);
        long first = SegmentKey.withSequence(order.segment(), SegmentKey.sequence(reel));
        wire.counts.add(Count.UNORDERED, unordered.remove(new Awaited(id, reel)) ? -1 : 0);
        box.truth.carry(reel, first, order.stripe(), isLive ? order.pressing() + 1 : order.root());
        return begins;
    }

    boolean carries(int own, long segment) {
        return boxes.get(own).truth.carries(fleet.library().reel(segment));
    }

    /** Checks that the box is at that address, opened that term, has the segment, and can take the grant once and no later than it should. */
    void check(Shown grant) {
        int own = fleet.ownOf(grant.box);
        Box box = own < running ? boxes.get(own) : null;
        if (grant.number != Shown.NO_GRANT) {
            check(grant, own, box);
        }
        if (box != null && grant.warns) {
            box.membership.checkSoon();
        }
    }

    private void check(Shown grant, int own, @Nullable Box box) {
        Title title = Objects.requireNonNull(fleet.catalog().title(SegmentKey.title(grant.segment)));
        long reel = fleet.library().reel(grant.segment);
        wire.counts.increment(Count.GRANTS_CHECKED);
        if (box == null || grant.address != wire.addressOf(own) || !box.opened(grant.term)) {
            wire.counts.increment(Count.WRONG_BOX);
        } else if (grant.shelved > 0 && !box.truth.shelves(title, grant.segment, grant.shelved)) {
            wire.counts.increment(Count.WRONG_SEGMENT);
        } else if (!box.truth.take(grant.term, grant.number)) {
            wire.counts.increment(Count.WRONG_NUMBER);
        } else if (grant.startByUs > wire.tick() + Sizes.GRANT_START_US) {
            wire.counts.increment(Count.WRONG_TIME);
        } else if (grant.shelved == 0 && !box.truth.carries(reel)) {
            early.addLast(new Early(box, reel, wire.nowUs() + ORDER_US));
            if (!box.truth.shelves(title, grant.segment, 1)) {
                box.membership.beatSoon();
            }
        } else {
            box.onGrant();
        }
        if (box != null && grant.isTipped) {
            wire.counts.increment(Count.TIPS);
            box.membership.onNotice();
        }
    }

    private final class Box implements Env {
        private final int own;
        private final long id;
        private final Membership membership;
        private final Truth truth;
        private final long digest;
        private Offer offer;
        private long wakeUs = NEVER;
        private long firstTerm = Long.MAX_VALUE;
        private long listedTerm;
        private boolean awaitsMove;
        private boolean awaitsGrant;
        private boolean hasRejoined;

        Box(int own) {
            this.own = own;
            id = fleet.boxId(wire.lane, own);
            offer = BenchCatalog.offer(Scatter.mix(fleet.seed() + id));
            truth = new Truth(warm.deal(id, offer), (long) ((double) offer.cacheBytes() * (1 - Shelf.CACHE_SHARE)));
            digest = truth.digest();
            HomeLink link =
                    new HomeLink(this, fleet.keys().credentials(id), fleet, Tuning.DEFAULT, Witness.NONE, unread);
            UptimeHistory history = histories[own % HISTORIES];
            history.alive(wire.wallMs() / 1_000);
            Reach reach = new Reach(link, 0, HomeLine.of(fleet.mix(), id).router());
            membership = new Membership(link, reach, history, new TermIds(this, 0), () -> offer, truth, 0);
        }

        /** A box's terms count up by one. */
        boolean opened(long term) {
            return term >= firstTerm && term <= membership.term();
        }

        void onDigest(long shardDigest) {
            if (shardDigest != digest) {
                list();
                membership.checkAtNextBeat();
                if (!hasRejoined && wire.nowUs() > wire.window.restartUs() + TrialWindow.SETTLE_US) {
                    hasRejoined = true;
                    wire.tally.record(Time.BOX_REJOINED, wire.nowUs() - wire.window.restartUs(), 1);
                }
            }
            listedTerm = membership.term();
            if (awaitsMove && hasMoved()) {
                awaitsMove = false;
                wire.tally.record(Time.BOX_MOVED, wire.nowUs() - wire.window.killUs(), 1);
            }
        }

        void onGrant() {
            if (awaitsGrant && !awaitsMove) {
                awaitsGrant = false;
                wire.tally.record(Time.BOX_GRANTED, wire.nowUs() - wire.window.killUs(), 1);
            }
        }

        private boolean hasMoved() {
            return wire.nowUs() > wire.window.killUs()
                    && shardOf(own) != fleet.ownRegion().choice(id, 0);
        }

        private void list() {
            long[] holdings = truth.holdings;
            for (int first = 0; first == 0 || first < holdings.length; first += Sizes.SHELVES_PER_PAGE) {
                int end = Math.min(holdings.length, first + Sizes.SHELVES_PER_PAGE);
                StockEncoder.ShelvesEncoder group = wire.outbound
                        .begin(stock)
                        .term(membership.term())
                        .sequence(membership.nextSequence())
                        .page((short) (first / Sizes.SHELVES_PER_PAGE))
                        .usedBytes((long) ((double) offer.cacheBytes() * Shelf.CACHE_SHARE))
                        .idle((short) 1)
                        .shelvesCount(end - first);
                for (int at = first; at < end; at++) {
                    group.next().shelf(Truth.shelf(holdings[at])).cells((int) holdings[at]);
                }
                wire.from(own).sendAs(id, membership.shard(), stock, 0);
            }
        }

        @Override
        public long nowUs() {
            return wire.nowUs();
        }

        @Override
        public long wallMs() {
            return wire.wallMs();
        }

        @Override
        public void send(long address, DirectBuffer datagram, int length) {
            firstTerm = membership.term() == 0 ? firstTerm : Math.min(firstTerm, membership.term());
            wire.from(own).send(address, datagram, length);
        }

        @Override
        public List<Long> ownAddresses() {
            return HomeLine.of(fleet.mix(), id).ownAddresses();
        }

        @Override
        public void wakeAt(long atUs) {
            if (atUs < wakeUs) {
                wakeUs = atUs;
                wakes.add(atUs, own);
            }
        }

        @Override
        public RandomGenerator random() {
            return wire.random();
        }
    }
}
