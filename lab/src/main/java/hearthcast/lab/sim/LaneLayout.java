package hearthcast.lab.sim;

import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Lanes;
import hearthcast.lab.world.World;

/**
 * Deals machines to lanes: first the homes' lanes, then the shards', then one for the origin and the replicas. It depends
 * on the scenario alone, so a report is the same on any computer.
 */
record LaneLayout(int homeLanes, int shardLanes, long windowUs) {
    private static final int BOXES_PER_SHARD = 50_000;
    private static final int HOMES_PER_LANE = 4_000;
    private static final int LEAST_HOME_LANES = 7;
    private static final int MOST_HOME_LANES = 64;
    private static final int MOST_SHARD_LANES = 32;

    /** With less than this between machines, threads would spend their time waiting for each other. */
    private static final int SHORTEST_WINDOW_US = 500;

    /** Neighbours in memory share a lane, and so a core. */
    private static final int HOMES_PER_RUN = 16;

    static LaneLayout of(World world) {
        int lanes = world.homes() / HOMES_PER_LANE;
        return of(world, lanes == 0 ? 1 : Math.clamp(lanes, LEAST_HOME_LANES, MOST_HOME_LANES));
    }

    static LaneLayout of(World world, int homeLanes) {
        Scenario.Network network = world.scenario().network();
        int windowUs = Math.min(network.peerRttUs(), network.schedulerRttUs()) / 2;
        if (homeLanes < 2 || windowUs < SHORTEST_WINDOW_US) {
            return new LaneLayout(1, 0, Lanes.Shape.SINGLE.windowUs());
        }
        int shards = world.scenario().regions().stream()
                .mapToInt(area -> area.schedulers() * shardsPerScheduler(area))
                .sum();
        return new LaneLayout(homeLanes, Math.min(shards, MOST_SHARD_LANES), windowUs);
    }

    static int shardsPerScheduler(Scenario.Area area) {
        return Math.max(1, Math.ceilDiv(area.boxes(), area.schedulers() * BOXES_PER_SHARD));
    }

    /** Most of the work is in the homes' lanes, so threads beyond their number would only wait. */
    Lanes.Shape shape(int threads) {
        return new Lanes.Shape(centralLane() + 1, windowUs, Math.min(threads, homeLanes));
    }

    int laneOfHome(int home) {
        return home / HOMES_PER_RUN % homeLanes;
    }

    /** Shards are counted across all regions. */
    int laneOfShard(int shard) {
        return shardLanes == 0 ? 0 : homeLanes + shard % shardLanes;
    }

    int centralLane() {
        return shardLanes == 0 ? 0 : homeLanes + shardLanes;
    }
}
