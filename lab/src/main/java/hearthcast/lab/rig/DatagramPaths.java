package hearthcast.lab.rig;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.catalog.Region;
import hearthcast.lab.scenario.Scenario;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/** How long a datagram takes to or from a server, and whether it is lost. Immutable. */
public final class DatagramPaths {
    /** Stands for the region of a server that is equally near to all. */
    public static final int CENTRAL = -1;

    private static final int NOT_A_SERVER = -2;

    private final Scenario.Network network;
    private final Long2LongHashMap regionOf = new Long2LongHashMap(NOT_A_SERVER);

    private final LongHashSet unwrapped = new LongHashSet();

    public DatagramPaths(Scenario.Network network, ClusterSpec spec) {
        this.network = network;
        spec.servers().forEach(server -> regionOf.put(server.address(), CENTRAL));
        spec.servers().stream()
                .filter(server -> server.role().isReplicated())
                .forEach(server -> unwrapped.add(server.address()));
        List<Region> regions = spec.topology(true).regions();
        for (int region = 0; region < regions.size(); region++) {
            for (long shard : regions.get(region).shards()) {
                regionOf.put(shard, region);
            }
        }
    }

    public boolean isServer(long address) {
        return regionOf.get(address) != NOT_A_SERVER;
    }

    /** Whether it is a server that runs as an operator runs it, and so knows nothing of the {@link Overlay}. */
    public boolean isUnwrapped(long address) {
        return unwrapped.contains(address);
    }

    /** One way between two homes. */
    public long peerDelayUs(int region, int other) {
        return ((long) network.peerRttUs() + (region == other ? 0 : network.crossRegionRttUs())) / 2;
    }

    /** One way between that server and a node in {@code region}, with a fresh draw of jitter. */
    public long delayUs(int region, long server) {
        long other = regionOf.get(server);
        boolean crosses = region >= 0 && other >= 0 && other != region;
        return ((long) network.schedulerRttUs() + (crosses ? network.crossRegionRttUs() : 0)) / 2 + jitterUs();
    }

    /** A fresh draw, for one datagram or one transfer's start. */
    public long jitterUs() {
        return network.drawJitterUs(ThreadLocalRandom.current());
    }

    /** A fresh draw. */
    public boolean loses() {
        return ThreadLocalRandom.current().nextDouble() < network.loss();
    }
}
