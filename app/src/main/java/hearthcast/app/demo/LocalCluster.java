package hearthcast.app.demo;

import hearthcast.app.demo.DemoInfo.Member;
import hearthcast.box.BoxInfo;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Child;
import hearthcast.common.process.Children;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Every server of a cluster, a few boxes and one viewer, each started with the command that an operator would use. */
final class LocalCluster implements AutoCloseable {
    private static final int BOXES = 4;
    private static final String ANY_PORT = ClusterBuilder.LOOPBACK + ":0";
    private static final Duration START_LIMIT = Duration.ofMinutes(4);
    private static final Duration POLL = Duration.ofMillis(200);

    private static final List<String> JVM_FLAGS = List.of("-XX:+UseSerialGC", "-Xms16m", "-Xmx512m");

    /** Fourteen JVMs start together, perhaps on two cores. Those that move video need the second compiler for hashing and TLS. */
    private static final List<String> WITHOUT_C2 = List.of("control", "ledger", "scheduler");

    private final ClusterDir cluster;
    private final Children children = new Children();
    private final List<Member> members = new ArrayList<>();
    private final List<Path> homes = new ArrayList<>();

    LocalCluster(ClusterDir cluster) {
        this.cluster = cluster;
    }

    /** Returns once every process is at work, and reports what else is wrong. Web pages of these origins may play through the viewer. */
    void start(List<String> origins, Consumer<String> progress) throws IOException, InterruptedException {
        List<Server> servers = cluster.spec().servers();
        servers.forEach(this::startServer);
        // Homes that enrol while a server is silent would not get the ids that the manual's examples use.
        try (AdminClient client = AdminClient.of(cluster.join().tls(), null)) {
            for (Server server : servers) {
                await(server.name(), () -> serves(client, server, progress));
            }
        }
        for (int index = 0; index < BOXES; index++) {
            startHome("box", index, List.of("--slots", "8", "--upload-mbps", "200"));
        }
        List<String> viewer = new ArrayList<>(List.of("--slots", "0", "--cache-gb", "0", "--gateway", ANY_PORT));
        origins.forEach(origin -> viewer.addAll(List.of("--gateway-origin", origin)));
        startHome("viewer", 0, viewer);
        for (Path home : homes) {
            await(home.getFileName().toString(), () -> Files.exists(home.resolve(BoxInfo.FILE)));
        }
    }

    List<Member> members() {
        return List.copyOf(members);
    }

    List<Child> children() {
        return children.all();
    }

    String gateway() {
        return Objects.requireNonNull(BoxInfo.read(homes.getLast()).gateway());
    }

    List<String> metrics() {
        List<String> urls = new ArrayList<>();
        cluster.spec().servers().forEach(server -> urls.add(server.metricsUri().toString()));
        homeMetrics().forEach(home -> urls.add(home.toString()));
        return urls;
    }

    List<URI> homeMetrics() {
        return homes.stream()
                .map(home ->
                        URI.create(Objects.requireNonNull(BoxInfo.read(home).metrics())))
                .toList();
    }

    Path log(String name) {
        return cluster.path().resolve("logs").resolve(name + ".log");
    }

    @Override
    public void close() {
        children.close();
    }

    private void startServer(Server server) {
        launch(server.name(), server.role().label(), server.index(), server.arguments(cluster.path()));
    }

    private void startHome(String role, int index, List<String> options) throws IOException {
        String name = role + "-" + index;
        Path data = cluster.path().resolve("data").resolve(name);
        Files.deleteIfExists(data.resolve(BoxInfo.FILE));
        homes.add(data);
        List<String> args = new ArrayList<>(List.of(
                "box", "--join", cluster.joinFile().toString(), "--data", data.toString(), "--metrics", ANY_PORT));
        args.addAll(options);
        launch(name, role, index, args);
    }

    private void launch(String name, String role, int index, List<String> args) {
        List<String> flags = new ArrayList<>(JVM_FLAGS);
        if (WITHOUT_C2.contains(role)) {
            flags.add("-XX:TieredStopAtLevel=1");
        }
        members.add(new Member(
                role, index, children.start(name, args, flags, log(name)).pid()));
    }

    private void await(String name, BooleanSupplier ready) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        while (!ready.getAsBoolean()) {
            Child dead = children.firstDead().orElse(null);
            if (dead != null) {
                String last = dead.logTail().lines().reduce("", (_, line) -> line);
                throw new IOException(dead.name() + " stopped (" + last + "); see " + log(dead.name()));
            }
            if (System.nanoTime() - startNs > START_LIMIT.toNanos()) {
                throw new IOException(name + " is not ready after " + START_LIMIT.toSeconds() + " s; see " + log(name));
            }
            Thread.sleep(POLL);
        }
    }

    private static boolean serves(AdminClient client, Server server, Consumer<String> progress) {
        try {
            ServerStatus status = client.get(
                    server.metricsUri().resolve("/status"), AdminClient.DEFAULT_MAX_BODY_BYTES, ServerStatus.class);
            if (status.isAtWork() && !status.problems().isEmpty()) {
                progress.accept(server.name() + " is unhealthy: " + String.join("; ", status.problems()));
            }
            return status.isAtWork();
        } catch (IOException notYet) {
            return false;
        }
    }
}
