package hearthcast.server.origin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An origin's background work, each job on a thread of its own. A round that fails is logged and comes round again. */
final class Chores implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(2);

    interface Round {
        /** Returns the pause before the next one. */
        Duration run() throws IOException, InterruptedException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("origin-chore-", 0).factory());

    /** Starts at once. The result cuts the pause short. */
    Runnable repeat(String job, Round round) {
        Semaphore wakes = new Semaphore(0);
        threads.execute(() -> {
            try {
                while (!threads.isShutdown()) {
                    if (wakes.tryAcquire(attempt(job, round).toMillis(), TimeUnit.MILLISECONDS)) {
                        wakes.drainPermits();
                    }
                }
            } catch (InterruptedException closing) {
                LOG.debug("stopped trying to {}", job);
            }
        });
        return wakes::release;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private Duration attempt(String job, Round round) throws InterruptedException {
        try {
            return round.run();
        } catch (IOException | UncheckedIOException e) {
            if (!threads.isShutdown()) {
                LOG.warn("cannot {}: {}", job, e.toString());
            }
        } catch (RuntimeException e) {
            LOG.error("failed to {}", job, e);
        }
        return AFTER_FAILURE;
    }
}
