package hearthcast.lab.sim;

import hearthcast.lab.record.Measure;
import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import hearthcast.lab.scenario.Scenario;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The outcome of one random cluster under one random fault schedule, both drawn from the seed.
 *
 * @param problems broken promises, service that did not return, or the exception that a core threw
 */
public record RandomTrial(long seed, long requests, List<String> problems) {
    /** Ordinary churn and faulty boxes go on after the healing, and may cost so small a cluster a request or two. */
    private static final double TOLERATED_REFUSED_SHARE = 0.02;

    private static final double TOLERATED_DOWNGRADED_SHARE = 0.05;
    private static final int TOLERATED_REQUESTS = 2;
    private static final int NEWS_EVERY_RUNS = 1_000;
    private static final int PROBLEMS_SHOWN = 3;

    /** Runs consecutive seeds on all cores, checking as they go. */
    public static List<RandomTrial> runAll(long firstSeed, int runs, Policy policy, PrintWriter log) {
        AtomicInteger done = new AtomicInteger();
        return IntStream.range(0, runs)
                .parallel()
                .mapToObj(offset -> {
                    RandomTrial trial = run(firstSeed + offset, policy);
                    int count = done.incrementAndGet();
                    if (count % NEWS_EVERY_RUNS == 0) {
                        log.println(count + " of " + runs + " runs done");
                    }
                    return trial;
                })
                .toList();
    }

    private static RandomTrial run(long seed, Policy policy) {
        return run(RandomScenario.draw(seed), policy, _ -> {});
    }

    /** @param preparation changes the simulation before it runs */
    static RandomTrial run(Scenario scenario, Policy policy, Consumer<Simulation> preparation) {
        Simulator simulator = new Simulator(scenario, policy, new PrintWriter(Writer.nullWriter()), false)
                .impatient()
                .with(preparation.andThen(simulation -> Mischief.addTo(simulation, _ -> {})));
        try {
            return judge(scenario, simulator.runUnrecorded(), simulator.drained());
        } catch (RuntimeException e) {
            return new RandomTrial(scenario.seed(), 0, List.of(describe(e)));
        }
    }

    /** An exception and where it was thrown, in one line. */
    public static String describe(RuntimeException thrown) {
        StackTraceElement[] stack = thrown.getStackTrace();
        return thrown + (stack.length == 0 ? "" : " at " + stack[0]);
    }

    /** Runs it again, logging the cluster and its faults, and writing the record and the report into the folder. */
    public static RandomTrial replay(long seed, Policy policy, Path folder, PrintWriter log, boolean counters) {
        Scenario scenario = RandomScenario.draw(seed);
        log.println("cap " + scenario.capBytesPerS() / 125_000 + " Mbps");
        List.of(scenario.catalog(), scenario.viewers(), scenario.network()).forEach(log::println);
        List.of(scenario.regions(), scenario.classes(), scenario.events()).forEach(list -> list.forEach(log::println));
        Simulator simulator = new Simulator(scenario, policy, log, counters)
                .with(simulation -> Mischief.addTo(simulation, log::println));
        Report report = simulator.runRecorded(folder);
        report.writeTo(folder);
        return judge(scenario, report, simulator.drained());
    }

    public boolean passed() {
        return problems.isEmpty();
    }

    /** What went wrong, ending with the command that replays it. */
    public String complaint() {
        return "seed " + seed + ": "
                + String.join("; ", problems.subList(0, Math.min(problems.size(), PROBLEMS_SHOWN)))
                + "\n  replay: hearthcast sim --random 1 --seed " + seed + " --out out/random";
    }

    private static RandomTrial judge(Scenario scenario, Report report, boolean drained) {
        Score score = report.score();
        List<String> problems = new ArrayList<>(report.violations());
        int fromS = (int) (RandomScenario.RECOVERED_US / 1_000_000);
        int untilS = (int) (RandomScenario.DURATION_US / 1_000_000);
        long requests = score.requests(fromS, untilS);
        long refused = score.refused(fromS, untilS);
        if (refused > TOLERATED_REQUESTS + TOLERATED_REFUSED_SHARE * (double) requests) {
            problems.add("service did not return: " + refused + " of " + requests + " requests refused from " + fromS
                    + " s, though all faults healed at " + RandomScenario.HEALED_US / 1_000_000 + " s");
        }
        // Grants outlast the run, so viewers could play on to its end under schedulers that never return.
        long asks = score.total(Measure.ASKS, fromS, untilS);
        long answers = score.total(Measure.ANSWERS, fromS, untilS);
        if (asks > TOLERATED_REQUESTS + 2 * answers) {
            problems.add("service did not return: schedulers answered " + answers + " of " + asks + " asks from "
                    + fromS + " s");
        }
        // With warm caches the cap is a fraction of demand, and low rungs from central could hide boxes that never
        // return.
        long downgraded = scenario.catalog().warm() ? score.downgraded(fromS, untilS) : 0;
        if (downgraded > TOLERATED_REQUESTS + TOLERATED_DOWNGRADED_SHARE * (double) requests) {
            problems.add("the top rung did not return: " + downgraded + " of " + requests + " requests downgraded from "
                    + fromS + " s");
        }
        if (score.total(Measure.FETCHES_NOT_ALLOWED) > 0) {
            problems.add("viewers fetched beyond what they may read ahead");
        }
        if (score.total(Measure.UPLOADS_NOT_HELD) > 0) {
            problems.add("sources took on uploads of chunks that they did not have");
        }
        if (score.total(Measure.COPIES_OVER_CACHE) > 0) {
            problems.add("boxes put more into their caches than fits");
        }
        if (!drained) {
            problems.add("receipts were still unanswered " + Scenario.DRAIN_US / 1_000_000 + " s after viewing ended");
        }
        return new RandomTrial(scenario.seed(), score.requests(0, untilS), List.copyOf(problems));
    }
}
