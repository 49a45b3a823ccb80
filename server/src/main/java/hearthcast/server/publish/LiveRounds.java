package hearthcast.server.publish;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/**
 * Refreshes fetched playlists side by side. A round waits for them all, so that rungs are published together, but not for
 * one whose source hangs: that runs on by itself, and a later round hears of it. For one thread at a time.
 */
final class LiveRounds {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** For how long a playlist that has held a round up is not waited for. */
    private static final long SLOW_MS = 30_000;

    private record Job(FutureTask<Boolean> task, long untilNs) {}

    private final Map<LivePlaylist, Job> jobs = new HashMap<>();
    private final Map<LivePlaylist, Long> slowUntilMs = new HashMap<>();

    /** Tells whether any refresh that has finished found a change. */
    boolean run(Collection<LivePlaylist> playlists, Predicate<LivePlaylist> refresh, long nowMs) {
        jobs.keySet().retainAll(playlists);
        slowUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
        for (LivePlaylist one : playlists) {
            jobs.computeIfAbsent(one, _ -> {
                FutureTask<Boolean> task = new FutureTask<>(() -> refresh.test(one));
                Thread.startVirtualThread(task);
                return new Job(task, System.nanoTime() + PATIENCE.toNanos());
            });
        }
        boolean changed = false;
        for (var entry : Map.copyOf(jobs).entrySet()) {
            LivePlaylist one = entry.getKey();
            Job job = entry.getValue();
            try {
                long waitNs = slowUntilMs.containsKey(one) ? 0 : job.untilNs - System.nanoTime();
                changed |= playlists.size() == 1 ? job.task.get() : job.task.get(waitNs, TimeUnit.NANOSECONDS);
                jobs.remove(one);
            } catch (TimeoutException _) {
                if (System.nanoTime() - job.untilNs >= 0) {
                    slowUntilMs.put(one, nowMs + SLOW_MS);
                }
            } catch (ExecutionException e) {
                jobs.remove(one);
                if (e.getCause() instanceof Error error) {
                    throw error;
                }
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        return changed;
    }
}
