package hearthcast.origin.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An origin's background work, each job on a thread of its own. A round that fails comes round again. */
final class Chores implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Chores.class);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(2);

    interface Round {
        /** Returns the pause before the next one. */
        Duration run() throws IOException, InterruptedException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("origin-chore-", 0).factory());

    private final Set<String> failedLast = ConcurrentHashMap.newKeySet();

    /** Why each job fails that has done so twice running. Once may be a purge that took its files away. */
    private final NavigableMap<String, String> failing = new ConcurrentSkipListMap<>();

    /** For the health check. */
    @Nullable
    String problem() {
        Map.Entry<String, String> first = failing.firstEntry();
        return first == null ? null : "cannot " + first.getKey() + ": " + first.getValue();
    }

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
            Duration pause = round.run();
            failedLast.remove(job);
            failing.remove(job);
            return pause;
        } catch (IOException | UncheckedIOException e) {
            onFailure(job, e);
            if (!threads.isShutdown()) {
                LOG.warn("cannot {}: {}", job, e.toString());
            }
        } catch (RuntimeException e) {
            onFailure(job, e);
            LOG.error("failed to {}", job, e);
        }
        return AFTER_FAILURE;
    }

    private void onFailure(String job, Exception cause) {
        if (!failedLast.add(job)) {
            failing.put(job, cause.toString());
        }
    }
}
