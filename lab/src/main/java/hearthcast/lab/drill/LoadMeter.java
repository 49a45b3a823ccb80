package hearthcast.lab.drill;

import hearthcast.common.process.Child;
import hearthcast.lab.fleet.FleetStatus;
import hearthcast.lab.fleet.Traffic;
import hearthcast.lab.rig.Logbook;
import hearthcast.lab.scenario.Scenario;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Measures how hard a host worked while viewers were asking, so that a saturated one can be told from a fault. */
final class LoadMeter {
    /** Timers later than this eat into the margins of the cores' deadlines. */
    private static final double SATURATED_LAG_MS = 30;

    private static final double SATURATED_BUSY = 0.85;

    /**
     * What this host's homes spent on each request of its viewers after the warm-up, copying and standing by included.
     *
     * @param cpuMs in the fleets' processes, which is the product and the harness around it
     * @param peerPackets all that homes sent each other
     * @param traffic the same by kind, and all else that they sent
     */
    record Cost(double cpuMs, double peerPackets, Map<String, Double> traffic) {}

    /**
     * The content of {@code load.json}.
     *
     * @param busyMean the share of the whole machine in use, by anyone
     * @param stolen the share that its hypervisor gave to others
     * @param processCores the mean number of cores that each process used
     * @param timerLag the worst of the fleets' threads
     * @param perRequest null on a host without requests
     * @param crashes servers that ended without being killed
     * @param homeCounters sums over this host's homes
     */
    record Load(
            int cores,
            double busyMean,
            double busyPeak,
            double stolen,
            Map<String, Double> processCores,
            FleetStatus.Lag timerLag,
            boolean saturated,
            @Nullable Cost perRequest,
            List<String> crashes,
            Map<String, Long> homeCounters) {
        String summary() {
            return String.format(
                    Locale.ROOT,
                    "harness: %.1f of %d cores used; machine %.0f%% busy (peak %.0f%%), %.0f%% stolen; timers late by %.1f ms at p99,"
                            + " %.0f ms at most%s%s%s",
                    processCores.values().stream()
                            .mapToDouble(Double::doubleValue)
                            .sum(),
                    cores,
                    100 * busyMean,
                    100 * busyPeak,
                    100 * stolen,
                    timerLag.p99Ms(),
                    timerLag.maxMs(),
                    perRequest == null
                            ? ""
                            : String.format(
                                    Locale.ROOT,
                                    "; a request cost homes %.2f ms and %.0f packets",
                                    perRequest.cpuMs,
                                    perRequest.peerPackets),
                    saturated ? "; SATURATED, so the figures understate the product" : "",
                    crashes.isEmpty() ? "" : "; crashed: " + String.join(", ", crashes));
        }
    }

    private record Reading(long pid, Duration cpu) {}

    private final Scenario scenario;
    private final Map<String, Reading> last = new HashMap<>();
    private final Map<String, Duration> used = new TreeMap<>();
    private final DoubleSummaryStatistics busy = new DoubleSummaryStatistics();
    private long firstNs;
    private long lastNs;
    private long sampledUs = Long.MIN_VALUE;
    private long warmUs;
    private double warmFleetMs;

    LoadMeter(Scenario scenario) {
        this.scenario = scenario;
    }

    /** Call about once a second. The first call only sets the baseline. */
    void sample(List<Child> children, long nowUs) {
        double fleetMs = fleetMs();
        double machine = HostCapacity.system().getCpuLoad();
        lastNs = System.nanoTime();
        if (last.isEmpty()) {
            firstNs = lastNs;
        } else if (machine >= 0) {
            busy.accept(machine);
        }
        add("supervisor", new Reading(0, Duration.ofNanos(HostCapacity.system().getProcessCpuTime())));
        children.forEach(child -> add(child.name(), new Reading(child.pid(), child.cpuTime())));
        if (sampledUs >= scenario.warmupUs()) {
            warmFleetMs += fleetMs() - fleetMs;
            warmUs += nowUs - sampledUs;
        }
        sampledUs = nowUs;
    }

    private double fleetMs() {
        return sum(used, Watch.FLEET, cpu -> (double) cpu.toNanos() / 1e6);
    }

    Load result(FleetStatus total, Logbook logbook, List<String> crashes) {
        Map<String, Double> cores = new TreeMap<>();
        used.forEach((name, cpu) -> cores.put(name, rounded((double) cpu.toNanos() / (double) (lastNs - firstNs))));
        long untilS = scenario.durationUs() / 1_000_000;
        long allUs = logbook.seconds().keySet().stream()
                .filter(name -> name.startsWith("cpu_"))
                .mapToLong(name -> logbook.sum(name, 0, untilS))
                .sum();
        return new Load(
                HostCapacity.local().cores(),
                rounded(busy.getAverage()),
                rounded(Math.max(0, busy.getMax())),
                rounded((double) logbook.sum("cpu_steal_us", 0, untilS) / Math.max(1.0, (double) allUs)),
                cores,
                total.lag(),
                total.lag().p99Ms() > SATURATED_LAG_MS || busy.getAverage() > SATURATED_BUSY,
                cost(total),
                crashes,
                total.counters());
    }

    private @Nullable Cost cost(FleetStatus total) {
        double requests = total.traffic().getOrDefault(Traffic.REQUESTS, 0L).doubleValue();
        if (requests == 0 || warmUs == 0) {
            return null;
        }
        Map<String, Double> traffic = new TreeMap<>();
        total.traffic().forEach((kind, count) -> traffic.put(kind, rounded(count.doubleValue() / requests)));
        traffic.remove(Traffic.REQUESTS);
        return new Cost(
                rounded(warmFleetMs
                        * (double) (scenario.durationUs() - scenario.warmupUs())
                        / (double) warmUs
                        / requests),
                rounded(sum(traffic, Traffic.BETWEEN_HOMES, Double::doubleValue)),
                traffic);
    }

    private static <T> double sum(Map<String, T> named, String prefix, ToDoubleFunction<T> amount) {
        return named.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .map(Map.Entry::getValue)
                .mapToDouble(amount)
                .sum();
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
