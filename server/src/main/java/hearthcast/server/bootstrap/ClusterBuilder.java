package hearthcast.server.bootstrap;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.FreePorts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Lays out a cluster from counts, choosing every server's ports. */
public final class ClusterBuilder {
    public static final String LOOPBACK = hearthcast.client.cluster.Hosts.LOOPBACK;

    /** Hands out runs of ports. */
    public interface Ports {
        int take(String host, int count);
    }

    /** Says where a server runs. The region is empty unless it is a scheduler. */
    public interface Hosts {
        String of(Role role, String region, int index);
    }

    private record Shape(String name, int schedulers, int shards, long inboundBytesPerS) {}

    private final Ports ports;
    private final List<Shape> regions = new ArrayList<>();
    private Hosts hosts = (_, _, _) -> LOOPBACK;
    private long capBytesPerS = 125_000_000;
    private int origins = 1;
    private int ledgerGroups = 1;

    public ClusterBuilder(Ports ports) {
        this.ports = ports;
    }

    /** Loopback ports that are free now. */
    public static Ports freePorts() {
        return (_, count) -> FreePorts.take(count).getFirst();
    }

    /** Counts up on each host, so that every host works out the same layout. */
    public static Ports portsFrom(int first) {
        Map<String, Integer> taken = new HashMap<>();
        return (host, count) -> first + taken.merge(host, count, Integer::sum) - count;
    }

    public ClusterBuilder hosts(Hosts placement) {
        hosts = placement;
        return this;
    }

    public ClusterBuilder capBytesPerS(long bytesPerS) {
        capBytesPerS = bytesPerS;
        return this;
    }

    public ClusterBuilder region(String name, int schedulers, int shardsPerScheduler, long inboundBytesPerS) {
        regions.add(new Shape(name, schedulers, shardsPerScheduler, inboundBytesPerS));
        return this;
    }

    public ClusterBuilder origins(int count) {
        origins = count;
        return this;
    }

    public ClusterBuilder ledgerGroups(int count) {
        ledgerGroups = count;
        return this;
    }

    public ClusterSpec build() {
        List<Server> controls = servers(Role.CONTROL, "", ClusterSpec.REPLICAS, 1);
        List<Server> originServers = servers(Role.ORIGIN, "", origins, 1);
        List<Server> ledgers = servers(Role.LEDGER, "", ledgerGroups * ClusterSpec.REPLICAS, 1);
        List<RegionSpec> regionSpecs = regions.stream()
                .map(shape -> new RegionSpec(
                        shape.name,
                        shape.inboundBytesPerS,
                        shape.shards,
                        servers(Role.SCHEDULER, shape.name, shape.schedulers, shape.shards)))
                .toList();
        return new ClusterSpec(capBytesPerS, regionSpecs, originServers, ledgers, controls);
    }

    private List<Server> servers(Role role, String region, int count, int servicePorts) {
        List<Server> servers = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            String host = hosts.of(role, region, index);
            int port = ports.take(host, servicePorts + (role.isReplicated() ? 3 : 2));
            int admin = port + servicePorts;
            servers.add(
                    new Server(role, region, index, host, port, admin, admin + 1, role.isReplicated() ? admin + 2 : 0));
        }
        return servers;
    }
}
