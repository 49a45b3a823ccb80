package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.DiskThreads;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Backlog;
import hearthcast.transport.media.ReadBuffers;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.io.Reader;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What viewers are served from: the disk or, for live parts, memory, and for what those lack, the service's store or another origin. Requests for one segment share one
 * search, and one that found nothing answers for the next requests too. Thread-safe.
 */
final class ReadThrough implements SegmentStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReadThrough.class);

    /** They check what they read, which takes cores, and they wait for the disk, which takes none. */
    private static final int READERS = Math.max(8, Runtime.getRuntime().availableProcessors());

    /** A segment of the lowest rung is read in one go. */
    private static final int STRETCH_BYTES = 256 << 10;

    private static final int MAX_QUEUED_READS = 8_192;
    private static final int MAX_SEARCHES = 128;

    /** A viewer is turned away after this, while it still has time to ask elsewhere. The search goes on. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration FAILURE_HOLDS = Duration.ofSeconds(1);

    /** After this a request starts a search of its own, so that one slow answer does not hold up everyone's. */
    private static final Duration SHARED_FOR = Duration.ofSeconds(5);

    private final OriginStore store;
    private final PartStore parts;
    private final SourceCache cache;
    private final Sources sources;
    private final Verifier verifier;
    private final OtherOrigins peers;
    private final Repair repair;
    private final Supplier<Catalog> catalog;
    private final OwnChannels own;
    private final LiveReads live;
    private final DiskWatch disk;
    private final SpareWrites writes;
    private final DiskThreads readers = new DiskThreads("origin-disk", READERS, MAX_QUEUED_READS);
    private final Map<Long, CompletableFuture<Optional<Segment>>> searches = new ConcurrentHashMap<>();
    private final ReadBuffers buffers = new ReadBuffers(STRETCH_BYTES, 8 * READERS);
    private final DiskCalls searchers = new DiskCalls("origin-search");
    private final Semaphore room = new Semaphore(MAX_SEARCHES);
    private final LongAdder failedReads = new LongAdder();

    ReadThrough(
            OriginStore store,
            PartStore parts,
            SourceCache cache,
            Sources sources,
            Verifier verifier,
            OtherOrigins peers,
            Repair repair,
            Supplier<Catalog> catalog,
            OwnChannels own) {
        this.catalog = catalog;
        this.own = own;
        this.live = new LiveReads(
                this::holders,
                (keeper, key) -> genuine(key, isPart(key) ? peers.partCopy(keeper, key) : peers.liveCopy(keeper, key)),
                Runtime.getRuntime().maxMemory() / 8);
        this.disk = store.disk();
        this.writes = new SpareWrites(disk, MAX_SEARCHES, PATIENCE);
        this.store = store;
        this.parts = parts;
        this.cache = cache;
        this.sources = sources;
        this.verifier = verifier;
        this.peers = peers;
        this.repair = repair;
    }

    @Override
    public void read(long key, Consumer<@Nullable Segment> done) {
        if (isPart(key)) {
            lookElsewhere(key, done);
            return;
        }
        readers.<Segment>read(() -> disk.<@Nullable Segment>read(() -> store.read(key)), segment -> {
            if (segment == null) {
                lookElsewhere(key, done);
            } else {
                done.accept(segment);
            }
        });
    }

    @Override
    public Reader reader(long key, int first, int end) {
        if (isPart(key)) {
            return SegmentStore.super.reader(key, first, end);
        }
        Supplier<@Nullable Stretch> cached = cache.cursor(key, first, end, buffers);
        Supplier<@Nullable Stretch> cursor = cached != null ? cached : store.cursor(key, first, end, buffers);
        return new Reader() {
            private volatile int next = first;

            // What a search has found is shared, and is no buffer.
            private volatile boolean searched;

            @Override
            public void release(Stretch stretch) {
                if (!searched) {
                    buffers.giveBack(stretch.bytes());
                }
            }

            @Override
            public void next(Consumer<@Nullable Stretch> done) {
                readers.<Stretch>read(() -> disk.<@Nullable Stretch>read(cursor), stretch -> {
                    if (stretch == null) {
                        searched = true;
                        lookElsewhere(key, whole -> done.accept(whole == null ? null : Stretch.of(whole, next, end)));
                    } else {
                        next = stretch.end();
                        done.accept(stretch);
                    }
                });
            }
        };
    }

    @Override
    public Backlog backlog() {
        return readers.backlog();
    }

    LiveReads live() {
        return live;
    }

    /** How often a leased segment could be had nowhere. */
    long failedReads() {
        return failedReads.sum();
    }

    @Override
    public void close() {
        readers.close();
        writes.close();
    }

    private void lookElsewhere(long key, Consumer<@Nullable Segment> done) {
        Title title = catalog.get().title(SegmentKey.title(key));
        boolean isLive = title != null && title.live() && !store.isTrimmed(key);
        var _ = (isPart(key) ? searchPart(key) : isLive ? searchLive(key) : search(key))
                .copy()
                .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(found -> {
                    failedReads.add(found.isEmpty() && (!isLive || live.isKnownToBePublished(key)) ? 1 : 0);
                    done.accept(found.orElse(null));
                });
    }

    private boolean isPart(long key) {
        Title title = catalog.get().title(SegmentKey.title(key));
        return title != null && title.isPartTrack(SegmentKey.track(key));
    }

    private CompletableFuture<Optional<Segment>> searchPart(long key) {
        return parts.read(key)
                .thenCompose(held -> held.isPresent() ? CompletableFuture.completedFuture(held) : live.read(key));
    }

    /** Whom to ask for a live edition. While none of its keepers has all of it, the rest may be with those that kept it before. */
    private List<Server> holders(int title) {
        List<Server> keepers = own.nearestFirst(peers.reachable(own.otherKeepers(title)));
        boolean isIncomplete = keepers.stream().allMatch(keeper -> peers.lacksSomeOf(keeper, title))
                && (own.keeps(title) ? repair.lacking(title) > 0 : !keepers.isEmpty());
        return isIncomplete
                ? Stream.concat(keepers.stream(), own.nearestFirst(peers.reachable()).stream())
                        .distinct()
                        .toList()
                : keepers;
    }

    /** A keeper that lacks what another has, or has it damaged, is mended too. */
    private CompletableFuture<Optional<Segment>> searchLive(long key) {
        CompletableFuture<Optional<Segment>> result = live.read(key);
        var _ = result.thenRun(() -> {
            if (live.isKnownToBePublished(key) && own.keeps(SegmentKey.title(key))) {
                // Only a whole read marks a file as damaged.
                readers.<Segment>read(
                        () -> disk.<@Nullable Segment>read(() -> store.read(key)),
                        _ -> repair.suspect(SegmentKey.title(key)));
            }
        });
        return result;
    }

    private CompletableFuture<Optional<Segment>> search(long key) {
        CompletableFuture<Optional<Segment>> result = new CompletableFuture<>();
        CompletableFuture<Optional<Segment>> running = searches.putIfAbsent(key, result);
        if (running != null) {
            return running;
        }
        if (room.tryAcquire()) {
            searchers.start(() -> runSearch(key, result));
            forgetAfter(SHARED_FOR, key, result);
        } else {
            searches.remove(key);
            result.complete(Optional.empty());
        }
        return result;
    }

    private void runSearch(long key, CompletableFuture<Optional<Segment>> result) {
        try {
            find(key, segment -> result.complete(Optional.of(segment)));
        } catch (IOException | BadInput e) {
            LOG.warn("cannot look for segment {}: {}", SegmentKey.format(key), e.getMessage());
        } finally {
            room.release();
            forgetAfter(result.complete(Optional.empty()) ? FAILURE_HOLDS : Duration.ZERO, key, result);
        }
    }

    /** It keeps no hold on the search, which would keep a segment in memory. */
    private void forgetAfter(Duration wait, long key, CompletableFuture<Optional<Segment>> search) {
        WeakReference<Object> own = new WeakReference<>(search);
        CompletableFuture.delayedExecutor(wait.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> searches.remove(key, own.get()));
    }

    /** Tells of the segment before it stores it, so that neither a slow disk nor a full one holds the viewer up. */
    private void find(long key, Consumer<Segment> found) throws IOException {
        Segment segment = cache.read(key);
        segment = segment != null ? segment : store.read(key);
        if (segment != null) {
            found.accept(segment);
            return;
        }
        if (store.isTrimmed(key)) {
            return;
        }
        segment = sources.isInPlace(SegmentKey.title(key)) ? sources.read(key) : null;
        if (segment != null) {
            found.accept(segment);
            Segment fetched = segment;
            writes.keep(key, () -> cache.put(key, fetched));
            return;
        }
        try {
            segment = fromPeers(key);
            if (segment != null) {
                found.accept(segment);
                List<Segment> copy = List.of(segment);
                writes.keep(key, () -> repair.accept(copy));
            }
        } finally {
            repair.suspect(SegmentKey.title(key));
        }
    }

    private @Nullable Segment genuine(long key, List<Segment> copies) {
        return copies.stream()
                .filter(copy -> verifier.isGenuine(key, copy))
                .findAny()
                .orElse(null);
    }

    private @Nullable Segment fromPeers(long key) {
        for (Server peer : own.nearestFirst(peers.reachable())) {
            try {
                Segment copy = genuine(key, peers.copies(peer, List.of(key)));
                if (copy != null) {
                    return copy;
                }
            } catch (IOException | BadInput e) {
                LOG.debug("no copy of {}: {}", SegmentKey.format(key), e.getMessage());
            }
        }
        return null;
    }
}
