package hearthcast.daemon;

import hearthcast.transport.media.Backlog;
import hearthcast.transport.net.Loop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Threads that wait for the disk so that loops do not, behind a bounded queue. A bug in a task stops the process. */
public final class DiskThreads implements AutoCloseable {
    private static final int CLOSE_PATIENCE_S = 5;

    private final class Queued implements Runnable {
        private final Runnable task;
        private final long sinceUs = Loop.nowUs();

        Queued(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            long startUs = Loop.nowUs();
            lastStartUs = startUs;
            running.incrementAndGet();
            task.run();
            running.decrementAndGet();
            eachUs.updateAndGet(us -> Backlog.usualUs(us, (double) (Loop.nowUs() - startUs) / pool.getCorePoolSize()));
        }
    }

    private final AtomicReference<Double> eachUs = new AtomicReference<>(0.0);
    private final AtomicInteger running = new AtomicInteger();
    private final ThreadPoolExecutor pool;
    private volatile long lastStartUs;

    public DiskThreads(String name, int threads, int maxQueued) {
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(maxQueued),
                Thread.ofPlatform()
                        .daemon()
                        .name(name + "-", 0)
                        .uncaughtExceptionHandler((_, problem) -> Loop.halt(problem))
                        .factory());
    }

    /** False if the queue is full or closed. */
    public boolean offer(Runnable task) {
        try {
            pool.execute(new Queued(task));
            return true;
        } catch (RejectedExecutionException full) {
            return false;
        }
    }

    /** With a full queue, the result is null. */
    public <T> void read(Supplier<@Nullable T> reading, Consumer<@Nullable T> done) {
        if (!offer(() -> done.accept(reading.get()))) {
            done.accept(null);
        }
    }

    public Backlog backlog() {
        return pool.getQueue().peek() instanceof Queued oldest
                ? new Backlog(pool.getQueue().size(), Loop.nowUs() - oldest.sinceUs, eachUs.get())
                : Backlog.NONE;
    }

    /** For how long every thread has been at its present task. */
    public Duration stall() {
        return running.get() < pool.getCorePoolSize()
                ? Duration.ZERO
                : Duration.of(Loop.nowUs() - lastStartUs, ChronoUnit.MICROS);
    }

    /** Finishes what is queued. */
    @Override
    public void close() {
        pool.shutdown();
        try {
            pool.awaitTermination(CLOSE_PATIENCE_S, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
