package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueTest {
    @TempDir
    Path threads;

    private long nowNs;

    @Test
    void theThreadThatHasLatelyWaitedMostCounts() throws IOException {
        waited(1, 50_000);
        waited(2, 100);
        waited(3, 9_000);
        RunQueue queue = new RunQueue(threads, () -> nowNs);

        waited(1, 50_200);
        waited(2, 1_700);
        Files.delete(threads.resolve("3/schedstat"));
        assertThat(queue.longestWaitUs()).as("it reads once a second").isZero();
        nowNs += Duration.ofSeconds(2).toNanos();
        assertThat(queue.longestWaitUs()).isEqualTo(800_000);

        nowNs += Duration.ofSeconds(1).toNanos();
        assertThat(queue.longestWaitUs()).isZero();
    }

    @Test
    void aKernelThatDoesNotCountMeansNoWait() {
        RunQueue queue = new RunQueue(threads.resolve("none"), () -> nowNs);
        nowNs += Duration.ofSeconds(1).toNanos();

        assertThat(queue.longestWaitUs()).isZero();
    }

    @Test
    void aStarvedBoxEndsARequestEarlyThoughItsTimersHaveBeenPrompt() throws InterruptedException {
        CompletableFuture<Void> afterOneStep = new CompletableFuture<>() {
            @Override
            public Void get(long time, TimeUnit unit) throws TimeoutException {
                complete(null);
                throw new TimeoutException();
            }
        };
        Patience patience = new Patience(
                System.nanoTime(), Duration.ZERO, Patience.LONGEST_SILENCE, Patience.LONGEST_SILENCE, () -> 800_000);

        patience.outlasts(afterOneStep);

        assertThat(patience.remaining()).isLessThanOrEqualTo(Duration.ofSeconds(5));
    }

    @Test
    void soDoesOneThatOnlyPauses() throws InterruptedException {
        Patience patience = new Patience(
                System.nanoTime(), Duration.ZERO, Patience.LONGEST_SILENCE, Patience.LONGEST_SILENCE, () -> 800_000);

        patience.pause(Duration.ofMillis(500));

        assertThat(patience.remaining()).isLessThanOrEqualTo(Duration.ofMillis(4_500));
    }

    private void waited(int thread, long ms) throws IOException {
        Path folder = Files.createDirectories(threads.resolve("" + thread));
        Files.writeString(folder.resolve("schedstat"), "7 " + ms * 1_000_000 + " 3\n");
    }
}
