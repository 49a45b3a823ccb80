package hearthcast.role;

import hearthcast.client.Fetched;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.transfer.Segment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Plays from the box's own disk what it happens to hold, and the rest from the network. */
record LocalFirst(
        SegmentFetcher network, @Nullable DiskCache cache, BiConsumer<@Nullable Fetched, @Nullable Throwable> observer)
        implements SegmentFetcher {
    /** A slow disk gets one part in this many of the deadline. */
    private static final int DISK_PARTS = 4;

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        if (cache == null || !cache.has(segment) || catalog().title(SegmentKey.title(segment)) == null) {
            return network.fetch(segment, deadline, startup, mayDowngrade).whenComplete(observer);
        }
        long dueNs = System.nanoTime() + deadline.toNanos();
        CompletableFuture<Optional<Segment>> read = new CompletableFuture<>();
        cache.read(segment, stored -> read.complete(Optional.ofNullable(stored)));
        return read.completeOnTimeout(Optional.empty(), deadline.toNanos() / DISK_PARTS, TimeUnit.NANOSECONDS)
                .thenCompose(stored -> stored.isPresent()
                        ? CompletableFuture.completedFuture(
                                new Fetched(segment, stored.get().content(), Fetched.From.CACHE))
                        : network.fetch(
                                segment,
                                Duration.ofNanos(Math.max(1, dueNs - System.nanoTime())),
                                startup,
                                mayDowngrade))
                .whenComplete(observer);
    }

    @Override
    public CompletableFuture<Integer> outlook(long segment) {
        return network.outlook(segment);
    }

    @Override
    public void readAhead(Duration duration) {
        network.readAhead(duration);
    }

    @Override
    public CompletableFuture<Integer> liveEdge(int rendition) {
        return network.liveEdge(rendition);
    }

    @Override
    public @Nullable Title findTitle(String name) {
        return network.findTitle(name);
    }

    @Override
    public void refreshCatalog() {
        network.refreshCatalog();
    }

    @Override
    public Catalog catalog() {
        return network.catalog();
    }
}
