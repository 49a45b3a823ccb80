package hearthcast.core;

import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Ticket;
import hearthcast.core.box.Cache;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.transfer.Segment;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Outbound;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A few cores on a network that a test can watch, cut and replay, with a clock that it moves. */
final class Stage implements Directory {
    static final long SHARD_A = 1;
    static final long SHARD_B = 2;
    static final long SEGMENT = SegmentKey.of(0, 0, 0);
    static final long LIVE = SegmentKey.of(1, 0, 0);
    static final int SEGMENT_BYTES = 2_000_000;
    static final Keyring KEYS = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of());

    record Datagram(long from, long to, byte[] bytes) {
        int type() {
            return new UnsafeBuffer(bytes).getShort(Outbound.OVERHEAD_BYTES - Long.BYTES - 6);
        }
    }

    private record Event(long atUs, long order, Runnable action) {}

    final List<Datagram> sent = new ArrayList<>();
    final List<Ticket> leases = new ArrayList<>();
    final ScriptedTransport transport = new ScriptedTransport();
    Predicate<Datagram> lost = _ -> false;
    long nowUs = 1_000_000;

    /** Runs the arrival of each datagram that is not lost. */
    Consumer<Runnable> path = arrival -> after(4_000, arrival);

    /** How late the timers of the node at each address are. */
    final Map<Long, Long> lateUs = new HashMap<>();

    /** How far the calendar of the node at each address is ahead. */
    final Map<Long, Long> aheadMs = new HashMap<>();

    Catalog catalog = Catalog.of(List.of(
            new Title(0, "film", List.of(new Track(4_000, SEGMENT_BYTES, 4_000, 1, Track.NONE)), false, 1, 0),
            new Title(1, "match", List.of(new Track(4_000, SEGMENT_BYTES, 4_000, 0, Track.NONE)), true, 0, 0)));

    private final Topology topology;
    private final Map<Long, Host> hosts = new HashMap<>();
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
    private final SplittableRandom random = new SplittableRandom(1);
    private long order;

    Stage(Long... shards) {
        topology = new Topology(
                List.of(new Region("east", List.of(shards), Region.UNLIMITED)), List.of(), List.of(List.of(90L)), true);
    }

    static long id(int serial) {
        return HomeId.of(0, 0, serial);
    }

    static long address(int serial) {
        return 100L + serial;
    }

    @Override
    public Topology topology() {
        return topology;
    }

    @Override
    public Catalog catalog() {
        return catalog;
    }

    /** Starts a shard, in place of any that had the address. */
    Shard shard(long address) {
        int index = topology.regions().getFirst().shards().indexOf(address);
        return start(address, env -> new Shard(env, 0, index, this, () -> KEYS, Tuning.DEFAULT));
    }

    /** A 20 Mbps box that holds the one segment. */
    Home box(int serial, int slots) {
        return home(
                serial,
                new Home.Box(
                        new Offer(slots, 2_500_000, 1L << 30),
                        new OneShelf(),
                        new UptimeHistory(),
                        new MemoryReceiptStore()));
    }

    Home viewer(int serial) {
        return home(serial, null);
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

    void deliver(Datagram datagram) {
        Host host = hosts.get(datagram.to);
        if (host != null) {
            host.node.onDatagram(new UnsafeBuffer(datagram.bytes), datagram.bytes.length, datagram.from);
        }
    }

    List<Datagram> sent(int type) {
        return sent.stream().filter(datagram -> datagram.type() == type).toList();
    }

    Env env(long address) {
        return new Host(address);
    }

    /** Lets a test say whatever it likes in a home's name. */
    HomeLink link(int serial) {
        return new HomeLink(
                env(address(serial)),
                KEYS.credentials(id(serial)),
                this,
                Tuning.DEFAULT,
                new Witness() {},
                new Counters<>(HomeCounter.class));
    }

    Home home(int serial, Home.Box box) {
        Witness witness = new Witness() {
            @Override
            public void leaseArrived(Ticket ticket, long expiresUs) {
                leases.add(ticket);
            }
        };
        return start(
                address(serial),
                env -> new Home(env, KEYS.credentials(id(serial)), this, transport, Tuning.DEFAULT, witness, box));
    }

    <N extends Node> N start(long address, Function<Env, N> core) {
        Host host = new Host(address);
        N node = core.apply(host);
        host.node = node;
        hosts.put(address, host);
        host.wakeAt(nowUs);
        return node;
    }

    private final class Host implements Env {
        private final long address;
        private Node node;
        private long wakeUs = Long.MAX_VALUE;

        Host(long address) {
            this.address = address;
        }

        @Override
        public long nowUs() {
            return nowUs;
        }

        @Override
        public long wallMs() {
            return 1_800_000_000_000L + nowUs / 1_000 + aheadMs.getOrDefault(address, 0L);
        }

        @Override
        public void send(long to, DirectBuffer buffer, int length) {
            Datagram datagram = new Datagram(address, to, new byte[length]);
            buffer.getBytes(0, datagram.bytes);
            sent.add(datagram);
            if (!lost.test(datagram)) {
                path.accept(() -> deliver(datagram));
            }
        }

        @Override
        public void wakeAt(long atUs) {
            if (atUs < wakeUs) {
                wakeUs = atUs;
                events.add(new Event(atUs + lateUs.getOrDefault(address, 0L), order++, () -> {
                    if (wakeUs == atUs && hosts.get(address) == this) {
                        wakeUs = Long.MAX_VALUE;
                        node.onWake();
                    }
                }));
            }
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }

    private static final class OneShelf implements Cache {
        @Override
        public Map<Integer, Integer> shelves() {
            return Map.of(Shelf.of(SEGMENT), Shelf.titleBit(0));
        }

        @Override
        public void saveShelf(int shelf, int titles) {}

        @Override
        public void put(long segment, Segment content) {}

        @Override
        public void remove(long segment) {}
    }
}
