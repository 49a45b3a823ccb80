package hearthcast.lab.report;

import hearthcast.lab.record.Measure;
import hearthcast.lab.record.RunFacts;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the charts of a report and works out their points. */
final class Plots {
    private static final int MAX_POINTS = 400;
    private static final int MAX_REGIONS = 8;
    private static final double MBPS_PER_BYTE = 8e-6;

    private final RunFacts run;
    private final Score score;
    private final List<String> regions;
    private final List<Integer> shown;
    private final Plot.Axis time;

    Plots(RunFacts run, Score score, Context context) {
        this.run = run;
        this.score = score;
        this.regions = context.regions();
        int seconds = score.askingSeconds();
        this.time = new Plot.Axis(
                seconds, Math.max(1, Math.ceilDiv(seconds, MAX_POINTS)), run.warmupUs() / 1e6, context.events());
        Comparator<Integer> byName = Comparator.comparing(regions::get);
        this.shown = IntStream.range(0, regions.size())
                .boxed()
                .sorted(Comparator.comparingLong((Integer region) -> -score.sum(region, Score.REFUSED, 0, seconds))
                        .thenComparingLong(region -> -score.sum(region, Score.DOWNGRADED, 0, seconds))
                        .thenComparing(byName))
                .limit(MAX_REGIONS)
                .sorted(byName)
                .toList();
    }

    String html() {
        Plot origin = new Plot("Origin egress against the cap, Mbps", time)
                .line(
                        "origin",
                        points((from, until) -> MBPS_PER_BYTE * all(Score.EGRESS_BYTES, from, until) / (until - from)))
                .limit(run.capMbps());
        Plot bytes = new Plot("Other traffic, % of bytes played", time)
                .line("copies", percentOfPlayed(Measure.COPIED_BYTES))
                .line("waste", percentOfPlayed(Measure.WASTED_BYTES))
                .line("across regions", percentOfPlayed(Measure.CROSS_REGION_BYTES));
        String note = regions.size() > MAX_REGIONS
                ? "<p>Lines are for the " + MAX_REGIONS + " regions that fared worst; series.csv has all.</p>"
                : "";
        return note
                + Stream.of(
                                perRequest("Refused per 100,000", Score.REFUSED, 1e5),
                                perRequest("Downgraded per 100,000", Score.DOWNGRADED, 1e5),
                                perRequest("Mean bit rate, kbps", Score.KBPS, 1),
                                origin,
                                perSecond("Requests a second", Score.REQUESTS),
                                perSecond("Boxes online", Score.column(Measure.BOXES_ONLINE)),
                                perRequest("Asks per request", Score.column(Measure.ASKS), 1),
                                bytes)
                        .map(Plot::html)
                        .collect(Collectors.joining("", "<div class=\"plots\">", "</div>"));
    }

    private Plot perRequest(String title, int column, double scale) {
        Plot plot = new Plot(title, time);
        for (int region : shown) {
            plot.line(
                    regions.get(region),
                    points((from, until) ->
                            scale * one(region, column, from, until) / one(region, Score.REQUESTS, from, until)));
        }
        return plot;
    }

    private Plot perSecond(String title, int column) {
        Plot plot = new Plot(title, time);
        for (int region : shown) {
            plot.line(regions.get(region), points((from, until) -> one(region, column, from, until) / (until - from)));
        }
        return plot;
    }

    private double[] percentOfPlayed(Measure measure) {
        int played = Score.column(Measure.PLAYED_BYTES);
        return points((from, until) -> 100 * all(Score.column(measure), from, until) / all(played, from, until));
    }

    private double one(int region, int column, int fromS, int untilS) {
        return (double) score.sum(region, column, fromS, untilS);
    }

    private double all(int column, int fromS, int untilS) {
        return (double) score.sum(column, fromS, untilS);
    }

    private double[] points(Window window) {
        return IntStream.iterate(0, from -> from < time.seconds(), from -> from + time.stepS())
                .mapToDouble(from -> window.value(from, Math.min(from + time.stepS(), time.seconds())))
                .toArray();
    }

    @FunctionalInterface
    private interface Window {
        double value(int fromS, int untilS);
    }
}
