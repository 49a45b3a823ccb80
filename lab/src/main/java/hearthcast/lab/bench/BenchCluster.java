package hearthcast.lab.bench;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Child;
import hearthcast.common.process.Children;
import hearthcast.core.catalog.Region;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.agrona.IoUtil;

/** Some of a cluster's servers, as processes with default settings, in a folder that is deleted afterwards. */
public final class BenchCluster implements AutoCloseable {
    public static final String REGION = "bench";

    private static final Duration POLL = Duration.ofMillis(100);

    /** 400 Gbps, as for the fleet of 14 million boxes whose receipts the ledger must answer. */
    private static final long FLEET_CAP_BYTES_PER_S = 50_000_000_000L;

    private final Children children = new Children();
    private final Map<Server, Child> started = new HashMap<>();
    private final Path dir;
    private final ClusterDir cluster;
    private final String host;

    /** Lays out one region on loopback, whose one scheduler has so many shards. Nothing runs yet. */
    public BenchCluster(Path under, int shards) throws IOException {
        this(under, dir -> NewCluster.init(dir, oneRegion(1, shards)), ClusterBuilder.LOOPBACK);
    }

    /** Lays out any cluster in the folder that {@code init} is given. Only this host's servers will run here. */
    public BenchCluster(Path under, Function<Path, ClusterDir> init, String host) throws IOException {
        this.host = host;
        dir = Files.createTempDirectory(Files.createDirectories(under), "hearthcast-bench-");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        cluster = init.apply(dir);
    }

    /** On free loopback ports. */
    public static ClusterSpec oneRegion(int schedulers, int shardsPerScheduler) {
        return new ClusterBuilder(ClusterBuilder.freePorts())
                .capBytesPerS(FLEET_CAP_BYTES_PER_S)
                .region(REGION, schedulers, shardsPerScheduler, Region.UNLIMITED)
                .build();
    }

    public ClusterDir cluster() {
        return cluster;
    }

    /** Starts this host's servers of these roles. */
    public BenchCluster start(Role... roles) {
        for (Role role : roles) {
            servers(role).forEach(server -> started.put(server, launch(server)));
        }
        return this;
    }

    /** Those of this host. */
    public List<Server> servers(Role role) {
        return cluster.spec().servers().stream()
                .filter(server -> server.role() == role && server.host().equals(host))
                .toList();
    }

    /** Of a server that was started. */
    public Child process(Server server) {
        return Objects.requireNonNull(started.get(server));
    }

    public List<Child> processes(Role role) {
        return servers(role).stream().map(this::process).toList();
    }

    /** Of all the role's processes together. */
    public Duration cpuTime(Role role) {
        checkAlive();
        return processes(role).stream().map(Child::cpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    public void crashAndRestart(Role role) {
        processes(role).forEach(Child::kill);
        processes(role).forEach(Child::restart);
    }

    /** Waits until the condition holds, and names what it waited for if it gives up. */
    public void await(String what, Duration patience, BooleanSupplier condition) throws IOException {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            checkAlive();
            if (System.nanoTime() - startNs > patience.toNanos()) {
                throw new IOException("waited " + patience.toSeconds() + " s in vain for " + what);
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /** Fails if any process has died, which no figure should outlive. */
    public void checkAlive() {
        children.firstDead().ifPresent(dead -> {
            throw new IllegalStateException(dead.name() + " died:\n" + dead.logTail());
        });
    }

    @Override
    public void close() {
        children.close();
        IoUtil.delete(dir.toFile(), true);
    }

    private Child launch(Server server) {
        return children.start(server.name(), server.arguments(dir), List.of(), dir.resolve(server.name() + ".log"));
    }
}
