package hearthcast.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Main;
import hearthcast.client.index.Tab;
import hearthcast.lab.scenario.Scenarios;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportPageTest {
    private static final String EVENTS = """
            [[event]]
            at_s = 5
            kind = "boxes_offline"
            region = "east"
            share = 0.2
            over_s = 2
            back_after_s = 4.5
            [[event]]
            at_s = 6
            kind = "pause"
            role = "scheduler"
            region = "east"
            index = 0
            for_s = 1
            """;

    private final StringWriter out = new StringWriter();

    @TempDir
    Path folder;

    @Test
    void aReportNamesItsEventsAndOnlyThePromisesThatApplyAndFitsAPhone() throws Exception {
        try (Tab tab = new Tab(folder)) {
            tab.open("about:blank");
            tab.setWidth(390);
            tab.visit(simulate("tracker"));
            tab.awaitText("body", "Terms");

            assertThat(out.toString()).contains("slots not applicable, credit not applicable");
            assertThat(tab.text(".promises"))
                    .containsPattern("(?s)Verified\\s+Kept.*Slots\\s+Not Applicable.*Credit\\s+Not Applicable");
            assertThat(tab.text("ol").lines())
                    .containsExactly(
                            "At 5 s: 20% of the boxes in east go offline over 2 s, each for 4.5 s",
                            "At 6 s: scheduler 0 in east is frozen for 1 s");
            assertThat(Double.parseDouble(
                            tab.evaluate("String(document.querySelector('svg text').getBoundingClientRect().height)")))
                    .isGreaterThanOrEqualTo(12);
            assertThat(Integer.parseInt(tab.evaluate("String(document.documentElement.scrollWidth)")))
                    .isLessThanOrEqualTo(390);

            tab.visit(simulate("hearthcast"));
            tab.awaitText(".promises", "(?s)Slots\\s+Kept.*Credit\\s+Kept");
        }
    }

    private String simulate(String policy) throws Exception {
        Path scenario = Files.writeString(folder.resolve("small.toml"), Scenarios.SMALL + EVENTS);
        Path result = folder.resolve(policy);
        int status = Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .execute("sim", scenario.toString(), "--out", result.toString(), "--policy", policy);
        assertThat(status).as(out.toString()).isZero();
        return result.resolve("report.html").toUri().toString();
    }
}
