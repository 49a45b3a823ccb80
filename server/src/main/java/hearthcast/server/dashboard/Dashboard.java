package hearthcast.server.dashboard;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads only the processes' metrics ports, so it needs no token and can change nothing. */
public final class Dashboard implements AutoCloseable {
    public static final int MAX_HOMES = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(Dashboard.class);
    private static final Duration EVERY = Duration.ofSeconds(2);

    /** Homes are strangers' machines, so what they send is bounded. A scheduler of 64 shards stays under half of this. */
    private static final int MAX_STATUS_BYTES = 512 << 10;

    private final AdminClient client;
    private final List<URI> processes;
    private final History history;
    private final Thread poller;

    /** Serves the page at {@code path}. {@code homes} are the metrics URLs of the homes that stand for all viewers. */
    public Dashboard(ClusterDir cluster, List<URI> homes, Listener listener, String path) {
        client = AdminClient.of(cluster.join().tls(), null).withTimeout(EVERY);
        processes = Stream.concat(cluster.spec().servers().stream().map(Server::metricsUri), homes.stream())
                .toList();
        history = new History(cluster.spec(), homes);
        serve(history, listener, path);
        poller = Thread.ofPlatform().daemon().name("dashboard").start(this::pollUntilClosed);
    }

    public static void serve(History history, Listener listener, String path) {
        Assets.serve(listener, path, "/hearthcast/server/dashboard/dashboard.html");
        Assets.serveByName(
                listener,
                "/hearthcast/server/dashboard/",
                "site.css",
                "page.js",
                "verdict.js",
                "viewing.js",
                "dashboard.js",
                "icon.svg");
        Assets.serveByName(
                listener, "/META-INF/resources/webjars/uplot/1.6.30/dist/", "uPlot.iife.min.js", "uPlot.min.css");
        listener.route(
                "GET",
                "/dashboard.json",
                Access.ANYONE,
                0,
                request -> AdminReply.json(
                        history.after(request.optional("after") == null ? 0 : request.number("after"))));
    }

    @Override
    public void close() {
        poller.interrupt();
        client.close();
    }

    private void pollUntilClosed() {
        try {
            while (true) {
                long startNs = System.nanoTime();
                history.add(System.currentTimeMillis(), startNs, poll());
                Thread.sleep(EVERY.minusNanos(Math.min(EVERY.toNanos(), System.nanoTime() - startNs)));
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private Map<URI, ServerStatus> poll() {
        Map<URI, ServerStatus> answers = new ConcurrentHashMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (URI process : processes) {
                threads.execute(() -> {
                    try {
                        answers.put(
                                process, client.get(process.resolve("/status"), MAX_STATUS_BYTES, ServerStatus.class));
                    } catch (IOException | BadInput e) {
                        LOG.debug("no status from {}", process, e);
                    }
                });
            }
        }
        return answers;
    }
}
