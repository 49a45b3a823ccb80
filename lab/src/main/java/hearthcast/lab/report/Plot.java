package hearthcast.lab.report;

import static hearthcast.lab.report.ReportPage.escape;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * One chart of values over time, as inline SVG that needs no script. Heights are pixels and widths percentages, so that a
 * narrow screen squeezes the lines and not the labels.
 */
final class Plot {
    private static final int HEIGHT = 210;
    private static final int TOP = 18;
    private static final int BOTTOM = HEIGHT - 24;
    private static final int COLOURS = 8;

    private final String title;
    private final Axis time;
    private final List<Line> lines = new ArrayList<>();
    private double limit;

    /** What all of a page's charts share. Each point of a line covers {@code stepS} seconds. */
    record Axis(int seconds, int stepS, double warmupS, List<Context.Event> events) {}

    /** A point is NaN where there is nothing to show. */
    private record Line(String name, double[] points) {}

    Plot(String title, Axis time) {
        this.title = title;
        this.time = time;
    }

    Plot line(String name, double[] points) {
        lines.add(new Line(name, points));
        return this;
    }

    /** Draws a dashed rule at this value. */
    Plot limit(double value) {
        limit = value;
        return this;
    }

    String html() {
        double most = lines.stream()
                .flatMapToDouble(line -> Arrays.stream(line.points()))
                .filter(Double::isFinite)
                .reduce(limit, Math::max);
        double step = roundStep((most > 0 ? most : 4) / 4);
        int steps = most > 0 ? (int) Math.ceil(most * 1.02 / step) : 4;
        StringBuilder out = new StringBuilder("<figure><figcaption><b>" + escape(title) + "</b>");
        for (int i = 0; i < lines.size() && lines.size() > 1; i++) {
            out.append(format(
                    "<span class=\"key c%d\">%s</span>",
                    i % COLOURS, escape(lines.get(i).name())));
        }
        out.append(format("</figcaption><svg height=\"%d\" role=\"img\" aria-label=\"%s\">", HEIGHT, escape(title)));
        drawSpans(out);
        drawGrid(out, step, steps);
        out.append(format("<svg viewBox=\"0 0 100 %d\" preserveAspectRatio=\"none\">", HEIGHT));
        for (int i = 0; i < lines.size(); i++) {
            out.append(format("<path class=\"c%d\" d=\"%s\"/>", i % COLOURS, path(lines.get(i), step * steps)));
        }
        out.append("</svg>");
        if (limit > 0) {
            out.append(rule("limit", y(limit, step * steps)));
        }
        return out.append("</svg></figure>\n").toString();
    }

    private void drawSpans(StringBuilder out) {
        out.append(span("warmup", 0, time.warmupS(), "warm-up, not scored"));
        for (int i = 0; i < time.events().size(); i++) {
            Context.Event event = time.events().get(i);
            out.append(span("event", event.fromUs() / 1e6, event.untilUs() / 1e6, event.label()));
            out.append(format(
                    "<text class=\"mark\" x=\"%.2f%%\" y=\"%d\">%d</text>", x(event.fromUs() / 1e6), TOP - 5, i + 1));
        }
    }

    private String span(String style, double fromS, double untilS, String label) {
        return format(
                "<rect class=\"%s\" x=\"%.2f%%\" y=\"%d\" width=\"%.2f%%\" height=\"%d\"><title>%s</title></rect>",
                style, x(fromS), TOP, Math.max(0.3, x(untilS) - x(fromS)), BOTTOM - TOP, escape(label));
    }

    private void drawGrid(StringBuilder out, double step, int steps) {
        for (int i = 0; i <= steps; i++) {
            double y = y(i, steps);
            out.append(rule("grid", y));
            out.append(format("<text x=\"-6\" y=\"%.1f\" text-anchor=\"end\">%s</text>", y + 4, tick(i * step)));
        }
        int stepS = (int) Math.max(1, roundStep(time.seconds() / 4.5));
        for (int second = 0; second <= time.seconds(); second += stepS) {
            out.append(format(
                    "<text x=\"%.2f%%\" y=\"%d\" text-anchor=\"middle\">%d s</text>", x(second), HEIGHT - 6, second));
        }
    }

    private static String rule(String style, double y) {
        return format("<line class=\"%s\" x2=\"100%%\" y1=\"%.1f\" y2=\"%.1f\"/>", style, y, y);
    }

    private String path(Line line, double top) {
        StringBuilder path = new StringBuilder();
        boolean drawing = false;
        for (int i = 0; i < line.points().length; i++) {
            double value = line.points()[i];
            if (Double.isFinite(value)) {
                path.append(format("%s%.2f %.1f", drawing ? "L" : "M", x((i + 0.5) * time.stepS()), y(value, top)));
            }
            drawing = Double.isFinite(value);
        }
        return path.toString();
    }

    private double x(double second) {
        return 100 * Math.clamp(second / Math.max(1, time.seconds()), 0, 1);
    }

    private static double y(double value, double top) {
        return BOTTOM - (BOTTOM - TOP) * value / top;
    }

    /** The next of 1, 2 and 5 times a power of ten. */
    private static double roundStep(double rough) {
        double power = Math.pow(10, Math.floor(Math.log10(rough)));
        double leading = rough / power;
        return power * (leading <= 1 ? 1 : leading <= 2 ? 2 : leading <= 5 ? 5 : 10);
    }

    private static String tick(double value) {
        if (value >= 1e6) {
            return tick(value / 1e6) + "M";
        }
        return value >= 1e4
                ? tick(value / 1e3) + "k"
                : new BigDecimal(value, new MathContext(4)).stripTrailingZeros().toPlainString();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
