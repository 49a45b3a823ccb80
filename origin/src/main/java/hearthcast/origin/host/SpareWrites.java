package hearthcast.origin.host;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.DiskThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores segments that can be had again, unless the disk is slow. It has threads of its own, so that a disk
 * that hangs does not hold up every search. Thread-safe.
 */
final class SpareWrites implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SpareWrites.class);
    private static final int WRITERS = 8;

    private final DiskWatch disk;
    private final Duration patience;
    private final DiskThreads writers;

    /** @param patience how long a write is waited for; no other begins while one takes longer */
    SpareWrites(DiskWatch disk, int mostQueued, Duration patience) {
        this.disk = disk;
        this.patience = patience;
        this.writers = new DiskThreads("origin-keep", WRITERS, mostQueued);
    }

    void keep(long key, DiskWatch.Writing writing) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        Runnable task = () -> {
            try {
                disk.write(writing);
            } catch (IOException | RuntimeException e) {
                LOG.warn("cannot keep segment {}: {}", SegmentKey.format(key), e.getMessage());
            } finally {
                ended.complete(true);
            }
        };
        if (disk.writeMs() <= patience.toMillis() && writers.offer(task)) {
            ended.completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    @Override
    public void close() {
        writers.close();
    }
}
