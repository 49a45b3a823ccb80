package hearthcast.server.control;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.protocol.Scatter;
import java.util.Collection;
import java.util.stream.Stream;

/** Sums up which origins there are and what they must hold, so that a retirement is refused if either has changed since its check. */
final class OriginDuties {
    static final String CHANGED =
            "titles were published, or origins changed, while copies were checked; run this again";

    static final String RETIRED = "an origin has been retired since the title's copies were counted";

    private OriginDuties() {}

    static long digest(ClusterSpec spec, Collection<CatalogPage> pages) {
        long ofOrigins = spec.origins().stream()
                .mapToLong(origin ->
                        Scatter.mix(~((long) origin.hostAndPort().hashCode() << Integer.SIZE | origin.index())))
                .sum();
        return ofOrigins + pages.stream().mapToLong(OriginDuties::digest).sum();
    }

    private static long digest(CatalogPage page) {
        return Stream.concat(page.titles().keySet().stream(), page.replaced().keySet().stream())
                .mapToLong(id -> {
                    Publication publication = page.publications().get(id);
                    return Scatter.mix(Scatter.mix(id + 1L) + (publication == null ? 0 : publication.linksVersion()));
                })
                .sum();
    }
}
