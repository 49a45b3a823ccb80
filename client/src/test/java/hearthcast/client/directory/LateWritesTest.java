package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LateWritesTest {
    @Test
    void aWriteThatHangsIsReportedAndOnlyTheLatestOfEachFileFollowsIt() {
        AtomicLong nowMs = new AtomicLong();
        Semaphore begun = new Semaphore(0);
        Semaphore disk = new Semaphore(0);
        List<String> written = new CopyOnWriteArrayList<>();
        try (LateWrites writes = new LateWrites(nowMs::get)) {
            writes.submit("directory", () -> {
                begun.release();
                disk.acquireUninterruptibly();
            });
            begun.acquireUninterruptibly();
            writes.submit("directory", () -> written.add("second"));
            writes.submit("keys", () -> written.add("keys"));
            writes.submit("directory", () -> written.add("third"));
            assertThat(writes.isStuck()).isFalse();

            nowMs.set(60_000);
            assertThat(writes.isStuck()).isTrue();

            writes.submit("end", begun::release);
            disk.release();
            begun.acquireUninterruptibly();
            assertThat(writes.isStuck()).isFalse();
        }
        assertThat(written).containsExactly("keys", "third");
    }
}
