package hearthcast.role;

import hearthcast.BadInput;
import hearthcast.admin.Access;
import hearthcast.admin.AdminServer;
import hearthcast.admin.Handler;
import hearthcast.admin.Metrics;
import hearthcast.admin.Reply;
import hearthcast.admin.Request;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.Server;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.core.transfer.Segment;
import hearthcast.directory.DirectorySync;
import hearthcast.media.SegmentCodec;
import hearthcast.media.SegmentStore;
import hearthcast.media.Verifier;
import hearthcast.net.Budget;
import hearthcast.net.CapBudget;
import hearthcast.net.Endpoint;
import hearthcast.net.Exchange;
import hearthcast.net.Loop;
import hearthcast.net.Pacer;
import hearthcast.net.Uploader;
import hearthcast.process.FolderLock;
import hearthcast.process.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An origin: takes segments from the publisher, and serves them under leases through its share of the cap. */
public final class OriginProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OriginProcess.class);

    /** The limiter saves up about 10 ms of its rate, so the pacer must come by well within that. */
    private static final int TICK_US = 2_000;

    private static final int MAX_CONNECTIONS = 16_384;

    /**
     * Where a drill takes part.
     *
     * @param store given the store on disk, returns the one to serve from
     * @param beforeEgress told on the loop of all bytes, before they go out
     * @param headDivisor see {@link Uploader}
     */
    public record Hooks(Wiring wiring, UnaryOperator<SegmentStore> store, LongConsumer beforeEgress, int headDivisor) {
        public static final Hooks NONE = new Hooks(Wiring.DIRECT, UnaryOperator.identity(), _ -> {}, 1);
    }

    private final Resources resources;
    private final OriginStore store;
    private final DirectorySync directory;
    private final Loop loop;
    private final EgressLimiter limiter;
    private final Origin origin;
    private final LongAdder egressBytes = new LongAdder();

    /** Looks at the disk after a change of directory. One queued look covers any number of changes. */
    private final DiskThreads janitor;

    private volatile boolean started;
    private Set<Integer> liveTitles = Set.of();
    private Consumer<Exchange> uploads = Exchange::reset;

    private OriginProcess(Resources resources, ClusterDir cluster, Server me, Path dataDir, Hooks hooks)
            throws IOException {
        this.resources = resources;
        AdminServer admin = resources.add(AdminServer.start(cluster, me));
        admin.health("start", () -> started ? null : "waiting for the directory");
        route(admin);
        resources.add(FolderLock.take(dataDir));
        store = resources.add(new OriginStore(
                dataDir.resolve("segments"), Verifier.of(cluster.join().manifestPublicKey())));
        janitor = resources.add(new DiskThreads("origin-janitor", 1, 1));
        loop = resources.add(new Loop("origin"));
        directory = resources.add(DirectorySync.start(cluster, me, dataDir, admin));
        Endpoint endpoint = Endpoint.bind(loop, me.address(), MAX_CONNECTIONS, exchange -> uploads.accept(exchange));
        limiter = new EgressLimiter(directory.originCapBytesPerS(), Loop.nowUs());
        origin = loop.call(() -> Hosted.start(
                loop, endpoint.socket(), hooks.wiring(), env -> new Origin(env, directory, directory, limiter)));
        loop.run(() -> uploads = hooks.wiring().uploads(loop, uploader(hooks)));
        directory.onChange(this::followDirectory);
        report(admin);
        started = true;
        LOG.info("{} is serving on {}:{}", me.name(), me.host(), me.port());
    }

    /** Blocks until it has a directory. */
    public static OriginProcess start(ClusterDir cluster, Server me, Path dataDir, Hooks hooks) throws IOException {
        return Resources.opening(resources -> new OriginProcess(resources, cluster, me, dataDir, hooks));
    }

    /** Tells the schedulers of a live title's new segment. From any thread. */
    public void published(long segment) {
        loop.execute(() -> origin.onPublished(segment));
    }

    @Override
    public void close() {
        resources.close();
    }

    private Uploader uploader(Hooks hooks) {
        Budget cap = new CapBudget(limiter).metered(hooks.beforeEgress().andThen(egressBytes::add));
        SegmentStore served = hooks.store().apply(store);
        return new Uploader(loop, origin, served, Pacer.oldestFirst(loop, cap, TICK_US), hooks.headDivisor());
    }

    /** Waits for the new cap to take effect, since control may raise another origin's share once this returns. */
    private void followDirectory() {
        long cap = directory.originCapBytesPerS();
        loop.run(() -> limiter.setCap(cap, Loop.nowUs()));
        janitor.offer(this::sweep);
    }

    /** Announces what live titles already have on disk, which covers a restart, and deletes purged titles. */
    private void sweep() {
        try {
            Set<Integer> live = new HashSet<>();
            for (Title title : directory.catalog().titles()) {
                if (title.live() && live.add(title.id()) && !liveTitles.contains(title.id())) {
                    store.newest(title.id()).forEach(this::announceIfLive);
                }
            }
            liveTitles = live;
            store.purge(directory::isPurged);
        } catch (IOException e) {
            LOG.warn("cannot bring the store up to date with the directory: {}", e.toString());
        }
    }

    private void announceIfLive(long segment) {
        Title title = directory.catalog().title(SegmentKey.title(segment));
        if (title != null
                && title.live()
                && SegmentKey.track(segment) < title.tracks().size()) {
            published(segment);
        }
    }

    /** Done first, so that a publisher who calls during a restart is told to try again and not that it is wrong. */
    private void route(AdminServer admin) {
        admin.route("PUT", OriginClient.SEGMENTS, Access.ADMIN, OriginClient.MAX_UPLOAD_BYTES, onceStarted(this::put));
        admin.route("DELETE", OriginClient.SEGMENTS, Access.ADMIN, onceStarted(this::trim));
        admin.route("DELETE", OriginClient.TITLE, Access.ADMIN, onceStarted(this::purge));
    }

    private Handler onceStarted(Handler handler) {
        return request -> started ? handler.handle(request) : Reply.error(503, "the origin is starting");
    }

    private Reply trim(Request request) throws IOException {
        store.trim(
                Arguments.title(request),
                Arguments.upTo(request, "track", SegmentKey.MAX_TRACKS - 1),
                Arguments.upTo(request, "before", Integer.MAX_VALUE));
        return Reply.empty();
    }

    private Reply purge(Request request) throws IOException {
        int purged = Arguments.title(request);
        store.purge(title -> title == purged);
        return Reply.empty();
    }

    private Reply put(Request request) throws IOException {
        List<Segment> segments = SegmentCodec.decode(request.body());
        if (segments == null) {
            throw new BadInput("the body is not a series of signed segments");
        }
        store.put(segments);
        segments.forEach(segment -> announceIfLive(SegmentCodec.key(segment)));
        return Reply.empty();
    }

    private void report(AdminServer admin) {
        Metrics metrics = admin.metrics();
        metrics.counters("origin", origin.counters(), Set.of());
        metrics.gauge("origin_cap_bytes_per_second", "This origin's share of the cap.", directory::originCapBytesPerS);
        metrics.counter("origin_egress_bytes", "Bytes sent, with headers and manifests.", egressBytes::sum);
        metrics.counter(
                "origin_segments_missing", "Leased segments that the disk could not supply.", store::failedReads);
        LoopWatch.report(loop, "origin", admin);
    }
}
