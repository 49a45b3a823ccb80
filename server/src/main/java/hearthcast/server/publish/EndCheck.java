package hearthcast.server.publish;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Holds an end that is due until control has said that its edition is still current. Homes that have yet to hear of a
 * successor would stop their players at it. A channel has to end without control too, so the wait is short.
 */
final class EndCheck {
    /** Outlasts an election in control. */
    private static final int PATIENCE_SEGMENTS = 3;

    /** How long a new question is waited for, and how soon one that failed is asked again. */
    private static final long ASK_MS = 1_000;

    private final Callable<Boolean> isCurrent;
    private final long untilMs;
    private @Nullable FutureTask<Boolean> asking;
    private long askedMs;

    EndCheck(Callable<Boolean> isCurrent, int segmentMs, long nowMs) {
        this.isCurrent = isCurrent;
        this.untilMs = nowMs + (long) PATIENCE_SEGMENTS * segmentMs;
    }

    boolean allows(long nowMs) {
        long waitMs = 0;
        if (asking == null || (asking.state() == Future.State.FAILED && nowMs - askedMs >= ASK_MS)) {
            asking = new FutureTask<>(isCurrent);
            askedMs = nowMs;
            waitMs = ASK_MS;
            Thread.startVirtualThread(asking);
        }
        try {
            return asking.get(waitMs, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException _) {
            return nowMs >= untilMs;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
