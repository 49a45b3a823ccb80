package hearthcast.publisher.upload;

import hearthcast.BadInput;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.host.Inventory;
import hearthcast.origin.host.OriginRoutes;
import hearthcast.origin.host.OriginWatch;
import hearthcast.origin.host.OtherOrigins;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.Keepers;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A live stream cannot wait for an origin that is away, so one origin may confirm a segment alone. The publisher is then the
 * second copy: it keeps each segment until two origins have it, in two sites if there are two. Origins may be cut off from each other, so it
 * also sends the segment to the keepers that were left out. Thread-safe.
 */
final class SecondCopies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SecondCopies.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** Each look gives older segments this long, so that they leave half of the line to the stream. */
    private static final Duration BACKLOG_TURN = Duration.ofSeconds(1);

    /** What those of an edition's keepers hold that have answered. */
    private record Stocks(Map<Server, Set<Long>> byKeeper, boolean areAll) {
        List<Server> holders(long key) {
            return byKeeper.entrySet().stream()
                    .filter(stock -> stock.getValue().contains(key))
                    .map(Map.Entry::getKey)
                    .toList();
        }

        boolean isLost(long key) {
            return areAll && holders(key).isEmpty();
        }
    }

    private final OriginWatch watch;
    private final Spool spool;
    private final Semaphore wakes = new Semaphore(0);
    private final Thread looker;

    /** The keys that the last look left unsettled. Guarded by this, which a look holds. */
    private Set<Long> backlog = Set.of();

    /** Whether the newest segments had to be sent, so that viewers may be waiting for the next ones too. */
    private volatile boolean isSupplying;

    SecondCopies(OriginWatch watch, Spool spool) {
        this.watch = watch;
        this.spool = spool;
        looker = Thread.ofVirtual().name("second-copies").start(this::keepLooking);
    }

    /** An origin has confirmed these. */
    void keep(List<Segment> segments) {
        if (watch.all().size() > 1) {
            segments.forEach(spool::add);
            wakes.release(isSupplying ? 1 : 0);
        }
    }

    /** Sends what earlier publishers of this name have left, as far as the origins are in reach. */
    synchronized void resume(String name, Listing listing) throws IOException {
        spool.adopt(name, listing);
        look();
    }

    /**
     * Looks now, and counts the segments that a title needs and that have too few copies. Other publishers may have sent some of
     * them, so it goes by the newest {@code index} too. There is no use in waiting for those that are lost.
     */
    synchronized int countShort(int title, @Nullable Segment index) {
        Inventory inventory = Objects.requireNonNullElse(Inventory.of(index), Inventory.NONE);
        spool.forget(inventory.slidOut()::test);
        look();
        Set<Long> kept = new HashSet<>(spool.keys());
        Set<Long> needed = new HashSet<>(inventory.listed());
        kept.stream().filter(key -> SegmentKey.title(key) == title).forEach(needed::add);
        if (index != null) {
            needed.add(SegmentCodec.key(index));
        }
        byEdition(needed).forEach((edition, keys) -> {
            Stocks stocks = stocks(edition);
            keys.stream()
                    .filter(key -> isSafe(key, stocks) || (stocks.isLost(key) && !kept.contains(key)))
                    .forEach(needed::remove);
        });
        return needed.size();
    }

    /** First sends whatever the origins will take. */
    @Override
    public void close() {
        looker.interrupt();
        int alone;
        do {
            alone = spool.keys().size();
            look();
        } while (spool.keys().size() < alone);
        if (alone > 0) {
            LOG.warn("{} live segments are not on two origins; start the others, which fetch them", alone);
        }
    }

    private void keepLooking() {
        while (true) {
            try {
                if (wakes.tryAcquire(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS)) {
                    wakes.drainPermits();
                }
            } catch (InterruptedException _) {
                return;
            }
            look();
        }
    }

    private synchronized void look() {
        List<Long> keys = spool.keys();
        byEdition(keys).forEach(this::look);
        spool.save(keys);
        backlog = new HashSet<>(keys);
    }

    /** Viewers wait for the new segments, so those come first, and go to each keeper that may have viewers. */
    private void look(int edition, List<Long> keys) {
        Stocks stocks = stocks(edition);
        List<Long> fresh = keys.stream().filter(key -> !backlog.contains(key)).toList();
        List<Long> old = keys.stream().filter(backlog::contains).toList();
        Set<Long> refused = ConcurrentHashMap.newKeySet();
        if (!fresh.isEmpty()) {
            isSupplying = fresh.stream()
                    .anyMatch(key -> !isSafe(key, stocks) && stocks.holders(key).size() < stocks.byKeeper.size());
        }
        onEach(stocks.byKeeper.keySet(), keeper -> {
            Set<Long> held = Objects.requireNonNull(stocks.byKeeper.get(keeper));
            boolean serves = !watch.isIdle(keeper) && watch.writeMs(keeper) <= OriginCalls.SLOW_WRITE.toMillis();
            for (long key : fresh) {
                if (serves || !isSafe(key, stocks)) {
                    supply(keeper, key, held, refused);
                }
            }
            long untilNs = System.nanoTime() + BACKLOG_TURN.toNanos();
            for (long key : old) {
                if (System.nanoTime() - untilNs < 0 && !isSafe(key, stocks)) {
                    supply(keeper, key, held, refused);
                }
            }
        });
        Set<Long> settled = keys.stream()
                .filter(key -> isSafe(key, stocks) || (refused.contains(key) && stocks.isLost(key)))
                .collect(Collectors.toSet());
        spool.forget(settled::contains);
    }

    private void supply(Server keeper, long key, Set<Long> held, Set<Long> refused) throws IOException {
        if (held.contains(key)) {
            return;
        }
        Segment segment = spool.read(key);
        if (segment == null) {
            refused.add(key);
            return;
        }
        try {
            watch.call(keeper, "PUT", OriginRoutes.COPIES, SegmentCodec.encode(List.of(segment)), () -> isOut(keeper));
            held.add(key);
        } catch (Unauthorized e) {
            throw new IOException(e);
        } catch (BadInput _) {
            refused.add(key); // Its edition has been purged, or its signature retired.
        }
    }

    private Stocks stocks(int edition) {
        List<Server> keepers = Keepers.of(edition, watch.all());
        watch.need(keepers);
        Map<Server, Set<Long>> byKeeper = new ConcurrentHashMap<>();
        onEach(keepers.stream().filter(keeper -> !isOut(keeper)).toList(), keeper -> {
            Set<Long> held = ConcurrentHashMap.newKeySet();
            held.addAll(OtherOrigins.stock(watch, keeper, edition, ""));
            byKeeper.put(keeper, held);
        });
        return new Stocks(byKeeper, byKeeper.size() == keepers.size());
    }

    private boolean isOut(Server keeper) {
        return watch.isSilent(keeper) || watch.isStuck(keeper);
    }

    private boolean isSafe(long key, Stocks stocks) {
        return Sites.areEnough(stocks.holders(key), watch.all());
    }

    private interface Visit {
        void pay(Server keeper) throws IOException;
    }

    private static void onEach(Collection<Server> keepers, Visit visit) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            keepers.forEach(keeper -> threads.execute(() -> {
                try {
                    visit.pay(keeper);
                } catch (IOException | BadInput _) {
                    // It has its turn again at the next look.
                }
            }));
        }
    }

    private static Map<Integer, List<Long>> byEdition(Collection<Long> keys) {
        return keys.stream().collect(Collectors.groupingBy(SegmentKey::title, TreeMap::new, Collectors.toList()));
    }
}
