package hearthcast.lab.fleet;

import hearthcast.lab.rig.Logbook;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What a fleet process tells its supervisor.
 *
 * @param lag how late its threads ran their timers while viewers were asking
 * @param counters sums over its homes, filled in at the end
 * @param traffic the same for the counts of {@link Traffic}
 */
public record FleetStatus(
        Stage stage, Lag lag, Map<String, Long> counters, Map<String, Long> traffic, Logbook logbook) {
    /** The final statuses of several threads or processes, as one. */
    public static FleetStatus merge(List<FleetStatus> parts) {
        Logbook logbook = Logbook.empty();
        parts.forEach(part -> logbook.add(part.logbook));
        return new FleetStatus(
                Stage.ENDED,
                parts.stream().map(FleetStatus::lag).reduce(Lag.NONE, Lag::worst),
                sum(parts, FleetStatus::counters),
                sum(parts, FleetStatus::traffic),
                logbook);
    }

    private static Map<String, Long> sum(List<FleetStatus> parts, Function<FleetStatus, Map<String, Long>> counts) {
        Map<String, Long> sums = new TreeMap<>();
        parts.forEach(part -> counts.apply(part).forEach((name, value) -> sums.merge(name, value, Long::sum)));
        return sums;
    }

    public enum Stage {
        READY,
        /** No transfer is under way and no box holds a receipt. */
        DRAINED,
        /** The record is closed. */
        ENDED
    }

    public record Lag(double p50Ms, double p99Ms, double maxMs) {
        public static final Lag NONE = new Lag(0, 0, 0);

        Lag worst(Lag other) {
            return new Lag(Math.max(p50Ms, other.p50Ms), Math.max(p99Ms, other.p99Ms), Math.max(maxMs, other.maxMs));
        }
    }
}
