package hearthcast.daemon.admin;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Does the dear part of a port's TLS handshakes, on a few threads of its own, for the newest caller first. In a crowd the oldest are
 * about to give up, so a queue would serve only those who have left. See journal/doors.md. Thread-safe.
 */
public final class Handshakes implements AutoCloseable {
    private static final int IDLE_S = 30;

    /** Decides before each handshake. */
    public interface Toll {
        Toll FREE = _ -> true;

        /** Blocks until this one may be sent, or returns false to hang up. So many wait behind it. */
        boolean pay(int waiting);
    }

    /** A connection whose first words have come. */
    interface Caller {
        /** Called on one of the threads. */
        void shakeHands();

        void hangUp();
    }

    private final Toll toll;
    private final ThreadPoolExecutor threads;
    private final Deque<Caller> waiting = new ArrayDeque<>();
    private int working;

    Handshakes(int threadCount, Toll toll) {
        this.toll = toll;
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_S,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("handshake").factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        threads.allowCoreThreadTimeOut(true);
    }

    synchronized void add(Caller caller) {
        waiting.addFirst(caller);
        if (working < threads.getCorePoolSize()) {
            working++;
            threads.execute(this::work);
        }
    }

    /** For one that has left. */
    synchronized void remove(Caller caller) {
        waiting.removeLastOccurrence(caller);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void work() {
        for (Caller caller = next(); caller != null; caller = next()) {
            if (toll.pay(waiting())) {
                caller.shakeHands();
            } else {
                caller.hangUp();
            }
        }
    }

    private synchronized int waiting() {
        return waiting.size();
    }

    private synchronized @Nullable Caller next() {
        Caller newest = waiting.pollFirst();
        working -= newest == null ? 1 : 0;
        return newest;
    }
}
