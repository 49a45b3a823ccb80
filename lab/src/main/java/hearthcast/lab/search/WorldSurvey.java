package hearthcast.lab.search;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.csv.CsvMapper;
import tools.jackson.dataformat.csv.CsvReadFeature;

/** Many worlds' outcomes, held against the marks. */
public record WorldSurvey(List<WorldOutcome> outcomes) {
    private static final int CLOSE = 20;
    private static final int FAR = 1_000;
    private static final int FEW_DOWNGRADES = 500;
    private static final double CLOSE_SHARE = 0.95;
    private static final double FAR_SHARE = 1;
    private static final double FEW_DOWNGRADES_SHARE = 0.95;
    private static final int WORST_SHOWN = 5;

    private static final List<String> COLUMNS = List.of(
            "seed",
            "lowest_headroom",
            "top_headroom",
            "bound_refused_per_100k",
            "refused_per_100k",
            "downgraded_per_100k",
            "rival_refused_per_100k",
            "problem");

    /** Of the worlds that a mark is about, {@code passed} did well enough, and {@code share} had to. */
    public record Mark(String text, long passed, long worlds, double share) {
        public boolean isMet() {
            return (double) passed >= share * (double) worlds;
        }
    }

    /** Joins the {@link #csv} files of sweeps over different seeds. */
    public static WorldSurvey merge(List<Path> files) {
        Map<Long, WorldOutcome> bySeed = new TreeMap<>();
        for (Path file : files) {
            for (WorldOutcome outcome : read(file)) {
                if (bySeed.put(outcome.seed(), outcome) != null) {
                    throw new BadInput(file + ": world " + outcome.seed() + " would be counted twice");
                }
            }
        }
        return new WorldSurvey(List.copyOf(bySeed.values()));
    }

    private static List<WorldOutcome> read(Path file) {
        try {
            List<String[]> rows = CsvMapper.shared()
                    .readerFor(String[].class)
                    .with(CsvReadFeature.WRAP_AS_ARRAY)
                    .<String[]>readValues(Files.readString(file))
                    .readAll();
            if (rows.size() < 2
                    || !List.of(rows.getFirst()).equals(COLUMNS)
                    || rows.stream().anyMatch(row -> row.length != COLUMNS.size())) {
                throw new BadInput(file + ": not a whole table of worlds");
            }
            return rows.stream()
                    .skip(1)
                    .map(row -> new WorldOutcome(
                            Long.parseLong(row[0]),
                            new Bound(figure(row[1]), figure(row[2]), figure(row[3])),
                            figure(row[4]),
                            figure(row[5]),
                            figure(row[6]),
                            row[7]))
                    .toList();
        } catch (IOException | JacksonException | NumberFormatException e) {
            throw new BadInput(file + ": cannot be read as a table of worlds", e);
        }
    }

    public List<Mark> marks() {
        Predicate<WorldOutcome> judged = WorldOutcome::lowestFits;
        return List.of(
                mark("fit the lowest rung twice over; the rest are left out", _ -> true, judged, 0.5),
                mark(
                        "kept every promise, and neither threw nor ran away",
                        judged,
                        each -> each.problem().isEmpty(),
                        1),
                mark(
                        "refused at most " + CLOSE + " above the bound",
                        judged,
                        each -> each.refusedAboveBound() <= CLOSE,
                        CLOSE_SHARE),
                mark(
                        "refused at most " + FAR + " above the bound",
                        judged,
                        each -> each.refusedAboveBound() <= FAR,
                        FAR_SHARE),
                mark(
                        "refused at most " + CLOSE + " more than the better rival",
                        each -> !Double.isNaN(each.rivalRefused()),
                        each -> each.refused() <= each.rivalRefused() + CLOSE,
                        1),
                mark(
                        "that fit the top rung twice over downgraded at most " + FEW_DOWNGRADES,
                        WorldOutcome::topFits,
                        each -> each.downgraded() <= FEW_DOWNGRADES,
                        FEW_DOWNGRADES_SHARE));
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
        lines.add("most refused above the bound: " + worst(WorldOutcome::lowestFits, WorldOutcome::refusedAboveBound));
        lines.add("most downgraded where the top rung fits: " + worst(WorldOutcome::topFits, WorldOutcome::downgraded));
        return String.join("\n", lines);
    }

    /** One row for each world. A figure that was not measured is empty. */
    public String csv() {
        List<List<?>> rows = new ArrayList<>();
        rows.add(COLUMNS);
        for (WorldOutcome each : outcomes) {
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

    private Mark mark(String text, Predicate<WorldOutcome> about, Predicate<WorldOutcome> passes, double share) {
        return new Mark(
                text,
                outcomes.stream().filter(about.and(passes)).count(),
                outcomes.stream().filter(about).count(),
                share);
    }

    private String worst(Predicate<WorldOutcome> about, ToDoubleFunction<WorldOutcome> figure) {
        String worlds = outcomes.stream()
                .filter(about.and(each -> figure.applyAsDouble(each) > 0))
                .sorted(Comparator.comparingDouble(figure).reversed())
                .limit(WORST_SHOWN)
                .map(each -> String.format(Locale.ROOT, "world %d (%.0f)", each.seed(), figure.applyAsDouble(each)))
                .collect(Collectors.joining(", "));
        return worlds.isEmpty() ? "none" : worlds;
    }

    /** Unrounded, so that a merged sweep is judged exactly as a whole one. */
    private static String cell(double figure) {
        return Double.isNaN(figure) ? "" : Double.toString(figure);
    }

    private static double figure(String cell) {
        return cell.isEmpty() ? Double.NaN : Double.parseDouble(cell);
    }
}
