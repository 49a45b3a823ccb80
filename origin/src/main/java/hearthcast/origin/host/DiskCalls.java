package hearthcast.origin.host;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Platform threads for work that calls the disk. A virtual thread that waits for a file holds its core, so a disk that hangs
 * would soon stop all of them, and with them the origin's health check and its watch on the others. They end when idle.
 */
final class DiskCalls {
    private static final int MOST_AT_ONCE = 512;
    private static final int IDLE_S = 10;

    private final ExecutorService threads;

    DiskCalls(String name) {
        threads = new ThreadPoolExecutor(
                0,
                MOST_AT_ONCE,
                IDLE_S,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    }

    /** The caller has to keep the number that it starts in bounds. */
    void start(Runnable work) {
        threads.execute(work);
    }

    <T> T call(Callable<T> work) throws IOException {
        Future<T> task;
        try {
            task = threads.submit(work);
        } catch (RejectedExecutionException e) {
            throw new IOException("too many calls are waiting for its disk", e);
        }
        try {
            return OriginWatch.await(task, () -> false);
        } finally {
            task.cancel(true);
        }
    }
}
