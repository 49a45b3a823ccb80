package hearthcast.lab.drill;

import hearthcast.common.process.Child;
import hearthcast.common.process.Children;
import hearthcast.lab.fleet.FleetStatus;
import hearthcast.lab.rig.DrillDir;
import hearthcast.lab.rig.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts this host's fleets, and keeps watch over all its processes whenever the drill waits for something. */
final class Watch {
    /** What the name of a fleet's process begins with. */
    static final String FLEET = "fleet-";

    private static final Logger LOG = LoggerFactory.getLogger(Watch.class);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MAX_CRASHES = 10;

    /**
     * Cold code counts its branches and calls in memory that all lanes share, which saturated 32 cores just as viewers
     * began. Without the counts, warm code costs a quarter more. See journal/where-time-goes.md.
     */
    private static final int MOST_PROFILED_LANES = 8;

    /** Large segments make garbage fast, and a fleet's usual collector then stalled a busy machine's lanes for a second. */
    private static final int LEAST_SHRINK_FOR_SHENANDOAH = 16;

    private final DrillDir dir;
    private final HostServers servers;
    private final List<Child> fleets;
    private final List<String> crashes = new ArrayList<>();

    Watch(DrillDir dir, Plan plan, HostServers servers, Children children) {
        this.dir = dir;
        this.servers = servers;
        String heap = (plan.fleetHeapBytes() >> 20) + "m";
        // The first touch of a page is slow, above all in a virtual machine, so it happens before the drill.
        List<String> flags = new ArrayList<>(List.of("-Xms" + heap, "-Xmx" + heap, "-XX:+AlwaysPreTouch"));
        if (plan.shrink() < LEAST_SHRINK_FOR_SHENANDOAH) {
            flags.add("-XX:+UseZGC");
        }
        if (plan.lanes() > MOST_PROFILED_LANES) {
            flags.add("-XX:+UnlockDiagnosticVMOptions");
            for (String counted : List.of("Branches", "Calls", "VirtualCalls", "InlinedCalls", "Checkcasts")) {
                flags.add("-XX:-C1Profile" + counted);
            }
        }
        fleets = IntStream.range(0, plan.fleets())
                .mapToObj(index -> children.start(
                        FLEET + index,
                        List.of("drill-fleet", dir.out().toString(), Integer.toString(index)),
                        flags,
                        dir.log(FLEET + index + ".log")))
                .toList();
    }

    /** Whether the condition came true in time. A server that crashes is started again; a fleet's crash ends the drill. */
    boolean until(BooleanSupplier condition, Duration patience) throws InterruptedException {
        long giveUpNs = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            inspect();
            long leftNs = giveUpNs - System.nanoTime();
            if (leftNs <= 0) {
                return false;
            }
            Thread.sleep(Duration.ofNanos(Math.min(leftNs, POLL.toNanos())));
        }
        return true;
    }

    boolean fleetsReach(FleetStatus.Stage stage, Duration patience) throws InterruptedException {
        return until(() -> IntStream.range(0, fleets.size()).allMatch(index -> hasReached(index, stage)), patience);
    }

    List<FleetStatus> fleetStatuses() {
        return IntStream.range(0, fleets.size())
                .mapToObj(index ->
                        DrillDir.read(dir.fleetStatus(index), FleetStatus.class).orElseThrow())
                .toList();
    }

    List<String> crashes() {
        return List.copyOf(crashes);
    }

    private boolean hasReached(int fleet, FleetStatus.Stage stage) {
        return DrillDir.read(dir.fleetStatus(fleet), FleetStatus.class)
                .filter(status -> status.stage().compareTo(stage) >= 0)
                .isPresent();
    }

    private void inspect() {
        for (int index = 0; index < fleets.size(); index++) {
            if (fleets.get(index).hasCrashed() && !hasReached(index, FleetStatus.Stage.ENDED)) {
                throw failure(fleets.get(index));
            }
        }
        for (Supervised server : servers.local()) {
            if (server.revive()) {
                crashes.add(server.server().name());
                LOG.warn(
                        "{} ended by itself and was started again",
                        server.server().name());
                if (crashes.size() > MAX_CRASHES) {
                    throw failure(server.child());
                }
            }
        }
    }

    private static DrillFailed failure(Child child) {
        return new DrillFailed(child.name() + " crashed. Its log ends:\n" + child.logTail());
    }
}
