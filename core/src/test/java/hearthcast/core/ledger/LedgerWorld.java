package hearthcast.core.ledger;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Topology;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Inbound;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Three fronts over one modelled log, and boxes, in virtual time. Replicas are at addresses 0 to 2. */
final class LedgerWorld implements Directory, CreditLog {
    static final long SECOND = 1_000_000;
    static final Keyring KEYS = new Keyring(Map.of(0, new Key(11, 12)), 0, Set.of(666L));

    final List<Front> fronts = new ArrayList<>();
    final Set<Long> down = new HashSet<>();
    final SplittableRandom random;
    Accounts accounts = new Accounts();

    /** Is shown each entry and its result. */
    BiConsumer<byte[], byte[]> onCommit = (_, _) -> {};

    Keyring keys = KEYS;
    int leader = 2;
    boolean hasEveryKey;
    boolean resultsOf060;
    double faultRate;
    long commitUs = 10_000;
    long datagramsToLedger;
    long nowUs;

    private record Event(long atUs, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atUs).thenComparingLong(Event::order));
    private final Map<Long, Node> nodes = new HashMap<>();
    private long order;

    LedgerWorld(long seed) {
        random = new SplittableRandom(seed);
        for (int replica = 0; replica < 3; replica++) {
            fronts.add(new Front(env(replica), 0, replica, () -> keys, () -> hasEveryKey, this));
            nodes.put((long) replica, fronts.getLast());
        }
    }

    static Receipt receipt(long box, long term, int number) {
        return receipt(box, term, number, Worth.of(1_000, Chunks.COUNT), 1_000);
    }

    static Receipt receipt(long box, long term, int number, int worth, int bytes) {
        long holder = 77;
        Mac mac = new Mac();
        mac.useMasterKey(KEYS, 0);
        long mint = mac.mint(box, term, number, holder, worth);
        mac.useHomeKey(KEYS, 0, holder);
        return new Receipt(box, term, number, holder, 0, bytes, mint, mac.proof(mint, bytes));
    }

    /** One lease of a run whose leases are worth 1,000 bytes each. */
    static Receipt ofRun(long term, int grant, int index, int leases, boolean forCopy) {
        Mac mac = new Mac();
        mac.useMasterKey(KEYS, 0);
        long mint = mac.mintRun(10, term, grant, 77, Worth.of(1_000, Chunks.COUNT), leases, forCopy);
        return proven(term, Run.number(grant, index), mint, 1_000, Receipt.OF_RUN);
    }

    /** What a holder that is in league with box 10 can make. */
    static Receipt proven(long term, int number, long mint, int bytes, int form) {
        Mac holder = new Mac().use(KEYS.credentials(77).key());
        return new Receipt(10, term, number, 77, 0, bytes, mint, holder.proof(mint, number, bytes), form);
    }

    void run(long forUs) {
        long untilUs = nowUs + forUs;
        while (!events.isEmpty() && events.peek().atUs() <= untilUs) {
            Event event = events.remove();
            nowUs = event.atUs();
            event.action().run();
        }
        nowUs = untilUs;
    }

    void after(long delayUs, Runnable action) {
        events.add(new Event(nowUs + Math.max(0, delayUs), order++, action));
    }

    long count(FrontCounter counter) {
        return fronts.stream().mapToLong(front -> front.counters().get(counter)).sum();
    }

    @Override
    public int leader() {
        return leader;
    }

    @Override
    public void append(byte[] entry, Completion completion) {
        after(commitUs, () -> {
            byte[] result = faulty() ? null : accounts.apply(ByteBuffer.wrap(entry));
            if (result != null) {
                onCommit.accept(entry, result);
            }
            if (result == null || faulty()) {
                completion.onFailed();
            } else {
                completion.onCommitted(resultsOf060 ? withoutCounts(entry, result) : result);
            }
        });
    }

    @Override
    public Topology topology() {
        return new Topology(List.of(), List.of(), List.of(List.of(0L, 1L, 2L)), true);
    }

    @Override
    public Catalog catalog() {
        throw new UnsupportedOperationException();
    }

    private static byte[] withoutCounts(byte[] entry, byte[] result) {
        LedgerEntry.Decoded read = new LedgerEntry.Decoded();
        read.read(ByteBuffer.wrap(entry));
        return Arrays.copyOf(result, read.claims + read.recalls * Long.BYTES);
    }

    private boolean faulty() {
        return random.nextDouble() < faultRate;
    }

    Env env(long address) {
        return new Env() {
            private long wakeUs = Long.MAX_VALUE;

            @Override
            public long nowUs() {
                return nowUs;
            }

            @Override
            public long wallMs() {
                return nowUs / 1_000;
            }

            @Override
            public void send(long to, DirectBuffer datagram, int length) {
                UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
                copy.putBytes(0, datagram, 0, length);
                datagramsToLedger += to < 3 ? 1 : 0;
                for (int copies = faulty() ? random.nextInt(2) * 2 : 1; copies > 0 && !down.contains(to); copies--) {
                    after(
                            faulty() ? random.nextLong(20 * SECOND) : 20_000,
                            () -> nodes.get(to).onDatagram(copy, length, address));
                }
            }

            @Override
            public void wakeAt(long atUs) {
                if (atUs < wakeUs) {
                    wakeUs = atUs;
                    after(atUs - nowUs, () -> {
                        if (wakeUs == atUs) {
                            wakeUs = Long.MAX_VALUE;
                            nodes.get(address).onWake();
                        }
                    });
                }
            }

            @Override
            public RandomGenerator random() {
                return random;
            }
        };
    }

    /** A box whose address is its id, unless it is a clone. */
    final class Box implements Node, Witness {
        final Credentials me;
        final long address;
        final Map<Receipt, Verdict> verdicts = new HashMap<>();
        MemoryReceiptStore store = new MemoryReceiptStore();
        Outbox outbox;
        int lastDatagramBytes;

        Box(long id) {
            this(id, id, new MemoryReceiptStore());
        }

        private Box(long id, long address, MemoryReceiptStore disk) {
            me = KEYS.credentials(id);
            this.address = address;
            store = disk;
            nodes.put(address, this);
            restart();
        }

        /** Starts another box on a clone of this one's disk. */
        Box cloneAt(long otherAddress) {
            return new Box(me.id(), otherAddress, store.copy());
        }

        void restart() {
            outbox = new Outbox(env(address), me, LedgerWorld.this, store, this);
            outbox.onWake();
        }

        /** Opens a term at a shard with this calendar, and earns one receipt in it. */
        void lend(long shardMs) {
            earn(outbox.terms().next(shardMs), 0);
        }

        void earn(long term, int number) {
            outbox.add(receipt(me.id(), term, number));
        }

        @Override
        public void onDatagram(DirectBuffer datagram, int length, long from) {
            lastDatagramBytes = length;
            Inbound inbound = new Inbound();
            if (!inbound.open(datagram, length, me, new Mac()) || !outbox.onMessage(inbound)) {
                throw new AssertionError("the ledger sent something that the box cannot read");
            }
        }

        @Override
        public void onWake() {
            outbox.onWake();
        }

        @Override
        public void receiptSettled(Receipt receipt, Verdict verdict) {
            verdicts.put(receipt, verdict);
        }
    }
}
