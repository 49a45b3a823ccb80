package hearthcast.app.cli;

import hearthcast.client.directory.Listing;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewTally;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.viewing.Cohort;
import hearthcast.server.viewing.Cohort.Kind;
import hearthcast.server.viewing.Diary;
import hearthcast.server.viewing.ViewComplaint;
import hearthcast.server.viewing.ViewFigure;
import hearthcast.server.viewing.ViewRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Words for what viewers get. A name ends its line, since it may have any length. */
final class ViewingSummary {
    private static final String FIGURES = "%8s %8s %11s %11s %8s %10s";
    private static final String HEADS =
            FIGURES.formatted("STALLED", "REFUSED", "DOWNGRADED", "RUNG", "START", "SHORTFALL");

    private ViewingSummary() {}

    /** All viewers, and the worst cohort of each kind. Nothing while nobody is known to watch. */
    static List<String> ofFleet(List<ViewRow> rows) {
        if (rows.stream().noneMatch(row -> row.networks() > 0)) {
            return List.of();
        }
        List<String> lines = new ArrayList<>(List.of(
                "\nViewing in the last 25 s, and the worst of each kind:", "%11s %s".formatted("VIEWERS", HEADS)));
        ViewRow.worstOfEachKind(rows)
                .forEach(row -> lines.add("%,11.0f %s  %s"
                        .formatted(
                                row.viewers(), figures(row::get), row.cohort().words())));
        ViewComplaint.among(rows).forEach(complaint -> lines.add("  " + complaint.sentence() + "."));
        if (rows.stream().anyMatch(row -> row.troubledNetworks() > 0)) {
            lines.add("  `hearthcast explain --homes` lists the homes that fare worst.");
        }
        return lines;
    }

    /** Nothing unless the title is among the worst or the busiest. */
    static List<String> ofTitle(String name, List<ViewRow> rows) {
        return row(rows, Kind.TITLE, name).stream()
                .flatMap(row -> Stream.of(
                        row.isInTrouble() ? row.sentence() + "." : "Its viewers are playing.",
                        "%11s %s".formatted("VIEWERS", HEADS),
                        "%,11.0f %s".formatted(row.viewers(), figures(row::get))))
                .toList();
    }

    static List<String> ofHomes(List<Diary> worst, Listing listing) {
        List<String> lines = new ArrayList<>(List.of("  %19s %s %7s  ISP; TITLE".formatted("BOX", HEADS, "TOLD")));
        worst.forEach(diary -> lines.add("  %19d %s %5d s  %s; %s"
                .formatted(
                        diary.home(),
                        figures(figure -> Diary.figure(figure, diary.latest())),
                        diary.ageMs() / 1_000,
                        diary.isp(),
                        title(diary.latest().getFirst(), listing))));
        return lines;
    }

    static List<String> ofHome(Diary diary, List<ViewRow> rows, Listing listing) {
        List<String> lines = new ArrayList<>(List.of(
                "Its viewing, as it told %d s ago. It runs %s, at ISP %s."
                        .formatted(diary.ageMs() / 1_000, diary.release(), diary.isp()),
                "  " + verdict(diary, rows, listing),
                "  %-11s %8s %7s %s  TITLE".formatted("MINUTE", "WATCHED", "STALLS", HEADS)));
        for (int ago = diary.minutes().size() - 1; ago >= 0; ago--) {
            Stint minute = diary.minutes().get(ago);
            if (!minute.isEmpty()) {
                lines.add("  %-11s %6d s %7d %s  %s"
                        .formatted(
                                ago == 0 ? "latest" : ago + " before",
                                minute.get(ViewTally.WATCHED_MS) / 1_000,
                                minute.get(ViewTally.STALLS),
                                figures(figure -> Diary.figure(figure, List.of(minute))),
                                title(minute, listing)));
            }
        }
        return lines;
    }

    private static String verdict(Diary diary, List<ViewRow> rows, Listing listing) {
        if (!diary.isInTrouble()) {
            return Diary.figure(ViewFigure.DOWNGRADED_RATIO, diary.latest()) > 0.5
                    ? "Its players were playing, mostly below the top rung."
                    : "Its players were playing.";
        }
        List<Cohort> own = List.of(
                Cohort.ALL,
                new Cohort(
                        Kind.REGION,
                        listing.settings()
                                .spec()
                                .regions()
                                .get(HomeId.region(diary.home()))
                                .name()),
                new Cohort(Kind.ISP, diary.isp()),
                new Cohort(Kind.RELEASE, diary.release()),
                new Cohort(Kind.TITLE, title(diary.latest().getFirst(), listing)));
        List<ViewRow> singled = ViewComplaint.singled(rows);
        // Its own network is one of those in trouble, so it takes another.
        Optional<ViewRow> shared = (singled.isEmpty() ? row(rows, Kind.ALL, "").stream() : singled.stream())
                .filter(row -> own.contains(row.cohort()) && row.isInTrouble() && row.troubledNetworks() > 1)
                .findFirst();
        boolean isOnlyShort = Diary.figure(ViewFigure.STALLED_RATIO, diary.latest()) == 0
                && !(Diary.figure(ViewFigure.REFUSED_RATIO, diary.latest()) > 0);
        return (isOnlyShort ? "Its players were using up their buffers. " : "Its players were stalled or refused. ")
                + shared.map(row -> "It is not alone: " + row.sentence() + ".")
                        .orElse(
                                rows.stream().anyMatch(row -> row.networks() > row.troubledNetworks())
                                        ? "Neither its ISP nor its title stands out now, so look at its own line and devices."
                                        : "No home on another network is known to be playing now.");
    }

    private static Optional<ViewRow> row(List<ViewRow> rows, Kind kind, String name) {
        return rows.stream()
                .filter(row -> row.cohort().equals(new Cohort(kind, name)))
                .findFirst();
    }

    private static String title(Stint minute, Listing listing) {
        Title title = listing.catalog().title(minute.title());
        return title == null ? "(gone)" : title.name();
    }

    private static String figures(ToDoubleFunction<ViewFigure> of) {
        return FIGURES.formatted(
                shown("%.1f%%", 100 * of.applyAsDouble(ViewFigure.STALLED_RATIO)),
                shown("%.1f%%", 100 * of.applyAsDouble(ViewFigure.REFUSED_RATIO)),
                shown("%.1f%%", 100 * of.applyAsDouble(ViewFigure.DOWNGRADED_RATIO)),
                shown("%,.0f kbps", of.applyAsDouble(ViewFigure.RUNG_BYTES_PER_SECOND) / 125),
                shown("%.1f s", of.applyAsDouble(ViewFigure.START_SECONDS)),
                shown("%.1f%%", 100 * of.applyAsDouble(ViewFigure.SHORTFALL_RATIO)));
    }

    private static String shown(String format, double value) {
        return Double.isNaN(value) ? "-" : String.format(format, value);
    }
}
