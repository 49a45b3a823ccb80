package hearthcast.server.origin;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Backlog;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what is often served in memory, as it was read and checked. Reading a file and checking its signature and
 * hashes costs more than encrypting and sending it. Thread-safe.
 */
final class HotStretches implements SegmentStore {
    /** Bounds how long a read that raced with {@link #forget} can be served. */
    private static final Duration KEPT = Duration.ofMinutes(5);

    private record Start(long segment, int chunk) {}

    private final SegmentStore store;
    private final Cache<Start, Stretch> stretches;

    /** The store must not use its stretches' arrays again. */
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
            private @Nullable Reader cold;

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
                cold = cold != null ? cold : store.reader(segment, start.chunk, end);
                cold.next(stretch -> {
                    if (stretch != null) {
                        stretches.put(start, stretch);
                        next = stretch.end();
                    }
                    done.accept(stretch);
                });
            }
        };
    }
}
