package hearthcast.lab.bench.placement;

import hearthcast.lab.bench.placement.PlacementTally.Time;
import java.util.EnumSet;
import java.util.List;

/**
 * When one trial happens, on this process's clock.
 *
 * @param startUs viewers begin to request
 * @param fromUs requests that are due from here up to {@code toUs} are scored
 * @param periodUs between one viewer's requests, at least
 * @param killUs a scheduler of this generator's region dies, or {@link #NEVER}
 * @param restartUs every scheduler is killed and started again, which ends the scored time but not the load, or {@link #NEVER}
 * @param overload how many times the usual load is offered for a part of the trial, or 1
 */
record TrialWindow(long startUs, long fromUs, long toUs, long periodUs, long killUs, long restartUs, double overload) {
    static final long NEVER = Long.MAX_VALUE / 2;

    /** How long the last requests have to be decided. */
    static final long SETTLE_US = 500_000;

    /** An overload has a calm time before it, and as long a time to recover after it. */
    static final long CALM_US = 5_000_000;

    static final long OVERLOAD_US = 10_000_000;

    /** The parts of a trial that are scored, each by itself. */
    static final List<Time> SPANS = List.copyOf(EnumSet.range(Time.DECISION, Time.RECOVERED));

    static final TrialWindow NONE = new TrialWindow(0, 0, 0, 0, NEVER, NEVER, 1);

    private static final long AT_KILL_US = 1_000_000;

    long scoredUntilUs() {
        return Math.min(toUs, restartUs);
    }

    long fromUs(Time span) {
        return Math.min(
                scoredUntilUs(),
                switch (span) {
                    case DECISION_AFTER_KILL, DECISION_AT_KILL -> killUs;
                    case BEFORE_OVERLOAD -> overloadUs() - CALM_US;
                    case OVERLOADED -> overloadUs();
                    case RECOVERED -> overloadUs() + OVERLOAD_US + CALM_US;
                    default -> fromUs;
                });
    }

    long toUs(Time span) {
        return Math.min(
                scoredUntilUs(),
                switch (span) {
                    case DECISION_AT_KILL -> killUs + AT_KILL_US;
                    case DECISION_BEFORE_KILL -> killUs;
                    case BEFORE_OVERLOAD -> overloadUs();
                    case OVERLOADED -> overloadUs() + OVERLOAD_US;
                    default -> toUs;
                });
    }

    /** 1 if a request that is due then is in the span, and else 0. A branch that the warm-up never took would stall. */
    long within(Time span, long dueUs) {
        return ((fromUs(span) - 1 - dueUs) & (dueUs - toUs(span))) >>> 63;
    }

    /**
     * Whether a quarter of the warm-up has passed. A viewer here has had one or two answers, where a real one has had
     * dozens, so one from code that was not yet compiled would set its patience for the whole trial.
     */
    boolean isWarm(long atUs) {
        return atUs - startUs >= (fromUs - startUs) / 4;
    }

    long endUs() {
        return toUs + SETTLE_US;
    }

    private long overloadUs() {
        return overload == 1 ? NEVER : fromUs + CALM_US;
    }
}
