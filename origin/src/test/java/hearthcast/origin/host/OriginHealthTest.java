package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OriginHealthTest {
    @Test
    void aReadThatDoesNotReturnIsAProblemForAsLongAsItLasts() {
        AtomicLong nowNs = new AtomicLong();
        DiskWatch disk = new DiskWatch(nowNs::get);

        String whileStuck = disk.read(() -> {
            nowNs.set(DiskWatch.LONGEST_READ.toNanos());
            assertThat(disk.problem()).isNull();
            nowNs.incrementAndGet();
            return disk.problem();
        });

        assertThat(whileStuck).contains("has not returned");
        assertThat(disk.problem()).isNull();
    }

    @Test
    void aWriteSaysHowSlowTheDiskIsAndOneThatDoesNotReturnIsAProblem() throws IOException {
        AtomicLong nowNs = new AtomicLong();
        DiskWatch disk = new DiskWatch(nowNs::get);

        disk.write(() -> {
            nowNs.set(Duration.ofSeconds(3).toNanos());
            assertThat(disk.writeMs()).isEqualTo(3_000);
            assertThat(disk.isStuck()).isFalse();
            nowNs.set(Duration.ofSeconds(11).toNanos());
            assertThat(disk.problem()).contains("a write has not returned");
        });

        assertThat(disk.problem()).isNull();
        assertThat(disk.writeMs()).isEqualTo(11_000);
        nowNs.set(Duration.ofSeconds(21).toNanos());
        assertThat(disk.writeMs()).isZero();
    }

    @Test
    void aChoreThatKeepsFailingIsAProblemUntilItSucceeds() throws Exception {
        AtomicBoolean isBroken = new AtomicBoolean(true);
        try (Chores chores = new Chores()) {
            Runnable wake = chores.repeat("list the disk", () -> {
                if (isBroken.get()) {
                    throw new IOException("bad sector");
                }
                return Duration.ofHours(1);
            });
            wake.run();
            eventually("it is reported", () -> chores.problem() != null);
            assertThat(chores.problem()).contains("cannot list the disk", "bad sector");

            isBroken.set(false);
            wake.run();
            eventually("it is cleared", () -> chores.problem() == null);
        }
    }
}
