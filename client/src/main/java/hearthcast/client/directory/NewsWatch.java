package hearthcast.client.directory;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The request that a home in a small fleet leaves open at its scheduler, in place of frequent polls. It also tells the scheduler
 * which version the home acts on. The polling thread owns it.
 */
final class NewsWatch {
    private static final Duration TIMEOUT =
            Duration.ofMillis(ExcerptReply.WATCH_MS).plusSeconds(5);
    private static final int MAX_ANSWER_BYTES = 512;

    private record Watch(URI source, long after) {}

    private final long name = ThreadLocalRandom.current().nextLong();
    private final AdminClient client;
    private final ExecutorService threads;
    private final Runnable onEnded;
    private final Consumer<URI> onFailed;
    private final AtomicReference<@Nullable Watch> open = new AtomicReference<>();
    private Future<?> running = CompletableFuture.completedFuture(true);

    /** {@code onEnded} is run when there is news, or the scheduler has failed. {@code onFailed} is then told first. */
    NewsWatch(AdminClient client, ExecutorService threads, Runnable onEnded, Consumer<URI> onFailed) {
        this.onFailed = onFailed;
        this.client = client.withTimeout(TIMEOUT);
        this.threads = threads;
        this.onEnded = onEnded;
    }

    /** Goes in the query of each poll, to ask for a place. */
    String application(@Nullable Credentials me) {
        return me == null ? "" : WatcherPass.of(name, me).inQuery();
    }

    /** One that is open there for an earlier version will do: it ends by itself if anything since was news. */
    void keepAt(URI source, long version) {
        Watch current = open.get();
        if (current == null || !current.source.equals(source) || version < current.after) {
            Watch next = new Watch(source, version);
            open.set(next);
            running.cancel(true);
            running = threads.submit(() -> await(next));
        }
    }

    private void await(Watch watch) {
        boolean hasFailed = false;
        try {
            URI uri = watch.source.resolve(
                    ExcerptReply.WATCH + "?after=" + watch.after + "&" + ExcerptReply.WATCHER + "=" + name);
            long askedNs;
            do {
                askedNs = System.nanoTime();
                // An early "no news" must not make this loop spin.
            } while (Boolean.FALSE.equals(client.get(uri, MAX_ANSWER_BYTES, Boolean.class))
                    && System.nanoTime() - askedNs > TIMEOUT.toNanos() / 2);
        } catch (IOException | BadInput unanswered) {
            // The poll finds out why.
            hasFailed = true;
        }
        if (open.compareAndSet(watch, null)) {
            if (hasFailed) {
                onFailed.accept(watch.source);
            }
            onEnded.run();
        }
    }
}
