package hearthcast.origin.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Backlog;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what is often served in memory, as it was read and checked. A stretch is kept from its second reading on, since
 * finding fresh memory for it costs more than reading it again. Thread-safe.
 */
final class HotStretches implements SegmentStore {
    /** Bounds how long a read that raced with {@link #forget} can be served. */
    private static final Duration KEPT = Duration.ofMinutes(5);

    private record Start(long segment, int chunk) {}

    /** Stretches that were read of late, by their hashes. A race or a collision only keeps one sooner or later. */
    private final int[] seen = new int[1 << 16];

    private final SegmentStore store;
    private final Cache<Start, Stretch> stretches;

    HotStretches(SegmentStore store, long capacityBytes) {
        this.store = store;
        stretches = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .weigher((Start _, Stretch stretch) -> stretch.bytes().length + 2 * Manifest.BYTES)
                .expireAfterWrite(KEPT)
                .executor(Runnable::run)
                .build();
    }

    void forget(long segment) {
        for (int chunk = 0; chunk < Chunks.COUNT; chunk++) {
            stretches.invalidate(new Start(segment, chunk));
        }
    }

    void forgetAll() {
        stretches.invalidateAll();
    }

    @Override
    public Backlog backlog() {
        return store.backlog();
    }

    @Override
    public void read(long segment, Consumer<@Nullable Segment> done) {
        store.read(segment, done);
    }

    @Override
    public Reader reader(long segment, int first, int end) {
        return new Reader() {
            private volatile int next = first;
            private final Map<Stretch, Reader> borrowed = new ConcurrentHashMap<>();
            private @Nullable Reader cold;

            @Override
            public void release(Stretch stretch) {
                Reader lender = borrowed.isEmpty() ? null : borrowed.remove(stretch);
                if (lender != null) {
                    lender.release(stretch);
                }
            }

            @Override
            public void next(Consumer<@Nullable Stretch> done) {
                Start start = new Start(segment, next);
                Stretch kept = stretches.getIfPresent(start);
                if (kept != null) {
                    cold = null;
                    next = kept.end();
                    done.accept(kept.upTo(end));
                    return;
                }
                Reader lender = cold != null ? cold : store.reader(segment, start.chunk, end);
                cold = lender;
                lender.next(stretch -> {
                    if (stretch != null) {
                        keepIfSeen(start, stretch);
                        borrowed.put(stretch, lender);
                        next = stretch.end();
                    }
                    done.accept(stretch);
                });
            }
        };
    }

    private void keepIfSeen(Start start, Stretch stretch) {
        long hash = Scatter.mix(Scatter.mix(start.segment) + start.chunk);
        int at = (int) (hash >>> Integer.SIZE) & (seen.length - 1);
        if (seen[at] == (int) hash) {
            stretches.put(start, stretch.copy());
        }
        seen[at] = (int) hash;
    }
}
