package hearthcast.lab.report;

import hearthcast.BadInput;
import hearthcast.common.io.Draft;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** The outcome of a run: whether the promises held, and how well viewers were served. */
public final class Report {
    public static final String JSON_FILE = "report.json";

    private final RunFacts run;
    private final Findings findings;
    private final Score score;
    private final Context context;
    private final ObjectNode json;

    public Report(RunFacts run, Findings findings, Score score, Context context) {
        this.run = run;
        this.findings = findings;
        this.score = score;
        this.context = context;
        this.json = Figures.of(run, findings, score, context);
    }

    /** Whether all five promises held. */
    public boolean kept() {
        return Arrays.stream(Promise.values()).allMatch(this::kept);
    }

    public boolean kept(Promise promise) {
        return findings.of(promise).count() == 0;
    }

    /** The earliest violations of each promise, one line each, and how many more there were. */
    public List<String> violations() {
        List<String> lines = new ArrayList<>();
        for (Promise promise : Promise.values()) {
            Findings.Stored found = findings.of(promise);
            found.examples().forEach(example -> lines.add(RowKind.word(promise) + ": " + example.text()));
            if (found.count() > found.examples().size()) {
                lines.add(RowKind.word(promise) + ": and "
                        + (found.count() - found.examples().size()) + " more");
            }
        }
        return lines;
    }

    public Score score() {
        return score;
    }

    /** The contents of {@code report.json}. Keys that the caller adds are written too. */
    public ObjectNode json() {
        return json;
    }

    /** A few lines for the terminal, without a final line feed. */
    public String summary() {
        List<String> lines = new ArrayList<>(violations());
        context.notApplied().forEach(text -> lines.add("not applied: " + text));
        context.filesCutShort().forEach(name -> lines.add("cut short: " + name));
        for (Measure breach : Measure.BREACHES) {
            if (score.total(breach) > 0) {
                lines.add(RowKind.word(breach).replace('_', ' ') + ": " + score.total(breach));
            }
        }
        List<String> verdicts = Arrays.stream(Promise.values())
                .map(promise -> RowKind.word(promise)
                        + (!kept(promise) ? " BROKEN" : promise.appliesTo(run) ? " kept" : " not applicable"))
                .toList();
        lines.add("promises: " + String.join(", ", verdicts));
        lines.add("%s requests: %s refused and %s downgraded per 100,000, mean %s kbps"
                .formatted(
                        ReportPage.figure(json.path("requests"), 1),
                        ReportPage.figure(json.path("refused_per_100k"), 1),
                        ReportPage.figure(json.path("downgraded_per_100k"), 1),
                        ReportPage.figure(json.path("mean_kbps"), 1)));
        return String.join("\n", lines);
    }

    /** Writes {@code series.csv}, {@code report.html} and, last, {@code report.json}. */
    public void writeTo(Path dir) {
        replace(dir.resolve("series.csv"), SeriesFile.of(score, context.regions()));
        replace(dir.resolve("report.html"), ReportPage.of(run, json, score, context));
        replace(dir.resolve(JSON_FILE), json.toPrettyString() + "\n");
    }

    private static void replace(Path file, String text) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            try (Draft draft = Draft.of(file)) {
                Files.writeString(draft.path(), text);
                draft.commitUnsynced();
            }
        } catch (IOException e) {
            throw new BadInput("cannot write " + file + ": " + e.getMessage(), e);
        }
    }
}
