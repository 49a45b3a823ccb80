package hearthcast.server.scheduler;

import hearthcast.client.admin.Metrics;
import hearthcast.core.isp.IspPair;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** A scheduler's counters of the bytes between ISPs, for all its shards. Only the busiest ISPs have labels of their own. Thread-safe. */
public final class IspSeries {
    public static final String BYTES = "scheduler_isp_bytes";

    /** A gauge that schedulers before 0.7.0 lack. They would ignore the table. */
    public static final String PREFIXES = "scheduler_isp_prefixes";

    /** With the label for all others, at most 256 series. */
    static final int MOST_NAMED = 15;

    /** An ISP takes another's label once it is so many times as busy, so that equals do not take turns. */
    private static final double OUSTING_TIMES = 2;

    /** What is left of an ISP's past traffic at each report. */
    private static final double KEPT = 0.999;

    private final Metrics metrics;
    private final Map<String, Double> recentBytes = new HashMap<>();
    private final Set<String> named = new HashSet<>();
    private final Map<IspPair, AtomicLong> counters = new HashMap<>();

    IspSeries(Metrics metrics) {
        this.metrics = metrics;
    }

    synchronized void add(Map<IspPair, Long> reported) {
        recentBytes.replaceAll((_, bytes) -> KEPT * bytes);
        recentBytes.values().removeIf(bytes -> bytes < 1);
        reported.forEach((pair, bytes) -> {
            recentBytes.merge(pair.from(), (double) bytes, Double::sum);
            recentBytes.merge(pair.to(), (double) bytes, Double::sum);
        });
        for (IspPair pair : reported.keySet()) {
            consider(pair.from());
            consider(pair.to());
        }
        reported.forEach((pair, bytes) -> counters.computeIfAbsent(
                        new IspPair(label(pair.from()), label(pair.to())), this::register)
                .addAndGet(bytes));
    }

    private void consider(String isp) {
        if (named.contains(isp) || isp.equals(IspPair.OTHERS)) {
            return;
        }
        if (named.size() == MOST_NAMED) {
            String least = Collections.min(named, Comparator.comparingDouble(this::recent));
            if (recent(isp) <= OUSTING_TIMES * recent(least)) {
                return;
            }
            forget(least);
        }
        named.add(isp);
    }

    private void forget(String isp) {
        named.remove(isp);
        for (IspPair pair : Set.copyOf(counters.keySet())) {
            if (pair.from().equals(isp) || pair.to().equals(isp)) {
                counters.remove(pair);
                metrics.forget(labels(pair));
            }
        }
    }

    private double recent(String isp) {
        return recentBytes.getOrDefault(isp, 0.0);
    }

    private String label(String isp) {
        return named.contains(isp) ? isp : IspPair.OTHERS;
    }

    private AtomicLong register(IspPair pair) {
        AtomicLong counter = new AtomicLong();
        metrics.counter(
                BYTES,
                "Bytes that boxes of one ISP have sent to homes of the same or another.",
                counter::doubleValue,
                labels(pair));
        return counter;
    }

    private static String[] labels(IspPair pair) {
        return new String[] {"from", pair.from(), "to", pair.to()};
    }
}
