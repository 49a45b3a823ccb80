package hearthcast.box.broadcast;

import hearthcast.common.process.Ambient;
import hearthcast.publisher.live.PageSizes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A broadcast's clock and threads. Only one runs at a time, until it waits, and turns go in a fixed order, so a story is the same each
 * time. Waits end at whole ticks. The thread that makes this gives the turns, and must not wait itself.
 */
final class Strands extends Ambient implements AutoCloseable {
    static final int TICK_MS = 100;
    static final Instant EPOCH = Instant.parse("2026-01-01T00:00:00Z");

    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(TICK_MS);
    private static final PageSizes SMALL = new PageSizes(4, 4, 160, 3, 16, 4, 14, 10, 700);

    /** Unwinds a strand whose process has died, or whose story is over. */
    static final class Ended extends Error {
        private static final long serialVersionUID = 1;

        Ended() {
            super(null, null, false, false);
        }
    }

    private static final class Strand {
        Thread thread;
        long untilMs;
        BooleanSupplier isReady = () -> false;
        /** What it waits on in place of parking, since nothing else lets go of a monitor. */
        Object monitor;

        boolean isDone;
    }

    private final Thread director = Thread.currentThread();
    private final List<Strand> strands = new ArrayList<>();
    private final SplittableRandom dice = new SplittableRandom(1);
    private final Consumer<Throwable> onFailure;
    private volatile Strand turn;
    private long nowMs;
    private long looks;
    private boolean isClosed;

    Strands(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        bind(this);
    }

    long nowMs() {
        return nowMs;
    }

    /** Gives turns until all are waiting, and goes on to the next tick. */
    void tick() {
        for (boolean hasRun = true; hasRun; ) {
            hasRun = false;
            for (Strand strand : List.copyOf(strands)) {
                if (strand.untilMs <= nowMs || strand.isReady.getAsBoolean()) {
                    giveTurn(strand);
                    hasRun = true;
                }
            }
        }
        nowMs += TICK_MS;
        looks = 0;
    }

    /** For the story's own strands, which nobody interrupts. */
    void pause(long ms) {
        try {
            sleep(TimeUnit.MILLISECONDS.toNanos(ms));
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    void requireOpen() {
        if (isClosed) {
            throw new Ended();
        }
    }

    /** No two readings are equal. */
    @Override
    public long nanoTime() {
        return TimeUnit.MILLISECONDS.toNanos(nowMs) + looks++;
    }

    @Override
    public Instant now() {
        return EPOCH.plusMillis(nowMs);
    }

    @Override
    public long draw(long from, long until) {
        return dice.nextLong(from, until);
    }

    @Override
    public void sleep(long ns) throws InterruptedException {
        await(() -> false, ns, null);
    }

    /** A notification cannot be seen from here, so it wakes at every tick. */
    @Override
    public void timedWait(Object monitor, long ns) throws InterruptedException {
        await(() -> false, Math.min(ns, TICK_NS), monitor);
    }

    @Override
    public boolean tryLock(Lock lock, long ns) throws InterruptedException {
        for (long leftNs = ns; !lock.tryLock(); leftNs -= TICK_NS) {
            if (leftNs <= 0) {
                return false;
            }
            sleep(TICK_NS);
        }
        return true;
    }

    @Override
    public <T> T get(Future<T> work) throws InterruptedException, ExecutionException {
        await(work::isDone, Long.MAX_VALUE, null);
        return work.get();
    }

    @Override
    public <T> T get(Future<T> work, long ns) throws InterruptedException, ExecutionException, TimeoutException {
        await(work::isDone, ns, null);
        return work.get(0, TimeUnit.NANOSECONDS);
    }

    @Override
    public void execute(Runnable job) {
        job.run();
    }

    @Override
    public Thread start(String name, Runnable task) {
        Strand strand = new Strand();
        strand.thread = Thread.ofVirtual().name(name).unstarted(() -> run(strand, task));
        strands.add(strand);
        strand.thread.start();
        return strand.thread;
    }

    @Override
    public Executor after(long ns) {
        return job -> start("timer", () -> {
            pause(Math.ceilDiv(ns, 1_000_000));
            job.run();
        });
    }

    @Override
    public void close() {
        isClosed = true;
        while (!strands.isEmpty()) {
            giveTurn(strands.getFirst());
        }
        bind(null);
    }

    private void run(Strand strand, Runnable task) {
        bind(this);
        try {
            if (awaitTurn(strand, null)) {
                Thread.currentThread().interrupt();
            }
            if (!isClosed) {
                ScopedValue.where(PageSizes.BOUND, SMALL).run(task);
            }
        } catch (Ended _) {
            // As it should.
        } catch (RuntimeException | Error e) {
            onFailure.accept(e);
        } finally {
            strand.isDone = true;
            endTurn();
        }
    }

    private void await(BooleanSupplier isReady, long ns, Object monitor) throws InterruptedException {
        if (ns <= 0 || isReady.getAsBoolean()) {
            return;
        }
        Strand strand = turn;
        strand.untilMs = nowMs + Math.ceilDiv(ns, TICK_NS) * TICK_MS;
        strand.isReady = isReady;
        strand.monitor = monitor;
        endTurn();
        boolean isInterrupted = awaitTurn(strand, monitor);
        requireOpen();
        if (isInterrupted) {
            throw new InterruptedException();
        }
    }

    /** An interrupt takes effect only then. */
    private boolean awaitTurn(Strand strand, Object monitor) {
        boolean isInterrupted = false;
        while (turn != strand) {
            try {
                if (monitor == null) {
                    LockSupport.park();
                } else {
                    monitor.wait();
                }
            } catch (InterruptedException _) {
                isInterrupted = true;
            }
            isInterrupted |= Thread.interrupted();
        }
        return Thread.interrupted() || isInterrupted;
    }

    private void endTurn() {
        turn = null;
        LockSupport.unpark(director);
    }

    private void giveTurn(Strand strand) {
        Object monitor = strand.monitor;
        if (monitor == null) {
            turn = strand;
            LockSupport.unpark(strand.thread);
        } else {
            synchronized (monitor) {
                turn = strand;
                monitor.notifyAll();
            }
        }
        while (turn != null) {
            LockSupport.park();
        }
        if (strand.isDone) {
            strands.remove(strand);
            try {
                strand.thread.join(); // The product asks whether it is alive.
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }
}
