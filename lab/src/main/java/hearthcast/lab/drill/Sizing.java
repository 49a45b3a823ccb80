package hearthcast.lab.drill;

import hearthcast.BadInput;
import hearthcast.lab.rig.Housing;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.rig.Plan;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.World;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.util.List;
import java.util.Objects;

/** Fits a scenario to the machines. The costs are measured ones, from lab/docs/drills.md. */
final class Sizing {
    static final int DEFAULT_BASE_PORT = 12_000;

    /** Both ends of one request, whatever its size: packets for as long as it lasts, and a signature. */
    private static final double CORE_S_PER_REQUEST = 2.5e-3;
    /** Making, hashing, encrypting, sending, receiving and hashing again, with the boxes' copies. */
    private static final double CORE_S_PER_BYTE = 45e-9;
    /** Timers stay punctual while fleets use about this much of a machine. */
    private static final double TARGET_LOAD = 0.3;
    /** Shrinking further frees too little to be worth the distortion of headers that do not shrink. */
    private static final double LEAST_LOAD_FOR_BYTES = 0.06;

    /** A lane that falls behind makes its viewers hedge, which adds work. But twice the lanes make bundles a quarter the size. */
    private static final double LANE_LOAD = 0.25;

    private static final int LARGEST_SHRINK = 1_024;
    /** A transfer from the origin takes a descriptor, and a process has 20,000. */
    private static final int HOMES_PER_PROCESS = 12_000;

    private static final int BYTES_PER_HOME = 48 << 10;
    /** A segment is in memory at its source and its viewer, and the collector needs as much room again. */
    private static final int SEGMENTS_PER_VIEWER = 5;

    private static final double ROOM_PER_SEGMENT_AHEAD = 1.5;
    /** A heap is touched before the start, which beyond this takes minutes in a virtual machine. */
    private static final double LARGEST_CHOSEN_HEAP_BYTES = 8e9;

    private static final long BASE_HEAP_BYTES = 512L << 20;
    /** With less, a fifth of the time goes on collecting. */
    private static final long HEAP_BYTES_PER_CORE = 4L << 30;

    private static final double MEMORY_SHARE = 0.5;
    private static final int BOXES_PER_LEDGER_GROUP = 500_000;
    /** Beyond this many boxes, a whole record of leases is too large to gather from the hosts. */
    private static final int FULLY_RECORDED_BOXES = 30_000;

    private final Scenario scenario;
    private final World census;

    Sizing(Scenario scenario) {
        this.scenario = scenario;
        this.census = new World(scenario, 1, 1);
    }

    Plan plan(DrillRequest request, HostCapacity machine) {
        List<String> hosts = request.hosts().isEmpty() ? List.of(ClusterBuilder.LOOPBACK) : request.hosts();
        boolean alone = hosts.size() == 1;
        int groups = Math.max(1, Math.ceilDiv(census.boxes(), BOXES_PER_LEDGER_GROUP));
        int serverHosts = Objects.requireNonNullElse(
                request.serverHosts(), serverHosts(hosts.size(), DrillCluster.servers(scenario, groups)));
        if (serverHosts < 1 || serverHosts > Math.max(1, hosts.size() - 1)) {
            throw new BadInput("--server-hosts must be at least 1 and leave a host for the homes, not " + serverHosts);
        }
        int homeHosts = Housing.homeHosts(hosts.size(), serverHosts);
        int shrink = Objects.requireNonNullElse(
                request.shrink(), leastShrink(alone ? machine : HostCapacity.NOMINAL, homeHosts));
        int homes = Housing.homesOn(census, request.hostIndex(), hosts.size(), serverHosts).length;
        double share = (double) homes / census.homes();
        long heapBytes = heapBytes(share, shrink);
        if (heapBytes > 2 * machine.memoryBytes()) {
            throw new BadInput(homes + " homes at --shrink " + shrink + " need about " + (heapBytes >> 30)
                    + " GiB on this machine: shrink further, spread them with --hosts, or use `hearthcast sim`");
        }
        if (census.homes() > Overlay.MOST_HOMES || homes > HOMES_PER_PROCESS * Overlay.MOST_LANES / 2) {
            throw new BadInput("a drill takes at most " + Overlay.MOST_HOMES + " homes, and "
                    + HOMES_PER_PROCESS * Overlay.MOST_LANES / 2
                    + " on one host: spread them with --hosts, or use `hearthcast sim`");
        }
        int fleets = Math.ceilDiv(homes, HOMES_PER_PROCESS);
        int lanes = Math.clamp(
                (long) Math.ceil(share * cores(shrink) / LANE_LOAD),
                1,
                Math.min(machine.cores(), Overlay.MOST_LANES / 2));
        long roomyBytes = Math.max(heapBytes + fleets * BASE_HEAP_BYTES, (long)
                Math.min(LARGEST_CHOSEN_HEAP_BYTES, share * cores(shrink) * HEAP_BYTES_PER_CORE));
        return new Plan(
                shrink,
                hosts,
                request.hostIndex(),
                serverHosts,
                Objects.requireNonNullElse(request.basePort(), alone ? Plan.ANY_PORT : DEFAULT_BASE_PORT),
                groups,
                Objects.requireNonNullElse(
                        request.sampleOneIn(),
                        alone ? 1 : Math.max(1, Math.ceilDiv(census.boxes(), FULLY_RECORDED_BOXES))),
                fleets,
                Math.ceilDiv(lanes, Math.max(1, fleets)),
                Math.min(roomyBytes, (long) (MEMORY_SHARE * (double) machine.memoryBytes())) / Math.max(1, fleets),
                request.runId());
    }

    /** A quarter of the hosts, but three as soon as they can be spared, so that replicas are apart. */
    private static int serverHosts(int hosts, int servers) {
        return hosts < 2 * Scenario.REPLICAS ? 1 : Math.clamp(hosts / 4, Scenario.REPLICAS, servers);
    }

    private int leastShrink(HostCapacity machine, int machines) {
        double cores = (double) machine.cores() * machines;
        double forBytes =
                Math.max(LEAST_LOAD_FOR_BYTES * cores, TARGET_LOAD * cores - requestsPerS() * CORE_S_PER_REQUEST);
        int shrink = 1;
        while (shrink < LARGEST_SHRINK
                && (coresForBytes(shrink) > forBytes
                        || (double) heapBytes(1.0 / machines, shrink)
                                > Math.min(LARGEST_CHOSEN_HEAP_BYTES, MEMORY_SHARE * (double) machine.memoryBytes()))) {
            shrink *= 2;
        }
        return shrink;
    }

    private double cores(int shrink) {
        return requestsPerS() * CORE_S_PER_REQUEST + coresForBytes(shrink);
    }

    private double coresForBytes(int shrink) {
        return requestsPerS() * scenario.catalog().segmentBytes(0) / shrink * CORE_S_PER_BYTE;
    }

    private double requestsPerS() {
        return viewers() * 1e6 / scenario.catalog().segmentUs();
    }

    private long heapBytes(double share, int shrink) {
        double inFlight = (double) viewers()
                * (SEGMENTS_PER_VIEWER
                        + ROOM_PER_SEGMENT_AHEAD
                                * scenario.viewers().readAheadUs()
                                / scenario.catalog().segmentUs())
                * scenario.catalog().segmentBytes(0)
                / shrink;
        return (long) (share * (inFlight + (double) census.homes() * BYTES_PER_HOME));
    }

    private int viewers() {
        return census.homes() - census.boxes();
    }
}
