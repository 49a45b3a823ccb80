package hearthcast.box.gateway;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * How short of a processor this process is, by Linux's count of the time that its threads wait for one. A request's own timers may all be
 * prompt until a collection, which then takes a second. See journal/bugs/starved_box_answers_late.md. Thread-safe.
 */
public final class RunQueue {
    private static final long PERIOD_NS = Duration.ofSeconds(1).toNanos();

    private static volatile LongSupplier ofThisProcess = () -> 0;

    private final Path threads;
    private final LongSupplier clockNs;
    private final ReentrantLock reading = new ReentrantLock();
    private Map<Path, Long> waitedNs;
    private long readNs;
    private volatile long waitUs;

    RunQueue(Path threads, LongSupplier clockNs) {
        this.threads = threads;
        this.clockNs = clockNs;
        readNs = clockNs.getAsLong();
        waitedNs = read();
    }

    /** Only for a process that is a box and nothing else, since other threads' waits say nothing of a gateway's. */
    public static void follow() {
        ofThisProcess = new RunQueue(Path.of("/proc/self/task"), System::nanoTime)::longestWaitUs;
    }

    static LongSupplier ofThisProcess() {
        return ofThisProcess;
    }

    /** For how much of each second the thread that waited most has lately done so. 0 where the kernel does not say. */
    long longestWaitUs() {
        if (reading.tryLock()) {
            try {
                review();
            } finally {
                reading.unlock();
            }
        }
        return waitUs;
    }

    private void review() {
        long nowNs = clockNs.getAsLong();
        if (nowNs - readNs >= PERIOD_NS) {
            Map<Path, Long> before = waitedNs;
            waitedNs = read();
            long mostNs = waitedNs.entrySet().stream()
                    .mapToLong(thread -> thread.getValue() - before.getOrDefault(thread.getKey(), 0L))
                    .max()
                    .orElse(0);
            waitUs = (long) (1e6 * (double) mostNs / (double) (nowNs - readNs));
            readNs = nowNs;
        }
    }

    /** The second field of {@code schedstat}: Linux's Documentation/scheduler/sched-stats.rst. */
    private Map<Path, Long> read() {
        Map<Path, Long> waits = new HashMap<>();
        try (DirectoryStream<Path> all = Files.newDirectoryStream(threads)) {
            for (Path thread : all) {
                try {
                    waits.put(
                            thread,
                            Long.parseLong(Files.readString(thread.resolve("schedstat"))
                                    .split(" ", 3)[1]));
                } catch (IOException hasEnded) {
                    // It waits no more.
                }
            }
        } catch (IOException notLinux) {
            // The margin then follows the timers alone.
        }
        return waits;
    }
}
