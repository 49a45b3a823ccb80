package hearthcast.harness.bench.placement;

import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.HomeCounter;
import hearthcast.core.Scatter;
import hearthcast.core.Witness;
import hearthcast.core.auth.HomeId;
import hearthcast.core.box.Lending;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.ledger.TermIds;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.scheduler.WarmStart;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.harness.bench.placement.Tally.Time;
import hearthcast.wire.AckDecoder;
import hearthcast.wire.StockEncoder;
import hearthcast.wire.WelcomeDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * One thread's boxes. Each runs the product's own {@link Lending}, so it renews, reports spent leases and fails over
 * as a real one does. In place of a cache and uploads it has a list of shelves, and checks each lease that it is shown.
 */
final class Boxes {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int TIMER_STEP_US = 1_024;
    private static final int SHELVES_PER_CACHE_LINE = 16;
    private static final int HISTORIES = 64;
    private static final int MOST_UPTIME_S = 100_000;

    private final Fleet fleet;
    private final Wire wire;
    private final WarmStart warm;
    private final List<Box> boxes = new ArrayList<>();
    private final Slots slots = new Slots();
    private final UptimeHistory[] histories = new UptimeHistory[HISTORIES];
    private final Counters<HomeCounter> unread = new Counters<>(HomeCounter.class);
    private final Wheel wakes;
    private final Wheel uploads;
    private final long[] due = new long[Driver.BATCH];

    /** Keeps the compiler from dropping reads that only fetch memory. */
    @SuppressWarnings("unused")
    private long fetched;

    private final StockEncoder stock = new StockEncoder();
    private final WelcomeDecoder welcome = new WelcomeDecoder();
    private final AckDecoder ack = new AckDecoder();

    /** Boxes from this number on are not yet switched on. */
    private int running;

    private int called;
    private int wanted;
    private double nextCallUs;
    private double callGapUs;

    Boxes(Fleet fleet, Wire wire) {
        this.fleet = fleet;
        this.wire = wire;
        warm = new WarmStart(
                fleet.catalog(), fleet.shards().size(), wire.random().nextLong());
        wakes = new Wheel(TIMER_STEP_US, wire.nowUs());
        uploads = new Wheel(TIMER_STEP_US, wire.nowUs());
        for (int at = 0; at < HISTORIES; at++) {
            histories[at] = new UptimeHistory();
            histories[at].online(wire.wallMs() / 1_000 - wire.random().nextInt(MOST_UPTIME_S));
        }
    }

    /** Makes and stocks boxes up to this number, which takes a while. They stay switched off. */
    void build(int count) {
        slots.reserve(count);
        wakes.reserve(3 * count);
        uploads.reserve(count);
        while (boxes.size() < count) {
            boxes.add(new Box(boxes.size()));
        }
    }

    /** Switches boxes on, up to this number, evenly over this time. With {@code afresh}, those that were on pledge again. */
    void run(int count, long overUs, boolean afresh) {
        wanted = count;
        called = afresh ? 0 : running;
        callGapUs = (double) overUs / Math.max(1, wanted - called);
        nextCallUs = (double) wire.nowUs();
    }

    /** How many are not yet lending with their shelves known. */
    int unready() {
        int unready = wanted - called;
        for (int own = 0; own < called; own++) {
            unready += boxes.get(own).isListed() ? 0 : 1;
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
            box.awaitsMove = dies.test(HomeId.homeShard(box.id, fleet.shards().size()));
            box.awaitsLease = box.awaitsMove;
            orphans += box.awaitsMove ? 1 : 0;
        }
        return orphans;
    }

    /** Does a batch of each kind of work, and returns whether more is due. */
    boolean turn() {
        long nowUs = wire.nowUs();
        for (int left = Driver.BATCH; left > 0 && called < wanted && nextCallUs <= (double) nowUs; left--) {
            nextCallUs += callGapUs;
            running = Math.max(running, called + 1);
            boxes.get(called++).call();
        }
        int ended = drain(uploads);
        for (int at = 0; at < ended; at++) {
            spend((int) due[at], (int) (due[at] >>> 32));
        }
        int woken = drain(wakes);
        for (int at = 0; at < woken; at++) {
            wake((int) due[at]);
        }
        return Math.max(ended, woken) == due.length;
    }

    void onMessage(Inbound inbound) {
        int own = fleet.ownOf(inbound.home());
        if (own >= running) {
            return;
        }
        Box box = boxes.get(own);
        if (inbound.type() == WelcomeDecoder.TEMPLATE_ID) {
            box.lending.onWelcome(inbound.read(welcome));
        } else if (inbound.type() == AckDecoder.TEMPLATE_ID && box.lending.onAck(inbound.read(ack))) {
            box.onDigest(ack.digest());
        }
    }

    void onLeases(Lease[] leases, int count) {
        for (int at = 0; at < count; at++) {
            int own = fleet.ownOf(leases[at].box);
            if (own < boxes.size()) {
                int[] shelves = boxes.get(own).fetch().shelves;
                for (int line = 0; line < shelves.length; line += SHELVES_PER_CACHE_LINE) {
                    fetched += shelves[line];
                }
            }
        }
        for (int at = 0; at < count; at++) {
            onLease(leases[at]);
        }
    }

