package hearthcast.server.health;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Who answers for a {@link Subject}.
 *
 * @param servers one, or a group of replicas, or for play all origins
 * @param shard among a scheduler's own, or 0
 * @param region empty but for play
 */
record Post(Service service, List<Server> servers, int shard, String region) {
    static Map<Subject, Post> all(ClusterSpec spec, ServerLayout layout) {
        Map<Subject, Post> posts = new HashMap<>();
        add(posts, Service.ENROLMENT, 0, spec.controls(), 0);
        for (int place = 0; place < spec.origins().size(); place++) {
            add(
                    posts,
                    Service.ORIGIN,
                    layout.origins().get(place),
                    spec.origins().subList(place, place + 1),
                    0);
        }
        for (int group = 0; group < spec.ledgerGroups(); group++) {
            add(posts, Service.LEDGER, layout.ledgerGroups().get(group).getFirst(), spec.ledgerGroup(group), 0);
            for (int place = 0; place < ClusterSpec.REPLICAS; place++) {
                long number = layout.ledgerGroups().get(group).get(place);
                add(
                        posts,
                        Service.REPLICA,
                        number,
                        List.of(spec.ledgerGroup(group).get(place)),
                        0);
            }
        }
        for (int index = 0; index < spec.regions().size(); index++) {
            RegionSpec region = spec.regions().get(index);
            posts.put(new Subject(Service.PLAY, index), new Post(Service.PLAY, spec.origins(), 0, region.name()));
            List<Long> ring = layout.regions().get(index).shards();
            int schedulers = region.schedulers().size();
            for (int place = 0; place < ring.size(); place++) {
                List<Server> scheduler = List.of(region.schedulers().get(place % schedulers));
                add(posts, Service.SHARD, ring.get(place), scheduler, place / schedulers);
                if (place < schedulers) {
                    add(posts, Service.DIRECTORY, ring.get(place), scheduler, 0);
                }
            }
        }
        return posts;
    }

    List<Failing> findings(Failing.Cause cause, double share) {
        String protocol =
                service == Service.SHARD || service == Service.LEDGER || service == Service.REPLICA ? "udp/" : "tcp/";
        return service == Service.PLAY
                ? List.of(new Failing(region, cause, "", share))
                : servers.stream()
                        .map(server -> new Failing(server.name(), cause, protocol + (server.port() + shard), share))
                        .toList();
    }

    private static void add(Map<Subject, Post> posts, Service service, long number, List<Server> servers, int shard) {
        posts.put(new Subject(service, number), new Post(service, servers, shard, ""));
    }
}
