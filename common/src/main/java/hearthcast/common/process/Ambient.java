package hearthcast.common.process;

import java.security.SecureRandom;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Where the live publisher and the gateway get time, chance and threads. This one is the system's. A test binds a subclass to
 * its threads, and a whole broadcast then runs on its clock, the same way each time.
 */
public class Ambient {
    private static final Ambient SYSTEM = new Ambient();
    private static final ThreadLocal<@Nullable Ambient> BOUND = new ThreadLocal<>();

    protected Ambient() {}

    public static Ambient here() {
        Ambient bound = BOUND.get();
        return bound == null ? SYSTEM : bound;
    }

    /** For the calling thread. Null gives it the system's again. */
    protected static void bind(@Nullable Ambient ambient) {
        BOUND.set(ambient);
    }

    public long nanoTime() {
        return System.nanoTime();
    }

    public Instant now() {
        return Instant.now();
    }

    /** One that nobody can guess. */
    public long draw(long from, long until) {
        return new SecureRandom().nextLong(from, until);
    }

    public void sleep(long ns) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(ns);
    }

    /** The caller holds the monitor, and may be woken early. */
    public void timedWait(Object monitor, long ns) throws InterruptedException {
        TimeUnit.NANOSECONDS.timedWait(monitor, ns);
    }

    public boolean tryLock(Lock lock, long ns) throws InterruptedException {
        return lock.tryLock(ns, TimeUnit.NANOSECONDS);
    }

    public <T> T get(Future<T> work) throws InterruptedException, ExecutionException {
        return work.get();
    }

    public <T> T get(Future<T> work, long ns) throws InterruptedException, ExecutionException, TimeoutException {
        return work.get(ns, TimeUnit.NANOSECONDS);
    }

    /** Runs a job that waits only for I/O, so that a test may as well run it at once. */
    public void execute(Runnable job) {
        Thread.startVirtualThread(job);
    }

    /** For a task that waits for time or for other threads. */
    public Thread start(String name, Runnable task) {
        return Thread.ofVirtual().name(name).start(task);
    }

    /** Runs each job so much later. None may block. */
    public Executor after(long ns) {
        return CompletableFuture.delayedExecutor(ns, TimeUnit.NANOSECONDS, Runnable::run);
    }
}
