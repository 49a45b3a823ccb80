package hearthcast.lab.sim;

import hearthcast.BadInput;
import hearthcast.lab.check.Audit;
import hearthcast.lab.check.Checker;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.record.RecordContents;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.report.Report;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.net.Lanes;
import hearthcast.lab.world.ScenarioFacts;
import hearthcast.lab.world.World;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/** Runs a scenario under a policy and checks the promises. */
public final class Simulator {
    /** About 6,000 are live in a run with 20,000 titles; the rest is room for the collector. */
    private static final long HEAP_BYTES_PER_HOME = 8_000;

    /** A busy home makes tens of events a second. This many mean a loop of wakes or messages. */
    private static final long RUNAWAY_EVENTS_PER_HOME_S = 250;

    private static final long RUNAWAY_EVENTS_PER_S = 100_000;

    private final World world;
    private final Policy policy;
    private final RunFacts run;
    private final PrintWriter log;
    private final boolean counters;
    private LaneLayout layout;
    private int threads = 1;
    private boolean drained;
    private long mostEventsPerS = Long.MAX_VALUE;
    private long events;
    private Consumer<Simulation> preparation = _ -> {};

    /**
     * Refuses at once a scenario that cannot fit in this process, or that the policy cannot play.
     *
     * @param counters whether the log gets the cores' counters every 10 simulated seconds
     */
    public Simulator(Scenario scenario, Policy policy, PrintWriter log, boolean counters) {
        if (scenario.hasParts() && !policy.takesParts()) {
            throw new BadInput(policy.name() + " plays only whole segments, and " + scenario.name()
                    + " has a channel in parts; leave out part_s to compare the two");
        }
        this.policy = policy;
        this.log = log;
        this.counters = counters;
        world = new World(scenario, 1, 1);
        layout = LaneLayout.of(world);
        run = ScenarioFacts.of(world, "sim", policy.name(), policy.leased(), 1);
        long neededBytes = world.homes() * HEAP_BYTES_PER_HOME;
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (neededBytes > heapBytes) {
            throw new BadInput(String.format(
                    Locale.ROOT,
                    "%s has %,d boxes and viewers, which need about %.1f GB of heap, and this process may use %.1f GB;"
                            + " simulate fewer, or set HEARTHCAST_JAVA_OPTS=-Xmx%dg on a machine with that much",
                    scenario.name(),
                    world.homes(),
                    neededBytes / 1e9,
                    heapBytes / 1e9,
                    Math.ceilDiv(neededBytes, 1_000_000_000) + 1));
        }
    }

    /** Lets it use up to this many threads. The report is the same for any number. */
    public Simulator onThreads(int most) {
        threads = most;
        return this;
    }

    /** Makes a run throw when its cores run away, where it would otherwise take hours. */
    public Simulator impatient() {
        mostEventsPerS = RUNAWAY_EVENTS_PER_S + RUNAWAY_EVENTS_PER_HOME_S * world.homes();
        return this;
    }

    /** Splits even a small scenario into lanes. */
    Simulator inLanes(int homeLanes) {
        layout = LaneLayout.of(world, homeLanes);
        return this;
    }

    /** Has {@code extraFaults} added to the simulation before it runs. */
    Simulator with(Consumer<Simulation> extraFaults) {
        preparation = extraFaults;
        return this;
    }

    /** Writes the record into the folder, and checks it as {@code check} would. */
    public Report runRecorded(Path folder) {
        CsvRecorder.clear(folder);
        simulate(lane -> CsvRecorder.buffered(folder, "sim-" + lane, run), _ -> {});
        RecordContents.write(folder);
        return Checker.check(List.of(folder));
    }

    /** Checks by the same rules as it goes, and writes nothing. */
    public Report runUnrecorded() {
        Audit audit = new Audit(run);
        simulate(_ -> audit.recorder(), audit::advance);
        return audit.finish();
    }

    /** Whether, in the last run, every receipt that a box held when viewing ended was answered. */
    boolean drained() {
        return drained;
    }

    private void simulate(IntFunction<Recorder> recorders, LongConsumer eachSecond) {
        try (Lanes lanes = new Lanes(
                layout.shape(threads), Studio.BOOT_US, world.scenario().seed(), recorders)) {
            Simulation simulation = new Simulation(world, policy, layout, lanes);
            preparation.accept(simulation);
            Progress progress = new Progress(simulation, world.scenario().durationUs(), log, counters);
            events = 0;
            simulation.run(eachSecond.andThen(progress::onSecond).andThen(_ -> requireCalm(lanes)));
            progress.onEnd();
            drained = simulation.isDrained();
        }
    }

    private void requireCalm(Lanes lanes) {
        long before = events;
        events = lanes.work().tasks();
        if (events - before > mostEventsPerS) {
            throw new IllegalStateException(
                    "the cores ran away, with " + (events - before) + " events in second " + lanes.nowUs() / 1_000_000);
        }
    }
}
