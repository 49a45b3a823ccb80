package hearthcast.server.origin;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Notices a disk that neither answers nor fails. Thread-safe. */
final class DiskWatch {
    /** Several times what a viewer waits for. */
    static final Duration LONGEST_READ = Duration.ofSeconds(10);

    private final LongSupplier clockNs;
    private final Map<Thread, Long> readingSinceNs = new ConcurrentHashMap<>();

    DiskWatch(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    <T extends @Nullable Object> T read(Supplier<T> reading) {
        readingSinceNs.put(Thread.currentThread(), clockNs.getAsLong());
        try {
            return reading.get();
        } finally {
            readingSinceNs.remove(Thread.currentThread());
        }
    }

    boolean isStuck() {
        long nowNs = clockNs.getAsLong();
        return readingSinceNs.values().stream().anyMatch(sinceNs -> nowNs - sinceNs > LONGEST_READ.toNanos());
    }

    /** For the health check. */
    @Nullable
    String problem() {
        return isStuck() ? "a read has not returned in " + LONGEST_READ.toSeconds() + " s" : null;
    }
}
