package hearthcast.server.origin;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import hearthcast.core.catalog.SegmentKey;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** An origin that answers its probes while its disk hangs. A named pipe hangs whoever opens it. */
@EnabledOnOs(OS.LINUX)
class HungOriginTest {
    /** Under the time that a call is given. */
    private static final Duration BEFORE_THE_CALL_ENDS = Duration.ofSeconds(24);

    @Test
    void anUploadLeavesAnOriginWhoseDiskHangsForOneThatIsWell(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            cluster.startBoth();
            long key = SegmentKey.of(cluster.control.begin("tv", "", false), 0, 0);
            Path pipe = cluster.file(0, key);
            Files.createDirectories(pipe.getParent());
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();

            try (OriginClient publisher = OriginClient.open(cluster.dir)) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.put(List.of(cluster.sign(key))));

                assertThat(cluster.file(1, key)).isRegularFile();
                cluster.awaitProblem(0, "a write has not returned");
            } finally {
                try (FileChannel _ = FileChannel.open(pipe, READ, WRITE)) {
                    Files.delete(pipe);
                }
            }
        }
    }
}
