package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.scenario.Scenarios;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("virtual-time")
class SimCommandTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @TempDir
    Path folder;

    @Test
    void writesARecordThatCheckAcceptsAndLeavesNoStaleOneBehind() throws IOException {
        Path scenario = Files.writeString(folder.resolve("small.toml"), Scenarios.SMALL);
        Path result = folder.resolve("result");

        assertThat(run("sim", scenario, "--out", result, "--counters")).isZero();
        String report = Files.readString(result.resolve("report.json"));
        assertThat(out.toString()).contains("720 requests");
        assertThat(err.toString()).contains("total home: requests=800");
        assertThat(run("check", result)).isZero();

        assertThat(run("sim", scenario, "--out", result, "--no-record")).isZero();
        assertThat(result.resolve("report.json")).hasContent(report);
        try (Stream<Path> files = Files.walk(result)) {
            assertThat(files).noneMatch(file -> file.getFileName().toString().startsWith("asks-"));
        }
    }

    @Test
    void filesThatNoRunWroteAreNeverDeleted() throws IOException {
        Path scenario = Files.writeString(folder.resolve("small.toml"), Scenarios.SMALL);
        Path record = Files.createDirectory(folder.resolve("record"));
        Files.writeString(record.resolve("2027-01.csv"), "box,receipts,bytes\n");
        Files.writeString(record.resolve("box-owners.json"), "{}");

        assertThat(run("sim", scenario, "--out", folder, "--no-record")).isZero();
        assertThat(record.toFile().list()).containsExactlyInAnyOrder("2027-01.csv", "box-owners.json");

        for (String likeARecords : List.of("ledger-2027-01.csv", "run-notes.json")) {
            Path theirs = Files.writeString(record.resolve(likeARecords), "box,receipts,bytes\n1,2,3\n");
            assertThat(run("sim", scenario, "--out", folder, "--no-record")).isEqualTo(2);
            assertThat(err.toString()).contains(likeARecords);
            Files.delete(theirs);
        }
    }

    @Test
    void badInputGetsOneLineAndWritesNothing() throws IOException {
        Path scenario = Files.writeString(folder.resolve("bad.toml"), Scenarios.edited("zipf = 1", "zipf = -1"));

        assertThat(run("sim", scenario, "--out", folder.resolve("result"))).isEqualTo(2);
        assertThat(err.toString()).hasLineCount(1).contains("catalog.zipf");
        assertThat(folder.resolve("result")).doesNotExist();
    }

    @Test
    void aRandomRunReplaysWithItsFaultsAndRecord() {
        assertThat(run("sim", "--random", 1, "--seed", 2)).isZero();
        assertThat(run("sim", "--random", 1, "--seed", 2, "--out", folder)).isZero();

        assertThat(out.toString().lines().distinct())
                .singleElement()
                .asString()
                .startsWith("1 of 1 random runs passed");
        assertThat(folder.resolve("report.json")).exists();
    }

    private int run(Object... arguments) {
        return Main.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    }
}
