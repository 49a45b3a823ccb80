package hearthcast.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.record.RecordContents;
import hearthcast.lab.scenario.Scenarios;
import hearthcast.lab.sim.Policies;
import hearthcast.lab.sim.Simulator;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulation's record loses a part after the run, and what is left is well formed. */
class CutRecordTest {
    @TempDir
    Path dir;

    @BeforeEach
    void simulate() {
        Simulator simulator = new Simulator(
                Scenarios.parse(Scenarios.edited("boxes = 200", "boxes = 10", "boxes = 100", "boxes = 10")),
                Policies.named("hearthcast", Map.of()),
                new PrintWriter(Writer.nullWriter()),
                false);
        assertThat(simulator.runRecorded(dir).violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"egress, cap", "leases, slots", "proofs, credit"})
    void aFileThatLostItsLastRowLeavesItsPromiseUnproven(String kind, String promise) throws IOException {
        Path file = longest(kind);
        List<String> lines = Files.readAllLines(file);
        assertThat(lines).hasSizeGreaterThan(2);
        Files.write(file, lines.subList(0, lines.size() - 1));

        assertThat(violations()).contains(promise + ": evidence is missing: " + file.getFileName() + " is cut short");
    }

    @Test
    void soDoesOneThatIsGone() throws IOException {
        Path file = longest("proofs");
        Files.delete(file);

        assertThat(violations()).contains("credit: evidence is missing: " + file.getFileName() + " is cut short");
    }

    @Test
    void otherLineEndsLoseNothing() throws IOException {
        Path file = longest("egress");
        Files.writeString(file, Files.readString(file).replace("\n", "\r\n") + "\r\n");

        assertThat(violations()).isEmpty();
    }

    @Test
    void withoutItsContentsARecordProvesNothing() throws IOException {
        Files.delete(longest("contents"));

        assertThat(violations()).hasSize(5);
    }

    @Test
    void aHostThatIsLeftOutCostsThePromisesThatItCouldHaveBroken() throws IOException {
        Files.delete(longest("contents"));
        RecordContents.write(dir, 1, 2, 1);
        assertThat(violations()).singleElement().asString().contains("cap: ", "host 0");

        RecordContents.write(dir, 1, 2, 0);
        assertThat(violations()).hasSize(5);
    }

    private List<String> violations() {
        return Checker.check(List.of(dir)).violations();
    }

    private Path longest(String kind) throws IOException {
        try (Stream<Path> files = Files.list(dir.resolve("record"))) {
            return files.filter(file -> file.getFileName().toString().startsWith(kind + "-"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }
}
