package hearthcast.lab.sim;

import hearthcast.lab.sim.net.Incarnation;
import hearthcast.lab.sim.net.Machine;
import hearthcast.lab.world.CounterSums;
import hearthcast.protocol.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One server process as events see it. A scheduler has a machine for each of its shards; the others have one.
 * It changes only between windows. */
final class SimServer {
    /** Builds and starts the core at one of the server's addresses. */
    @FunctionalInterface
    interface Program {
        /** Returns the core's counters, if it has any. */
        List<Counters<?>> start(int place, Incarnation process);
    }

    /** From the command to the first datagram: a JVM has to start. */
    private static final long START_US = 1_000_000;

    private final Studio studio;
    private final String name;
    private final List<Machine> machines;
    private final Program program;
    private final List<Counters<?>> counters = new ArrayList<>();
    private final CounterSums retired = new CounterSums();
    private int outages;
    private long startedUs;

    SimServer(Studio studio, String name, List<Machine> machines, Program program) {
        this.studio = studio;
        this.name = name;
        this.machines = machines;
        this.program = program;
    }

    String name() {
        return name;
    }

    List<Machine> machines() {
        return machines;
    }

    Machine machine() {
        return machines.getFirst();
    }

    boolean isRunning() {
        Incarnation process = machine().running();
        return process != null && !process.isPaused();
    }

    long startedUs() {
        return startedUs;
    }

    void start() {
        startedUs = studio.lanes.nowUs();
        for (int place = 0; place < machines.size(); place++) {
            counters.addAll(program.start(place, studio.network.boot(machines.get(place))));
        }
    }

    /** If outages overlap, it starts again when the last is over. */
    void kill(long untilUs) {
        outages++;
        counters.forEach(retired::add);
        counters.clear();
        processes().forEach(Incarnation::crash);
        studio.lanes.at(untilUs + START_US, () -> {
            if (--outages == 0) {
                start();
            }
        });
    }

    void pause(long untilUs) {
        for (Incarnation process : processes()) {
            process.pause();
            studio.lanes.at(untilUs, process::resume);
        }
    }

    void addCounters(CounterSums sums) {
        sums.add(retired);
        counters.forEach(sums::add);
    }

    private List<Incarnation> processes() {
        return machines.stream().map(Machine::running).filter(Objects::nonNull).toList();
    }
}
