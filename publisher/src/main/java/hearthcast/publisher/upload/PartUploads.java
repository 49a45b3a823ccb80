package hearthcast.publisher.upload;

import hearthcast.client.cluster.Server;
import hearthcast.origin.host.OriginWatch;
import hearthcast.origin.host.PartRoutes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gets a publisher's parts to one keeper, which passes them on, so that they cross the publisher's line once. Probes take
 * seconds to find an origin frozen, and a part cannot wait for that: one that is late goes to the next keeper as well.
 * Thread-safe.
 */
final class PartUploads {

    private static final Duration LEAST_HEDGE = Duration.ofMillis(80);

    private record Outcome(
            Server keeper, long tookNs, @Nullable Exception failure) {}

    private final OriginWatch watch;
    /** The longest that uploads have taken of late. On a thin line they all take long, and a second would only add to it. */
    private final AtomicLong slowestNs = new AtomicLong();

    private volatile @Nullable Server quickest;

    PartUploads(OriginWatch watch) {
        this.watch = watch;
    }

    /** Returns once one keeper has them. */
    void send(List<Server> keepers, byte[] body) throws IOException {
        Server first = quickest;
        Deque<Server> untried = new ArrayDeque<>(keepers.stream()
                .sorted(Comparator.comparing(keeper -> !keeper.equals(first)))
                .toList());
        BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
        List<String> failures = new ArrayList<>();
        while (failures.size() < keepers.size()) {
            Server next = untried.poll();
            if (next != null) {
                Thread.startVirtualThread(() -> outcomes.add(upload(next, body)));
            }
            Outcome outcome = await(outcomes);
            if (outcome != null && outcome.failure == null) {
                quickest = outcome.keeper;
                slowestNs.updateAndGet(before -> Math.max(outcome.tookNs, before - before / 16));
                return;
            } else if (outcome != null && outcome.failure != null) {

                failures.add(String.valueOf(outcome.failure.getMessage()));
            }
        }
        throw new IOException(String.join("; ", failures.stream().sorted().toList()));
    }

    private @Nullable Outcome await(BlockingQueue<Outcome> outcomes) throws InterruptedIOException {
        try {
            return outcomes.poll(Math.max(LEAST_HEDGE.toNanos(), 2 * slowestNs.get()), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** One that is overtaken is left to arrive, since ending it would cost a handshake. */
    private Outcome upload(Server keeper, byte[] body) {
        long startNs = System.nanoTime();
        try {
            watch.call(
                    keeper,
                    "PUT",
                    PartRoutes.PARTS,
                    body,
                    () -> System.nanoTime() - startNs > PartRoutes.USELESS_AFTER.toNanos());
            return new Outcome(keeper, System.nanoTime() - startNs, null);
        } catch (IOException | RuntimeException e) {
            return new Outcome(keeper, 0, e);
        }
    }
}
