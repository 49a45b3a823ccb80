package hearthcast.lab.drill;

import hearthcast.common.process.Child;
import hearthcast.lab.fleet.FleetStatus;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Measures how hard a host worked while viewers were asking, so that a saturated one can be told from a fault. */
final class LoadMeter {
    /** Timers later than this eat into the margins of the cores' deadlines. */
    private static final double SATURATED_LAG_MS = 30;

    private static final double SATURATED_BUSY = 0.85;

    /**
     * The content of {@code load.json}.
     *
     * @param busyMean the share of the whole machine in use, by anyone
     * @param processCores the mean number of cores that each process used
     * @param timerLag the worst of the fleets' threads
     * @param crashes servers that ended without being killed
     * @param homeCounters sums over this host's homes
     */
    record Load(
            int cores,
            double busyMean,
            double busyPeak,
            Map<String, Double> processCores,
            FleetStatus.Lag timerLag,
            boolean saturated,
            List<String> crashes,
            Map<String, Long> homeCounters) {
        String summary() {
            return String.format(
                    Locale.ROOT,
                    "harness: %.1f of %d cores used; machine %.0f%% busy (peak %.0f%%); timers late by %.1f ms at p99,"
                            + " %.0f ms at most%s%s",
                    processCores.values().stream()
                            .mapToDouble(Double::doubleValue)
                            .sum(),
                    cores,
                    100 * busyMean,
                    100 * busyPeak,
                    timerLag.p99Ms(),
                    timerLag.maxMs(),
                    saturated ? "; SATURATED, so the figures understate the product" : "",
                    crashes.isEmpty() ? "" : "; crashed: " + String.join(", ", crashes));
        }
    }

    private record Reading(long pid, Duration cpu) {}

    private final Map<String, Reading> last = new HashMap<>();
    private final Map<String, Duration> used = new TreeMap<>();
    private final DoubleSummaryStatistics busy = new DoubleSummaryStatistics();
    private long firstNs;
    private long lastNs;

    /** Call about once a second. The first call only sets the baseline. */
    void sample(List<Child> children) {
        double machine = HostCapacity.system().getCpuLoad();
        lastNs = System.nanoTime();
        if (last.isEmpty()) {
            firstNs = lastNs;
        } else if (machine >= 0) {
            busy.accept(machine);
        }
        add("supervisor", new Reading(0, Duration.ofNanos(HostCapacity.system().getProcessCpuTime())));
        children.forEach(child -> add(child.name(), new Reading(child.pid(), child.cpuTime())));
    }

    Load result(List<FleetStatus> fleets, List<String> crashes) {
        Map<String, Double> cores = new TreeMap<>();
        used.forEach((name, cpu) -> cores.put(name, rounded((double) cpu.toNanos() / (double) (lastNs - firstNs))));
        FleetStatus total = FleetStatus.merge(fleets);
        return new Load(
                HostCapacity.local().cores(),
                rounded(busy.getAverage()),
                rounded(Math.max(0, busy.getMax())),
                cores,
                total.lag(),
                total.lag().p99Ms() > SATURATED_LAG_MS || busy.getAverage() > SATURATED_BUSY,
                crashes,
                total.counters());
    }

    private void add(String name, Reading now) {
        Reading before = last.put(name, now);
        if (before != null) {
            Duration step = before.pid == now.pid ? now.cpu.minus(before.cpu) : now.cpu;
            used.merge(name, step.isNegative() ? Duration.ZERO : step, Duration::plus);
        }
    }

    private static double rounded(double value) {
        return Math.rint(value * 1_000) / 1_000;
    }
}
