package hearthcast.server.directory;

import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.server.bootstrap.Replicas;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells whether a server of any role is running with what it reads only at its start, while the directory lists something else. */
public final class Restarts {
    /** A gauge: the directory lists the server or its group with other addresses or shards than it has, or not at all. */
    public static final String NEEDED = "directory_needs_restart";

    private Restarts() {}

    public static void reportTo(Metrics metrics, Server me, ClusterSpec started, Supplier<@Nullable Listing> listing) {
        metrics.gauge(NEEDED, "1 if its addresses, ports or shards are not as listed.", () -> {
            Listing now = listing.get();
            return now == null || isAsListed(me, started, now.settings().spec()) ? 0 : 1;
        });
    }

    private static boolean isAsListed(Server me, ClusterSpec started, ClusterSpec now) {
        return now.servers().stream()
                        .anyMatch(listed -> listed.isSameAs(me)
                                && now.ports(listed).equals(started.ports(me))
                                && listed.region().equals(me.region())
                                && listed.hosts().equals(me.hosts())
                                && listed.bind().equals(me.bind()))
                && now.regionNames().indexOf(me.region())
                        == started.regionNames().indexOf(me.region())
                && !(me.role().isReplicated() && Replicas.havePeersMoved(me, started, now));
    }
}
