package hearthcast.lab.bench.placement;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.protocol.Address;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import java.util.List;

/**
 * One region's homes, and how they are dealt round the generator's threads on all its hosts. Such a thread is a lane:
 * home {@code own} of lane {@code lane} is number {@code own * lanes + lane}, and lane {@code lane} is thread
 * {@code lane / hosts} of host {@code lane % hosts}.
 *
 * @param hosts the address of each generator host's first socket; empty on one machine, where sockets are on loopback
 * @param host this process's place among them
 * @param threads of each host
 */
record RegionHomes(
        BenchCatalog library,
        Keyring keys,
        Topology topology,
        int region,
        Mix mix,
        long seed,
        List<Long> hosts,
        int host,
        int threads)
        implements Directory {
    /** The least number of source addresses in a region. */
    static final int SOCKETS = 1_024;

    private static final long FIRST_VIEWER = 1L << 32;
    private static final int FIRST_LOOPBACK = 127 << 24 | 9 << 16 | 1;

    @Override
    public Catalog catalog() {
        return library.catalog;
    }

    Region ownRegion() {
        return topology.regions().get(region);
    }

    List<Long> shards() {
        return ownRegion().shards();
    }

    int hostCount() {
        return Math.max(1, hosts.size());
    }

    int lanes() {
        return hostCount() * threads;
    }

    int lane(int thread) {
        return thread * hostCount() + host;
    }

    /** Where a thread's sockets are bound. On one machine each has an IP address of its own, and elsewhere a port. */
    long[] sockets(int thread) {
        long[] addresses = new long[Math.ceilDiv(SOCKETS, lanes())];
        for (int socket = 0; socket < addresses.length; socket++) {
            int place = socket * threads + thread;
            addresses[socket] = hosts.isEmpty() ? Address.of(FIRST_LOOPBACK + place, 0) : hosts.get(host) + place;
        }
        return addresses;
    }

    long boxId(int lane, int own) {
        return HomeId.of(0, region, 1 + (long) own * lanes() + lane);
    }

    long viewerId(int lane, int own) {
        return boxId(lane, own) + FIRST_VIEWER;
    }

    boolean isBox(long id) {
        return id > HomeId.of(0, region, 0) && id < HomeId.of(0, region, FIRST_VIEWER);
    }

    int laneOf(long id) {
        return number(id) % lanes();
    }

    int ownOf(long id) {
        return number(id) / lanes();
    }

    private static int number(long id) {
        return (int) (id - 1) & Integer.MAX_VALUE;
    }
}
