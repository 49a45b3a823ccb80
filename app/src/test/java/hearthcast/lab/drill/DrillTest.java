package hearthcast.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Main;
import hearthcast.common.io.Json;
import hearthcast.common.process.FolderLock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Tag("real-time")
@Tag("cores-9")
class DrillTest {
    private String scenario = "scenarios/drill/two-crashes.toml";
    private final StringWriter output = new StringWriter();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    @Timeout(600)
    @Tag("whole-machine")
    void promisesHoldOnRealProcessesWhileASchedulerAndTheLedgersLeaderCrash() throws IOException {
        // Fixed, so that a more cautious default cannot lighten the test.
        int cores = Runtime.getRuntime().availableProcessors();
        int shrink = cores >= 9 ? 1 : cores >= 5 ? 2 : cores >= 3 ? 4 : 8;
        // The drill saves this once its viewers have stopped. The promises hold under any load, so others may then
        // start.
        String sign = System.getenv("HEARTHCAST_TIMED_PART_OVER");
        if (sign != null) {
            Files.createSymbolicLink(Path.of(sign), folder.resolve("out/drill/logs/origin-0.json"));
        }
        int status = drill("--shrink", Integer.toString(shrink));

        assertThat(status).as("%s (in %s)", output, folder).isZero();
        JsonNode report = Json.MAPPER.readTree(folder.resolve("out/report.json"));
        assertThat(report.get("promises")).hasSize(5).allMatch(JsonNode::asBoolean);
        assertThat(report.get("shrink").asInt()).isEqualTo(shrink);
        assertThat(report.get("not_applied")).isEmpty();
        assertThat(report.get("requests").asInt()).isEqualTo(900 * 32 / 4);
        assertThat(report.get("refused_per_100k").asDouble()
                        + report.get("downgraded_per_100k").asDouble())
                .as(this::figures)
                .isLessThanOrEqualTo(1_000);
        assertThat(rows("faults")).anyMatch(row -> row.contains("scheduler-")).anyMatch(row -> row.contains("ledger-"));
        assertThat(rows("ledger")).hasSizeGreaterThan(500);
        assertThat(Json.MAPPER.readTree(folder.resolve("out/load.json")).get("crashes"))
                .isEmpty();
        var cost = Json.MAPPER.readTree(folder.resolve("out/load.json")).get("perRequest");
        assertThat(cost.get("cpuMs").asDouble()).isPositive();
        assertThat(cost.get("peerPackets").asDouble()).isGreaterThan(20);
        assertThat(ProcessHandle.current().descendants())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(folder.toString()));
    }

    /** The simulator refuses nothing here. An origin that thrashes at its cap refuses more than half. */
    @Test
    @Timeout(600)
    void theOriginCarriesViewersWhoseBoxesHaveLeft() throws IOException {
        scenario = "scenarios/drill/small-collapse.toml";
        assertThat(drill("--shrink", "64")).as("%s (in %s)", output, folder).isZero();

        JsonNode report = Json.MAPPER.readTree(folder.resolve("out/report.json"));
        assertThat(report.get("requests").asInt()).isEqualTo(1_600 * 20 / 4);
        assertThat(report.get("central_played_share").asDouble()).isGreaterThan(0.9);
        assertThat(report.get("refused_per_100k").asDouble()).as(this::figures).isLessThanOrEqualTo(1_000);
    }

    /** It is asked for several times what it can send. One that goes on admitting takes up 20 tickets for each segment played. */
    @Test
    @Timeout(600)
    void anOriginThatIsShortOfCpuTakesUpOnlyWhatItCanFinish() throws IOException {
        String collapse = Files.readString(Path.of("scenarios/drill/small-collapse.toml"));
        scenario = Files.writeString(
                        folder.resolve("slow.toml"), collapse.replace("[central]", "[central]\nwrite_ms = 7"))
                .toString();
        assertThat(drill("--shrink", "64")).as("%s (in %s)", output, folder).isZero();

        JsonNode report = Json.MAPPER.readTree(folder.resolve("out/report.json"));
        double played = report.get("requests").asInt()
                * (1 - report.get("refused_per_100k").asDouble() / 100_000);
        assertThat(originCount("origin_leases_shed")).isPositive();
        // Its writes allow about a fifth to play. One that sheds nearly all would keep the ratio below too.
        assertThat(report.get("refused_per_100k").asDouble()).as(this::figures).isLessThanOrEqualTo(95_000);
        assertThat(played * report.get("central_played_share").asDouble())
                .as("segments played from the origin, and not from the boxes that are left")
                .isGreaterThan(150);
        assertThat(originCount("origin_uploads")).as(this::figures).isLessThan(5 * played);
    }

    @Test
    @Timeout(600)
    void livePlaylistsStayFreshAndAFullCapCoversDatagramsAndTheDirectory() throws IOException {
        scenario = "scenarios/drill/small-match.toml";
        assertThat(drill("--shrink", "8")).as("%s (in %s)", output, folder).isZero();

        JsonNode report = Json.MAPPER.readTree(folder.resolve("out/report.json"));
        assertThat(report.get("stale_reloads_per_100k").isNumber()).isTrue();
        assertThat(report.get("stale_reloads_per_100k").asDouble())
                .as(this::figures)
                .isLessThanOrEqualTo(5_000);
        assertThat(report.get("central_peak_over_cap").asDouble())
                .as(this::figures)
                .isBetween(0.8, 1.0);
        assertThat(rows("egress-host0-origin.*-side")).as("datagrams").isNotEmpty();
        assertThat(rows("egress-host0-scheduler.*-side")).as("the directory").isNotEmpty();
        assertThat(rows("egress-host0-scheduler.*-placement")).as("placement").isNotEmpty();
    }

    @Test
    void aFolderThatAnotherRunIsUsingIsLeftAlone() throws IOException {
        Path plan = Files.createDirectories(folder.resolve("out/drill")).resolve("plan.json");
        Files.writeString(plan, "{}");

        try (FolderLock _ = FolderLock.take(folder.resolve("out"))) {
            assertThat(drill()).isEqualTo(2);
        }
        assertThat(output.toString()).contains("in use");
        assertThat(plan).hasContent("{}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "--shrink 0 | --shrink must be",
                "--hosts 127.0.0.1,127.0.0.2 | go together",
                "--hosts 127.0.0.1,127.0.0.2 --host-index 2 --start-at 1 | --host-index must be",
                "--hosts 127.0.0.1,127.0.0.1 --host-index 0 --start-at 1 | twice",
                "--hosts 127.0.0.1,127.0.0.2 --host-index 1 --start-at 1e13 | seconds since 1970",
                "--server-hosts 2 | --server-hosts must be"
            })
    void badOptionsAreNamedAndNothingIsWritten(String options, String message) {
        assertThat(drill(options.split(" "))).isEqualTo(2);
        assertThat(output.toString()).contains(message).hasLineCount(1);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void aFolderThatNoDrillMadeIsLeftAlone() throws IOException {
        Path notes = Files.createDirectories(folder.resolve("out/drill")).resolve("notes.txt");
        Files.writeString(notes, "mine");

        assertThat(drill()).isEqualTo(2);
        assertThat(notes).hasContent("mine");
    }

    /** The promises hold under any load, but these figures only if the drill had the machine to itself. */
    private String figures() {
        JsonNode load = Json.MAPPER.readTree(folder.resolve("out/load.json"));
        return (load.get("saturated").asBoolean() ? "THE MACHINE WAS SATURATED. " : "") + output;
    }

    private double originCount(String name) {
        return Json.MAPPER
                .readTree(folder.resolve("out/drill/logs/origin-0.json"))
                .get("samples")
                .valueStream()
                .filter(sample -> sample.get("name").asString().equals(name))
                .findFirst()
                .orElseThrow()
                .get("value")
                .asDouble();
    }

    private int drill(String... options) {
        List<String> args = new ArrayList<>(
                List.of("drill", scenario, "--out", folder.resolve("out").toString()));
        args.addAll(List.of(options));
        PrintWriter writer = new PrintWriter(output, true);
        return Main.commandLine().setOut(writer).setErr(writer).execute(args.toArray(String[]::new));
    }

    private List<String> rows(String kind) throws IOException {
        List<String> rows = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder.resolve("out/record"))) {
            for (Path file : files.toList()) {
                if (file.getFileName().toString().matches(kind + "-.*")) {
                    rows.addAll(Files.readAllLines(file));
                }
            }
        }
        return rows;
    }
}
