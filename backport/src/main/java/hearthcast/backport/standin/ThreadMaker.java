package hearthcast.backport.standin;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The builders of threads. A virtual thread is an ordinary daemon here. */
@Replaces({Thread.Builder.class, Thread.Builder.OfPlatform.class, Thread.Builder.OfVirtual.class})
public final class ThreadMaker {
    private @Nullable Supplier<String> names;
    private Thread.@Nullable UncaughtExceptionHandler onFailure;
    private boolean isDaemon;

    private ThreadMaker() {}

    @StaticOf(Thread.class)
    public static ThreadMaker ofPlatform() {
        return new ThreadMaker();
    }

    @StaticOf(Thread.class)
    public static ThreadMaker ofVirtual() {
        return new ThreadMaker().daemon();
    }

    public ThreadMaker daemon() {
        isDaemon = true;
        return this;
    }

    public ThreadMaker name(String name) {
        names = () -> name;
        return this;
    }

    public ThreadMaker name(String prefix, long first) {
        AtomicLong next = new AtomicLong(first);
        names = () -> prefix + next.getAndIncrement();
        return this;
    }

    public ThreadMaker uncaughtExceptionHandler(Thread.UncaughtExceptionHandler handler) {
        onFailure = handler;
        return this;
    }

    public Thread unstarted(Runnable task) {
        Thread thread = names == null ? new Thread(task) : new Thread(task, names.get());
        thread.setDaemon(isDaemon || thread.isDaemon());
        thread.setUncaughtExceptionHandler(onFailure);
        return thread;
    }

    public Thread start(Runnable task) {
        Thread thread = unstarted(task);
        thread.start();
        return thread;
    }

    public ThreadFactory factory() {
        return this::unstarted;
    }
}
