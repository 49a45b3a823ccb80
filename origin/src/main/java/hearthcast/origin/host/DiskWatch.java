package hearthcast.origin.host;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Notices a disk that is slow, or neither answers nor fails. Thread-safe. */
final class DiskWatch {
    /** Several times what a viewer waits for. */
    static final Duration LONGEST_READ = Duration.ofSeconds(10);

    static final Duration LONGEST_WRITE = Duration.ofSeconds(10);

    /** A write that has ended says how the disk is for this long. */
    private static final Duration REMEMBERED = Duration.ofSeconds(10);

    /** Writes or deletes one file, or a few. */
    interface Writing {
        void run() throws IOException;
    }

    /** Reads a small file, or lists a folder. */
    interface Reading<T extends @Nullable Object> {
        T run() throws IOException;
    }

    private record Ended(long atNs, long tookNs) {}

    private final LongSupplier clockNs;
    private final Map<Thread, Long> readingSinceNs = new ConcurrentHashMap<>();
    private final Map<Thread, Long> writingSinceNs = new ConcurrentHashMap<>();
    private volatile Ended lastWrite = new Ended(0, 0);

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

    /** The same for a listing of a folder, or the head of a file. */
    <T extends @Nullable Object> T list(Reading<T> listing) throws IOException {
        return watched(readingSinceNs, listing);
    }

    void write(Writing writing) throws IOException {
        long startNs = clockNs.getAsLong();
        if (writingSinceNs.putIfAbsent(Thread.currentThread(), startNs) != null) {
            writing.run(); // It is part of a write that is being watched.
            return;
        }
        try {
            writing.run();
        } finally {
            long endNs = clockNs.getAsLong();
            lastWrite = new Ended(endNs, endNs - startNs);
            writingSinceNs.remove(Thread.currentThread());
        }
    }

    /** A read that writes wait for counts as a write for as long as it lasts. */
    <T> T readForWrite(Reading<T> reading) throws IOException {
        return watched(writingSinceNs, reading);
    }

    private <T extends @Nullable Object> T watched(Map<Thread, Long> sinceNs, Reading<T> reading) throws IOException {
        boolean isOwn = sinceNs.putIfAbsent(Thread.currentThread(), clockNs.getAsLong()) == null;
        try {
            return reading.run();
        } finally {
            if (isOwn) {
                sinceNs.remove(Thread.currentThread());
            }
        }
    }

    /** How long a write takes now: the oldest that is under way so far, or the last if that took longer. */
    long writeMs() {
        Ended last = lastWrite;
        long lastNs = clockNs.getAsLong() - last.atNs < REMEMBERED.toNanos() ? last.tookNs : 0;
        return TimeUnit.NANOSECONDS.toMillis(Math.max(lastNs, longestNs(writingSinceNs)));
    }

    boolean isStuck() {
        return problem() != null;
    }

    /** For the health check. */
    @Nullable
    String problem() {
        if (longestNs(readingSinceNs) > LONGEST_READ.toNanos()) {
            return "a read has not returned in " + LONGEST_READ.toSeconds() + " s";
        }
        return longestNs(writingSinceNs) > LONGEST_WRITE.toNanos()
                ? "a write has not returned in " + LONGEST_WRITE.toSeconds() + " s"
                : null;
    }

    private long longestNs(Map<Thread, Long> sinceNs) {
        long nowNs = clockNs.getAsLong();
        return sinceNs.values().stream().mapToLong(ns -> nowNs - ns).max().orElse(0);
    }
}
