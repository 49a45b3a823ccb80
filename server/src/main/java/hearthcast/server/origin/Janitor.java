package hearthcast.server.origin;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Deletes the titles that control has purged, and in the end those that it knows nothing of. One thread calls it. */
final class Janitor {
    /** Time to notice that control was restored from the wrong backup. */
    static final Duration STRAYS_KEPT = Duration.ofDays(7);

    private final OriginStore store;
    private final SourceCache cache;
    private Map<Integer, Long> straySinceNs = Map.of();
    private volatile long sweptVersion;

    Janitor(OriginStore store, SourceCache cache) {
        this.cache = cache;
        this.store = store;
    }

    /** The directory whose purges are all done. */
    long sweptVersion() {
        return sweptVersion;
    }

    void sweep(Listing listing, long nowNs) throws IOException {
        Map<Integer, Long> strays = new HashMap<>();
        for (int title : store.titles()) {
            if (ids(listing.pageOf(title)).noneMatch(ids -> ids.contains(title))) {
                strays.put(title, straySinceNs.getOrDefault(title, nowNs));
            }
        }
        if (!strays.isEmpty()) {
            // An id above all that are listed may only mean that this copy of the directory is old.
            int newest = listing.pages().stream()
                    .flatMap(Janitor::ids)
                    .flatMap(Set::stream)
                    .max(Integer::compare)
                    .orElse(-1);
            strays.keySet().removeIf(title -> title > newest);
        }
        straySinceNs = strays;
        store.purge(
                title -> listing.isPurged(title) || nowNs - strays.getOrDefault(title, nowNs) >= STRAYS_KEPT.toNanos());
        cache.purge(title -> listing.catalog().title(title) == null);
        sweptVersion = listing.version();
    }

    private static Stream<Set<Integer>> ids(CatalogPage page) {
        return Stream.of(
                page.titles().keySet(), page.withdrawn().keySet(), page.drafts().keySet(), page.purged());
    }
}
