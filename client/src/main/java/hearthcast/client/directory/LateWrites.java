package hearthcast.client.directory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A node's writes to its copy of the directory, on a thread of their own, so that a disk that hangs holds nothing up. Thread-safe. */
final class LateWrites implements AutoCloseable {
    private static final long STUCK_AFTER_MS = 10_000;
    private static final long IDLE = Long.MAX_VALUE;

    private final LongSupplier clockMs;
    private final SequencedMap<String, Runnable> waiting = new LinkedHashMap<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("directory-store").daemon().factory());
    private volatile long busySinceMs = IDLE;

    LateWrites(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** Takes the place of any write to the same file that has not begun, and comes after all others. */
    synchronized void submit(String file, Runnable write) {
        if (!thread.isShutdown() && waiting.putLast(file, write) == null) {
            thread.execute(this::writeNext);
        }
    }

    boolean isStuck() {
        return busySinceMs < clockMs.getAsLong() - STUCK_AFTER_MS;
    }

    /** Waits for those submitted so far, for as long as the disk keeps moving. */
    void await() throws InterruptedException {
        CountDownLatch reached = new CountDownLatch(1);
        synchronized (this) {
            if (thread.isShutdown()) {
                return;
            }
            thread.execute(reached::countDown);
        }
        while (!isStuck() && !reached.await(1, TimeUnit.SECONDS)) {}
    }

    @Override
    public void close() {
        boolean wasInterrupted = Thread.interrupted();
        try {
            await();
        } catch (InterruptedException e) {
            wasInterrupted = true;
        }
        synchronized (this) {
            thread.shutdown();
            waiting.clear();
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void writeNext() {
        Map.Entry<String, Runnable> next;
        synchronized (this) {
            next = waiting.pollFirstEntry();
        }
        if (next != null) {
            busySinceMs = clockMs.getAsLong();
            try {
                next.getValue().run();
            } finally {
                busySinceMs = IDLE;
            }
        }
    }
}
