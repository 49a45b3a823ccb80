package hearthcast.lab.rig;

import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.World;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which host each home lives on. Regions lie side by side along the hosts that run no servers, each as wide as its
 * population, so that a region's machines can be slowed or cut off as one.
 */
public final class Housing {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final World world;
    private final int homeHosts;
    private final int firstHost;
    private final long[] edges;

    public Housing(World world, int hosts, int serverHosts) {
        this.world = world;
        homeHosts = homeHosts(hosts, serverHosts);
        firstHost = hosts - homeHosts;
        List<Scenario.Area> regions = world.scenario().regions();
        edges = new long[regions.size() + 1];
        for (int region = 0; region < regions.size(); region++) {
            Scenario.Area area = regions.get(region);
            edges[region + 1] = edges[region] + Math.max(1, area.boxes() + area.viewers());
        }
    }

    /** A lone host has the homes as well as the servers. */
    public static int homeHosts(int hosts, int serverHosts) {
        return Math.max(1, hosts - serverHosts);
    }

    /** One host's homes in rising order, which puts its boxes first. */
    public static int[] homesOn(World world, int host, int hosts, int serverHosts) {
        Housing housing = new Housing(world, hosts, serverHosts);
        return IntStream.range(0, world.homes())
                .filter(home -> housing.hostOf(home) == host)
                .toArray();
    }

    int hostOf(int home) {
        int region = world.region(home);
        long offset = Math.unsignedMultiplyHigh(home * GOLDEN_RATIO, edges[region + 1] - edges[region]);
        return firstHost + (int) ((edges[region] + offset) * homeHosts / edges[edges.length - 1]);
    }
}
