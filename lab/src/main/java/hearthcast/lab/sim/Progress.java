package hearthcast.lab.sim;

import hearthcast.lab.sim.net.Lanes;
import hearthcast.lab.world.CounterSums;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tells whoever waits for a simulation how far it is, and on request what the cores have counted. */
final class Progress {
    private static final long COUNTERS_EVERY_US = 10_000_000;
    private static final long NEWS_EVERY_NS = TimeUnit.SECONDS.toNanos(10);

    private final Simulation simulation;
    private final long durationUs;
    private final PrintWriter log;
    private final boolean counters;
    private final long startedNs = System.nanoTime();
    private long toldNs = startedNs;
    private CounterSums told = new CounterSums();

    Progress(Simulation simulation, long durationUs, PrintWriter log, boolean counters) {
        this.simulation = simulation;
        this.durationUs = durationUs;
        this.log = log;
        this.counters = counters;
    }

    void onSecond(long nowUs) {
        if (counters && nowUs % COUNTERS_EVERY_US == 0) {
            CounterSums now = simulation.counters();
            print(String.format(Locale.ROOT, "%4d s", nowUs / 1_000_000), now.since(told));
            told = now;
        } else if (!counters && System.nanoTime() - toldNs >= NEWS_EVERY_NS) {
            toldNs = System.nanoTime();
            log.println(
                    nowUs > durationUs
                            ? "draining receipts at " + nowUs / 1_000_000 + " s"
                            : "simulated " + nowUs / 1_000_000 + " of " + durationUs / 1_000_000 + " s");
        }
        log.flush();
    }

    void onEnd() {
        print(" total", simulation.counters());
        Lanes.Work work = simulation.studio().lanes.work();
        log.printf(
                Locale.ROOT,
                "simulated %,d events, %,d datagrams and %,d transfers in %.1f s%n",
                work.tasks(),
                work.datagrams(),
                work.transfers(),
                (System.nanoTime() - startedNs) / 1e9);
        log.flush();
    }

    private void print(String label, CounterSums sums) {
        Map<String, StringBuilder> lines = new LinkedHashMap<>();
        sums.forEach((name, value) -> lines.computeIfAbsent(
                        name.getDeclaringClass().getSimpleName().replace("Counter", ""), _ -> new StringBuilder())
                .append(' ')
                .append(name.name())
                .append('=')
                .append(value));
        lines.forEach((kind, line) -> log.println((label + " " + kind + ":" + line).toLowerCase(Locale.ROOT)));
    }
}
