package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class HungDiskTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(booleans = {true, false})
    void replicaWhoseDiskHangsSaysSoAndTheOthersServe(boolean leads) throws Exception {
        try (Group group = new Group(root)) {
            group.startAll();
            group.commit(5);
            group.awaitAgreement(0, 1, 2);
            int leader = group.awaitLeader();
            int hung = leads ? leader : (leader + 1) % 3;

            try (var _ = hang(group, hung)) {
                var _ = group.replica(leader).submit(IdList.command(1_000_000, 100));
                group.awaitDetail(hung, "has stored no entry");
                assertThat(group.replica(hung).health().isServing()).isFalse();
                group.commit(5);
                group.awaitAgreement((hung + 1) % 3, (hung + 2) % 3);
            }

            group.awaitAgreement(0, 1, 2);
        }
    }

    @Test
    void neitherASlowDiskNorAPauseIsAStall() {
        Stall stall = new Stall(Stall.STORING);
        long stepNs = Duration.ofMillis(100).toNanos();
        for (int step = 0; step < 300; step++) {
            stall.look(step / 30, 1_000, step * stepNs);
            assertThat(stall.isOverLimit()).isFalse();
        }

        stall.look(9, 1_000, Duration.ofHours(1).toNanos());

        assertThat(stall.isOverLimit()).isFalse();
    }

    /** Puts a pipe in place of the log's folder, so that its next flush waits in opening it. */
    private AutoCloseable hang(Group group, int index) throws Exception {
        Path segments = new DataDir(group.dir(index), Group.NAME, index).segments();
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Path aside = Files.move(segments, root.resolve("aside"));
        Files.move(pipe, segments);
        return () -> {
            Files.move(segments, pipe);
            Files.move(aside, segments);
            new RandomAccessFile(pipe.toFile(), "rw").close();
        };
    }
}
