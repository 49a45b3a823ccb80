package hearthcast.publisher.upload;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** How much of an upload goes in one request. It doubles or halves until a slice takes a few seconds. Thread-safe. */
final class SliceSize {
    private static final Duration QUICK = Duration.ofSeconds(1);
    private static final Duration SLOW = Duration.ofSeconds(4);
    private static final int SMALLEST_BYTES = 16 << 10;
    private static final int FIRST_BYTES = 256 << 10;
    private static final int LARGEST_BYTES = 8 << 20;

    private final AtomicInteger bytes = new AtomicInteger(FIRST_BYTES);

    int bytes() {
        return bytes.get();
    }

    /** Only a whole slice that the origin took says that the line is fast: a broken line answers quickly too. */
    void onAnswer(int size, int takenBytes, Duration took) {
        if (took.compareTo(SLOW) > 0) {
            bytes.compareAndSet(size, Math.max(SMALLEST_BYTES, size / 2));
        } else if (took.compareTo(QUICK) < 0 && takenBytes == size) {
            bytes.compareAndSet(size, Math.min(LARGEST_BYTES, size * 2));
        }
    }
}
