package hearthcast.transport.net;

import hearthcast.BadInput;
import hearthcast.protocol.Address;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * One thread that owns some cores, their sockets and their timers.
 *
 * <p>Netty logs an exception and carries on. A core that has thrown may have broken a promise, so here anything that
 * escapes a task, timer or socket handler goes to the loop's failure handler, which by default stops the process.
 */
public final class Loop implements Executor, AutoCloseable {
    /** {@code EX_SOFTWARE} in sysexits.h. */
    public static final int EXIT_BROKEN_INVARIANT = 70;

    /** Keeps the table of IPv6 hosts within about a tenth of the heap. */
    private static final int HEAP_BYTES_PER_IPV6_HOST = 2_000;

    private static final long FORGET_EVERY_US = 60_000_000;
    private static final long STARTED_NS = System.nanoTime();

    private final boolean epoll;
    private final IoEventLoopGroup group;
    private final IoEventLoop thread;
    private final Consumer<Throwable> onFailure;
    private final UrgentTimers urgent = new UrgentTimers(this);
    private int depth;

    /** A task that is waiting for its time. */
    @FunctionalInterface
    public interface Timer {
        Timer NONE = () -> {};

        /** Harmless if the task has run. */
        void cancel();
    }

    public Loop(String name) {
        this(name, Loop::halt);
    }

    public Loop(String name, Consumer<Throwable> onFailure) {
        this(name, onFailure, NativeCalls.hasEpoll());
    }

    Loop(String name, Consumer<Throwable> onFailure, boolean epoll) {
        this.epoll = epoll;
        this.onFailure = onFailure;
        this.group = new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory(name, true),
                epoll ? NativeCalls.get().ioHandlers() : NioIoHandler.newFactory());
        this.thread = group.next();
        execute(this::forgetIdleHosts);
    }

    /** The process's monotonic clock, the same on all loops. */
    public static long nowUs() {
        return (System.nanoTime() - STARTED_NS) / 1_000;
    }

    /** Logs the problem and stops the process at once, without shutdown hooks, which might act on broken state. */
    public static void halt(Throwable problem) {
        try {
            LoggerFactory.getLogger(Loop.class).error("stopping on an internal error", problem);
        } finally {
            Runtime.getRuntime().halt(EXIT_BROKEN_INVARIANT);
        }
    }

    /** Queues a task from any thread. Once the loop is closed, tasks are dropped. */
    @Override
    public void execute(Runnable task) {
        enqueue(() -> guard(task));
    }

    /** Runs a task on the loop and waits for it. An exception goes to the caller, not to the failure handler. */
    public <T> T call(Supplier<T> task) {
        return isCurrent()
                ? task.get()
                : thread.submit(task::get).syncUninterruptibly().getNow();
    }

    /** Like {@link #call}, for a task without a result. */
    public void run(Runnable task) {
        call(() -> {
            task.run();
            return true;
        });
    }

    /** Runs a task once {@link #nowUs} has reached {@code atUs}, and never from within this call. */
    public Timer at(long atUs, Runnable task) {
        if (thread.isShuttingDown()) {
            return Timer.NONE;
        }
        long nowUs = nowUs();
        ScheduledFuture<?> due =
                thread.schedule(() -> guard(task), Math.max(atUs, nowUs) - nowUs, TimeUnit.MICROSECONDS);
        return () -> due.cancel(false);
    }

    /** Like {@link #at}, but a loop that is behind runs the task ahead of its backlog. Call on the loop. */
    public Timer urgentlyAt(long atUs, Runnable task) {
        return urgent.add(atUs, task);
    }

    public Timer after(long delayUs, Runnable task) {
        return at(nowUs() + delayUs, task);
    }

    /** On Linux the cap rests on seeing what waits in each socket, which only the native transport can. */
    public void requireSocketQueues() {
        if (!epoll && NativeCalls.IS_LINUX) {
            throw new BadInput(
                    "cannot load Netty's epoll library, without which an origin cannot keep to the cap. Start it with"
                            + " bin/hearthcast, from a folder that is not mounted noexec, on x86-64 or ARM64",
                    Objects.requireNonNullElseGet(NativeCalls.get().whyNoEpoll(), UnsupportedOperationException::new));
        }
    }

    public boolean isCurrent() {
        return thread.inEventLoop();
    }

    /** Closes the loop's sockets and, unless called from the loop, waits for its thread. */
    @Override
    public void close() {
        closeWithin(Long.MAX_VALUE);
    }

    /** Like {@link #close}, for a loop that runs others' code, which may be waiting for the caller. It then ends later. */
    public void closeWithin(long mostUs) {
        var stopped = group.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        if (!isCurrent()) {
            stopped.awaitUninterruptibly(mostUs, TimeUnit.MICROSECONDS);
        }
    }

    private void forgetIdleHosts() {
        Address.forgetIdle(nowUs(), (int) (Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_IPV6_HOST));
        after(FORGET_EVERY_US, this::forgetIdleHosts);
    }

    /** For tasks that guard themselves. Allocates nothing. */
    void enqueue(Runnable task) {
        try {
            thread.execute(task);
        } catch (RejectedExecutionException e) {
            if (!thread.isShuttingDown()) {
                throw e;
            }
        }
    }

    /** Runs one piece of the loop's work, after any urgent timers unless it is part of another piece. */
    void guard(Runnable task) {
        try {
            if (depth++ == 0) {
                urgent.runDue();
            }
            task.run();
        } catch (Throwable problem) {
            fail(problem);
        } finally {
            depth--;
        }
    }

    void fail(Throwable problem) {
        onFailure.accept(problem);
    }

    IoEventLoop netty() {
        return thread;
    }

    boolean isEpoll() {
        return epoll;
    }

    SocketChannel newConnection() {
        return epoll ? NativeCalls.get().newConnection() : new NioSocketChannel();
    }

    ServerSocketChannel newListener() {
        return epoll ? NativeCalls.get().newListener(null) : new NioServerSocketChannel();
    }
}
