package hearthcast.server.scheduler;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.host.OriginProcess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.TestSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Control, one scheduler and one origin in this process, on real sockets and disks, and a publisher. */
public final class Neighbourhood implements AutoCloseable {
    public static final int SEGMENT_BYTES = 200_000;
    public static final int SEGMENT_MS = 4_000;

    private final Resources resources = new Resources();
    private final TestCluster cluster;
    private final OriginClient publisher;
    private final AdminClient admin;
    private OriginProcess origin;
    private SchedulerProcess scheduler;

    public Neighbourhood(Path folder, Wiring schedulerWiring) throws IOException {
        cluster = resources.add(new TestCluster(
                folder,
                new ClusterBuilder(ClusterBuilder.freePorts())
                        .capBytesPerS(20_000_000)
                        .region("north", 1, 1, Region.UNLIMITED)
                        .build()));
        startScheduler(schedulerWiring);
        resources.add(this::stopScheduler);
        startOrigin();
        resources.add(() -> origin.close());
        publisher = resources.add(OriginClient.open(dir()));
        admin = resources.add(AdminClient.operator(dir()));
    }

    public static byte[] content(long key) {
        return TestSegments.bytes(SEGMENT_BYTES, key);
    }

    public ClusterDir dir() {
        return cluster.dir();
    }

    public TestCluster cluster() {
        return cluster;
    }

    public OriginClient publisher() {
        return publisher;
    }

    public Server scheduler() {
        return dir().spec().regions().getFirst().schedulers().getFirst();
    }

    public Server origin() {
        return dir().spec().origins().getFirst();
    }

    public ServerStatus status(Server server) throws IOException {
        return admin.get(server, "/status", ServerStatus.class);
    }

    public Segment sign(long key, byte[] content) {
        return Signer.of(dir().manifestSigningKey()).sign(key, content);
    }

    /** A title of one track. Returns its id. */
    public int publish(String name, int segments, boolean live) throws IOException {
        int id = cluster.control().allocateTitles(1);
        publisher.put(IntStream.range(0, segments)
                .mapToLong(sequence -> SegmentKey.of(id, 0, sequence))
                .mapToObj(key -> sign(key, content(key)))
                .toList());
        Track track = new Track(SEGMENT_BYTES * 8 / SEGMENT_MS, SEGMENT_BYTES, SEGMENT_MS, segments, Track.NONE);
        cluster.control().commit(new Title(id, name, List.of(track), live, 0, 0));
        return id;
    }

    public void startScheduler(Wiring wiring) throws IOException {
        scheduler = SchedulerProcess.start(dir(), scheduler(), dir().dataDir(scheduler()), wiring);
    }

    public void stopScheduler() {
        scheduler.close();
    }

    public void stopOrigin() {
        origin.close();
    }

    public void restartOrigin() throws IOException {
        stopOrigin();
        startOrigin();
    }

    @Override
    public void close() {
        resources.close();
    }

    public void startOrigin() throws IOException {
        origin = OriginProcess.start(dir(), origin(), dir().dataDir(origin()), OriginProcess.Hooks.NONE);
    }
}
