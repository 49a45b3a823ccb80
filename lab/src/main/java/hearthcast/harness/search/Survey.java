package hearthcast.harness.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tools.jackson.dataformat.csv.CsvMapper;

/** Many worlds' outcomes, held against the marks. */
public record Survey(List<Outcome> outcomes) {
    private static final int CLOSE = 20;
    private static final int FAR = 1_000;
    private static final int FEW_DOWNGRADES = 500;
    private static final double MOST = 0.95;
    private static final int WORST_SHOWN = 5;

    /** Of the worlds that a mark is about, {@code passed} did well enough, and {@code share} had to. */
    public record Mark(String text, long passed, long worlds, double share) {
        public boolean isMet() {
            return (double) passed >= share * (double) worlds;
        }
    }

    public List<Mark> marks() {
        Predicate<Outcome> judged = Outcome::lowestFits;
        return List.of(
                mark("fit the lowest rung twice over; the rest are left out", _ -> true, judged, 0.5),
                mark("kept every promise", judged, each -> each.problem().isEmpty(), 1),
                mark(
                        "refused at most " + CLOSE + " above the bound",
                        judged,
                        each -> each.refusedAboveBound() <= CLOSE,
                        MOST),
                mark("refused at most " + FAR + " above the bound", judged, each -> each.refusedAboveBound() <= FAR, 1),
                mark(
                        "refused at most " + CLOSE + " more than the better rival",
                        each -> !Double.isNaN(each.rivalRefused()),
                        each -> each.refused() <= each.rivalRefused() + CLOSE,
                        1),
                mark(
                        "that fit the top rung twice over downgraded at most " + FEW_DOWNGRADES,
                        Outcome::topFits,
                        each -> each.downgraded() <= FEW_DOWNGRADES,
                        MOST));
    }

    public String summary() {
        List<String> lines = new ArrayList<>();
        outcomes.stream()
                .filter(each -> !each.problem().isEmpty())
                .forEach(each -> lines.add("world " + each.seed() + ": " + each.problem()));
        marks().stream()
                .filter(mark -> mark.worlds() > 0)
                .forEach(mark -> lines.add(String.format(
                        Locale.ROOT,
                        "%s: %d of %d worlds %s (mark %.0f%%)",
                        mark.isMet() ? "met" : "MISSED",
                        mark.passed(),
                        mark.worlds(),
                        mark.text(),
                        100 * mark.share())));
        lines.add("most refused above the bound: " + worst(Outcome::lowestFits, Outcome::refusedAboveBound));
        lines.add("most downgraded where the top rung fits: " + worst(Outcome::topFits, Outcome::downgraded));
        return String.join("\n", lines);
    }

    /** One row for each world. A figure that was not measured is empty. */
    public String csv() {
        List<List<Object>> rows = new ArrayList<>();
        rows.add(List.of(
                "seed",
                "lowest_headroom",
                "top_headroom",
                "bound_refused_per_100k",
                "refused_per_100k",
                "downgraded_per_100k",
                "rival_refused_per_100k",
                "problem"));
        for (Outcome each : outcomes) {
            Bound bound = each.bound();
            rows.add(List.of(
                    each.seed(),
                    cell(bound.lowestHeadroom()),
                    cell(bound.topHeadroom()),
                    cell(bound.refusedPer100k()),
                    cell(each.refused()),
                    cell(each.downgraded()),
                    cell(each.rivalRefused()),
                    each.problem()));
        }
        return CsvMapper.shared().writeValueAsString(rows);
    }

    private Mark mark(String text, Predicate<Outcome> about, Predicate<Outcome> passes, double share) {
        return new Mark(
                text,
                outcomes.stream().filter(about.and(passes)).count(),
                outcomes.stream().filter(about).count(),
                share);
    }

    private String worst(Predicate<Outcome> about, ToDoubleFunction<Outcome> figure) {
        String worlds = outcomes.stream()
                .filter(about.and(each -> figure.applyAsDouble(each) > 0))
                .sorted(Comparator.comparingDouble(figure).reversed())
                .limit(WORST_SHOWN)
                .map(each -> String.format(Locale.ROOT, "world %d (%.0f)", each.seed(), figure.applyAsDouble(each)))
                .collect(Collectors.joining(", "));
        return worlds.isEmpty() ? "none" : worlds;
    }

    private static String cell(double figure) {
        return Double.isNaN(figure) ? "" : String.format(Locale.ROOT, "%.2f", figure);
    }
}