    /** Boxes are cold, so those of a batch are fetched together first. A timer's low half is its box. */
    private int drain(Wheel wheel) {
        int count = wheel.drain(wire.nowUs(), due);
        for (int at = 0; at < count; at++) {
            boxes.get((int) due[at]).fetch();
        }
        return count;
    }

    /** Checks that the box is at that address, lent that term, holds the segment and had a slot free. */
    private void onLease(Lease lease) {
        long fromUs = lease.shownUs;
        int own = fleet.ownOf(lease.box);
        if (own >= boxes.size()) {
            wire.counts.increment(Count.WRONG_BOX);
            return;
        }
        if (wire.nowUs() >= lease.expiresUs) {
            return;
        }
        Box box = boxes.get(own);
        long untilUs = Math.min(fromUs + lease.holdUs, lease.expiresUs);
        wire.counts.increment(Count.LEASES_CHECKED);
        if (lease.address != wire.sockets.address(own % wire.sockets.size()) || !box.hasLent(lease.term)) {
            wire.counts.increment(Count.WRONG_BOX);
        } else if (Arrays.binarySearch(box.shelves, lease.shelf) < 0) {
            wire.counts.increment(Count.WRONG_SEGMENT);
        } else if (lease.use != Lease.Use.PAST && !slots.take(own, box.slotCount, fromUs, untilUs)) {
            wire.counts.increment(Count.WRONG_SLOT);
        } else if (lease.use == Lease.Use.UPLOAD) {
            box.onUpload();
            uploads.add(untilUs, (long) lease.number << 32 | own);
        }
    }

    private void wake(int own) {
        Box box = boxes.get(own);
        if (box.wakeUs <= wire.nowUs()) {
            box.wakeUs = NEVER;
            if (own < running) {
                box.lending.onWake();
            }
        }
    }

    /** An upload ends within its lease, and so within the term. */
    private void spend(int own, int number) {
        Lending lending = boxes.get(own).lending;
        if (own < running && lending.term() != 0) {
            lending.onSpent(lending.term(), number);
        }
    }

    private final class Box implements Env {
        private final int own;
        private final long id;
        private final int slotCount;
        private final HomeLink link;
        private final Lending lending;
        private final int[] shelves;
        private final long digest;
        private long wakeUs = NEVER;
        private long listedTerm;
        private boolean awaitsMove;
        private boolean awaitsLease;

        /** Negative while the box starts, so that it has already waited out the term that a restart costs. */
        private int clockLeadUs;

        Box(int own) {
            this.own = own;
            id = fleet.boxId(wire.lane, own);
            Offer offer = Library.offer(Scatter.mix(fleet.seed() + id));
            slotCount = offer.slots();
            clockLeadUs = -fleet.mix().tuning().termUs();
            link = new HomeLink(
                    this, fleet.keys().credentials(id), fleet, fleet.mix().tuning(), Witness.NONE, unread);
            lending = new Lending(link, offer, histories[own % HISTORIES], new TermIds(this, 0), () -> true);
            clockLeadUs = 0;
            shelves = warm.deal(id, offer);
            Arrays.sort(shelves);
            long sum = 0;
            for (int shelf : shelves) {
                sum += Shelf.digest(shelf, fleet.catalog().shelfTitles(shelf));
            }
            digest = sum;
        }

        Box fetch() {
            fetched += link.me().key().k0() + lending.term() + lending.shard();
            return this;
        }

        void call() {
            listedTerm = 0;
            lending.checkSoon();
            lending.onWake();
        }

        boolean hasLent(long term) {
            return term != 0 && term == lending.term();
        }

        boolean isListed() {
            return hasLent(listedTerm);
        }

        void onDigest(long shardDigest) {
            if (shardDigest != digest) {
                list();
                lending.checkSoon();
                return;
            }
            listedTerm = lending.term();
            if (awaitsMove && hasMoved()) {
                awaitsMove = false;
                wire.tally.record(Time.BOX_MOVED, wire.nowUs() - wire.window.killUs(), 1);
            }
        }

        void onUpload() {
            lending.onLease();
            if (awaitsLease && hasMoved()) {
                awaitsLease = false;
                wire.tally.record(Time.BOX_LEASED, wire.nowUs() - wire.window.killUs(), 1);
            }
        }

        private boolean hasMoved() {
            List<Long> ring = fleet.shards();
            return wire.nowUs() > wire.window.killUs()
                    && lending.shard() != ring.get(HomeId.homeShard(id, ring.size()));
        }

        /** The largest cache holds less than a page of shelves. */
        private void list() {
            Catalog catalog = fleet.catalog();
            long usedBytes = 0;
            StockEncoder.ShelvesEncoder group = wire.outbound
                    .begin(stock)
                    .term(lending.term())
                    .sequence(lending.nextSequence())
                    .page((short) 0)
                    .idle((short) 1)
                    .shelvesCount(shelves.length);
            for (int shelf : shelves) {
                group.next().shelf(shelf).titles(catalog.shelfTitles(shelf));
                usedBytes += catalog.shelfBytes(shelf);
            }
            wire.from(own).sendAs(id, lending.shard(), stock.usedBytes(usedBytes), 0);
        }

        @Override
        public long nowUs() {
            return wire.nowUs() + clockLeadUs;
        }

        @Override
        public long wallMs() {
            return wire.wallMs();
        }

        @Override
        public void send(long address, DirectBuffer datagram, int length) {
            wire.from(own).send(address, datagram, length);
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
