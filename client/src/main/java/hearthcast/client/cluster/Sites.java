package hearthcast.client.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** What a cluster would lose with one of its sites. */
public final class Sites {
    private Sites() {}

    /** In how many sites these servers are. Those of a cluster that names none are in one. */
    public static int count(Collection<Server> servers) {
        return (int) servers.stream().map(Server::site).distinct().count();
    }

    /** Whether what these origins hold outlives any one origin and any one site, as far as the cluster has a second. */
    public static boolean areEnough(Collection<Server> holders, Collection<Server> origins) {
        return holders.size() >= Math.min(2, origins.size()) && count(holders) >= Math.min(2, count(origins));
    }

    /** A sentence for each site that the cluster cannot do without. */
    public static List<String> risks(ClusterSpec spec) {
        List<String> risks = new ArrayList<>();
        for (String site : spec.servers().stream().map(Server::site).distinct().toList()) {
            List<String> held = new ArrayList<>();
            if (2 * in(site, spec.controls()) > ClusterSpec.REPLICAS) {
                held.add("a majority of control");
            }
            for (int group = 0; group < spec.ledgerGroups(); group++) {
                if (2 * in(site, spec.ledgerGroup(group)) > ClusterSpec.REPLICAS) {
                    held.add("a majority of ledger group " + group);
                }
            }
            if (in(site, spec.origins()) == spec.origins().size()) {
                held.add("every origin");
            }
            for (RegionSpec region : spec.regions()) {
                if (in(site, region.schedulers()) == region.schedulers().size()) {
                    held.add("every scheduler of region " + region.name());
                }
            }
            if (!site.isEmpty() && !held.isEmpty()) {
                risks.add("The cluster cannot do without site " + site + ", which holds " + String.join(", ", held)
                        + ".");
            }
        }
        return risks;
    }

    private static long in(String site, List<Server> servers) {
        return servers.stream().filter(server -> server.site().equals(site)).count();
    }
}
