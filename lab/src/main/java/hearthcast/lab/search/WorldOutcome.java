package hearthcast.lab.search;

import hearthcast.lab.report.Report;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.Policies;
import hearthcast.lab.sim.Policy;
import hearthcast.lab.sim.RandomTrial;
import hearthcast.lab.sim.Simulator;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What viewers got in one world, beside what it could give. Figures are per 100,000 requests.
 *
 * @param rivalRefused by the better rival, or NaN if they were not run
 * @param problem a broken promise or a core's exception, or empty
 */
public record WorldOutcome(
        long seed, Bound bound, double refused, double downgraded, double rivalRefused, String problem) {
    private static final List<String> RIVALS = List.of("fastest-first", "tracker");
    private static final double AMPLE_HEADROOM = 2;

    /** A world in which the lowest rung does not fit twice over is left out, and not run. */
    public static WorldOutcome of(Scenario scenario, Policy policy, boolean withRivals) {
        Bound bound = Bound.of(scenario);
        if (bound.lowestHeadroom() < AMPLE_HEADROOM) {
            return new WorldOutcome(scenario.seed(), bound, Double.NaN, Double.NaN, Double.NaN, "");
        }
        try {
            Report report = simulate(scenario, policy);
            double rival = RIVALS.stream()
                    .filter(_ -> withRivals)
                    .mapToDouble(name -> simulate(scenario, Policies.named(name, Map.of()))
                            .json()
                            .path("refused_per_100k")
                            .asDouble())
                    .min()
                    .orElse(Double.NaN);
            return new WorldOutcome(
                    scenario.seed(),
                    bound,
                    report.json().path("refused_per_100k").asDouble(),
                    report.json().path("downgraded_per_100k").asDouble(),
                    rival,
                    report.violations().stream().findFirst().orElse(""));
        } catch (RuntimeException e) {
            return new WorldOutcome(
                    scenario.seed(), bound, Double.NaN, Double.NaN, Double.NaN, RandomTrial.describe(e));
        }
    }

    public boolean lowestFits() {
        return bound.lowestHeadroom() >= AMPLE_HEADROOM;
    }

    public boolean topFits() {
        return lowestFits() && bound.topHeadroom() >= AMPLE_HEADROOM;
    }

    public double refusedAboveBound() {
        return refused - bound.refusedPer100k();
    }

    public String line() {
        return String.format(
                        Locale.ROOT,
                        "world %d: lowest rung fits %.1f times, top %.1f; ",
                        seed,
                        bound.lowestHeadroom(),
                        bound.topHeadroom())
                + (lowestFits()
                        ? String.format(
                                        Locale.ROOT,
                                        "refused %.0f (bound %.0f), downgraded %.0f %s",
                                        refused,
                                        bound.refusedPer100k(),
                                        downgraded,
                                        problem)
                                .strip()
                        : "left out");
    }

    private static Report simulate(Scenario scenario, Policy policy) {
        return new Simulator(scenario, policy, new PrintWriter(Writer.nullWriter()), false)
                .impatient()
                .runUnrecorded();
    }
}
