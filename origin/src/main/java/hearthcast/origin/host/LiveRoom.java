package hearthcast.origin.host;

import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A room of the {@link Intake} that lets the oldest edition in first. Taking turns, every channel of an overloaded origin would
 * get too little. Ids rise with age, so all of a channel's keepers shed the same ones. Thread-safe.
 */
final class LiveRoom {
    private record Waiter(long title, long arrival, Condition turn) {}

    private final ReentrantLock lock = new ReentrantLock();
    private final NavigableSet<Waiter> waiting =
            new TreeSet<>(Comparator.comparingLong(Waiter::title).thenComparingLong(Waiter::arrival));
    private int freeKib;
    private long arrivals;

    LiveRoom(int kib) {
        freeKib = kib;
    }

    /** Returns false if its turn has not come in time. */
    boolean tryEnter(long title, int kib, Duration patience) throws InterruptedException {
        lock.lock();
        Waiter me = new Waiter(title, arrivals++, lock.newCondition());
        try {
            waiting.add(me);
            for (long leftNs = patience.toNanos(); !me.equals(waiting.first()) || freeKib < kib; ) {
                if (leftNs <= 0) {
                    return false;
                }
                leftNs = me.turn.awaitNanos(leftNs);
            }
            freeKib -= kib;
            return true;
        } finally {
            waiting.remove(me);
            callNext();
            lock.unlock();
        }
    }

    void leave(int kib) {
        lock.lock();
        try {
            freeKib += kib;
            callNext();
        } finally {
            lock.unlock();
        }
    }

    private void callNext() {
        if (!waiting.isEmpty()) {
            waiting.first().turn.signal();
        }
    }
}
