package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The settings with every command that was answered before the call, at any replica. One that was paused or cut off still believes
 * in its leader, so only a commit can tell how far the log is. All who arrive during one commit share the next. Thread-safe.
 */
final class LatestSettings implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration LOOK_EVERY = Duration.ofMillis(2);

    /** This replica's own view, which fails while it is not in force. */
    interface OwnView {
        ControlState.View get() throws IOException;
    }

    private final ControlLog log;
    private final OwnView view;
    private final AdminClient client;
    private final List<Server> replicas;
    private final BlockingQueue<CompletableFuture<ServerSettings>> waiting = new LinkedBlockingQueue<>();
    private final Thread thread;

    LatestSettings(ControlLog log, OwnView view, AdminClient client, List<Server> replicas) {
        this.log = log;
        this.view = view;
        this.client = client.withTimeout(TIMEOUT);
        this.replicas = replicas;
        // A virtual thread would wait its turn behind every handshake.
        thread = Thread.ofPlatform().daemon().name("control-catch-up").start(this::serveEach);
    }

    ServerSettings get() throws IOException, InterruptedException {
        var _ = view.get();
        CompletableFuture<ServerSettings> answer = new CompletableFuture<>();
        waiting.add(answer);
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw new IOException("this control replica cannot catch up: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }

    private void serveEach() {
        try {
            while (true) {
                List<CompletableFuture<ServerSettings>> batch = new ArrayList<>(List.of(waiting.take()));
                waiting.drainTo(batch);
                try {
                    ServerSettings settings = catchUp();
                    batch.forEach(answer -> answer.complete(settings));
                } catch (IOException | RuntimeException e) {
                    batch.forEach(answer -> answer.completeExceptionally(e));
                }
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    private ServerSettings catchUp() throws IOException, InterruptedException {
        int leader = log.replica().leader();
        if (leader < 0) {
            throw new IOException("it knows no leader");
        }
        long version = log.replica().isLeader()
                ? log.read(() -> 0L)
                : client.get(replicas.get(leader), ControlServer.VERSION, Long.class);
        long untilNs = System.nanoTime() + TIMEOUT.toNanos();
        while (view.get().version() < version) {
            if (System.nanoTime() - untilNs > 0) {
                throw new IOException("it is behind the leader");
            }
            Thread.sleep(LOOK_EVERY);
        }
        return view.get().settings();
    }
}
