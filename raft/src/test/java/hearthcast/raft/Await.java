package hearthcast.raft;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/** Polls real replicas. The limit is generous, since it is there to end a hang and not to judge speed. */
final class Await {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private Await() {}

    static void until(Supplier<String> what, Callable<Boolean> condition) throws Exception {
        long startNs = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNs > LIMIT.toNanos()) {
                throw new AssertionError("gave up waiting for " + what.get());
            }
            Thread.sleep(20);
        }
    }
}
