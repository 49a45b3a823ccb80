package hearthcast.lab.drill;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Tag("real-time")
class DrillCrashTest {
    @Test
    void aServerThatEndsByItselfFailsTheDrill(@TempDir Path folder) throws Exception {
        Path scenario = Files.writeString(folder.resolve("calm.toml"), """
                name = "calm"
                seed = 1
                warmup_s = 0
                duration_s = 4
                [central]
                cap_mbps = 100
                [catalog]
                titles = 1
                segments_per_title = 30
                segment_s = 4
                ladder_kbps = [400]
                zipf = 0.9
                cache = "warm"
                [viewers]
                deadline_ms = 4000
                mean_watch_s = 1200
                [network]
                peer_rtt_ms = 20
                scheduler_rtt_ms = 8
                [[region]]
                name = "north"
                boxes = 4
                viewers = 2
                schedulers = 1
                [[box_class]]
                name = "fibre"
                share = 1
                uplink_mbps = 20
                slots = 2
                cache_gb = 48
                mean_online_s = 150000
                mean_offline_s = 600
                """);
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);

        try (ExecutorService terminal = Executors.newSingleThreadExecutor()) {
            Future<Integer> status = terminal.submit(() -> Main.commandLine()
                    .setOut(writer)
                    .setErr(writer)
                    .execute(
                            "drill",
                            scenario.toString(),
                            "--out",
                            folder.resolve("out").toString()));
            eventually("a scheduler is killed", () -> status.isDone() || killScheduler(folder));

            assertThat(status.get()).as("%s", output).isOne();
        }
        assertThat(output.toString()).contains("hearthcast: scheduler-north-0 ended by itself");
    }

    private static boolean killScheduler(Path folder) {
        return ProcessHandle.current()
                .children()
                .filter(child -> {
                    String line = commandLine(child);
                    return line.contains(folder.toString()) && line.contains("scheduler-north-0");
                })
                .anyMatch(ProcessHandle::destroyForcibly);
    }

    /** {@link ProcessHandle#info} cuts a long one short. */
    private static String commandLine(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
        } catch (IOException e) {
            return "";
        }
    }
}
