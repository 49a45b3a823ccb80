package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.Address;
import hearthcast.protocol.Env;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.BeatEncoder;
import hearthcast.protocol.message.CandidatesEncoder;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.Outsiders;
import hearthcast.protocol.message.PublishedEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.Standing;
import hearthcast.protocol.message.StockEncoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * One shard with any number of boxes, which are no more than their datagrams. A quarter hold the most popular film's first
 * shelf, and a crowd watches that film and a match. It measures what each kind of work costs, by any meter.
 */
public final class Throng implements Env, Directory, Supplier<Map<String, Long>> {
    private static final Keyring KEYS = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of());
    private static final int FILMS = 64;
    private static final long MATCH = SegmentKey.of(FILMS, 0, 0);
    private static final int SHELVES = FILMS / Shelf.TITLES * Shelf.STRIPES;
    private static final int TICK_US = 25_000;
    private static final int BEAT_TICKS = Tuning.DEFAULT.beatUs() / TICK_US;
    private static final int SEGMENT_TICKS = 160;

    private final Catalog catalog = catalog(FILMS);
    private final Topology topology = new Topology(
            List.of(new Region("east", List.of(Address.of(1, 1)), Region.UNLIMITED)), List.of(), List.of(), true);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Outbound outbound = new Outbound();
    private final Inbound inbound = new Inbound();
    private final Mac mac = new Mac();
    private final Map<String, LongSummaryStatistics> costs = new TreeMap<>();
    private final Map<Integer, Relay> relays = new HashMap<>();
    private final ArrayDeque<Integer> called = new ArrayDeque<>();
    private final LongSupplier meter;
    private final int boxes;
    private final int viewers;
    private final Shard shard;
    private long nowUs = 1_000_000_000;
    private int ticks;
    private int asks;
    private int remaining;
    private long cookie;
    private String sending = "";
    private long sender;

    private record Relay(int stripe, short root) {}

    public Throng(int boxes, int viewers, LongSupplier meter) {
        this.boxes = boxes;
        this.viewers = viewers;
        this.meter = meter;
        remaining = boxes;
        shard = new Shard(this, 0, 0, this, () -> KEYS, Tuning.DEFAULT);
    }

    /** So many films, and then a match. */
    static Catalog catalog(int films) {
        return Catalog.of(IntStream.rangeClosed(0, films)
                .mapToObj(id -> new Title(
                        id,
                        "title-" + id,
                        List.of(
                                new Track(4_000, 2_000_000, 4_000, 512, 1),
                                new Track(400, 200_000, 4_000, 512, Track.NONE)),
                        id == films,
                        1.0 / (1 + id),
                        0))
                .toList());
    }

    /** Boxes join, the crowd comes, and then half the boxes fail. Returns the mean cost of each kind of work, and the worst. */
    @Override
    public Map<String, Long> get() {
        run(1, boxes, this::join);
        run(1, 0, _ -> {});
        run(2, viewers, this::watch);
        run(1, boxes / 10, this::restock);
        remaining = boxes / 2;
        run(1, boxes / 10, _ -> complain(remaining + random.nextInt(boxes - remaining)));
        run(3, viewers, this::watch);
        Map<String, Long> result = new TreeMap<>();
        costs.forEach((kind, cost) -> {
            result.put(kind, Math.round(cost.getAverage()));
            result.put(kind + ", at worst", cost.getMax());
        });
        result.put("relays", (long) relays.size());
        result.put("roll calls", shard.counters().get(ShardCounter.ROLL_CALLS));
        return result;
    }

    /** Spreads so many of an action over some rounds of beats. */
    private void run(int rounds, int count, IntConsumer action) {
        for (int tick = 0, done = 0; tick < rounds * BEAT_TICKS; tick++, ticks++) {
            nowUs += TICK_US;
            for (; done < (tick + 1L) * count / rounds / BEAT_TICKS; done++) {
                action.accept(done);
            }
            long phase = ticks % BEAT_TICKS;
            for (long box = phase * boxes / BEAT_TICKS; box < (phase + 1) * boxes / BEAT_TICKS; box++) {
                called.add((int) box);
            }
            while (!called.isEmpty()) {
                beat(called.remove());
            }
            if (ticks % SEGMENT_TICKS == 0) {
                PublishedEncoder published = outbound.begin(new PublishedEncoder());
                published.edgesCount(1).next().segment(edge());
                deliver("new segment", HomeId.SERVER, published, 0);
            }
            measure("tick", shard::onWake);
        }
    }

    private void join(int box) {
        deliver("hello", id(box), outbound.begin(new HelloEncoder()), Sizes.HELLO_BYTES);
        JoinEncoder join =
                outbound.begin(new JoinEncoder()).term(1).stampUs(nowUs).cookie(cookie);
        join.clockUs(nowUs).again((short) 0).slots((short) 2).uplinkBytesPerS(2_500_000);
        write(join.cacheBytes(32_000_000_000L).candidates());
        join.habits().uptimeS(100_000).departuresPerDay(1).habit(1);
        deliver("join", id(box), join, 0);
        stock(box, 1, 0, box % 4 == 0 ? 0 : 1 + box % (SHELVES - 1));
    }

    private void restock(int box) {
        stock(box, 2, -1, 0);
    }

    private void stock(int box, int sequence, int page, int shelf) {
        StockEncoder stock = outbound.begin(new StockEncoder()).term(1).sequence(sequence);
        stock.page((short) page).usedBytes(30_000_000_000L).idle((short) 1);
        int id = Shelf.firstOf(0) + shelf;
        stock.shelvesCount(1).next().shelf(id).cells(Shelf.cells(id, catalog));
        deliver(page < 0 ? "change of stock" : "list of stock", id(box), stock, 0);
    }

    private void beat(int box) {
        if (box < remaining) {
            Relay relay = relays.get(box);
            BeatEncoder beat = outbound.begin(new BeatEncoder()).term(1).clockUs(nowUs);
            beat.wantsAck((short) 0)
                    .leaving((short) 0)
                    .habits()
                    .uptimeS(100_000)
                    .departuresPerDay(1)
                    .habit(1);
            beat.loadPercent((short) 30).grants(3).roomBytes(1_000_000_000);
            BeatEncoder.CopiesEncoder copies = beat.copiesCount(relay == null ? 0 : 1);
            if (relay != null) {
                copies.next().segment(MATCH).stripe(relay.stripe).root(relay.root);
            }
            deliver("beat", id(box), beat, 0);
        }
    }

    private void watch(int viewer) {
        ask("live ask", viewer, edge(), 3, -1);
        ask("ask", viewer, SegmentKey.of(0, 0, 0), 7, -1);
    }

    private void complain(int box) {
        ask("complaint", box, SegmentKey.of(0, 0, 0), 0, box);
    }

    private void ask(String kind, int viewer, long segment, int count, int unreachable) {
        long home = id(boxes + viewer);
        AskEncoder ask = outbound.begin(new AskEncoder())
                .outsiders(Outsiders.SPARES)
                .tips((short) 0)
                .number(++asks)
                .segment(segment);
        ask.chunks(-1).count((short) count).connected((short) 0).neededUs(0).lineBytesPerS(6e6f);
        ask.flags().clear().fresh(true).first(true).crowd(true);
        write(ask.candidates());
        ask.avoidCount(0);
        AskEncoder.ReviewsEncoder reviews = ask.reviewsCount(unreachable < 0 ? 0 : 1);
        if (unreachable >= 0) {
            mac.useMasterKey(KEYS, 0);
            long mint = mac.mintRun(id(unreachable), 1, 0, home, 1, 1, false);
            reviews.next().review().box(id(unreachable)).grant(0).mint(mint).outcome(Outcome.UNREACHABLE);
        }
        deliver(kind, home, ask, Sizes.answerBytes(Sizes.MAX_GRANTS));
    }

    private long edge() {
        return SegmentKey.withSequence(MATCH, 2 + ticks / SEGMENT_TICKS);
    }

    private static long id(int serial) {
        return HomeId.of(0, 0, 1 + serial);
    }

    private static void write(CandidatesEncoder candidates) {
        Fields.write(
                0,
                candidates
                        .router(Router.PORT_RESTRICTED)
                        .routerTag(0)
                        .peerPort(0)
                        .lan());
        Fields.write(0, candidates.ipv6());
    }

    private void deliver(String kind, long home, MessageEncoderFlyweight message, int leastBytes) {
        mac.useHomeKey(KEYS, 0, home);
        sending = kind;
        sender = Address.of(0x0b000000 + (int) HomeId.serial(home), 1);
        outbound.sendPadded(this, 0, message, home, 0, mac, leastBytes);
    }

    private void measure(String kind, Runnable work) {
        long before = meter.getAsLong();
        work.run();
        long cost = meter.getAsLong() - before;
        costs.computeIfAbsent(kind, _ -> new LongSummaryStatistics()).accept(cost);
    }

    /** Both the homes' datagrams, which go to no address, and the shard's. */
    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        if (to == 0) {
            measure(sending, () -> shard.onDatagram(datagram, length, sender));
            return;
        }
        inbound.frame(datagram, length);
        int box = (int) HomeId.serial(inbound.home()) - 1;
        if (inbound.type() == WelcomeDecoder.TEMPLATE_ID) {
            cookie = inbound.read(new WelcomeDecoder()).cookie();
        } else if (inbound.type() == OrderDecoder.TEMPLATE_ID) {
            OrderDecoder order = inbound.read(new OrderDecoder());
            if (SegmentKey.title(order.segment()) == FILMS) {
                relays.put(box, new Relay(order.stripe(), order.root()));
            }
        } else if (inbound.type() == AckDecoder.TEMPLATE_ID
                && inbound.read(new AckDecoder()).standing() == Standing.ROLL_CALL) {
            called.add(box);
        }
    }

    @Override
    public Topology topology() {
        return topology;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public long nowUs() {
        return nowUs;
    }

    @Override
    public long wallMs() {
        return nowUs / 1_000;
    }

    @Override
    public void wakeAt(long atUs) {}

    @Override
    public RandomGenerator random() {
        return random;
    }
}
