package hearthcast.client;

import hearthcast.core.viewer.Refusal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Refuses a request just before its deadline, if the network thread has not ended it. That thread's own timer is earlier, but cannot
 * interrupt it while it loads classes, verifies a burst or runs an application's callback. Thread-safe.
 */
final class Backstop implements AutoCloseable {
    /** It leaves one part in this many of the time, which is half of what the core does. */
    private static final int MARGIN_PARTS = 25;

    /** A long request's lower rung may be in hand, and should have most of the core's margin to come out. */
    private static final Duration MOST_MARGIN = Duration.ofMillis(25);

    private static final int RETRY_MS = 500;

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name("hearthcast-deadlines").factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    /** Refuses one request of its own, so that the first real one finds its code loaded. */
    Backstop() {
        timer.setRemoveOnCancelPolicy(true);
        var _ = guard(new CompletableFuture<>(), System.nanoTime(), Duration.ZERO)
                .handle((_, refusal) -> refusal)
                .join();
    }

    CompletableFuture<Fetched> guard(CompletableFuture<Fetched> request, long askedNs, Duration deadline) {
        long endNs = askedNs + deadline.toNanos() - Math.min(deadline.toNanos() / MARGIN_PARTS, MOST_MARGIN.toNanos());
        Future<?> refusal = timer.schedule(
                () -> request.completeExceptionally(HomeHost.refusal(Refusal.TOO_SLOW, RETRY_MS)),
                endNs - System.nanoTime(),
                TimeUnit.NANOSECONDS);
        var _ = request.whenComplete((_, _) -> refusal.cancel(false));
        return request;
    }

    /** Its thread ends once no request is open. A callback that is running there is not interrupted. */
    @Override
    public void close() {
        timer.shutdown();
    }
}
