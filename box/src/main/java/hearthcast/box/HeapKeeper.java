package hearthcast.box;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a box's heap near what it needs. A played segment is too large to die young, and the JVM's small collectors
 * grow to their maximum before they look at old objects. A low maximum would instead crash on a large segment. So this
 * asks for a collection whenever a segment or two's worth has piled up.
 */
public final class HeapKeeper {
    private static final long SLACK_BYTES = 3 << 20;

    /** A large heap may grow by one part in this many instead, since it takes longer to collect. */
    private static final int SLACK_PARTS = 8;

    private static final long LOOK_EVERY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** However fast segments come, collections take at most one part in this many of the time. */
    private static final int DUTY_PARTS = 4;

    private HeapKeeper() {}

    /** Affects the whole JVM, so only for a process that is a box and nothing else. */
    public static void start() {
        Thread.ofPlatform().daemon().name("heap-keeper").start(HeapKeeper::keep);
    }

    private static void keep() {
        long liveBytes = 0;
        while (true) {
            long restNs = LOOK_EVERY_NS;
            if (usedBytes() > liveBytes + Math.max(SLACK_BYTES, liveBytes / SLACK_PARTS)) {
                long startNs = System.nanoTime();
                System.gc();
                liveBytes = usedBytes();
                restNs = Math.max(restNs, (System.nanoTime() - startNs) * (DUTY_PARTS - 1));
            }
            LockSupport.parkNanos(restNs);
        }
    }

    private static long usedBytes() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.totalMemory() - runtime.freeMemory();
    }
}
