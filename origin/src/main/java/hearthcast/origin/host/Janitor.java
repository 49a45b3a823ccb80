package hearthcast.origin.host;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the titles that control has purged. Those that it knows nothing of are only reported: a restore may have made it
 * forget them, and this may be their only copy. One thread calls it.
 */
final class Janitor {
    private static final Logger LOG = LoggerFactory.getLogger(Janitor.class);

    private final OriginStore store;
    private final SourceCache cache;
    private volatile List<Integer> strays = List.of();
    private volatile long sweptVersion;

    Janitor(OriginStore store, SourceCache cache) {
        this.cache = cache;
        this.store = store;
    }

    /** The directory whose purges are all done. */
    long sweptVersion() {
        return sweptVersion;
    }

    int strays() {
        return strays.size();
    }

    void sweep(Listing listing) throws IOException {
        List<Integer> unknown = store.titles().stream()
                .filter(title -> ids(listing.pageOf(title)).noneMatch(ids -> ids.contains(title)))
                .toList();
        // An id above all that are listed may only mean that this copy of the directory is old.
        int newest = unknown.isEmpty()
                ? -1
                : listing.pages().stream()
                        .flatMap(Janitor::ids)
                        .flatMap(Set::stream)
                        .max(Integer::compare)
                        .orElse(-1);
        List<Integer> found = unknown.stream().filter(title -> title < newest).toList();
        if (!found.isEmpty() && !found.equals(strays)) {
            LOG.warn("Control knows nothing of the title ids {}, which stay on the disk until deleted by hand", found);
        }
        strays = found;
        store.purge(listing::isPurged);
        Set<Integer> emptied = store.takeEmptied();
        cache.purge(title -> listing.catalog().title(title) == null || emptied.contains(title));
        sweptVersion = listing.version();
    }

    private static Stream<Set<Integer>> ids(CatalogPage page) {
        return Stream.of(
                page.titles().keySet(), page.withdrawn().keySet(), page.drafts().keySet(), page.purged());
    }
}
