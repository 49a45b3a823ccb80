package hearthcast.server.viewing;

import hearthcast.server.viewing.Cohort.Kind;
import hearthcast.server.viewing.ViewWindow.Answer;
import hearthcast.server.viewing.ViewWindow.Count;
import hearthcast.server.viewing.ViewWindow.Nominee;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the worst and the busiest cohorts of each kind in the whole fleet. A small title has a viewer or none at each scheduler, so
 * no scheduler can tell. They only nominate, and in the next round all of them count the nominees.
 */
final class Ranking {
    /** Of each kind, so many of the worst are shown, and as many of the busiest. */
    static final int MOST_SHOWN = 10;

    /** Of each kind, for trouble and again for audience. */
    private static final int MOST_COUNTED = 24;

    /** One liar has an address or two. */
    private static final int MANY_NETWORKS = 3;

    /** A fleet's own trouble is taken for chance, within these bounds. */
    private static final double LEAST_USUAL = 0.001;

    private static final double MOST_USUAL = Votes.NOTABLE_TROUBLE / 2;

    private record Merged(Cohort cohort, double viewers, Votes votes) {}

    private Set<Cohort> wanted = Set.of(Cohort.ALL);

    /** What to ask schedulers for. */
    Set<Cohort> wanted() {
        return wanted;
    }

    /** Takes their answers to that. */
    List<ViewRow> onAnswers(Collection<Answer> answers) {
        Map<Cohort, List<Count>> counts = answers.stream()
                .flatMap(answer -> answer.counts().stream())
                .collect(Collectors.groupingBy(Count::cohort));
        Merged all = merge(Cohort.ALL, counts.computeIfAbsent(Cohort.ALL, _ -> List.of()));
        List<ViewRow> rows = new ArrayList<>();
        counts.entrySet().stream()
                .map(cohort -> merge(cohort.getKey(), cohort.getValue()))
                .collect(Collectors.groupingBy(merged -> merged.cohort.kind()))
                .values()
                .forEach(kind -> rows.addAll(rank(kind, all.votes)));
        Set<Cohort> next = nominated(answers);
        rows.forEach(row -> next.add(row.cohort()));
        wanted = next;
        rows.sort(ViewRow.ORDER);
        return rows;
    }

    private static Merged merge(Cohort cohort, List<Count> counts) {
        Map<Long, Votes> apart = new HashMap<>();
        counts.forEach(count -> count.worst().forEach((network, votes) -> apart.merge(network, votes, Votes::plus)));
        return new Merged(
                cohort,
                counts.stream().mapToDouble(Count::viewers).sum(),
                Stream.concat(
                                counts.stream().map(Count::others),
                                apart.values().stream().map(Votes::asOne))
                        .reduce(Votes.none(), Votes::plus));
    }

    private static List<ViewRow> rank(List<Merged> kind, Votes all) {
        double usual = Math.max(LEAST_USUAL, all.meanTrouble());
        List<Merged> ranked = kind.stream()
                .sorted(Comparator.<Merged, Boolean>comparing(one -> isAlarm(one.votes, all))
                        .thenComparingDouble(one -> one.votes.surprise(usual))
                        .thenComparingDouble(one -> one.votes.meanTrouble())
                        .thenComparingDouble(Merged::viewers)
                        .reversed())
                .toList();
        Set<Merged> busiest = top(kind, Merged::viewers, MOST_SHOWN).collect(Collectors.toSet());
        List<ViewRow> rows = new ArrayList<>();
        for (Merged one : ranked) {
            if (rows.size() < MOST_SHOWN || busiest.contains(one)) {
                rows.add(row(one, rows.size() + 1, isAlarm(one.votes, all)));
            }
        }
        return rows;
    }

    /** Among many cohorts some look bad by chance. There are no more of them than networks, so the bar rises with those. */
    private static boolean isAlarm(Votes votes, Votes all) {
        double bar = Math.log(all.networks());
        return votes.troubled() >= MANY_NETWORKS
                && votes.meanTrouble() >= Votes.NOTABLE_TROUBLE
                && (votes.surprise(Math.clamp(all.meanTrouble(), LEAST_USUAL, MOST_USUAL)) >= bar
                        || unanimity(votes, all) >= 2 * bar);
    }

    /**
     * Minus the logarithm of the chance that every one of its networks is in trouble, if they are as the others. A few networks' mild
     * trouble surprises no other way. It is a second try at each cohort, and so has a higher bar.
     */
    private static double unanimity(Votes votes, Votes all) {
        double others = all.networks() - votes.networks();
        return votes.troubled() < votes.networks() || others < 1
                ? 0
                : votes.networks() * Math.log(others / Math.max(1, all.troubled() - votes.troubled()));
    }

    private static ViewRow row(Merged one, int rank, boolean isAlarm) {
        Map<String, Double> figures = new HashMap<>(Map.of(
                ViewRow.VIEWERS,
                one.viewers,
                ViewRow.NETWORKS,
                one.votes.networks(),
                ViewRow.TROUBLED_NETWORKS,
                one.votes.troubled(),
                ViewRow.TROUBLE,
                one.votes.meanTrouble(),
                ViewRow.RANK,
                (double) rank,
                ViewRow.ALARM,
                isAlarm ? 1.0 : 0.0));
        Stream.of(ViewFigure.values()).forEach(figure -> figures.put(figure.label(), one.votes.mean(figure)));
        figures.values().removeIf(value -> !Double.isFinite(value));
        return new ViewRow(one.cohort, figures);
    }

    private static Set<Cohort> nominated(Collection<Answer> answers) {
        Map<Cohort, Nominee> summed = new HashMap<>();
        for (Answer answer : answers) {
            answer.nominees()
                    .forEach(nominee -> summed.merge(
                            nominee.cohort(),
                            nominee,
                            (a, b) -> new Nominee(a.cohort(), a.viewers() + b.viewers(), a.trouble() + b.trouble())));
        }
        Map<Kind, List<Nominee>> byKind = summed.values().stream()
                .collect(Collectors.groupingBy(nominee -> nominee.cohort().kind()));
        Set<Cohort> cohorts = new HashSet<>();
        for (List<Nominee> kind : byKind.values()) {
            Stream.concat(top(kind, Nominee::trouble, MOST_COUNTED), top(kind, Nominee::viewers, MOST_COUNTED))
                    .forEach(nominee -> cohorts.add(nominee.cohort()));
        }
        return cohorts;
    }

    /** Those that score highest, and above zero. */
    static <T> Stream<T> top(List<T> all, ToDoubleFunction<T> score, int most) {
        return all.stream()
                .map(one -> Map.entry(one, score.applyAsDouble(one)))
                .filter(scored -> scored.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(most)
                .map(Map.Entry::getKey);
    }
}
