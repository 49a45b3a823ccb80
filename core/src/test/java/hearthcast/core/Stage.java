package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.box.Cache;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.FillLimits;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.core.catalog.Track;
import hearthcast.core.isp.IspTable;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.CreditLog;
import hearthcast.core.ledger.Front;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.link.HomeLink;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.Address;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Node;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.EnvelopeDecoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.OrderEncoder;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.ServerLink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * A few cores on a network that a test can watch, cut and replay, with a clock that it moves. No two starts of a core read
 * the same time from it, and promise 3 is checked whenever a lease arrives or an upload begins.
 */
final class Stage implements Directory {
    static final long SHARD_A = Address.of(0x0c000001, 7_000);
    static final long SHARD_B = Address.of(0x0c000002, 7_000);
    static final long ORIGIN = Address.of(0x0c000003, 7_000);
    static final long LEDGER = Address.of(0x0c000004, 7_000);
    static final long SEGMENT = SegmentKey.of(0, 0, 0);
    static final long LIVE = SegmentKey.of(1, 0, 0);
    static final int SEGMENT_BYTES = 2_000_000;
    static final int UPLINK_BYTES_PER_S = 2_500_000;
    static final Keyring KEYS = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of());

    /** The first segment of a {@link #ladder}'s lowest rung. */
    static final long LOW = SegmentKey.of(0, 1, 0);

    static final int LOW_BYTES = SEGMENT_BYTES / 10;
    static final int MOST_RUNGS = 4;

    /** From a request to its lease: three round trips, for the ask, the greeting and the ticket. */
    static final int LEASE_MS = 27;

    private static final int IPV6_AND_UDP_BYTES = 48;
    private static final int MOST_WAKES_AT_ONE_INSTANT = 1_000;

    record Datagram(long from, long to, byte[] bytes) {
        int type() {
            return new UnsafeBuffer(bytes).getShort(Outbound.OVERHEAD_BYTES - Long.BYTES - 6);
        }

        <M extends MessageDecoderFlyweight> M read(M message) {
            Inbound inbound = new Inbound();
            inbound.frame(new UnsafeBuffer(bytes), bytes.length);
            return inbound.read(message);
        }
    }

    private record Event(long atUs, long order, Runnable action) {}

    final List<Datagram> sent = new ArrayList<>();
    final List<Ticket> leases = new ArrayList<>();
    final List<Receipt> receipts = new ArrayList<>();
    final ScriptedTransport transport = new ScriptedTransport(this);
    final Routers routers = new Routers();
    Predicate<Datagram> lost = _ -> false;

    /** What every home says of servers. */
    List<Long> words = List.of();

    final List<Long> outpacedOrigins = new ArrayList<>();

    long revoked = -1;

    /** The serials of the homes that have not heard of that. */
    final Set<Integer> unawareOfRevocations = new HashSet<>();

    /** Those of the shards. */
    Keyring keys = KEYS;

    long nowUs = 1_000_000;

    /** A real clock has moved on each time that it is read. */
    int readingTakesUs;

    long asks;
    long wakes;

    /** What homes that start from now on fetch with. */
    Transport fetchingWith = transport;

    /** Runs the arrival of each datagram that is not lost. */
    Consumer<Runnable> path = arrival -> after(4_000, arrival);

    /** How late the timers of the node at each address are. */
    final Map<Long, Long> lateUs = new HashMap<>();

    /** Runs homes' timers that are not urgent, if they share a processor. */
    Consumer<Runnable> processor;

    /** The addresses of nodes so far behind that only their urgent timers go off. */
    final Set<Long> backlogged = new HashSet<>();

    /** How far the calendar of the node at each address is ahead. */
    final Map<Long, Long> aheadMs = new HashMap<>();

    Catalog catalog = catalog(new Track(4_000, SEGMENT_BYTES, 4_000, 1, Track.NONE));

    /** What homes have in place of the latest catalogue or topology, by serial. */
    final Map<Integer, Catalog> ownCatalogs = new HashMap<>();

    final Map<Integer, Topology> ownTopologies = new HashMap<>();

    /** The serials of the homes that have doubted their directory. */
    final Set<Integer> doubters = new HashSet<>();

    Topology topology;
    IspTable isps = IspTable.NONE;
    Set<Long> suspended = Set.of();
    FillLimits fillLimits = FillLimits.NONE;

    private final Map<Long, Host> hosts = new HashMap<>();
    private final Map<Long, Source> sources = new HashMap<>();
    private final Map<Long, Source> otherOrigins = new HashMap<>();
    private final SlotCheck slots = new SlotCheck();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
    private final SplittableRandom random = new SplittableRandom(1);
    private long order;

    Stage(Long... shards) {
        topology = new Topology(
                List.of(new Region("east", List.of(shards), Region.UNLIMITED)),
                List.of(),
                List.of(List.of(LEDGER)),
                true);
    }

    /** A film with these tracks, and a live match. */
    static Catalog catalog(Track... tracks) {
        return Catalog.of(List.of(
                new Title(0, "film", List.of(tracks), false, 1, 0),
                new Title(1, "match", List.of(new Track(4_000, SEGMENT_BYTES, 4_000, 0, Track.NONE)), true, 0, 0)));
    }

    static Catalog film(int segments) {
        return catalog(new Track(4_000, SEGMENT_BYTES, 4_000, segments, Track.NONE, SEGMENT_BYTES));
    }

    /** A film and a live match, each with a top rung and one of a tenth its size. */
    static Catalog ladder(int segments) {
        IntFunction<List<Track>> rungs = count -> List.of(
                new Track(4_000, SEGMENT_BYTES, 4_000, count, 1, SEGMENT_BYTES),
                new Track(400, LOW_BYTES, 4_000, count, Track.NONE, LOW_BYTES));
        return Catalog.of(List.of(
                new Title(0, "film", rungs.apply(segments), false, 1, 0),
                new Title(1, "match", rungs.apply(0), true, 0, 0)));
    }

    static long id(int serial) {
        return HomeId.of(0, 0, serial);
    }

    /** Public, unless the home has been put behind one of the {@link #routers}. */
    static long address(int serial) {
        return Address.of(0x0b000000 + serial, 4_000);
    }

    @Override
    public Topology topology() {
        return topology;
    }

    @Override
    public boolean isLatelyRevoked(long home) {
        return home == revoked;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    @Override
    public IspTable isps() {
        return isps;
    }

    @Override
    public FillLimits fillLimits() {
        return fillLimits;
    }

    @Override
    public Set<Long> suspended() {
        return suspended;
    }

    /** Starts a shard, in place of any that had the address. */
    Shard shard(long address) {
        int place = topology.regions().getFirst().shards().indexOf(address);
        return start(address, env -> new Shard(env, 0, place, this, () -> keys, Tuning.DEFAULT));
    }

    /** The place of the shard that is the box's first choice. */
    int homeShard(int serial) {
        return topology.regions().getFirst().choice(id(serial), 0);
    }

    Origin origin(long capBytesPerS) {
        return origin(capBytesPerS, List.of(ORIGIN));
    }

    /** Of those listed, only {@link #ORIGIN} runs. */
    Origin origin(long capBytesPerS, List<Long> listed) {
        topology = new Topology(topology.regions(), listed, topology.ledgerGroups(), true);
        Origin origin = startOrigin(ORIGIN, capBytesPerS);
        sources.put(HomeId.ORIGIN, origin);
        return origin;
    }

    /** Starts so many origins, each with this share of the cap, and returns their addresses. */
    List<Long> origins(int count, long shareBytesPerS) {
        List<Long> listed =
                LongStream.range(0, count).mapToObj(nth -> ORIGIN + 10 * nth).toList();
        origin(shareBytesPerS, listed);
        for (long address : listed.subList(1, count)) {
            otherOrigins.put(address, startOrigin(address, shareBytesPerS));
            transport.mirrors.add(address);
        }
        return listed;
    }

    Origin startOrigin(long address, long capBytesPerS) {
        return start(address, env -> new Origin(env, () -> KEYS, this, new EgressLimiter(capBytesPerS, env.nowUs())));
    }

    /** Starts a ledger of one replica, which commits at once. */
    Accounts ledger() {
        Accounts accounts = new Accounts();
        CreditLog log = new CreditLog() {
            @Override
            public int leader() {
                return 0;
            }

            @Override
            public void append(byte[] entry, Completion completion) {
                after(0, () -> completion.onCommitted(accounts.apply(ByteBuffer.wrap(entry))));
            }
        };
        start(LEDGER, env -> new Front(env, 0, 0, () -> KEYS, () -> true, log));
        return accounts;
    }

    /** A 20 Mbps box that holds the whole catalogue. */
    Home box(int serial, int slots) {
        return box(serial, new Offer(slots, UPLINK_BYTES_PER_S, 1L << 40), MemoryCache.full(catalog));
    }

    Home box(int serial, Offer offer, Cache cache) {
        return home(serial, new Home.Box(offer, cache, new UptimeHistory(), new MemoryReceiptStore()));
    }

    /** Starts boxes 1 to {@code count}, and waits until they have joined. */
    void lend(int count, int slots) {
        for (int serial = 1; serial <= count; serial++) {
            box(serial, slots);
        }
        runMs(13_000);
    }

    Home viewer(int serial) {
        return home(serial, null);
    }

    /** Whether a ticket that its holder sends to this address gets to the source that it names. */
    boolean leadsToSource(long address, Ticket ticket) {
        long from = routers.outbound(addressOf(ticket.holder()), address);
        return routers.inbound(from, address) == addressOf(ticket.box());
    }

    boolean isServing(Ticket ticket) {
        return hosts.containsKey(addressOf(ticket.box())) && sources.containsKey(ticket.box());
    }

    /** Shows a ticket to the latest start of its source. An upload counts until it is ended or its connection is dropped. */
    Source.Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        return open(addressOf(ticket.box()), ticket, first, end, cutOff);
    }

    /** @param address tells origins apart, which a ticket does not */
    Source.Upload open(long address, Ticket ticket, int first, int end, Runnable cutOff) {
        Source source = otherOrigins.getOrDefault(address, sources.get(ticket.box()));
        Source.Upload upload = source.open(ticket, first, end, () -> {
            slots.onStopped(source, ticket);
            cutOff.run();
        });
        if (upload == null || ticket.isCentral()) {
            return upload;
        }
        slots.onMoving(source, ticket);
        return proof -> {
            slots.onStopped(source, ticket);
            upload.end(proof);
        };
    }

    private static long addressOf(long id) {
        return id == HomeId.ORIGIN ? ORIGIN : address((int) HomeId.serial(id));
    }

    /** Takes a core away for a while, in which its clock stands still. */
    void sleep(long address, long forUs) {
        Host host = hosts.remove(address);
        after(forUs, () -> {
            hosts.put(address, host);
            host.leadUs -= forUs;
            host.wakeUs = Long.MAX_VALUE;
            host.wakeAt(host.nowUs());
        });
    }

    void stop(long address) {
        hosts.remove(address);
    }

    void after(long delayUs, Runnable action) {
        events.add(new Event(nowUs + delayUs, order++, action));
    }

    void runMs(long ms) {
        long untilUs = nowUs + ms * 1_000;
        while (!events.isEmpty() && events.peek().atUs <= untilUs) {
            Event event = events.poll();
            nowUs = Math.max(nowUs, event.atUs);
            event.action.run();
        }
        nowUs = untilUs;
    }

    /** Fails unless it is so within this time. */
    void runUntil(BooleanSupplier done, long mostMs) {
        for (long left = mostMs; left > 0 && !done.getAsBoolean(); left--) {
            runMs(1);
        }
        assertThat(done.getAsBoolean()).as("within %d ms", mostMs).isTrue();
    }

    /** From now on, messages of this type lack the fields from this offset on. */
    void leaveOutFrom(int type, int offset) {
        leaveOutFrom(
                type,
                offset,
                datagram -> KEYS.credentials(
                                Inbound.claimedHome(new UnsafeBuffer(datagram.bytes()), datagram.bytes().length))
                        .key());
    }

    /** The same for messages that are sealed with another key than a home's. */
    void leaveOutFrom(int type, int offset, Function<Datagram, Key> keyOf) {
        lost = datagram -> {
            if (datagram.type() != type) {
                return false;
            }
            UnsafeBuffer older = new UnsafeBuffer(datagram.bytes().clone());
            EnvelopeDecoder envelope = new EnvelopeDecoder().wrap(older, 0, EnvelopeDecoder.BLOCK_LENGTH, 0);
            int body = Outbound.OVERHEAD_BYTES - Long.BYTES;
            int block = older.getShort(EnvelopeDecoder.BLOCK_LENGTH);
            int sealed = envelope.sealedBytes() - (block - offset);
            older.putBytes(body + offset, datagram.bytes(), body + block, sealed - body - offset);
            older.putShort(EnvelopeDecoder.BLOCK_LENGTH, (short) offset);
            older.putShort(EnvelopeDecoder.sealedBytesEncodingOffset(), (short) sealed);
            older.putLong(sealed, new Mac().use(keyOf.apply(datagram)).of(older, sealed));
            path.accept(() -> deliver(new Datagram(datagram.from(), datagram.to(), older.byteArray())));
            return true;
        };
    }

    void deliver(Datagram datagram) {
        Host host = hosts.get(routers.inbound(datagram.from, datagram.to));
        if (host != null) {
            host.node.onDatagram(new UnsafeBuffer(datagram.bytes), datagram.bytes.length, datagram.from);
        }
    }

    List<Datagram> sent(int type) {
        return sent.stream().filter(datagram -> datagram.type() == type).toList();
    }

    /** That of the core at this address, if there is one. */
    Env env(long address) {
        return hosts.containsKey(address) ? hosts.get(address) : new Host(address);
    }

    /** Lets a test say whatever it likes in a home's name. */
    HomeLink link(int serial) {
        return new HomeLink(
                env(address(serial)),
                KEYS.credentials(id(serial)),
                this,
                Tuning.DEFAULT,
                Witness.NONE,
                new Counters<>(HomeCounter.class));
    }

    /** That of the box's latest join. */
    long term(int serial) {
        return sent(JoinDecoder.TEMPLATE_ID).reversed().stream()
                .filter(join -> join.from == address(serial))
                .findFirst()
                .orElseThrow()
                .read(new JoinDecoder())
                .term();
    }

    /** Has a box that has joined {@link #SHARD_A} copy this segment's run, as the first to do so. */
    void order(int serial, long segment) {
        long term = term(serial);
        Env env = env(SHARD_A);
        ServerLink shard = new ServerLink(env, () -> KEYS);
        OrderEncoder copy = shard.begin(new OrderEncoder())
                .term(term)
                .stampUs(env.nowUs())
                .segment(segment)
                .stripe(-1);
        shard.send(
                address(serial),
                id(serial),
                0,
                copy.root((short) 1)
                        .pressing((short) 1)
                        .neededUs(0)
                        .liveEdge(-1)
                        .edgeAgeUs(0));
    }

    <N extends Node> N start(long address, Function<Env, N> core) {
        Host host = new Host(address);
        N node = core.apply(host);
        host.node = node;
        hosts.put(address, host);
        host.wakeAt(host.nowUs());
        return node;
    }

    Home home(int serial, Home.Box box) {
        Home home = start(
                address(serial),
                env -> new Home(
                        env,
                        KEYS.credentials(id(serial)),
                        new OwnCopy(serial),
                        fetchingWith,
                        Tuning.DEFAULT,
                        new Watcher(id(serial), env),
                        box));
        sources.put(id(serial), home);
        return home;
    }

    private final class OwnCopy implements Directory {
        private final int serial;

        OwnCopy(int serial) {
            this.serial = serial;
        }

        @Override
        public Topology topology() {
            return ownTopologies.getOrDefault(serial, topology);
        }

        @Override
        public Catalog catalog() {
            return ownCatalogs.getOrDefault(serial, catalog);
        }

        @Override
        public boolean isLatelyRevoked(long home) {
            return Stage.this.isLatelyRevoked(home) && !unawareOfRevocations.contains(serial);
        }

        @Override
        public void doubt() {
            doubters.add(serial);
        }
    }

    private final class Watcher implements Witness {
        private final long id;
        private final Env env;

        Watcher(long id, Env env) {
            this.id = id;
            this.env = env;
        }

        @Override
        public void originOutpaced(long origin) {
            outpacedOrigins.add(origin);
        }

        @Override
        public List<Long> words() {
            return words;
        }

        @Override
        public void leaseArrived(Ticket ticket, long expiresUs) {
            leases.add(ticket);
            slots.onLease(ticket, nowUs + expiresUs - env.nowUs(), nowUs);
        }

        @Override
        public void leaseGivenUp(Ticket ticket) {
            slots.onEnd(ticket);
        }

        @Override
        public void leaseSpent(Ticket ticket) {
            slots.onEnd(ticket);
        }

        @Override
        public void slotsAdvertised(int count) {
            slots.onAdvertised(id, count, nowUs);
        }

        @Override
        public void askSent(boolean forCopy) {
            asks++;
        }

        @Override
        public void receiptHeld(Receipt receipt) {
            receipts.removeIf(
                    earlier -> receipt.isTotal() && earlier.box() == receipt.box() && earlier.isOfSameRun(receipt));
            receipts.add(receipt);
        }
    }

    private final class Host implements Env {
        private final long address;
        private long leadUs = 100_000_000 + Math.floorMod(Scatter.mix(order++), 1_000_000_000L);
        private Node node;
        private long wakeUs = Long.MAX_VALUE;
        private long queuedWakeUs = Long.MAX_VALUE;
        private long wokenUs;
        private int wakesAtOnce;

        Host(long address) {
            this.address = address;
        }

        @Override
        public long nowUs() {
            leadUs += readingTakesUs;
            return nowUs + leadUs;
        }

        @Override
        public long wallMs() {
            return 1_800_000_000_000L + nowUs / 1_000 + aheadMs.getOrDefault(address, 0L);
        }

        @Override
        public void send(long to, DirectBuffer buffer, int length) {
            send(routers.outbound(address, to), to, buffer, length);
        }

        @Override
        public void sendNear(long to, DirectBuffer buffer, int length) {
            routers.outbound(address, to);
        }

        @Override
        public void sendAside(long to, DirectBuffer buffer, int length) {
            send(address + 1, to, buffer, length);
        }

        @Override
        public List<Long> ownAddresses() {
            Long ipv6 = routers.ipv6.get(address);
            return ipv6 == null ? List.of(routers.own(address)) : List.of(routers.own(address), ipv6);
        }

        @Override
        public boolean hairpins() {
            return routers.hairpin;
        }

        @Override
        public boolean isNested() {
            return routers.nested.contains(address);
        }

        @Override
        public int routerTag() {
            return routers.tag(address);
        }

        @Override
        public void wakeAt(long atUs) {
            if (processor != null && node instanceof Home) {
                queueWake(atUs);
            } else if (!backlogged.contains(address)) {
                wakeUrgentlyAt(atUs);
            }
        }

        @Override
        public void wakeUrgentlyAt(long atUs) {
            if (atUs < wakeUs) {
                wakeUs = atUs;
                events.add(new Event(atUs - leadUs + lateUs.getOrDefault(address, 0L), order++, () -> wake(atUs)));
            }
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        private void send(long from, long to, DirectBuffer buffer, int length) {
            Datagram datagram = new Datagram(from, to, new byte[length]);
            buffer.getBytes(0, datagram.bytes);
            assertThat(length).isLessThanOrEqualTo(1_280 - IPV6_AND_UDP_BYTES);
            sent.add(datagram);
            if (!lost.test(datagram)) {
                path.accept(() -> deliver(datagram));
            }
        }

        private void queueWake(long atUs) {
            if (atUs < queuedWakeUs) {
                queuedWakeUs = atUs;
                Runnable wake = () -> {
                    if (queuedWakeUs == atUs) {
                        queuedWakeUs = Long.MAX_VALUE;
                        node.onWake();
                    }
                };
                events.add(new Event(atUs - leadUs, order++, () -> {
                    if (queuedWakeUs == atUs) {
                        processor.accept(wake);
                    }
                }));
            }
        }

        private void wake(long atUs) {
            if (wakeUs == atUs && hosts.get(address) == this) {
                wakes++;
                wakesAtOnce = wokenUs == nowUs ? wakesAtOnce + 1 : 0;
                if (wakesAtOnce > MOST_WAKES_AT_ONE_INSTANT) {
                    throw new AssertionError(Address.format(address) + " spins: it keeps asking to be woken now");
                }
                wokenUs = nowUs;
                wakeUs = Long.MAX_VALUE;
                queuedWakeUs = Long.MAX_VALUE;
                node.onWake();
            }
        }
    }
}
