package hearthcast.server.viewing;

import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewTally;
import hearthcast.server.viewing.Cohort.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The samples that one scheduler has had in the last few seconds. It knows networks, and no homes. Thread-safe. */
final class ViewWindow {
    /** With a sample's own span, and a round each of control, the dashboard and its page, a change shows in full within 30 s. */
    static final int WINDOW_S = 14;

    /** Of each kind, for trouble and again for audience. */
    static final int MOST_NOMINEES = 16;

    /** Any other network is then at most a fifth of this scheduler's votes, and no worse than these. */
    private static final int LISTED_APART = 4;

    /** Eight times what a scheduler of the largest fleet gets. */
    private static final int MOST_PER_SECOND = 4_096;

    /** Enough for a carrier's NAT, and too few for one network to crowd out the rest. */
    private static final int MOST_OF_NETWORK_PER_SECOND = 64;

    private static final ViewTally[] TALLIES = ViewTally.values();

    /** Who watched what. */
    record Source(long network, String region, String isp, String release, String title) {
        private List<Cohort> cohorts() {
            return List.of(
                    Cohort.ALL,
                    new Cohort(Kind.REGION, region),
                    new Cohort(Kind.ISP, isp),
                    new Cohort(Kind.RELEASE, release),
                    new Cohort(Kind.TITLE, title));
        }
    }

    /**
     * All that this scheduler knows of a cohort.
     *
     * @param worst by network, so that one which speaks at every scheduler can still be counted once
     */
    record Count(Cohort cohort, double viewers, Map<Long, Votes> worst, Votes others) {}

    /** A cohort that stands out here, and may or may not in the whole fleet. */
    record Nominee(Cohort cohort, double viewers, double trouble) {}

    record Answer(List<Count> counts, List<Nominee> nominees) {}

    private static final class Second {
        final Map<Source, double[]> amounts = new HashMap<>();
        final Map<Long, Integer> sourcesOfNetwork = new HashMap<>();
    }

    private final NavigableMap<Long, Second> bySecond = new TreeMap<>();

    /** @param weight how many such stints it stands for */
    synchronized void add(Source source, Stint stint, double weight, long nowMs) {
        long nowS = Math.floorDiv(nowMs, 1_000);
        bySecond.headMap(nowS - WINDOW_S).clear();
        Second second = bySecond.computeIfAbsent(nowS, _ -> new Second());
        if (second.amounts.containsKey(source)
                || (second.amounts.size() < MOST_PER_SECOND
                        && second.sourcesOfNetwork.merge(source.network, 1, Integer::sum)
                                <= MOST_OF_NETWORK_PER_SECOND)) {
            double[] amounts = second.amounts.computeIfAbsent(source, _ -> new double[TALLIES.length]);
            for (ViewTally tally : TALLIES) {
                amounts[tally.ordinal()] += weight * stint.get(tally);
            }
        }
    }

    /** Counts the cohorts that are wanted, and nominates others. */
    Answer answer(Set<Cohort> wanted, long nowMs) {
        Map<Cohort, Map<Long, double[]>> byCohort = new HashMap<>();
        for (Map<Source, double[]> second : secondsBefore(Math.floorDiv(nowMs, 1_000))) {
            second.forEach((source, amounts) -> {
                for (Cohort cohort : source.cohorts()) {
                    byCohort.computeIfAbsent(cohort, _ -> new HashMap<>())
                            .merge(source.network, amounts, ViewWindow::sum);
                }
            });
        }
        List<Count> counts = new ArrayList<>();
        Map<Kind, List<Standing>> byKind = new HashMap<>();
        byCohort.forEach((cohort, networks) -> {
            Count count = count(cohort, networks);
            if (wanted.contains(cohort)) {
                counts.add(count);
            }
            byKind.computeIfAbsent(cohort.kind(), _ -> new ArrayList<>())
                    .add(new Standing(count, count.worst.values().stream().reduce(count.others, Votes::plus)));
        });
        return new Answer(counts, nominate(byKind));
    }

    private record Standing(Count count, Votes votes) {}

    private static List<Nominee> nominate(Map<Kind, List<Standing>> byKind) {
        double usual = byKind.getOrDefault(Kind.ALL, List.of()).stream()
                .mapToDouble(all -> all.votes.meanTrouble())
                .sum();
        Set<Nominee> nominees = new HashSet<>();
        for (List<Standing> kind : byKind.values()) {
            Stream.concat(
                            Ranking.top(kind, one -> one.votes.surprise(usual), MOST_NOMINEES),
                            Ranking.top(kind, one -> one.count.viewers, MOST_NOMINEES))
                    .forEach(one -> nominees.add(new Nominee(
                            one.count.cohort,
                            one.count.viewers,
                            Math.max(0, one.votes.trouble() - usual * one.votes.networks()))));
        }
        return List.copyOf(nominees);
    }

    private static Count count(Cohort cohort, Map<Long, double[]> networks) {
        double watchedMs = 0;
        Map<Long, Votes> worst = new HashMap<>();
        Votes others = Votes.none();
        for (Map.Entry<Long, double[]> network : networks.entrySet()) {
            double[] amounts = network.getValue();
            watchedMs += amounts[ViewTally.WATCHED_MS.ordinal()];
            worst.put(network.getKey(), Votes.ofOneNetwork(tally -> amounts[tally.ordinal()]));
            if (worst.size() > LISTED_APART) {
                Map.Entry<Long, Votes> best = Collections.min(
                        worst.entrySet(),
                        Comparator.comparingDouble(one -> one.getValue().trouble()));
                others = others.plus(best.getValue());
                worst.remove(best.getKey());
            }
        }
        return new Count(cohort, watchedMs / (1_000.0 * WINDOW_S), worst, others);
    }

    private synchronized List<Map<Source, double[]>> secondsBefore(long endS) {
        return bySecond.subMap(endS - WINDOW_S, endS).values().stream()
                .map(second -> Map.copyOf(second.amounts))
                .toList();
    }

    private static double[] sum(double[] one, double[] other) {
        double[] sum = one.clone();
        for (int at = 0; at < sum.length; at++) {
            sum[at] += other[at];
        }
        return sum;
    }
}
