package hearthcast.common.cli;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** While open, turns SIGINT and SIGTERM into an interrupt, and holds the process until the thread has tidied up. */
public final class Signals implements AutoCloseable {
    private static final int PATIENCE_S = 15;

    private final CountDownLatch closed = new CountDownLatch(1);

    private Signals(Runnable afterwards) {
        Thread worker = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> onShutdown(worker, afterwards), "signal"));
    }

    public static Signals interruptThisThread() {
        return new Signals(() -> {});
    }

    /** For a command whose ordinary end is a signal, so that the exit status is 0. */
    public static Signals endThisCommand() {
        return new Signals(() -> Runtime.getRuntime().halt(0));
    }

    /** Runs this if a signal ends the process before the answer is closed. */
    public static Watch meanwhile(Runnable onSignal) {
        Thread hook = new Thread(onSignal, "signal");
        Runtime.getRuntime().addShutdownHook(hook);
        return () -> {
            try {
                Runtime.getRuntime().removeShutdownHook(hook);
            } catch (IllegalStateException _) {
                // The process is ending already.
            }
        };
    }

    public interface Watch extends AutoCloseable {
        @Override
        void close();
    }

    /** Keeps the process alive until SIGINT or SIGTERM, which run {@code stop}. */
    public static int runUntilSignalled(Runnable stop) throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop"));
        new CountDownLatch(1).await();
        return 0;
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private void onShutdown(Thread worker, Runnable afterwards) {
        if (closed.getCount() == 0) {
            return;
        }
        worker.interrupt();
        try {
            if (closed.await(PATIENCE_S, TimeUnit.SECONDS)) {
                afterwards.run();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
