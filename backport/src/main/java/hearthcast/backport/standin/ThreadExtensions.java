package hearthcast.backport.standin;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** For threads and their pools. */
@Extensions
public final class ThreadExtensions {
    private ThreadExtensions() {}

    @StaticOf(Thread.class)
    public static Thread startVirtualThread(Runnable task) {
        return ThreadMaker.ofVirtual().start(task);
    }

    @StaticOf(Executors.class)
    public static ExecutorService newVirtualThreadPerTaskExecutor() {
        return Executors.newCachedThreadPool(ThreadMaker.ofVirtual().factory());
    }

    /** Like the JDK's, it notices an interrupt even if it need not wait. */
    @StaticOf(Thread.class)
    public static void sleep(Duration time) throws InterruptedException {
        long ns = TimeUnit.NANOSECONDS.convert(time);
        if (ns >= 0) {
            Thread.sleep(ns / 1_000_000, (int) (ns % 1_000_000));
        }
    }

    public static void close(ExecutorService threads) {
        boolean wasInterrupted = false;
        threads.shutdown();
        while (!threads.isTerminated()) {
            try {
                threads.awaitTermination(1, TimeUnit.DAYS);
            } catch (InterruptedException _) {
                wasInterrupted = true;
                threads.shutdownNow();
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
