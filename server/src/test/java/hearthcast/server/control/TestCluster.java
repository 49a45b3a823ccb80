package hearthcast.server.control;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;

/** A new cluster folder and its three control replicas, in this process. */
public final class TestCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** The part of a server that follows the directory. */
    public record Follower(AdminServer admin, DirectorySync sync) implements AutoCloseable {
        @Override
        public void close() {
            sync.close();
            admin.close();
        }
    }

    private final ClusterDir dir;
    private final ControlClient control;
    private final Map<Integer, ControlServer> replicas = new HashMap<>();

    /** Otherwise ids begin at random unless all servers run. For replicas that start from now on. */
    boolean isKnownNew = true;

    /** One region, "north", with two schedulers. */
    public TestCluster(Path folder) throws IOException {
        this(folder, builder().build());
    }

    public TestCluster(Path folder, ClusterSpec spec) throws IOException {
        this(NewCluster.init(folder, spec));
    }

    public TestCluster(ClusterDir made) throws IOException {
        dir = made;
        control = new ControlClient(dir, PATIENCE);
        startControl();
        control.listing();
    }

    public static ClusterBuilder builder() {
        return new ClusterBuilder(ClusterBuilder.freePorts()).region("north", 2, 1, Region.UNLIMITED);
    }

    public static Title title(int id, String name) {
        List<Track> ladder =
                List.of(new Track(4_000, 2_000_000, 4_000, 900, 1), new Track(1_000, 500_000, 4_000, 900, Track.NONE));
        return new Title(id, name, ladder, false, 0, 0);
    }

    /** What the only origin gets of this cap, beside the directory. */
    public static long originShareOf(long capBytesPerS) {
        return CapSplit.NONE.withDirectory(capBytesPerS, builder().build(), 0).originTarget();
    }

    public static void eventually(String what, Callable<Boolean> condition) throws Exception {
        long untilNs = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - untilNs > 0) {
                throw new AssertionError("never happened: " + what);
            }
            Thread.sleep(20);
        }
    }

    public ClusterDir dir() {
        return dir;
    }

    public ControlClient control() {
        return control;
    }

    public Follower follow(Server server) throws IOException {
        AdminServer admin = AdminServer.start(dir, server);
        DirectorySync sync = DirectorySync.start(dir, server, dir.dataDir(server), admin);
        admin.ready();
        return new Follower(admin, sync);
    }

    /** Returns at once, whether or not the server may start. */
    public Follower begin(Server server) throws IOException {
        AdminServer admin = AdminServer.start(dir, server);
        return new Follower(admin, DirectorySync.begin(dir, server, dir.dataDir(server), admin));
    }

    /** Every server but control. */
    public List<Follower> followAll(Resources running) throws IOException {
        List<Follower> all = new ArrayList<>();
        for (Server server : dir.spec().servers()) {
            if (server.role() != Role.CONTROL) {
                all.add(running.add(follow(server)));
            }
        }
        return all;
    }

    /** Stops control, restores all its replicas and starts them. */
    public void restoreControl(Path backup) throws IOException {
        stopControl();
        ControlBackup.restore(
                backup, dir, dir.spec().controls().stream().collect(Collectors.toMap(each -> each, dir::dataDir)));
        startControl();
    }

    /** Starts the replicas that are not running. */
    public void startControl() throws IOException {
        for (Server server : dir.spec().controls()) {
            if (!replicas.containsKey(server.index())) {
                startControl(server.index());
            }
        }
    }

    public void startControl(int index) throws IOException {
        Path data = dir.dataDir(dir.spec().controls().get(index));
        replicas.put(
                index, ControlServer.start(ClusterDir.open(dir.path()), index, data, List.of(), _ -> {}, isKnownNew));
    }

    public void stopControl(int index) {
        replicas.remove(index).close();
    }

    public void stopControl() {
        replicas.values().parallelStream().forEach(ControlServer::close);
        replicas.clear();
    }

    @Override
    public void close() {
        control.close();
        stopControl();
    }
}
