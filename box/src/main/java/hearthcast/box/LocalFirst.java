package hearthcast.box;

import hearthcast.client.Fetched;
import hearthcast.client.HomeHost;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Plays from the box's own disk what it happens to hold, and the rest from the network, unless that is cut off and there is a fallback. */
record LocalFirst(HomeHost network, @Nullable DiskCache cache, BoxMetrics metrics) implements SegmentFetcher {
    /** A slow disk gets one part in this many of the deadline. */
    private static final int DISK_PARTS = 4;

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        return metrics.observe(segment, fromEither(segment, deadline, startup, mayDowngrade));
    }

    private CompletableFuture<Fetched> fromEither(
            long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        if (cache == null || isRevoked() || !cache.has(segment) || catalog().title(SegmentKey.title(segment)) == null) {
            return fromNetwork(segment, deadline, startup, mayDowngrade);
        }
        onPlayedFromCache(segment);
        long dueNs = System.nanoTime() + deadline.toNanos();
        CompletableFuture<Optional<Segment>> read = new CompletableFuture<>();
        Duration patience = cache.patienceLeft(deadline.dividedBy(DISK_PARTS));
        cache.read(segment, stored -> read.complete(Optional.ofNullable(stored)));
        return read.completeOnTimeout(Optional.empty(), patience.toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(stored -> stored.isPresent()
                        ? CompletableFuture.completedFuture(
                                new Fetched(segment, stored.get().content(), Fetched.From.CACHE))
                        : fromNetwork(
                                segment,
                                Duration.ofNanos(Math.max(1, dueNs - System.nanoTime())),
                                startup,
                                mayDowngrade));
    }

    private CompletableFuture<Fetched> fromNetwork(
            long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        return unlessCutOff(segment, network.fetch(segment, deadline, startup, mayDowngrade));
    }

    /** Finding nothing new is no refusal, so it is counted as a question about the edge is. */
    @Override
    public CompletableFuture<Fetched> fetchNewest(long from, Duration deadline) {
        return metrics.observe(SegmentKey.whole(from), unlessCutOff(from, network.fetchNewest(from, deadline)));
    }

    private CompletableFuture<Fetched> unlessCutOff(long segment, CompletableFuture<Fetched> fetch) {
        return network.directory().listing().fallback(SegmentKey.title(segment)) == null
                ? fetch
                : network.unlessCutOff(fetch);
    }

    @Override
    public void abandon(long segment) {
        network.abandon(segment);
    }

    @Override
    public void prepare(long segment) {
        network.prepare(segment);
    }

    @Override
    public void followsSlowly(long segment) {
        network.followsSlowly(segment);
    }

    /** A rung that is on the disk needs no supply, so the advice is never below it. */
    @Override
    public CompletableFuture<Integer> outlook(long segment) {
        Title title = catalog().title(SegmentKey.title(segment));
        int top = SegmentKey.track(segment);
        if (cache == null || title == null || title.track(top) == null) {
            return network.outlook(segment);
        }
        int held = top;
        while (title.rungsBelow(held) > 0 && !cache.has(SegmentKey.onTrack(segment, held))) {
            held = title.descend(held, 1);
        }
        int floor = held;
        return network.outlook(segment)
                .thenApply(advised -> title.rungsBelow(advised) < title.rungsBelow(floor) ? floor : advised);
    }

    @Override
    public void readAhead(Duration duration) {
        network.readAhead(duration);
    }

    @Override
    public void onPublished(long segment) {
        network.onPublished(segment);
    }

    @Override
    public CompletableFuture<Integer> liveEdge(int rendition) {
        return network.liveEdge(rendition);
    }

    @Override
    public CompletableFuture<Duration> newestFor(long segment) {
        return network.newestFor(segment);
    }

    @Override
    public @Nullable Title findTitle(String name) {
        return network.findTitle(name);
    }

    @Override
    public @Nullable Title lookUpTitle(String name) {
        return network.lookUpTitle(name);
    }

    @Override
    public void refreshCatalog() {
        network.refreshCatalog();
    }

    @Override
    public void onPlayedFromCache(long segment) {
        network.onPlayedFromCache(segment);
    }

    @Override
    public boolean isRevoked() {
        return network.isRevoked();
    }

    @Override
    public Catalog catalog() {
        return network.catalog();
    }
}
