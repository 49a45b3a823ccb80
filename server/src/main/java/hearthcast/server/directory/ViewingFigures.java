package hearthcast.server.directory;

import hearthcast.client.admin.Metrics;
import hearthcast.client.viewing.RecentViewing;
import hearthcast.client.viewing.ViewTally;
import hearthcast.core.catalog.Title;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds up the samples of viewing that a scheduler's homes report, and keeps nothing of a home beyond a few seconds. Thread-safe. */
public final class ViewingFigures {
    /** A title that fewer homes have lately reported is not named, since its figures would be those of a household. */
    static final int LEAST_HOMES = 5;

    static final int MOST_TITLES = 20;

    /** With {@link RecentViewing#SPAN_MS} and the dashboard's polls, a change shows in full within 30 s. */
    static final int WINDOW_S = 16;

    private static final class Sum {
        final double[] amounts = new double[ViewTally.values().length];

        /** No more than it takes to name the title. */
        final Set<Long> homes = new HashSet<>();

        void add(Sum other) {
            for (int at = 0; at < amounts.length; at++) {
                amounts[at] += other.amounts[at];
            }
            for (long home : other.homes) {
                if (homes.size() < LEAST_HOMES) {
                    homes.add(home);
                }
            }
        }

        double of(ViewTally tally) {
            return amounts[tally.ordinal()];
        }
    }

    private final IntFunction<@Nullable Title> catalog;
    private final LongSupplier clockMs;
    private final Sum total = new Sum();
    private final NavigableMap<Long, Map<String, Sum>> bySecond = new TreeMap<>();
    private Map<String, Sum> window = Map.of();
    private long windowEndS = Long.MIN_VALUE;

    ViewingFigures(IntFunction<@Nullable Title> catalog, LongSupplier clockMs) {
        this.catalog = catalog;
        this.clockMs = clockMs;
    }

    /** The name of a gauge, whose label {@code title} is empty for all titles together. */
    public static String rateOf(ViewTally tally) {
        return "viewing_" + tally.label() + "_per_second";
    }

    void reportTo(Metrics metrics) {
        for (ViewTally tally : ViewTally.values()) {
            metrics.counter("viewing_" + tally.label(), tally.help(), () -> total(tally));
            metrics.gauges(rateOf(tally), "Lately, by title, or for all. " + tally.help(), "title", () -> rates(tally));
        }
    }

    synchronized void add(long home, RecentViewing.Sample sample) {
        long nowS = Math.floorDiv(clockMs.getAsLong(), 1000);
        bySecond.headMap(nowS - WINDOW_S).clear();
        double weight =
                (double) Math.clamp(sample.intervalMs(), RecentViewing.SPAN_MS, RecentViewing.LONGEST_INTERVAL_MS)
                        / RecentViewing.SPAN_MS;
        sample.titles().forEach((id, amounts) -> {
            Title title = catalog.apply(id);
            if (title != null && amounts != null && sample.titles().size() <= RecentViewing.MOST_TITLES) {
                Sum own = new Sum();
                own.homes.add(home);
                for (ViewTally tally : ViewTally.values()) {
                    long amount = Objects.requireNonNullElse(amounts.get(tally.label()), 0L);
                    own.amounts[tally.ordinal()] =
                            (double) Math.clamp(amount, 0, tally.most()) * tally.scale() * weight;
                }
                total.add(own);
                total.homes.clear();
                bySecond.computeIfAbsent(nowS, _ -> new HashMap<>())
                        .computeIfAbsent(title.name(), _ -> new Sum())
                        .add(own);
            }
        });
    }

    private synchronized double total(ViewTally tally) {
        return total.of(tally);
    }

    synchronized Map<String, Double> rates(ViewTally tally) {
        long nowS = Math.floorDiv(clockMs.getAsLong(), 1000);
        if (nowS != windowEndS) {
            windowEndS = nowS;
            window = before(nowS);
        }
        Map<String, Double> rates = new HashMap<>();
        window.forEach((title, sum) -> rates.put(title, sum.of(tally) / WINDOW_S));
        return rates;
    }

    private Map<String, Sum> before(long endS) {
        Map<String, Sum> titles = new HashMap<>();
        Sum all = new Sum();
        for (Map<String, Sum> second : bySecond.subMap(endS - WINDOW_S, endS).values()) {
            second.forEach((title, sum) -> {
                titles.computeIfAbsent(title, _ -> new Sum()).add(sum);
                all.add(sum);
            });
        }
        Map<String, Sum> shown = new HashMap<>(Map.of("", all));
        titles.entrySet().stream()
                .filter(title -> title.getValue().homes.size() >= LEAST_HOMES)
                .sorted(Comparator.comparingDouble(title -> -title.getValue().of(ViewTally.WATCHED_SECONDS)))
                .limit(MOST_TITLES)
                .forEach(title -> shown.put(title.getKey(), title.getValue()));
        return shown;
    }
}
