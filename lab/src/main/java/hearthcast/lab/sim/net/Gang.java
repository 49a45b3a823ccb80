package hearthcast.lab.sim.net;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Threads that do a fixed set of jobs again and again, in rounds too short for an executor: about 100 microseconds.
 *
 * <p>Each thread starts with the jobs that it had last time, whose data is in its cache, and then takes any that are left.
 * A round waits for jobs and not for threads, so on a busy machine the caller simply does more of them itself.
 */
final class Gang implements AutoCloseable {
    private static final int SPINS = 200;
    private static final int YIELDS = 2_000;
    private static final long NAP_NS = 200_000;

    /** Keeps each job's claim on a cache line of its own. */
    private static final int STRIDE = 16;

    private final int jobs;
    private final int threads;
    private final IntConsumer job;
    private final AtomicLongArray claimedInRound;
    private final AtomicInteger unfinished = new AtomicInteger();
    private volatile long round;
    private volatile boolean closed;
    private volatile @Nullable Throwable failure;

    /** The caller of {@link #runAll} counts as one of the threads. */
    Gang(int jobs, int threads, IntConsumer job) {
        this.jobs = jobs;
        this.threads = Math.min(jobs, threads);
        this.job = job;
        claimedInRound = new AtomicLongArray(jobs * STRIDE);
    }

    /** Does every job once, and throws whatever one of them threw. */
    void runAll() {
        long current = round + 1;
        for (int thread = 1; current == 1 && thread < threads; thread++) {
            int own = thread;
            Thread.ofPlatform().daemon().name("sim-" + own).start(() -> help(own));
        }
        unfinished.set(jobs);
        round = current;
        work(0, current);
        for (int waits = 0; unfinished.get() > 0; waits++) {
            pause(waits);
        }
        switch (failure) {
            case null -> {}
            case RuntimeException e -> throw e;
            case Error e -> throw e;
            default -> throw new IllegalStateException(failure);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void help(int thread) {
        long done = 0;
        int waits = 0;
        while (!closed) {
            long current = round;
            if (current == done) {
                pause(waits);
                waits = Math.min(waits + 1, SPINS + YIELDS);
            } else {
                work(thread, current);
                done = current;
                waits = 0;
            }
        }
    }

    private void work(int thread, long current) {
        for (int own = thread; own < jobs; own += threads) {
            claim(own, current);
        }
        for (int step = 1; step <= jobs; step++) {
            claim(Math.floorMod(thread - step, jobs), current);
        }
    }

    private void claim(int number, long current) {
        if (claimedInRound.get(number * STRIDE) < current
                && claimedInRound.compareAndSet(number * STRIDE, current - 1, current)) {
            try {
                job.accept(number);
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            unfinished.decrementAndGet();
        }
    }

    private static void pause(int waits) {
        if (waits < SPINS) {
            Thread.onSpinWait();
        } else if (waits < SPINS + YIELDS) {
            giveWay();
        } else {
            LockSupport.parkNanos(NAP_NS);
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it: a preempted thread may be holding a job.
    private static void giveWay() {
        Thread.yield();
    }
}
