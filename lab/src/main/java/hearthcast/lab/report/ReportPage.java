package hearthcast.lab.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** {@code report.html}: one file with no scripts and nothing to fetch. */
final class ReportPage {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{\\{(\\w+)}}");

    private final JsonNode json;

    private ReportPage(JsonNode json) {
        this.json = json;
    }

    static String of(RunFacts run, JsonNode json, Score score, Context context) {
        ReportPage page = new ReportPage(json);
        String about = "%s, policy %s, seed %d%s"
                .formatted(
                        run.mode(),
                        run.policy(),
                        run.seed(),
                        run.shrink() > 1 ? ", bytes shrunk " + run.shrink() + " times" : "");
        Map<String, String> parts = Map.of(
                "scenario", escape(run.scenario()),
                "about", escape(about),
                "promises", page.promises(run),
                "scope", page.scope(),
                "problems", page.violations() + list("Not applied", "ul", context.notApplied().stream()),
                "tiles", page.tiles(),
                "plots", new Plots(run, score, context).html(),
                "events",
                        list(
                                "Events, as numbered on the plots",
                                "ol",
                                context.events().stream().map(ReportPage::describe)),
                "tables", page.regions() + page.timings() + page.reasons());
        return PLACEHOLDER
                .matcher(template())
                .replaceAll(found -> Matcher.quoteReplacement(Objects.requireNonNull(parts.get(found.group(1)))));
    }

    static String escape(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;");
    }

    /** About three significant digits, and all of a whole number. */
    static String figure(JsonNode value, double scale) {
        if (!value.isNumber()) {
            return "n/a";
        }
        double scaled = value.asDouble() * scale;
        int decimals = scaled == Math.rint(scaled) ? 0 : Math.clamp(2 - (long) Math.floor(Math.log10(scaled)), 0, 4);
        return String.format(Locale.ROOT, "%,." + decimals + "f", scaled);
    }

    private String promises(RunFacts run) {
        StringBuilder out = new StringBuilder();
        for (Promise promise : Promise.values()) {
            String name = RowKind.word(promise);
            String verdict = !json.path("promises").path(name).asBoolean()
                    ? "broken"
                    : promise.appliesTo(run) ? "kept" : "not applicable";
            out.append("<div class=\"promise %s\"><h3>%s <span>%s</span></h3><p>%s</p></div>"
                    .formatted(verdict.replace(' ', '-'), name, verdict, escape(promise.wording())));
        }
        return out.toString();
    }

    private String scope() {
        JsonNode checked = json.path("checked");
        return "%s The record covers %s requests, %s leases and %s acknowledged receipts."
                .formatted(
                        escape(checked.path("scope").asString()),
                        figure(checked.path("requests"), 1),
                        figure(checked.path("leases"), 1),
                        figure(checked.path("receipts_acked"), 1));
    }

    private String violations() {
        StringBuilder out = new StringBuilder();
        json.path("violations")
                .forEachEntry((promise, found) -> out.append(list(
                        "Violations of " + promise + ": " + figure(found.path("count"), 1),
                        "ul",
                        found.path("first").valueStream().map(JsonNode::asString))));
        return out.toString();
    }

    private String tiles() {
        return tile("refused_per_100k", "refused per 100,000", "Requests that ended without a segment.")
                + tile("downgraded_per_100k", "downgraded per 100,000", "Requests played below the top bit rate.")
                + tile("worst_10s_refused_per_100k", "refused per 100,000, worst 10 s", "In the worst region.")
                + tile("mean_kbps", "mean kbps", "The bit rate played. A refusal counts as 0.")
                + tile("requests", "requests scored", "One for each segment wanted after the warm-up.")
                + tile("asks_per_request", "asks per request", "An ask is a message to a scheduler for a source.")
                + percentTile("central_share", "central", "Bytes that the origin sent, over bytes played.")
                + percentTile("central_peak_over_cap", "of the cap, busiest second", "The cap limits the origin.")
                + percentTile("copy_share", "copies", "Bytes that filled boxes' caches, over bytes played.")
                + percentTile("waste_share", "waste", "Bytes that viewers got and did not play, over bytes played.")
                + percentTile("cross_region_share", "across regions", "Bytes from other regions, over bytes played.")
                + tile("dead_grants_per_100k", "dead grants per 100,000", "Leases on a box that had already gone.");
    }

    private String tile(String key, String label, String meaning) {
        return card(figure(json.path(key), 1), label, meaning);
    }

    private String percentTile(String key, String label, String meaning) {
        return card(figure(json.path(key), 100) + (json.path(key).isNumber() ? "%" : ""), label, meaning);
    }

    private static String card(String value, String label, String meaning) {
        return "<div class=\"tile\"><b>%s</b>%s<p>%s</p></div>".formatted(value, label, meaning);
    }

    private String regions() {
        return table(
                List.of("Region", "Requests", "Refused /100k", "Downgraded /100k", "kbps"),
                json.path("regions")
                        .propertyStream()
                        .map(region -> row(region.getKey(), region.getValue().valueStream())));
    }

    private String timings() {
        return table(
                List.of("Time", "p50", "p99", "p99.9"),
                Stream.of(
                        row("Decision, ms", json.path("decision_ms").valueStream()),
                        row("First segment, ms", json.path("first_segment_ms").valueStream()),
                        row(
                                "Receipt acknowledged, s",
                                json.path("receipt_ack_s").valueStream())));
    }

    private String reasons() {
        return table(
                List.of("Refused because", "Requests"),
                json.path("refused_by_reason")
                        .propertyStream()
                        .map(reason -> row(reason.getKey().replace('_', ' '), Stream.of(reason.getValue()))));
    }

    private static String table(List<String> headings, Stream<String> rows) {
        String body = rows.collect(Collectors.joining());
        return body.isEmpty()
                ? ""
                : "<div><table><tr><th>" + String.join("</th><th>", headings) + "</th></tr>" + body + "</table></div>";
    }

    private static String row(String name, Stream<JsonNode> values) {
        return values.map(value -> "<td>" + figure(value, 1) + "</td>")
                .collect(Collectors.joining("", "<tr><td>" + escape(name) + "</td>", "</tr>"));
    }

    private static String list(String heading, String tag, Stream<String> items) {
        String body = items.map(item -> "<li>" + escape(item) + "</li>").collect(Collectors.joining());
        return body.isEmpty() ? "" : "<h2>%s</h2><%s>%s</%s>".formatted(escape(heading), tag, body, tag);
    }

    private static String describe(Context.Event event) {
        return "At "
                + BigDecimal.valueOf(event.fromUs(), 6).stripTrailingZeros().toPlainString() + " s: " + event.label();
    }

    private static String template() {
        try (InputStream in = Objects.requireNonNull(ReportPage.class.getResourceAsStream("report.html"))) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
