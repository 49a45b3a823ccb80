package hearthcast.lab.drill;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.DiskThreads;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.rig.DriftingEnv;
import hearthcast.lab.rig.Overlay;
import hearthcast.lab.rig.Rig;
import hearthcast.lab.rig.SyntheticTitles;
import hearthcast.lab.world.LiveShow;
import hearthcast.lab.world.World;
import hearthcast.origin.host.OriginProcess;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.scheduler.SchedulerProcess;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.Backlog;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Signer;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the product's scheduler or origin in the scenario's world: on a drifting clock, behind a {@link ServerWire}.
 */
public final class HostedServer implements Wiring {
    private static final int REFUSAL_BYTES = 3;

    /** A kill loses the bids of at most this long. */
    private static final long COUNT_EVERY_US = 100_000;

    private final Rig rig;
    private final World world;
    private final ClusterDir cluster;
    private final Server me;
    private final Overlay overlay;
    private final @Nullable SchedulerMeter meter;
    private final SideEgress side;
    private final SideEgress datagrams;

    public HostedServer(Rig rig, String name) {
        this.rig = rig;
        world = rig.world();
        cluster = rig.cluster();
        me = cluster.spec().servers().stream()
                .filter(server -> server.name().equals(name))
                .findFirst()
                .orElseThrow();
        overlay = new Overlay(rig);
        meter = me.role() == Role.SCHEDULER
                ? new SchedulerMeter(rig, cluster.spec().regionIndex(me.region()), recorder(""))
                : null;
        side = new SideEgress(rig, recorder("-side"));
        datagrams = me.role() == Role.ORIGIN ? side : new SideEgress(rig, recorder("-placement"));
    }

    /** Serves until the process is ended. */
    public void run() {
        try (AutoCloseable _ = me.role() == Role.SCHEDULER
                ? SchedulerProcess.start(cluster, me, cluster.dataDir(me), this)
                : startOrigin()) {
            new CountDownLatch(1).await();
        } catch (Exception e) {
            Loop.halt(e);
        }
    }

    @Override
    public Node wire(Loop loop, Env real, Function<Env, ? extends Node> core) {
        ServerWire wire = new ServerWire(rig, me, loop, real, overlay, meter, datagrams);
        double driftPpm = world.driftPpm(-1L - cluster.spec().servers().indexOf(me));
        return wire.around(core.apply(new DriftingEnv(real, driftPpm, wire)));
    }

    @Override
    public void beforeDirectoryEgress(long bytes) {
        side.beforeSending(bytes);
    }

    private Recorder recorder(String suffix) {
        return recorder(rig, me, suffix);
    }

    static Recorder recorder(Rig rig, Server me, String suffix) {
        String writer = rig.plan()
                .label(me.role().label() + rig.cluster().spec().servers().indexOf(me) + suffix + "-"
                        + System.currentTimeMillis());
        return CsvRecorder.durable(rig.dir().out(), writer, rig.plan().run(rig.world()));
    }

    private OriginProcess startOrigin() throws IOException {
        SyntheticTitles titles = new SyntheticTitles(world, Signer.of(cluster.manifestSigningKey()));
        // Making and signing a segment stands for reading and checking it, and so has threads of its own.
        DiskThreads disk = new DiskThreads("titles", Runtime.getRuntime().availableProcessors(), Integer.MAX_VALUE);
        SegmentStore store = new SegmentStore() {
            @Override
            public void read(long segment, Consumer<@Nullable Segment> done) {
                disk.read(() -> isPublished(segment) ? titles.segment(segment) : null, done);
            }

            @Override
            public Backlog backlog() {
                return disk.backlog();
            }
        };
        Recorder recorder = recorder("");
        OriginProcess origin = OriginProcess.start(
                cluster,
                me,
                cluster.dataDir(me),
                new OriginProcess.Hooks(this, _ -> store, bytes -> beforeEgress(recorder, bytes), world.shrink()));
        for (LiveShow title : world.programme().liveTitles()) {
            Thread.ofVirtual().start(() -> encode(title, origin));
        }
        Thread.ofVirtual().start(() -> countBids(origin, recorder("-bids")));
        return origin;
    }

    private void countBids(OriginProcess origin, Recorder recorder) {
        long counted = 0;
        rig.awaitTime(0);
        for (long atUs = rig.nowUs(); atUs < world.scenario().durationUs(); atUs = rig.nowUs()) {
            rig.awaitTime(atUs - atUs % COUNT_EVERY_US + COUNT_EVERY_US);
            long more = origin.tickets() - counted;
            if (more > 0) {
                recorder.count(Measure.ORIGIN_BIDS, 0, atUs, more);
                counted += more;
            }
        }
    }

    /** The origin calls this on one thread at a time, so it is equally slow on any machine. */
    private void beforeEgress(Recorder recorder, long bytes) {
        recorder.egress(rig.nowUs(), bytes);
        if (bytes > REFUSAL_BYTES) {
            LockSupport.parkNanos(world.scenario().originWriteUs() * 1_000L);
        }
    }

    /** Stands for the encoder. After a restart it carries on from the newest segment. */
    private void encode(LiveShow title, OriginProcess origin) {
        rig.awaitTime(title.firstPublishedUs());
        for (int part = Math.max(0, title.newestAt(rig.nowUs())); part < title.parts(); part++) {
            rig.awaitTime(title.publishedUs(part));
            title.edges(part).forEach(origin::published);
        }
    }

    private boolean isPublished(long segment) {
        int title = SegmentKey.title(segment);
        int sequence = SegmentKey.sequence(segment);
        if (SegmentKey.track(segment) > world.programme().indexTrack()) {
            return false;
        }
        return title < world.scenario().catalog().titles()
                ? sequence < world.scenario().catalog().segmentsPerTitle()
                : world.programme().liveTitles().stream().anyMatch(live -> live.isPublished(segment, rig.nowUs()));
    }
}
