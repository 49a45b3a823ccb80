package hearthcast.server.dashboard;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.directory.Played.Tally;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One process's latest answers, from which its rates come. A restart, which zeroes its counters, forgets all but totals. */
final class Readings {
    /** A viewer fetches one segment every few seconds, so a shorter window shows only that rhythm. */
    static final long WINDOW_NS = 10_000_000_000L;

    /** A player with a full buffer, or near a title's end, asks for nothing for longer; and so long may a refusal take. */
    static final long SLOW_WINDOW_NS = 30_000_000_000L;

    private record Reading(long atNs, double startedS, Map<String, Double> values, Set<String> slowRates) {}

    private final List<Figure> figures;
    private final Deque<Reading> recent = new ArrayDeque<>();

    /** The most that each total is known to have reached, by when the process started. */
    private final Map<Double, Map<String, Double>> totalsByStart = new HashMap<>();

    Readings(List<Figure> figures) {
        this.figures = figures;
    }

    /**
     * Takes an answer, and combines the process's figures into each of {@code totals}. Rates need a second answer.
     *
     * @param cappedForNs for how long the cap has been no higher than it is now
     */
    void add(long atNs, long cappedForNs, ServerStatus status, List<Map<String, Double>> totals) {
        Reading now = new Reading(atNs, status.sum("start_time_seconds"), new HashMap<>(), new HashSet<>());
        recent.removeIf(old -> old.startedS != now.startedS);
        while (recent.size() > 1 && atNs - recent.getFirst().atNs > SLOW_WINDOW_NS) {
            recent.removeFirst();
        }
        Reading longAgo = recent.peekFirst();
        Reading lately = firstWithin(WINDOW_NS, atNs).orElse(recent.peekLast());
        Reading capped = lately == null || atNs - lately.atNs <= cappedForNs
                ? lately
                : firstWithin(cappedForNs, atNs).orElse(null);
        recent.addLast(now);
        for (Figure figure : figures) {
            Map<String, Double> values = new HashMap<>();
            status.samples().stream()
                    .filter(sample -> sample.name().equals(figure.metric()))
                    .forEach(sample -> values.merge(figure.key(sample), sample.value(), figure::combine));
            now.values.putAll(values);
            if (figure.kind() == Figure.Kind.SLOW_RATE) {
                now.slowRates.addAll(values.keySet());
            }
            if (figure.kind() == Figure.Kind.TOTAL) {
                values.forEach((key, value) -> raise(now.startedS, key, value));
                continue;
            } else if (figure.kind().isRate()) {
                Reading then = switch (figure.kind()) {
                    case SLOW_RATE -> longAgo;
                    case CAPPED_RATE -> capped;
                    default -> lately;
                };
                if (then == null) {
                    continue;
                }
                double seconds = (double) (atNs - then.atNs) / 1e9;
                values.replaceAll((key, value) -> Math.max(0, value - then.values.getOrDefault(key, 0.0)) / seconds);
            }
            values.forEach((key, value) -> totals.forEach(total -> total.merge(key, value, figure::combine)));
        }
    }

    /** Takes another scheduler's word of what this one had counted. */
    void addHeard(Sample sample, double startedS) {
        for (Figure figure : figures) {
            if (figure.kind() == Figure.Kind.TOTAL && sample.name().equals(figure.metric() + Tally.HEARD)) {
                raise(startedS, figure.key(sample), sample.value());
            }
        }
    }

    /** The slow rates over the window that ends now, of a process that has fallen silent. Empty if it was so throughout. */
    Map<String, Double> lastRates(long atNs, long windowNs) {
        Map<String, Double> rates = new HashMap<>();
        firstWithin(windowNs, atNs).ifPresent(then -> {
            for (String key : recent.getLast().slowRates) {
                double growth = recent.getLast().values.getOrDefault(key, 0.0) - then.values.getOrDefault(key, 0.0);
                rates.put(key, Math.max(0, growth) * 1e9 / (double) windowNs);
            }
        });
        return rates;
    }

    /** What a process has counted stays true whether or not it still answers. */
    void addTotalsTo(Map<String, Double> figures) {
        for (Map<String, Double> totals : totalsByStart.values()) {
            totals.forEach((key, value) -> figures.merge(key, value, Double::sum));
        }
    }

    boolean hasTotals() {
        return !totalsByStart.isEmpty();
    }

    private Optional<Reading> firstWithin(long windowNs, long atNs) {
        return recent.stream().filter(old -> atNs - old.atNs <= windowNs).findFirst();
    }

    private void raise(double startedS, String key, double value) {
        totalsByStart.computeIfAbsent(startedS, _ -> new HashMap<>()).merge(key, value, Math::max);
    }
}
