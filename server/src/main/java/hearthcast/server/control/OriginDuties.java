package hearthcast.server.control;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.protocol.Scatter;
import java.util.Collection;
import java.util.stream.Stream;

/** Sums up the servers, the cap and what origins must hold, so that a retirement is refused if any has changed since its check. */
final class OriginDuties {
    static final String CHANGED =
            "titles or the cluster changed while copies were checked, or control was slow to answer; run this again";

    static final String RETIRED = "an origin has been retired since the title's copies were counted";

    private OriginDuties() {}

    static long digest(ClusterSpec spec, Collection<CatalogPage> pages) {
        long ofServers = spec.servers().stream()
                .mapToLong(server ->
                        Scatter.mix(~((long) server.hostAndPort().hashCode() << Integer.SIZE | server.index())))
                .sum();
        return ofServers
                + spec.capBytesPerS()
                + pages.stream().mapToLong(OriginDuties::digest).sum();
    }

    private static long digest(CatalogPage page) {
        return Stream.concat(page.titles().keySet().stream(), page.replaced().keySet().stream())
                .mapToLong(id -> {
                    Publication publication = page.publications().get(id);
                    long ofEdition = Scatter.mix(publication != null && publication.ended() ? ~id : id + 1L);
                    return Scatter.mix(ofEdition + (publication == null ? 0 : publication.linksVersion()));
                })
                .sum();
    }
}
