package hearthcast.client.cluster;

import hearthcast.BadInput;
import hearthcast.core.catalog.Topology;
import hearthcast.protocol.auth.HomeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Everything that {@code cluster.toml} says.
 *
 * @param capBytesPerS the most that all origins together may send
 * @param origins without those that are retired, so an origin's index need not be its place here
 * @param ledgers each run of {@link #REPLICAS} is one group
 */
public record ClusterSpec(
        long capBytesPerS,
        List<RegionSpec> regions,
        List<Server> origins,
        List<Server> ledgers,
        List<Server> controls) {
    public static final int REPLICAS = 3;

    public ClusterSpec {
        regions = List.copyOf(regions);
        origins = List.copyOf(origins);
        ledgers = List.copyOf(ledgers);
        controls = List.copyOf(controls);
    }

    public List<Server> servers() {
        List<Server> all = new ArrayList<>(controls);
        all.addAll(origins);
        all.addAll(ledgers);
        regions.forEach(region -> all.addAll(region.schedulers()));
        return all;
    }

    /** The servers that vouch for the newest directory while control is down. */
    public List<Server> witnesses() {
        return servers().stream()
                .filter(server -> server.role() == Role.SCHEDULER || server.role() == Role.LEDGER)
                .toList();
    }

    /** The region matters only for schedulers. */
    public Server server(Role role, String region, int index) {
        List<Server> servers = switch (role) {
            case CONTROL -> controls;
            case ORIGIN -> origins;
            case LEDGER -> ledgers;
            case SCHEDULER -> regions.get(regionIndex(region)).schedulers();
        };
        int last = servers.getLast().index();
        return servers.stream()
                .filter(server -> server.index() == index)
                .findFirst()
                .orElseThrow(() -> new BadInput("there is no %s %d: %s"
                        .formatted(
                                role.label(),
                                index,
                                index >= 0 && index < last ? "it is retired" : "indexes run from 0 to " + last)));
    }

    /** The origins for whose indexes the next file has none. */
    public List<Server> originsRetiredBy(ClusterSpec next) {
        return origins.stream()
                .filter(origin -> next.origins.stream().noneMatch(kept -> kept.index() == origin.index()))
                .toList();
    }

    /** How many ports it takes from {@link Server#port} on. */
    public int shards(Server server) {
        return server.role() == Role.SCHEDULER
                ? regions.get(regionIndex(server.region())).shardsPerScheduler()
                : 1;
    }

    /** The hosts that are names and not addresses. */
    public Set<String> hostNames() {
        return servers().stream()
                .flatMap(server -> server.hosts().stream())
                .filter(host -> Hosts.literal(host) == null)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** All that this server listens on. */
    public List<Integer> ports(Server server) {
        return IntStream.concat(
                        IntStream.range(server.port(), server.port() + shards(server)),
                        IntStream.of(server.adminPort(), server.metricsPort(), server.raftPort()))
                .boxed()
                .toList();
    }

    public List<String> regionNames() {
        return regions.stream().map(RegionSpec::name).toList();
    }

    public int regionIndex(String name) {
        List<String> names = regionNames();
        if (!names.contains(name)) {
            throw new BadInput("there is no region '" + name + "': the cluster has " + String.join(", ", names));
        }
        return names.indexOf(name);
    }

    /** Refuses a number that no home of this cluster can have as its id. */
    public void checkHome(long id) {
        int region = HomeId.region(id);
        int group = HomeId.ledgerGroup(id);
        long serial = HomeId.serial(id);
        if (serial == 0
                || id != HomeId.of(group, region, serial)
                || region >= regions.size()
                || group >= ledgerGroups()) {
            throw new BadInput(id + " is not the id of a box in this cluster");
        }
    }

    public int ledgerGroups() {
        return ledgers.size() / REPLICAS;
    }

    public List<Server> ledgerGroup(int group) {
        return ledgers.subList(group * REPLICAS, (group + 1) * REPLICAS);
    }

    public ClusterSpec withCap(long bytesPerS) {
        return new ClusterSpec(bytesPerS, regions, origins, ledgers, controls);
    }

    /** For a cluster whose hosts are all addresses. The directory has the one in force. */
    public Topology topology(boolean peerUpload) {
        return ServerLayout.of(this, Map.of(), peerUpload).topology();
    }
}
