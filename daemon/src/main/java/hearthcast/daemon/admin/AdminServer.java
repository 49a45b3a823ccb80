package hearthcast.daemon.admin;

import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Health;
import hearthcast.transport.net.NativeCalls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** What every role embeds: health and metrics on a plain port, and the role's own routes behind TLS. */
public final class AdminServer implements AutoCloseable {
    private final Listener open;
    private final @Nullable Listener secure;
    private final Metrics metrics = new Metrics();
    private final Map<String, Supplier<@Nullable String>> checks = new ConcurrentSkipListMap<>();
    private final List<Supplier<List<String>>> doubts = new CopyOnWriteArrayList<>();
    private final long startedMs = System.currentTimeMillis();
    private volatile @Nullable KeyWatch keys;
    private volatile boolean starting = true;

    private AdminServer(Listener open, @Nullable Listener secure) {
        this.open = open;
        this.secure = secure;
        Runtime runtime = Runtime.getRuntime();
        metrics.gauge(
                "healthy",
                "1 while every health check passes.",
                () -> problems().isEmpty() ? 1 : 0);
        metrics.gauge(ServerStatus.TAKES_PARITY, "Always 1: it can deal with titles that have parity.", () -> 1);
        metrics.gauge("start_time_seconds", "When the process started, since 1970.", this::startedS);
        metrics.gauge("heap_bytes", "Java heap in use.", () -> (double) (runtime.totalMemory() - runtime.freeMemory()));
        open.route("GET", "/health", Access.ANYONE, 0, _ -> healthReply());
        open.route("HEAD", "/health", Access.ANYONE, 0, _ -> healthReply());
        open.route("GET", "/metrics", Access.ANYONE, 0, _ -> AdminReply.stream(Metrics.CONTENT_TYPE, metrics::writeTo));
        open.route("GET", "/status", Access.ANYONE, 0, _ -> AdminReply.json(status()));
        if (secure != null) {
            secure.reportTo(metrics, "admin");
            secure.route("GET", "/status", Access.SERVER, 0, _ -> AdminReply.json(status()));
        }
    }

    public static AdminServer start(ClusterDir cluster, Server me) throws IOException {
        NativeCalls.requireForServer();
        Listener secure = Listener.tls(me.listenPrivatelyAt(me.adminPort()), cluster.tls(), cluster.adminHashes());
        try {
            AdminServer admin = new AdminServer(Listener.plain(me.listenPrivatelyAt(me.metricsPort())), secure);
            admin.keys = new KeyWatch(cluster, me.role(), admin);
            return admin;
        } catch (IOException | RuntimeException e) {
            secure.close();
            throw e;
        }
    }

    /** Health and metrics only, for a process that holds no server keys. */
    public static AdminServer plain(InetSocketAddress address) throws IOException {
        return new AdminServer(Listener.plain(address), null);
    }

    public Metrics metrics() {
        return metrics;
    }

    public int metricsPort() {
        return open.port();
    }

    /** Adds or replaces a check, which says what is wrong, or returns null. */
    public void health(String name, Supplier<@Nullable String> problem) {
        checks.put(name, problem);
    }

    /** Adds lines to {@code /health} that leave its status alone, for what is amiss though no restart of this server could help. */
    public void doubts(Supplier<List<String>> lines) {
        doubts.add(lines);
    }

    /** Adds the health check and metrics of a ledger or control replica. */
    public void watch(Supplier<Health> replica) {
        health("replica", () -> {
            Health now = replica.get();
            String state = now.state().name().toLowerCase(Locale.ROOT).replace('_', ' ');
            return now.isServing() ? null : state + ", " + (now.detail().isEmpty() ? "no leader" : now.detail());
        });
        metrics.gauge(
                "replica_leader",
                "1 while this replica leads its group.",
                () -> replica.get().state() == Health.State.LEADER ? 1 : 0);
        metrics.gauge(
                "replica_term", "The Raft term.", () -> (double) replica.get().term());
        metrics.gauge("replica_applied_index", "The last log entry applied.", () ->
                (double) replica.get().appliedIndex());
        metrics.counter("replica_snapshots", "Snapshots written.", () ->
                (double) replica.get().snapshots());
    }

    public void route(String method, String path, Access access, Handler handler) {
        route(method, path, access, Listener.DEFAULT_MAX_BODY_BYTES, handler);
    }

    public void route(String method, String path, Access access, int maxBodyBytes, Handler handler) {
        route(method, path, access, maxBodyBytes, Gate.OPEN, handler);
    }

    public void route(String method, String path, Access access, int maxBodyBytes, Gate gate, Handler handler) {
        if (secure == null) {
            throw new IllegalStateException("a plain server has no routes of its own");
        }
        secure.route(method, path, access, maxBodyBytes, gate, handler);
    }

    /** Says that the role has added all its routes and checks. Until then it is unwell, since nothing shows otherwise. */
    public void ready() {
        starting = false;
        if (secure != null) {
            secure.ready();
        }
    }

    /** Since 1970. */
    public double startedS() {
        return (double) startedMs / 1e3;
    }

    public ServerStatus status() {
        return new ServerStatus(problems(), metrics.samples());
    }

    @Override
    public void close() {
        CloseHelper.close(keys);
        open.close();
        if (secure != null) {
            secure.close();
        }
    }

    private AdminReply healthReply() {
        List<String> problems = problems();
        List<String> lines = new ArrayList<>(problems.isEmpty() ? List.of("ok") : problems);
        doubts.forEach(more -> lines.addAll(more.get()));
        String text = String.join("\n", lines);
        return problems.isEmpty() ? AdminReply.text(text + "\n") : AdminReply.error(503, text);
    }

    private List<String> problems() {
        List<String> problems = new ArrayList<>(starting ? List.of("start: not finished") : List.of());
        checks.forEach((name, check) -> {
            String problem = check.get();
            if (problem != null) {
                problems.add(name + ": " + problem);
            }
        });
        return problems;
    }
}
