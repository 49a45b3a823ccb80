package hearthcast.lab.cli;

import hearthcast.BadInput;
import hearthcast.daemon.cli.Options;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.search.WorldGenerator;
import hearthcast.lab.search.WorldOutcome;
import hearthcast.lab.search.WorldSurvey;
import hearthcast.lab.sim.Policies;
import hearthcast.lab.sim.Policy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "worlds",
        description = "Simulates random worlds, and finds those in which viewers get less than they could.")
public final class WorldsCommand implements Callable<Integer> {
    private static final String TABLE = "worlds.csv";
    private static final int MOST_WORLDS = 100_000;
    private static final int LEAST_BOXES = 100;
    private static final int MOST_BOXES = 100_000;
    private static final int MOST_THREADS = 1_024;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            required = true,
            description = "Gets each world as a scenario file, and worlds.csv.")
    Path out = Path.of("");

    @Option(names = "--count", paramLabel = "N", description = "How many worlds to draw (default 20).")
    int count = 20;

    @Option(names = "--seed", paramLabel = "S", description = "The first world's seed (default 1).")
    long seed = 1;

    @Option(
            names = "--boxes",
            paramLabel = "N",
            description = "A world has from a third of this to this many (default 900).")
    int boxes = 900;

    /**
     * Compares refusals with the two baselines'. Off, since each world then runs three times. Turn it on after a change
     * of policy. It adds a function, and no gain was measured. See journal/baselines.md.
     */
    @Option(names = "--rivals", description = "Run both rival policies too, and compare refusals.")
    boolean rivals;

    @Option(
            names = "--tune",
            paramLabel = "NAME=VALUE",
            description = "Changes a protocol setting, as for sim. Repeatable.")
    Map<String, String> tune = new LinkedHashMap<>();

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many worlds run at once (default: one for each core).")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--merge",
            paramLabel = "DIR",
            arity = "1..*",
            description = "Runs nothing, and judges these folders' sweeps, over different seeds, as one.")
    List<Path> parts = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (!parts.isEmpty()
                && spec.commandLine().getParseResult().matchedOptionsSet().size() > 2) {
            throw new BadInput("--merge goes only with --out");
        }
        WorldSurvey survey = parts.isEmpty()
                ? sweep()
                : WorldSurvey.merge(
                        parts.stream().map(part -> part.resolve(TABLE)).toList());
        SimCommand.createFolder(out);
        Files.writeString(out.resolve(TABLE), survey.csv());
        spec.commandLine().getOut().println(survey.summary());
        return survey.marks().stream().allMatch(WorldSurvey.Mark::isMet) ? 0 : 1;
    }

    private WorldSurvey sweep() throws InterruptedException, ExecutionException {
        Options.requireWithin("--count", count, 1, MOST_WORLDS);
        Options.requireWithin("--seed", seed, Long.MIN_VALUE, Long.MAX_VALUE - count);
        Options.requireWithin("--boxes", boxes, LEAST_BOXES, MOST_BOXES);
        Options.requireWithin("--threads", threads, 1, MOST_THREADS);
        Policy policy = Policies.named("hearthcast", tune);
        SimCommand.createFolder(out);
        List<WorldOutcome> outcomes = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<Future<WorldOutcome>> runs = LongStream.range(seed, seed + count)
                    .mapToObj(each -> pool.submit(() -> run(each, policy)))
                    .toList();
            for (Future<WorldOutcome> run : runs) {
                outcomes.add(run.get());
            }
        }
        return new WorldSurvey(outcomes);
    }

    private WorldOutcome run(long worldSeed, Policy policy) throws IOException {
        Path file = out.resolve("world-" + worldSeed + ".toml");
        Files.writeString(file, WorldGenerator.draw(worldSeed, boxes));
        long startedNs = System.nanoTime();
        WorldOutcome outcome = WorldOutcome.of(Scenario.read(file), policy, rivals);
        spec.commandLine()
                .getErr()
                .println(outcome.line() + " (" + (System.nanoTime() - startedNs) / 1_000_000_000 + " s)");
        return outcome;
    }
}
