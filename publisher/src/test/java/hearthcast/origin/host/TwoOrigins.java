package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;

import hearthcast.client.ViewerClient;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.ondemand.InPlaceFiles;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.TestCluster;
import hearthcast.server.scheduler.SchedulerProcess;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.TestSegments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Control, a scheduler, two origins and a viewer in this process, on real sockets and disks. No box lends. */
final class TwoOrigins implements AutoCloseable {
    static final int SEGMENT_BYTES = 300_000;
    static final long CACHE_BYTES = 1_000_000;

    final ClusterDir dir;
    final ControlClient control;
    final AdminClient admin;
    final Server scheduler;
    private final Resources resources = new Resources();
    private final OriginProcess[] running;
    private final Path folder;
    private final TestCluster cluster;
    private SchedulerProcess scheduling;
    private ViewerClient viewer;
    private int viewers;

    TwoOrigins(Path folder) throws Exception {
        this(folder, spec(2));
    }

    static ClusterSpec spec(int origins) {
        return new ClusterBuilder(ClusterBuilder.freePorts())
                .capBytesPerS(100_000_000)
                .region("north", 1, 1, Region.UNLIMITED)
                .origins(origins)
                .build();
    }

    /** Any further origins are left for the test to start. */
    TwoOrigins(Path folder, ClusterSpec spec) throws Exception {
        running = new OriginProcess[spec.origins().size()];
        cluster = resources.add(new TestCluster(folder.resolve("cluster"), spec));
        dir = cluster.dir();
        control = cluster.control();
        admin = resources.add(AdminClient.operator(dir));
        scheduler = dir.spec().regions().getFirst().schedulers().getFirst();
        scheduling = SchedulerProcess.start(dir, scheduler, dir.dataDir(scheduler), Wiring.DIRECT);
        resources.add(() -> scheduling.close());
        resources.add(() -> IntStream.range(0, running.length).forEach(this::stop));
        startBoth();
        this.folder = folder;
        changeViewer();
        resources.add(() -> viewer.close());
    }

    /** Every server loses its directory, so none can tell control what it has forgotten. The origins stay stopped. */
    void restoreBlind(Path backup) throws IOException {
        stop(0);
        stop(1);
        scheduling.close();
        for (Server server : List.of(scheduler, origin(0), origin(1))) {
            Files.delete(dir.dataDir(server).resolve("directory.json"));
        }
        cluster.restoreControl(backup);
        control.resume(dir.spec().capBytesPerS(), true);
        scheduling = SchedulerProcess.start(dir, scheduler, dir.dataDir(scheduler), Wiring.DIRECT);
    }

    /** A home keeps to one origin for as long as that serves it. */
    void changeViewer() throws Exception {
        if (viewer != null) {
            viewer.close();
        }
        viewer = ViewerClient.connect(dir.joinFile(), folder.resolve("viewer-" + viewers++), "north");
    }

    static byte[] content(long key) {
        return TestSegments.bytes(SEGMENT_BYTES, key);
    }

    Segment sign(long key) {
        return Signer.of(dir.manifestSigningKey()).sign(key, content(key));
    }

    Server origin(int index) {
        return dir.spec().origins().get(index);
    }

    void start(int index) throws IOException {
        if (running[index] == null) {
            running[index] = OriginProcess.start(
                    dir,
                    origin(index),
                    dir.dataDir(origin(index)),
                    CACHE_BYTES,
                    InPlaceFiles::list,
                    OriginProcess.Hooks.NONE);
        }
    }

    void startBoth() throws IOException {
        start(0);
        start(1);
    }

    /** A client passes over an origin that was down until its next probe. The new one knows nothing of the past. */
    OriginClient reopen(OriginClient old, int title) throws IOException {
        old.close();
        OriginClient fresh = OriginClient.open(dir);
        fresh.newest(title); // Once it has had an answer, it no longer waits for origins to start.
        return fresh;
    }

    void stop(int index) {
        if (running[index] != null) {
            running[index].close();
            running[index] = null;
        }
    }

    void stopAndWipe(int index) throws IOException {
        stop(index);
        try (Stream<Path> tree = Files.walk(dir.dataDir(origin(index)))) {
            for (Path path : tree.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    Path data(int index, String path) {
        return dir.dataDir(origin(index)).resolve(path);
    }

    Path file(int index, long key) {
        return data(index, "segments/" + SegmentKey.format(key));
    }

    ServerStatus status(int index) throws IOException {
        return admin.get(origin(index), "/status", ServerStatus.class);
    }

    void awaitHealthy(int index) throws Exception {
        eventually(
                "origin " + index + " is healthy",
                () -> status(index).problems().isEmpty());
    }

    void awaitProblem(int index, String text) throws Exception {
        eventually(
                "origin " + index + " says " + text,
                () -> status(index).problems().toString().contains(text));
    }

    void awaitDirectory(int index) throws Exception {
        long version = control.listing().version();
        eventually("origin " + index + " has the directory", () -> status(index).sum("directory_version") >= version);
    }

    /** Differs from the catalogue's, if the viewer has known another edition by that. */
    int idAtViewer(Title edition) throws Exception {
        eventually("the viewer has " + edition.name(), () -> {
            Title found = viewer.findTitle(edition.name());
            return found != null && found.nonce().equals(edition.nonce());
        });
        return viewer.findTitle(edition.name()).id();
    }

    /** Null if it is refused. */
    byte[] tryToPlay(long key) {
        try {
            return viewer.fetch(key, Duration.ofSeconds(2), true, false).join().content();
        } catch (CompletionException refused) {
            return null;
        }
    }

    byte[] play(long key) throws Exception {
        AtomicReference<byte[]> played = new AtomicReference<>();
        eventually(SegmentKey.format(key) + " plays", () -> played.updateAndGet(_ -> tryToPlay(key)) != null);
        return played.get();
    }

    @Override
    public void close() {
        resources.close();
    }
}
