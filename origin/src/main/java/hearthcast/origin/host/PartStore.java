package hearthcast.origin.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The newest parts of live channels, in memory alone: their whole segments follow within seconds, and those go to the disk.
 * Thread-safe, and no call blocks.
 */
final class PartStore {
    /** A playlist names parts for three segments (rfc8216bis, 6.2.2), and those last up to 10 s. */
    static final Duration KEPT = Duration.ofSeconds(40);

    /**
     * How long a request waits for a part that is next. It may come on the word of another keeper, or of another rung, while
     * the part is on its way. An origin that reads through asks a second keeper after 200 ms.
     */
    private static final Duration AWAITED = Duration.ofMillis(150);

    /** A filler or two may come with the next part. */
    private static final int NEAR_EDGE = 4;

    private record Arrival(long key, int bytes, long atNs) {}

    private final long capacityBytes;
    private final LongSupplier clockNs;
    private final Map<Long, Segment> held = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Optional<Segment>>> awaited = new ConcurrentHashMap<>();
    /** By rendition, the last key. */
    private final Cache<Integer, Long> edges =
            Caffeine.newBuilder().expireAfterWrite(KEPT).build();

    /** Oldest first. A cache that goes by use would turn the newest away, which nobody has asked for yet. */
    private final Deque<Arrival> arrivals = new ArrayDeque<>();

    private long heldBytes;

    PartStore(long capacityBytes, LongSupplier clockNs) {
        this.capacityBytes = capacityBytes;
        this.clockNs = clockNs;
    }

    /** Takes a part that has been verified, and tells whether it is new. Other bytes under a key that it holds are refused. */
    boolean put(Segment part) {
        long key = SegmentCodec.key(part);
        Segment known = held.putIfAbsent(key, part);
        if (known != null) {
            if (!Manifest.stateTheSame(known.manifest(), part.manifest())) {
                throw OriginStore.taken(key);
            }
            return false;
        }
        edges.asMap().merge(SegmentKey.rendition(key), key, Math::max);
        wake(key);
        synchronized (this) {
            arrivals.add(new Arrival(key, SegmentCodec.bytes(part), clockNs.getAsLong()));
            heldBytes += SegmentCodec.bytes(part);
            forgetOld();
        }
        return true;
    }

    CompletableFuture<Optional<Segment>> read(long key) {
        Segment part = held.get(key);
        Long edge = edges.getIfPresent(SegmentKey.rendition(key));
        if (part != null || edge == null || Math.abs(key - edge) > NEAR_EDGE) {
            return CompletableFuture.completedFuture(Optional.ofNullable(part));
        }
        CompletableFuture<Optional<Segment>> result = new CompletableFuture<>();
        CompletableFuture<Optional<Segment>> shared = awaited.putIfAbsent(key, result);
        if (shared != null) {
            return shared;
        }
        var _ = result.completeOnTimeout(Optional.empty(), AWAITED.toMillis(), TimeUnit.MILLISECONDS)
                .thenRun(() -> awaited.remove(key, result));
        wake(key); // It may have come meanwhile.
        return result;
    }

    synchronized void forgetOld() {
        while (!arrivals.isEmpty()
                && (heldBytes > capacityBytes || clockNs.getAsLong() - arrivals.getFirst().atNs > KEPT.toNanos())) {
            Arrival oldest = arrivals.removeFirst();
            held.remove(oldest.key);
            heldBytes -= oldest.bytes;
        }
    }

    synchronized long heldBytes() {
        return heldBytes;
    }

    private void wake(long key) {
        Segment part = held.get(key);
        CompletableFuture<Optional<Segment>> waiting = awaited.get(key);
        if (part != null && waiting != null) {
            waiting.complete(Optional.of(part));
        }
    }
}
