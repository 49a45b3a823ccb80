package hearthcast.raft;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Stands in for the thread that trims the cache of Ratis's log. Ratis 3.3.0 joins that thread while it holds the lock which the thread
 * may be waiting for, and then never closes (RATIS-2719). This ends it without waiting: a late trim finds an empty cache.
 */
final class LogEviction extends AwaitToRun {
    private final AwaitToRun real;

    private LogEviction(AwaitToRun real) {
        super("unstarted", () -> {});
        this.real = real;
    }

    /** Ratis also closes a log by itself, on a fault of the disk, so it is not enough to end the thread before closing a server. */
    static void installIn(RaftLog log) {
        try {
            Field field = log.getClass().getDeclaredField("cacheEviction");
            field.setAccessible(true);
            field.set(log, new LogEviction((AwaitToRun) field.get(log)));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of Ratis trims its cache in another way", e);
        }
    }

    @Override
    public void signal() {
        real.signal();
    }

    @Override
    public void close() {
        Thread.ofPlatform().name("replica-eviction-end").daemon().start(real::close);
    }
}
