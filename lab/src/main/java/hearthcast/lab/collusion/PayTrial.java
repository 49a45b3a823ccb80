package hearthcast.lab.collusion;

import hearthcast.BadInput;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.PayBounds;
import hearthcast.core.ledger.Payroll;
import hearthcast.core.ledger.Records;
import hearthcast.core.ledger.Statement;
import hearthcast.core.ledger.Wage;
import hearthcast.lab.scenario.Collusion;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.sim.Policy;
import hearthcast.lab.sim.Simulator;
import hearthcast.lab.world.World;
import hearthcast.server.ledger.Ceiling;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** Runs a scenario that has a {@link Collusion} once as written and once without it, and compares what the two ledgers would pay. */
public final class PayTrial {
    private static final Ceiling DEFAULTS =
            new Ceiling(Ceiling.DEFAULT_MBPS * 125_000L, Ceiling.DEFAULT_HOUSEHOLD_MBPS * 125_000L);

    /**
     * What {@code pay.json} holds. Gains are those of the colluding boxes, as shares of all that the run without collusion pays.
     *
     * @param gainWithoutHolds if all credit were paid
     * @param honestHeld of the {@code honestEarners}, in the run with collusion
     * @param honestFlagged counts viewers too
     */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    public record Result(
            double gain,
            double gainWithoutHolds,
            long colludersHeld,
            long honestEarners,
            long honestHeld,
            long honestFlagged,
            long heldWithoutCollusion) {
        public String summary() {
            return String.format(
                    Locale.ROOT,
                    "colluding boxes gain %.2f%% of all payouts (%.2f%% without holds); held: %,d of them, and %,d of %,d honest boxes",
                    100 * gain,
                    100 * gainWithoutHolds,
                    colludersHeld,
                    honestHeld,
                    honestEarners);
        }
    }

    private final PayBounds bounds;
    private final Conspiracy conspiracy;
    private final Simulator colluding;
    private final Simulator honest;

    public PayTrial(Scenario scenario, Collusion plan, Policy policy, Function<Policy, Simulator> simulators) {
        if (!policy.leased()) {
            throw new BadInput("the policy " + policy.name() + " has no receipts, so nobody can collude under it");
        }
        bounds = DEFAULTS.over(scenario.durationUs() / 1_000);
        conspiracy = new Conspiracy(new World(scenario, 1, 1), plan, policy);
        colluding = simulators.apply(conspiracy);
        honest = plan.share() == 0 ? colluding : simulators.apply(policy);
    }

    /** The scenario as written. Run it before {@link #compare}. */
    public Simulator colluding() {
        return colluding;
    }

    public Result compare() {
        if (!honest.equals(colluding)) {
            var _ = honest.runUnrecorded();
        }
        List<Wage> before = wages(honest.accounts());
        List<Wage> after = wages(colluding.accounts());
        double all = (double) Math.max(
                1, before.stream().mapToLong(wage -> wage.paid().bytes()).sum());
        // An honest box that was held in the one run must not count as gaining in the other.
        long earned = of(before, true).mapToLong(wage -> wage.credit().bytes()).sum();
        Predicate<Wage> isHeld = wage -> wage.held().bytes() > 0;
        return new Result(
                (double) (of(after, true).mapToLong(wage -> wage.paid().bytes()).sum() - earned) / all,
                (double) (of(after, true)
                                        .mapToLong(wage -> wage.credit().bytes())
                                        .sum()
                                - earned)
                        / all,
                of(after, true).filter(isHeld).count(),
                of(after, false).filter(wage -> wage.credit().bytes() > 0).count(),
                of(after, false).filter(isHeld).count(),
                of(after, false).filter(wage -> !wage.flags().isEmpty()).count(),
                before.stream().filter(isHeld).count());
    }

    private Stream<Wage> of(List<Wage> wages, boolean colluders) {
        return wages.stream().filter(wage -> conspiracy.includes(wage.credit().box()) == colluders);
    }

    private List<Wage> wages(Accounts accounts) {
        List<Statement> rows = Stream.generate(accounts.scan()::next)
                .takeWhile(chunk -> chunk.size() > 0)
                .flatMap(Records::accounts)
                .map(account -> account.statement(accounts.periods().open(), bounds))
                .toList();
        return Payroll.of(rows, 1);
    }
}
