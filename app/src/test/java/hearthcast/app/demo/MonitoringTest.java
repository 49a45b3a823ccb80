package hearthcast.app.demo;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Program;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.Tab;
import hearthcast.common.io.Json;
import hearthcast.server.viewing.ViewFigure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The two pages in a browser, and Prometheus's own checks, on a running demo. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest {
    private static final Path RULES = Path.of("packaging/prometheus/alerts.yml");
    private static final Path BOARD = Path.of("packaging/grafana/hearthcast.json");
    private static final Path RELEASED = Path.of("app/src/test/resources/hearthcast/app/demo/released-metrics.txt");

    @TempDir
    static Path root;

    @TempDir
    Path scratch;

    static RunningDemo demo;

    @BeforeAll
    static void start() throws Exception {
        demo = new RunningDemo(root.resolve("demo"));
    }

    @AfterAll
    static void stop() {
        if (demo != null) {
            demo.close();
        }
    }

    @Test
    @Order(1)
    void theDemosPagePlaysFromPeersAndReplaysAStorm() throws Exception {
        try (Tab tab = new Tab(scratch)) {
            tab.open(demo.info().watch());
            tab.awaitText("#arrivals", "\\d+p/(hearthcast-auto-)?\\d+\\.m4s\\s+peer");
            demo.await(
                    "a picture",
                    () -> tab.evaluate("String(document.querySelector('video').currentTime > 1)")
                            .equals("true"));

            tab.click("nav a + a");
            String pressedAt = tab.evaluate("String(document.querySelector('video').currentTime)");
            demo.await(
                    "the dashboard",
                    () -> tab.evaluate("frames[0].document.body?.innerText ?? ''")
                            .contains("Viewers are being served, from peers"));
            demo.await(
                    "more video",
                    () -> tab.evaluate("String(Math.abs(document.querySelector('video').currentTime - " + pressedAt
                                    + ") > 2)")
                            .equals("true"));
            demo.await(
                    "viewing figures",
                    () -> tab.evaluate("frames[0].document.querySelector('#viewing').innerText")
                            .contains("sample"));
            assertThat(Json.MAPPER
                            .readTree(demo.run("status", "--json").out())
                            .path("viewing")
                            .findValuesAsString("kind"))
                    .containsExactly("all", "region", "isp", "release", "title");
            Set<String> ofEveryViewer = matches("(hearthcast_viewing_(?!start_|behind_)\\w+)", viewingGauges());
            demo.await("the metrics " + ofEveryViewer, () -> scrapedNames().containsAll(ofEveryViewer));
            tab.evaluate("frames[0].document.querySelector('#demo').click()");
            tab.awaitText("#arrivals", "peer");

            playDashThatIsPublishedLate(tab);
            tab.click("button[value=blackout]");
            tab.awaitText("main", "All five promises kept|did not run");
            tab.evaluate(
                    "Object.assign(document.querySelector('#clock input'), {value: 50}).dispatchEvent(new Event('input'))");

            assertThat(tab.text("#storm-status")).isEmpty();
            assertThat(tab.text("#fleets")).contains("Hearthcast", "Tracker").containsPattern("Shore: \\d\\d boxes");
            assertThat(demo.text(tab.evaluate("document.querySelector('#fleets a').href")))
                    .contains("town-blackout");
        }
        assertThat(demo.get(demo.info().watch() + "storm/report?name=..&policy=tracker")
                        .statusCode())
                .isEqualTo(400);
    }

    @Test
    @Order(2)
    void everyProcessesMetricsPassPromtoolAndHoldAllThatTheAlertsAndDashboardName() throws Exception {
        StringBuilder all = new StringBuilder();
        for (String url : demo.info().metrics()) {
            Path scraped = Files.writeString(scratch.resolve("scraped"), demo.text(url));
            Program.run(new ProcessBuilder("promtool", "check", "metrics").redirectInput(scraped.toFile()))
                    .output();
            all.append(Files.readString(scraped));
        }
        JsonNode figures = Json.MAPPER
                .readTree(demo.text(demo.info().watch() + "dashboard.json"))
                .path("frames")
                .valueStream()
                .toList()
                .getLast()
                .path("all");
        String page = demo.text(demo.info().watch() + "dashboard.js")
                + demo.text(demo.info().watch() + "verdict.js");

        // Operators' graphs and alerts rest on these. Dropping a line takes an upgrade step in the changelog.
        assertThat(all.toString().lines().map(MonitoringTest::withoutValues)).containsAll(Files.readAllLines(RELEASED));
        assertThat(matches("(hearthcast_\\w+)", Files.readString(RULES) + Json.MAPPER.readTree(BOARD)))
                .isNotEmpty()
                .isSubsetOf(matches("(?m)^(hearthcast_\\w+)", all + viewingGauges()));
        assertThat(matches("\\b(?:f|all)\\.([a-z]+_\\w+)", page)).isNotEmpty().isSubsetOf(figures.propertyNames());
    }

    @Test
    @Order(3)
    void prometheusAcceptsTheConfigurationAndTheAlertsFireWhenTheyShould() throws Exception {
        Files.copy(RULES, scratch.resolve("alerts.yml"));
        Path config = Files.copy(RULES.resolveSibling("prometheus.yml"), scratch.resolve("prometheus.yml"));
        String targets = demo.succeed("targets");
        Files.writeString(scratch.resolve("servers.json"), targets);
        List<String> addresses = Json.MAPPER
                .readTree(targets)
                .valueStream()
                .map(group -> "http://" + group.at("/targets/0").asString() + "/metrics")
                .toList();

        assertThat(demo.succeed("status")).contains("4 boxes, 100% of them reachable");
        assertThat(addresses).hasSize(9).isSubsetOf(demo.info().metrics());
        assertThat(Program.run("promtool", "check", "config", config.toString()).output())
                .contains("rules found");
        Program.run("promtool", "test", "rules", "app/src/test/resources/hearthcast/app/demo/alerts-test.yml")
                .output();
    }

    @Test
    @Order(4)
    void withUploadsOffThePageSaysSoAndTheDemoStartsAgain() throws Exception {
        demo.succeed("set", "--peer-upload", "off");
        demo.stop();
        demo.startAgain();
        try (Tab tab = new Tab(scratch)) {
            tab.open(demo.info().watch());
            tab.awaitText("#health", "Uploads are off");
            tab.awaitText("#arrivals", "central");
            tab.awaitText("#totals", "From peers\\s+0%");
        }
        demo.succeed("set", "--peer-upload", "on");
        demo.succeed("status");
    }

    @Test
    @Order(5)
    void theDashboardShowsARefusalAndADeadServer() throws Exception {
        // The sample itself would play on, from what was read ahead and from pools that outlive their scheduler.
        // So does a pass, which is why the origin has to go too.
        demo.succeed("publish", root.resolve("demo/sample/master.m3u8").toString(), "--title", "unwatched");
        assertThat(demo.get(demo.url("unwatched/master.m3u8")).statusCode()).isEqualTo(200);
        try (Tab tab = new Tab(scratch)) {
            tab.open(demo.info().dashboard());
            tab.awaitText("#servers", "(?s)(\\s(ok|leader)\\b.*?){9}");
            tab.awaitText("#tiles", "with 4 boxes lending");
            tab.awaitText("#about-homes", "5 homes, of which 5 answer");

            demo.info().processes().stream()
                    .filter(member -> Set.of("scheduler", "origin").contains(member.role()))
                    .forEach(member ->
                            ProcessHandle.of(member.pid()).orElseThrow().destroyForcibly());
            tab.awaitText("#servers", "scheduler-local-1\\s+down");
            tab.awaitText("#regions", "no scheduler");
            assertThat(demo.get(demo.url("unwatched/240p/29.m4s")).statusCode()).isEqualTo(503);
            tab.awaitText("#home-charts", "no scheduler\\s*0\\.\\d");
            tab.awaitText("#tiles", "Decision time, p99\\s+–");
        }
    }

    @Test
    @Order(6)
    void theDemoStartsWithATinyCapAndNoSample() throws Exception {
        // The origin is still dead.
        assertThat(demo.run("purge", "--title", "sample").err()).contains("the change is stored");
        assertThat(demo.run("set", "--cap-mbps", "0.001").err()).contains("the cap is stored");
        demo.stop();
        demo.startAgain();

        assertThat(root.resolve("demo/demo.log")).content().contains("The cap is only 0.001 Mbps");
    }

    private void playDashThatIsPublishedLate(Tab tab) throws Exception {
        tab.evaluate("document.querySelector('form input').value = 'dash'");
        tab.click("form button");
        tab.awaitText("#trouble", "Nothing is published at /dash/");
        Path folder = scratch.resolve("dash");
        Ffmpeg.run(folder, Ffmpeg.source(6) + Ffmpeg.CODECS + "-f dash -seg_duration 1 a.mpd");
        demo.succeed("publish", folder.resolve("a.mpd").toString(), "--title", "dash");
        tab.awaitText("#arrivals", "chunk-stream1-00002");
        demo.await(
                "a DASH picture",
                () -> tab.evaluate("String(document.querySelector('video').currentTime > 1)")
                        .equals("true"));
    }

    private static Set<String> scrapedNames() throws Exception {
        StringBuilder all = new StringBuilder();
        for (String url : demo.info().metrics()) {
            all.append(demo.text(url));
        }
        return matches("(?m)^(hearthcast_\\w+)", all.toString());
    }

    /** A figure that no home has reported lately is absent, so the first test looks for these while a player runs. */
    private static String viewingGauges() {
        return Stream.of(ViewFigure.values())
                .map(figure -> "hearthcast_viewing_" + figure.label() + "\n")
                .collect(Collectors.joining());
    }

    /** A scraped line's name and labels. A label keeps its value only if that is one of a fixed set of words. */
    private static String withoutValues(String line) {
        return line.replaceAll("(reason|source|percentile)=\"([^\"]*)\"", "$1=$2")
                .replaceAll("=\"[^\"]*\"| \\S+$", "");
    }

    private static Set<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(found -> found.group(1))
                .collect(Collectors.toSet());
    }
}
