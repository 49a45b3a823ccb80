package hearthcast.backport.standin;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/** For {@code java.util.concurrent}. */
@Extensions
public final class FutureExtensions {
    private static final ScheduledThreadPoolExecutor TIMER = new ScheduledThreadPoolExecutor(
            1, ThreadMaker.ofPlatform().daemon().name("delays").factory());

    static {
        TIMER.setRemoveOnCancelPolicy(true);
    }

    /** How far a future is. */
    @Replaces(Future.State.class)
    public enum Progress {
        RUNNING,
        SUCCESS,
        FAILED,
        CANCELLED
    }

    private FutureExtensions() {}

    @StaticOf(CompletableFuture.class)
    public static <T> CompletableFuture<T> failedFuture(Throwable problem) {
        CompletableFuture<T> failed = new CompletableFuture<>();
        failed.completeExceptionally(problem);
        return failed;
    }

    @StaticOf(CompletableFuture.class)
    public static Executor delayedExecutor(long delay, TimeUnit unit) {
        return delayedExecutor(delay, unit, ForkJoinPool.commonPool());
    }

    @StaticOf(CompletableFuture.class)
    public static Executor delayedExecutor(long delay, TimeUnit unit, Executor then) {
        return task -> {
            var _ = TIMER.schedule(() -> then.execute(task), delay, unit);
        };
    }

    public static <T> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, T value, long timeout, TimeUnit unit) {
        return unlessDone(future, () -> future.complete(value), timeout, unit);
    }

    public static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long timeout, TimeUnit unit) {
        return unlessDone(future, () -> future.completeExceptionally(new TimeoutException()), timeout, unit);
    }

    public static <T> CompletableFuture<T> copy(CompletableFuture<T> future) {
        return future.thenApply(value -> value);
    }

    public static <T> CompletableFuture<T> exceptionallyComposeAsync(
            CompletableFuture<T> future, Function<Throwable, CompletionStage<T>> instead, Executor executor) {
        return future.handle((_, problem) -> Optional.ofNullable(problem))
                .thenCompose(problem -> problem.isEmpty()
                        ? future
                        : CompletableFuture.completedFuture(problem.get()).thenComposeAsync(instead, executor));
    }

    public static Progress state(CompletableFuture<?> future) {
        if (!future.isDone()) {
            return Progress.RUNNING;
        }
        if (future.isCancelled()) {
            return Progress.CANCELLED;
        }
        return future.isCompletedExceptionally() ? Progress.FAILED : Progress.SUCCESS;
    }

    public static <T> T resultNow(CompletableFuture<T> future) {
        require(future, Progress.SUCCESS);
        return future.join();
    }

    public static Throwable exceptionNow(CompletableFuture<?> future) {
        require(future, Progress.FAILED);
        Throwable problem = future.handle((_, its) -> its).join();
        return problem instanceof CompletionException
                ? Objects.requireNonNullElse(problem.getCause(), problem)
                : problem;
    }

    public static long getPlain(AtomicLongArray array, int index) {
        return array.get(index);
    }

    public static long getOpaque(AtomicLongArray array, int index) {
        return array.get(index);
    }

    public static void setOpaque(AtomicLongArray array, int index, long value) {
        array.lazySet(index, value);
    }

    private static void require(CompletableFuture<?> future, Progress wanted) {
        if (state(future) != wanted) {
            throw new IllegalStateException("the task's state is " + state(future));
        }
    }

    private static <T> CompletableFuture<T> unlessDone(
            CompletableFuture<T> future, Runnable task, long delay, TimeUnit unit) {
        Future<?> due = TIMER.schedule(task, delay, unit);
        var _ = future.whenComplete((_, _) -> due.cancel(false));
        return future;
    }
}
