package hearthcast.lab.sim;

import hearthcast.client.directory.CapSplit;
import hearthcast.core.cap.Floors;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Reservations;
import hearthcast.core.cap.Reserver;
import hearthcast.core.cap.ShareLease;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.sim.net.Incarnation;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Puts a simulation's shards and ledger replicas under the cap, with the floors that a real directory would give them. */
final class SimSenders {
    private final Studio studio;
    private final Topology topology;
    private final Floors floors;

    SimSenders(Studio studio, Topology topology) {
        this.studio = studio;
        this.topology = topology;
        long cap = studio.world.capBytesPerS();
        int schedulers =
                topology.regions().stream().mapToInt(Region::schedulers).sum();
        Map<Long, Long> each = new HashMap<>();
        for (Region region : topology.regions()) {
            int shards = region.shards().size() / region.schedulers();
            long floor = Floors.ofShard(cap, CapSplit.usualOfScheduler(cap, schedulers), shards, schedulers);
            region.shards().forEach(shard -> each.put(shard, floor));
        }
        topology.ledgerGroups().getFirst().forEach(replica -> each.put(replica, Floors.ofLedger(cap, 1)));
        floors = studio.policy.leased() ? new Floors(cap, each) : Floors.NONE;
        if (studio.policy.leased() && floors.fit()) {
            studio.network.chargeServers();
        }
    }

    /** Starts the core of the sender at this address. */
    void start(long address, Incarnation process, Function<Env, Node> core) {
        Long floor = floors.bySender().get(address);
        if (floor == null) {
            process.start(core.apply(process), null);
            return;
        }
        Quota quota = new Quota(process::nowUs, process.random().nextLong());
        Quota.Standing standing = new Quota.Standing(address, floor, topology.origins());
        process.start(new Reserver<>(process, () -> studio.keys, quota, () -> standing, core), null);
    }

    Reservations atOrigin(Incarnation process, ShareLease<?> lease, EgressLimiter limiter) {
        return new Reservations(process::nowUs, process.random().nextLong(), new Reservations.Share() {
            @Override
            public Floors floors() {
                return floors;
            }

            @Override
            public long bytesPerS() {
                return lease.bytesPerS(process.nowUs());
            }

            @Override
            public long lastingBytesPerS() {
                return lease.lastingBytesPerS(process.nowUs(), Quota.TERM_US);
            }

            @Override
            public void limitContent(long bytesPerS) {
                limiter.setCap(bytesPerS, process.nowUs());
            }
        });
    }
}
