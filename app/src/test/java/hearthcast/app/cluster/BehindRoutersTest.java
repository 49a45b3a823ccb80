package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import hearthcast.app.cli.Main;
import hearthcast.common.io.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real processes behind the kernel's own NAT, in network namespaces that {@code tools/homes} builds. */
@Tag("real-time")
@EnabledOnOs(value = OS.LINUX, disabledReason = "skipped: network namespaces need Linux")
class BehindRoutersTest {
    private static final int SKIPPED = 77;

    @Test
    void peersServeAViewerWhenAllAreBehindPortRestrictedRouters(@TempDir Path folder) throws Exception {
        List<String> program = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@common/src/main/resources/hearthcast/jvm/required.options",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        Path log = folder.resolve("trial.log");
        Process trial = new ProcessBuilder(
                        "tools/homes/run", "short", "--program", Json.MAPPER.writeValueAsString(program))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            trial.waitFor();
        } finally {
            trial.descendants().forEach(ProcessHandle::destroyForcibly);
            trial.destroyForcibly();
        }
        String report = Files.readString(log);
        System.out.print(report);

        assumeFalse(trial.exitValue() == SKIPPED, report);
        assertThat(trial.exitValue()).as(report).isZero();
    }
}
