package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.World;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.util.concurrent.atomic.AtomicInteger;

/** The cluster that an operator would deploy for a scenario. Every host works out the same one. */
final class DrillCluster {
    private static final int BOXES_PER_SHARD = 50_000;
    private static final int SEGMENTS_PER_S_PER_ORIGIN = 1_000;

    private DrillCluster() {}

    static int servers(Scenario scenario, int ledgerGroups) {
        int schedulers =
                scenario.regions().stream().mapToInt(Scenario.Area::schedulers).sum();
        return Scenario.REPLICAS * (1 + ledgerGroups) + origins(scenario) + schedulers;
    }

    /** Control, origins, the ledger and then each region's schedulers are dealt round the server hosts in turn. */
    static ClusterSpec cluster(World world, Plan plan) {
        Scenario scenario = world.scenario();
        AtomicInteger dealt = new AtomicInteger();
        // The base port itself is where hosts meet.
        ClusterBuilder builder = new ClusterBuilder(
                        plan.basePort() == Plan.ANY_PORT
                                ? ClusterBuilder.freePorts()
                                : ClusterBuilder.portsFrom(plan.basePort() + 1))
                .hosts((_, _, _) -> plan.hosts().get(dealt.getAndIncrement() % plan.serverHosts()))
                // Origins shrink their own shares, so the cap is split as it would be at full size.
                .capBytesPerS(scenario.capBytesPerS())
                .origins(origins(scenario))
                .ledgerGroups(plan.ledgerGroups());
        for (Scenario.Area region : scenario.regions()) {
            int shards = Math.max(1, Math.ceilDiv(region.boxes(), region.schedulers() * BOXES_PER_SHARD));
            builder.region(region.name(), region.schedulers(), shards, world.inboundBytesPerS());
        }
        return builder.build();
    }

    private static int origins(Scenario scenario) {
        long segmentsPerS = scenario.capBytesPerS() / scenario.catalog().segmentBytes(0);
        long viewers =
                scenario.regions().stream().mapToLong(Scenario.Area::viewers).sum();
        long requestsPerS = viewers * 1_000_000 / scenario.catalog().segmentUs();
        return (int) Math.max(
                scenario.origins(), Math.ceilDiv(Math.min(segmentsPerS, requestsPerS), SEGMENTS_PER_S_PER_ORIGIN));
    }
}
