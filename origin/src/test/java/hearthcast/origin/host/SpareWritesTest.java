package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SpareWritesTest {
    @Test
    void aWriteThatHangsHoldsNeitherItsCallerNorACoreAndIsReported() {
        AtomicLong nowNs = new AtomicLong();
        DiskWatch disk = new DiskWatch(nowNs::get);
        CompletableFuture<Thread> writer = new CompletableFuture<>();
        CompletableFuture<Boolean> thawed = new CompletableFuture<>();
        AtomicBoolean secondHasBegun = new AtomicBoolean();
        try (SpareWrites writes = new SpareWrites(disk, 4, Duration.ofMillis(1))) {
            writes.keep(1, () -> {
                writer.complete(Thread.currentThread());
                thawed.join();
            });
            assertThat(writer.join().isVirtual()).isFalse();

            nowNs.set(Duration.ofSeconds(11).toNanos());
            assertThat(disk.problem()).contains("a write has not returned");
            writes.keep(2, () -> secondHasBegun.set(true));
            thawed.complete(true);
        }

        assertThat(secondHasBegun).isFalse();
    }
}
