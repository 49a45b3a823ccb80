package hearthcast.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogbookTest {
    private final Logbook logbook = Logbook.empty();

    @TempDir
    Path proc;

    @Test
    void logbooksAddUpAndSurviveTheirFile() {
        logbook.count("joined", -1, 2);
        logbook.time("ask", 63);
        Logbook other = Logbook.empty();
        other.count("joined", -1_000_000, 3);
        other.count("joined", 0, 4);
        other.time("ask", 1_000_000);
        DrillDir.write(proc.resolve("other.json"), other);

        logbook.add(DrillDir.read(proc.resolve("other.json"), Logbook.class).orElseThrow());

        assertThat(logbook.seconds().get("joined")).isEqualTo(Map.of(-1L, 5L, 0L, 4L));
        assertThat(logbook.stages().get("ask")).isEqualTo(Map.of(63L, 1L, 999_424L, 1L));
    }

    @Test
    void theKernelsTotalsAreLoggedAsStepsWithStealApart() throws IOException {
        KernelCounts kernel = new KernelCounts(proc, logbook);
        Files.writeString(proc.resolve("stat"), "cpu  100 10 50 900 5 1 2 30 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n");
        kernel.logMachine(0);
        Files.writeString(proc.resolve("stat"), "cpu  140 11 50 920 5 2 4 67 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n");
        kernel.logMachine(1_000_000);

        assertThat(logbook.seconds())
                .isEqualTo(Map.of(
                        "cpu_user_us", Map.of(1L, 410_000L),
                        "cpu_idle_us", Map.of(1L, 200_000L),
                        "cpu_network_us", Map.of(1L, 30_000L),
                        "cpu_steal_us", Map.of(1L, 370_000L)));
    }
}
