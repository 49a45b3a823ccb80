package hearthcast.lab.rig;

import hearthcast.lab.record.RunFacts;
import hearthcast.lab.world.ScenarioFacts;
import hearthcast.lab.world.World;
import java.util.List;

/**
 * What one host has settled on for a drill, beyond the scenario.
 *
 * @param hosts IPv4 addresses; the first {@code serverHosts} run the servers
 * @param basePort where this drill's ports start on every host, or {@link #ANY_PORT}
 * @param sampleOneIn leases and receipts are recorded for one box in this many
 * @param fleets how many fleet processes this host runs
 * @param lanes how many threads of homes each of those has
 * @param runId the same on all of this drill's hosts, and on no other drill's
 */
public record Plan(
        int shrink,
        List<String> hosts,
        int hostIndex,
        int serverHosts,
        int basePort,
        int ledgerGroups,
        int sampleOneIn,
        int fleets,
        int lanes,
        long fleetHeapBytes,
        long runId) {
    public static final int ANY_PORT = 0;
    /** Above the base port, this many are for servers; each thread of homes takes one after them. */
    public static final int SERVER_PORTS = 1_000;

    public String host() {
        return hosts.get(hostIndex);
    }

    public boolean isAlone() {
        return hosts.size() == 1;
    }

    /** Unique across hosts, and fit for a file's name. */
    public String label(String part) {
        return "host" + hostIndex + "-" + part;
    }

    public int lanePort(int lane) {
        return basePort == ANY_PORT ? ANY_PORT : basePort + SERVER_PORTS + lane;
    }

    public RunFacts run(World world) {
        return ScenarioFacts.of(world, "drill", "hearthcast", true, sampleOneIn, runId);
    }
}
