package hearthcast.app.cli;

import hearthcast.client.Fetched;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.SegmentKey;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Viewers that ask for random segments of title 0 at a steady rate, whatever became of their last requests. */
final class Audience implements AutoCloseable {
    static final int SEGMENTS = 16;
    static final int SEGMENT_BYTES = 40_000;
    private static final int EVERY_MS = 50;
    private static final Duration DEADLINE = Duration.ofSeconds(4);

    final LongAdder fromPeers = new LongAdder();
    final LongAdder fromCentral = new LongAdder();
    final Queue<String> failures = new ConcurrentLinkedQueue<>();

    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
    private final Queue<CompletableFuture<?>> requests = new ConcurrentLinkedQueue<>();
    private final Random random = new Random(1);
    private volatile String step = "start";

    Audience(List<? extends SegmentFetcher> viewers) {
        var _ = clock.scheduleAtFixedRate(
                () -> ask(viewers.get(random.nextInt(viewers.size()))), 0, EVERY_MS, TimeUnit.MILLISECONDS);
    }

    static byte[] content(long segment) {
        return ByteBuffer.allocate(SEGMENT_BYTES).putLong(segment).array();
    }

    /** Names what the operator is doing, for the failures' messages. */
    void during(String what) {
        step = what;
    }

    /** Stops asking, and waits for the open requests. */
    @Override
    public void close() {
        clock.close();
        requests.forEach(CompletableFuture::join);
    }

    private void ask(SegmentFetcher viewer) {
        long segment = SegmentKey.of(0, 0, random.nextInt(SEGMENTS));
        String askedDuring = step;
        requests.add(viewer.fetch(segment, DEADLINE, false, false).handle((fetched, refusal) -> {
            if (refusal != null || !Arrays.equals(fetched.content(), content(segment))) {
                return failures.add(askedDuring + ": " + refusal);
            }
            (fetched.from() == Fetched.From.PEER ? fromPeers : fromCentral).increment();
            return true;
        }));
    }
}
