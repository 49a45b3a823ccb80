package hearthcast.origin.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Fetches live segments from their keepers for this origin's viewers, and holds them in memory while they are in demand. All
 * requests for a segment share one fetch. Thread-safe, and no call blocks.
 */
final class LiveReads {
    /** Enough for a top rung's segment between two data centres. Then the next keeper is asked too. */
    private static final Duration HEDGE_AFTER = Duration.ofMillis(200);

    /** A keeper that was overtaken comes last for this long, by when probes have told whether it is down. */
    private static final Duration ASKED_LAST = Duration.ofSeconds(5);

    /** Less than an announcement takes to bring a request, so a miss from before it turns nobody away. */
    private static final Duration MISS_HOLDS = Duration.ofMillis(10);

    /** Players keep within a few segments of the edge. */
    private static final Duration HELD = Duration.ofSeconds(30);

    private static final int NEAR_EDGE = 8;

    /** For segments far from the edge, so that asking for those cannot crowd out the others. */
    private static final int MOST_FAR_FETCHES = 512;

    interface Copies {
        /** Null unless that origin has the publisher's segment. */
        @Nullable
        Segment from(Server keeper, long key) throws IOException;
    }

    private record Answer(
            Server keeper, boolean isHeard, @Nullable Segment segment) {}

    private final IntFunction<List<Server>> keepers;
    private final Copies copies;
    private final Cache<Long, Segment> held;
    private final Cache<Server, Boolean> overtaken =
            Caffeine.newBuilder().expireAfterWrite(ASKED_LAST).build();

    /** By rendition, the last key that is known to have been published. */
    private final Cache<Integer, Long> edges =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

    private final Map<Long, CompletableFuture<Optional<Segment>>> fetches = new ConcurrentHashMap<>();
    private final Semaphore farRoom = new Semaphore(MOST_FAR_FETCHES);
    private final LongAdder fetchedBytes = new LongAdder();

    /** @param keepers those to ask for a title, in order */
    LiveReads(IntFunction<List<Server>> keepers, Copies copies, long capacityBytes) {
        this.keepers = keepers;
        this.copies = copies;
        held = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((Long _, Segment segment) -> Math.toIntExact(SegmentCodec.bytes(segment)))
                .expireAfterWrite(HELD)
                .executor(Runnable::run)
                .build();
    }

    CompletableFuture<Optional<Segment>> read(long key) {
        CompletableFuture<Optional<Segment>> result = new CompletableFuture<>();
        CompletableFuture<Optional<Segment>> running = fetches.putIfAbsent(key, result);
        if (running != null) {
            return running;
        }
        Segment kept = held.getIfPresent(key);
        Long edge = edges.getIfPresent(SegmentKey.rendition(key));
        int permits = edge != null && Math.abs(key - edge) <= NEAR_EDGE ? 0 : 1;
        if (kept != null || !farRoom.tryAcquire(permits)) {
            fetches.remove(key);
            result.complete(Optional.ofNullable(kept));
            return result;
        }
        Thread.startVirtualThread(() -> {
            try {
                Segment found = fetch(key);
                result.complete(Optional.ofNullable(found));
                Thread.sleep(found == null ? MISS_HOLDS : Duration.ZERO);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                result.complete(Optional.empty());
                fetches.remove(key);
                farRoom.release(permits);
            }
        });
        return result;
    }

    void onPublished(long key) {
        edges.asMap().merge(SegmentKey.rendition(key), key, Math::max);
    }

    /** Otherwise it may only have been asked for too early. */
    boolean isKnownToBePublished(long key) {
        return key <= edges.asMap().getOrDefault(SegmentKey.rendition(key), Long.MIN_VALUE);
    }

    long fetchedBytes() {
        return fetchedBytes.sum();
    }

    void forgetAll() {
        held.invalidateAll();
    }

    private @Nullable Segment fetch(long key) throws InterruptedException {
        Set<Server> slow = Set.copyOf(overtaken.asMap().keySet());
        Deque<Server> unasked = new ArrayDeque<>(keepers.apply(SegmentKey.title(key)).stream()
                .sorted(Comparator.comparing(slow::contains))
                .toList());
        Deque<Server> awaited = new ArrayDeque<>();
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        boolean isLacked = false;
        while (!unasked.isEmpty() || !awaited.isEmpty()) {
            Server next = unasked.poll();
            if (next != null) {
                awaited.add(next);
                Thread.startVirtualThread(() -> ask(next, key, answers));
            }
            Answer answer = answers.poll(HEDGE_AFTER.toMillis(), TimeUnit.MILLISECONDS);
            if (answer == null) {
                awaited.forEach(keeper -> overtaken.put(keeper, true));
                // It was probably asked for early. Later requests must not queue behind a keeper that hangs.
                if (isLacked && unasked.isEmpty() && !isKnownToBePublished(key)) {
                    return null;
                }
            } else if (answer.segment != null) {
                overtaken.invalidate(answer.keeper);
                held.put(key, answer.segment);
                onPublished(key);
                fetchedBytes.add(SegmentCodec.bytes(answer.segment));
                return answer.segment;
            } else {
                awaited.remove(answer.keeper);
                isLacked |= answer.isHeard;
            }
        }
        return null;
    }

    private void ask(Server keeper, long key, BlockingQueue<Answer> answers) {
        Answer answer = new Answer(keeper, false, null);
        try {
            answer = new Answer(keeper, true, copies.from(keeper, key));
        } catch (IOException | BadInput _) {
            overtaken.put(keeper, true);
        } finally {
            answers.add(answer);
        }
    }
}
