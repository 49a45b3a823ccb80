package hearthcast.server.directory;

import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.Listing;
import hearthcast.core.cap.Floors;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Quota.Standing;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.KernelClock;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads senders' {@link Floors} from a directory, for both sides of a reservation. A scheduler's floor follows its share for the
 * directory, so origins go by what is held of that until it has confirmed a fall. Replicas confirm nothing, and so keep to the
 * least unless they know that their directory is current. Under a cap of 0 no origin could grant the ledger more, so it keeps its
 * floor as a scheduler does: a change of the cap is not in force until it has reached the ledger too.
 */
public final class Senders {
    /** A shard goes by its address, and any other sender by a number below zero. */
    private static final long LEAVERS = Long.MIN_VALUE;

    /** It must still tell its boxes to move on. */
    static final Standing UNLISTED_SHARD = new Standing(LEAVERS, Floors.LEAST_OF_SHARD, List.of());

    private Senders() {}

    /** A new one, with its metrics. */
    public static Quota quota(Metrics metrics, String... labels) {
        Quota quota = new Quota(KernelClock.unslewedSinceBoot(), new SecureRandom().nextLong());
        metrics.counter(
                "reserved_egress_bytes",
                "Placement, enrolment or answers to receipts sent to homes, with headers.",
                quota::sentBytes,
                labels);
        metrics.gauge("reserved_bytes_per_second", "What it may send of that now.", quota::bytesPerS, labels);
        metrics.counter("reserved_dropped_bytes", "What found no room in time.", quota::droppedBytes, labels);
        return quota;
    }

    /** As an origin needs them. */
    public static Floors floors(Listing listing) {
        ClusterSpec spec = listing.settings().spec();
        CapSplit split = listing.settings().cap();
        Map<Long, Long> floors = new HashMap<>();
        for (Server server : spec.servers()) {
            if (server.role() == Role.SCHEDULER) {
                for (int local = 0; local < spec.shards(server); local++) {
                    Standing shard = ofShard(
                            listing, server, local, split.shareOf(server).held());
                    floors.put(shard.sender(), shard.floorBytesPerS());
                }
            } else if (server.role().isReplicated()) {
                floors.put(idOf(server), floorOfReplica(listing, server));
            }
        }
        for (CapSplit.Share left : split.leavers().values()) {
            floors.merge(LEAVERS, Floors.ofShard(split.bytesPerS(), left.held(), 1, schedulers(spec)), Long::sum);
        }
        return new Floors(split.ofOrigins(), floors);
    }

    /** Of this scheduler's own shard number {@code local}, which must be listed. */
    static Standing ofShard(Listing listing, Server listed, int local, long directoryBytesPerS) {
        ClusterSpec spec = listing.settings().spec();
        int index = spec.regionIndex(listed.region());
        RegionSpec region = spec.regions().get(index);
        int place = local * region.schedulers().size() + listed.index();
        return new Standing(
                listing.topology().regions().get(index).shards().get(place),
                Floors.ofShard(
                        listing.settings().cap().bytesPerS(),
                        Math.max(CapSplit.LEAST_OF_SCHEDULER, directoryBytesPerS),
                        region.shardsPerScheduler(),
                        schedulers(spec)),
                listing.topology().origins());
    }

    /** For a socket that is bound to {@code own}, and knows nothing of the directory's numbers for servers. */
    public static Standing ofReplica(Listing listing, Server me, InetSocketAddress own, boolean isCurrent) {
        Comparator<InetSocketAddress> byFit =
                Comparator.comparing(address -> !own.getAddress().isAnyLocalAddress()
                        && !own.getAddress().getClass().isInstance(address.getAddress()));
        List<Long> origins = listing.topology().origins().stream()
                .flatMap(origin -> listing.layout().addresses(origin).stream().min(byFit).stream())
                .map(Addresses::of)
                .toList();
        long floor = floorOfReplica(listing, me);
        boolean isKept = isCurrent || (floor == Floors.UNLIMITED && me.role() == Role.LEDGER);
        return new Standing(idOf(me), isKept ? floor : least(me), origins);
    }

    /** Of a replica that has no directory. */
    public static Standing ofReplica(Server me) {
        return new Standing(idOf(me), least(me), List.of());
    }

    private static long least(Server replica) {
        return replica.role() == Role.CONTROL ? Floors.LEAST_OF_CONTROL : Floors.LEAST_OF_LEDGER;
    }

    private static long floorOfReplica(Listing listing, Server replica) {
        CapSplit split = listing.settings().cap();
        return replica.role() == Role.CONTROL
                ? Floors.ofControl(split.bytesPerS(), split.ofControlReplica())
                : Floors.ofLedger(split.bytesPerS(), listing.settings().spec().ledgerGroups());
    }

    private static long idOf(Server replica) {
        return -1L - replica.index() - (replica.role() == Role.CONTROL ? 0 : ClusterSpec.REPLICAS);
    }

    private static int schedulers(ClusterSpec spec) {
        return spec.regions().stream()
                .mapToInt(region -> region.schedulers().size())
                .sum();
    }
}
