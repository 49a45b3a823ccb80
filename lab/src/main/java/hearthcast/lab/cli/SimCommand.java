package hearthcast.lab.cli;

import hearthcast.BadInput;
import hearthcast.common.process.FolderLock;
import hearthcast.daemon.cli.Options;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.report.Report;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.Policies;
import hearthcast.lab.sim.Policy;
import hearthcast.lab.sim.RandomTrial;
import hearthcast.lab.sim.Simulator;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "sim", description = "Runs a scenario, or random fault schedules, in virtual time.")
public final class SimCommand implements Callable<Integer> {
    private static final int MOST_RANDOM_RUNS = 10_000_000;

    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", arity = "0..1", description = "A scenario file.")
    @Nullable
    Path file;

    @Option(names = "--out", paramLabel = "DIR", description = "Where the report and the record go.")
    @Nullable
    Path out;

    @Option(
            names = "--policy",
            paramLabel = "NAME",
            description = "One of " + Policies.NAMES + ". The first is the default.")
    String policy = "hearthcast";

    /**
     * Saves the disk and time that the record takes; neither was measured by itself. Off, since only a record can be
     * checked again or by others. Turn it on for millions of requests. See journal/checking.md.
     */
    @Option(names = "--no-record", description = "Check the promises as it goes, and write only the report.")
    boolean noRecord;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Replaces the scenario's seed. With --random, the first seed (default 1).")
    @Nullable
    Long seed;

    @Option(
            names = "--tune",
            paramLabel = "NAME=VALUE",
            description = "Changes a protocol setting for an experiment, such as hedging=false. Repeatable.")
    Map<String, String> tune = new LinkedHashMap<>();

    /**
     * Shows when in a run the cores' counters moved. Off, since it fills the log. Turn it on to trace refusals. It adds
     * a function, and no gain was measured. See journal/switches.md.
     */
    @Option(names = "--counters", description = "Log the cores' counters for every 10 simulated seconds.")
    boolean counters;

    @Option(
            names = "--random",
            paramLabel = "N",
            description = "In place of a scenario, run N random clusters and fault schedules.")
    @Nullable
    Integer random;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description =
                    "The most threads for one scenario (default: all cores but a quarter). The report does not depend on it.")
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors() * 3, 4);

    @Override
    public Integer call() throws IOException {
        if (threads < 1) {
            throw new BadInput("--threads must be at least 1");
        }
        if (random != null && file == null) {
            return runRandom(random) ? 0 : 1;
        }
        if (file == null || random != null) {
            throw new BadInput("give either a SCENARIO or --random N");
        }
        Scenario scenario = Scenario.read(file);
        if (out == null) {
            throw new BadInput("--out DIR is required with a scenario");
        }
        Simulator simulator = new Simulator(
                        seed == null ? scenario : scenario.withSeed(seed),
                        Policies.named(policy, tune),
                        log(),
                        counters)
                .onThreads(threads);
        createFolder(out);
        try (FolderLock _ = FolderLock.take(out)) {
            // An earlier run's record would not match this run's report.
            CsvRecorder.clear(out);
            Report report = noRecord ? simulator.runUnrecorded() : simulator.runRecorded(out);
            report.writeTo(out);
            spec.commandLine().getOut().println(report.summary().stripTrailing());
            return report.kept() ? 0 : 1;
        }
    }

    private boolean runRandom(int runs) throws IOException {
        Options.requireWithin("--random", runs, 1, MOST_RANDOM_RUNS);
        Options.requireWithin("--seed", seed, Long.MIN_VALUE, Long.MAX_VALUE - (runs - 1));
        if (out != null && runs > 1) {
            throw new BadInput("--out goes only with --random 1");
        }
        long first = seed == null ? 1 : seed;
        Policy chosen = Policies.named(policy, tune);
        PrintWriter result = spec.commandLine().getOut();
        List<RandomTrial> trials;
        if (out == null) {
            trials = RandomTrial.runAll(first, runs, chosen, log());
        } else {
            createFolder(out);
            try (FolderLock _ = FolderLock.take(out)) {
                trials = List.of(RandomTrial.replay(first, chosen, out, log(), counters));
            }
        }
        List<RandomTrial> failed =
                trials.stream().filter(trial -> !trial.passed()).toList();
        failed.forEach(trial -> result.println(trial.complaint() + variant()));
        result.printf(
                Locale.ROOT,
                "%,d of %,d random runs passed (seeds %d to %d, %,d requests)%n",
                runs - failed.size(),
                runs,
                first,
                first + runs - 1,
                trials.stream().mapToLong(RandomTrial::requests).sum());
        return failed.isEmpty();
    }

    /** The options that a replay needs beyond the seed. */
    private String variant() {
        StringBuilder options = new StringBuilder(policy.equals("hearthcast") ? "" : " --policy " + policy);
        tune.forEach((name, value) -> options.append(" --tune " + name + "=" + value));
        return options.toString();
    }

    private PrintWriter log() {
        return spec.commandLine().getErr();
    }

    static void createFolder(Path folder) {
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new BadInput("--out " + folder + " is not a folder and cannot be made one", e);
        }
    }
}
