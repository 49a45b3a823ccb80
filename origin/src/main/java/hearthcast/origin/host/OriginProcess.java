package hearthcast.origin.host;

import com.sun.management.UnixOperatingSystemMXBean;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.RoutedSocket;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.core.cap.Reservations;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.DatagramCosts;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.daemon.LoopWatch;
import hearthcast.daemon.ServerSockets;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.OriginShare;
import hearthcast.server.directory.Seat;
import hearthcast.server.scheduler.Hosted;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Verifier;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.Endpoint;
import hearthcast.transport.net.KernelClock;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.Pacer;
import hearthcast.transport.net.Uploaders;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An origin: takes segments from the publisher, and serves them under leases through its share of the cap. */
public final class OriginProcess implements AutoCloseable {
    public static final int DEFAULT_CACHE_GB = 20;

    /** A gauge, which is 0 while the origin wants no share of the cap. */
    public static final String LENDING = "origin_lending";

    private static final Logger LOG = LoggerFactory.getLogger(OriginProcess.class);

    /** An idle connection takes about 3 KB of the heap. */
    private static final int MOST_CONNECTIONS = 1 << 18;

    private static final int HEAP_BYTES_PER_CONNECTION = 16 << 10;
    private static final Duration SWEEP_EVERY = Duration.ofMinutes(1);
    private static final Duration DECIDE_EVERY = Duration.ofMillis(200);

    /** A large store takes minutes to list, and serving waits only for the start of that. */
    private static final Duration FIRST_CHECK = Duration.ofSeconds(2);

    /**
     * Where a drill takes part.
     *
     * @param store given the store on disk, returns the one to serve from; with another, the disk is not repaired
     * @param beforeEgress told of all bytes before they go out, by one thread at a time
     * @param shrink by which segments are scaled down, and with them its share of the cap and what headers cost
     */
    public record Hooks(Wiring wiring, UnaryOperator<SegmentStore> store, LongConsumer beforeEgress, int shrink) {
        public static final Hooks NONE = new Hooks(Wiring.DIRECT, UnaryOperator.identity(), _ -> {}, 1);
    }

    private final Resources resources;
    private final int shrink;
    private final DirectorySync directory;
    private final OriginShare leased;
    private final OriginStore store;
    private final Loop loop;
    private final Pacer pacer;
    private final Reservations reservations;
    private final SharedOrigin origin;
    private final Uploaders uploaders;
    private final HotStretches hot;
    private final OwnChannels own;
    private final Repair repair;
    private final SourceCache cache;
    private final Sources sources;
    private final ReadThrough reads;
    private final Janitor janitor;
    private final DiskWatch disk;
    private final StalledChannels channels = new StalledChannels(this::content);
    private final PartStore parts = new PartStore(Runtime.getRuntime().maxMemory() / 16, System::nanoTime);
    private final PartialUploads partials =
            new PartialUploads(Runtime.getRuntime().maxMemory() / 8, System::nanoTime);

    private volatile @Nullable OriginRoutes routes;
    private volatile boolean lending;
    private volatile long ableBytesPerS = Long.MAX_VALUE;
    private volatile Set<Title> liveTitles = Set.of();

    private OriginProcess(
            Resources resources,
            ClusterDir cluster,
            Server me,
            Path dataDir,
            long cacheBytes,
            Relister relister,
            Hooks hooks)
            throws IOException {
        this.resources = resources;
        shrink = hooks.shrink();
        AdminServer admin = resources.add(AdminServer.start(cluster, me));
        Intake intake = new Intake(Runtime.getRuntime().maxMemory());
        OriginRoutes.serve(admin, intake, () -> routes);
        resources.add(FolderLock.take(dataDir));
        loop = resources.add(new Loop("origin"));
        loop.requireSocketQueues();
        directory = resources.add(DirectorySync.start(cluster, me, dataDir, admin));
        leased = directory.leaseShare(Seat.of(me, directory.listing().settings(), dataDir));
        Verifier verifier = directory.verifier();
        store = resources.add(
                new OriginStore(dataDir.resolve("segments"), verifier, directory::manifestKeys, ids(directory)));
        disk = store.disk();
        OriginWatch watch = resources.add(new OriginWatch(AdminClient.server(cluster), me, () -> othersThan(me)));
        OtherOrigins peers = new OtherOrigins(watch);
        own = new OwnChannels(me, () -> directory.spec().origins());
        channels.serve(admin, own, peers, () -> directory.listing().titles());
        LinkRepair links = new LinkRepair(store, directory::listing, peers);
        repair = new Repair(
                store, directory::listing, peers, own, new Refill(store, peers, this::onStored, links::suspect));
        cache = new SourceCache(dataDir.resolve("cache"), verifier, directory::manifestKeys, cacheBytes);
        sources = new Sources(store, peers, directory::listing, relister, System::nanoTime);
        reads = resources.add(
                new ReadThrough(store, parts, cache, sources, verifier, peers, repair, directory::catalog, own));
        janitor = new Janitor(store, cache);

        Endpoint endpoint = Endpoint.bind(loop, Addresses.of(me.listenAt(me.port())));
        ServerSockets.prepare(endpoint.socket(), "origin", admin.metrics());
        EgressLimiter limiter = new EgressLimiter(0, this::share, Pacer.HEADER_BYTES / shrink, Loop.nowUs());
        pacer = new Pacer(loop, limiter, hooks.beforeEgress());
        reservations = new Reservations(
                KernelClock::sinceBootUs,
                new SecureRandom().nextLong(),
                new LeasedShare(leased, directory, content -> pacer.setCap(content / shrink)));
        leased.answerFor(reservations);
        origin = loop.call(() -> {
            SharedOrigin shared = Hosted.start(
                    loop,
                    new RoutedSocket(endpoint.socket(), directory),
                    hooks.wiring(),
                    env -> new SharedOrigin(new Origin(
                            env,
                            directory,
                            directory,
                            limiter,
                            reservations,
                            new DatagramCosts(limiter, pacer::onDatagram, shrink, env.nowUs()))));
            shared.with(core -> core.lend(false));
            return shared;
        });
        SegmentStore served = hooks.store().apply(reads);
        hot = new HotStretches(served, Runtime.getRuntime().maxMemory() / 4);
        uploaders = new Uploaders(sendingLoops(admin), origin, hot, pacer, mostConnections(), shrink);
        uploaders.watch(loop, this::canSend);
        endpoint.serve(uploaders);
        // A manifest's key may have been retired, or a title purged.
        directory.onChange(reads.live()::forgetAll);
        directory.onChange(hot::forgetAll);
        directory.onChange(this::followCap);
        leased.onRenewal(this::followCap);
        Chores chores = resources.add(new Chores());
        directory.onChange(chores.repeat("bring the store up to date with the directory", this::sweep));
        if (served.equals(reads)) {
            origin.with(Origin::leaveEdgesToStore);
            directory.onChange(chores.repeat("follow its live titles", this::followChannels));
            startRepairs(chores, watch);
            chores.repeat("compare links", links);
            admin.health("segments", repair::problem);
            admin.health("links", links::problem);
        }
        decideLending();
        chores.repeat("decide whether to lend", this::decideLending);
        chores.repeat("look for frozen channels", this::checkChannels);
        admin.health("chores", chores::problem);
        report(admin);
        TitleFaults.serve(admin, repair, sources);
        new PartRoutes(parts, directory, own, peers, this::announceIfLive).serve(admin, intake);
        routes = new OriginRoutes(
                store, directory, peers, repair, partials, own, channels, () -> share() == 0, this::onStored);
        resources.add(routes::stop);
        admin.ready();
        LOG.info("{} is serving on {}", me.name(), me.hostAndPort());
    }

    /** Blocks until it has a directory. It renews no URLs of in-place titles. */
    public static OriginProcess start(ClusterDir cluster, Server me, Path dataDir, Hooks hooks) throws IOException {
        return start(cluster, me, dataDir, DEFAULT_CACHE_GB * 1_000_000_000L, Relister.NONE, hooks);
    }

    /** {@code cacheBytes} is the disk for segments of in-place titles. */
    public static OriginProcess start(
            ClusterDir cluster, Server me, Path dataDir, long cacheBytes, Relister relister, Hooks hooks)
            throws IOException {
        return Resources.opening(
                resources -> new OriginProcess(resources, cluster, me, dataDir, cacheBytes, relister, hooks));
    }

    /** Tells the schedulers of a live title's new segment. From any thread. */
    public void published(long segment) {
        loop.execute(() -> origin.with(core -> core.onPublished(segment)));
    }

    /** How many tickets have reached it, taken or not. From any thread. */
    public long tickets() {
        return uploaders.tickets();
    }

    @Override
    public void close() {
        resources.close();
    }

    private static OriginStore.Ids ids(DirectorySync directory) {
        return new OriginStore.Ids() {
            @Override
            public boolean isPurged(int title) {
                return directory.isPurged(title);
            }

            @Override
            public @Nullable Nonce nonce(int title) {
                return directory.listing().nonce(title);
            }
        };
    }

    private List<Server> othersThan(Server me) {
        return directory.spec().origins().stream()
                .filter(other -> !other.isSameAs(me))
                .toList();
    }

    /** One for each core. The core's own loop only answers shards, accepts connections and times the cap. */
    private List<Loop> sendingLoops(AdminServer admin) {
        List<Loop> loops = IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .mapToObj(index -> resources.add(new Loop("origin-sender-" + index)))
                .toList();
        LoopWatch.report(Stream.concat(Stream.of(loop), loops.stream()).toList(), "origin", admin);
        return loops;
    }

    /** Leaves a fifth of the descriptors to files and the admin port. */
    private static int mostConnections() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount() / 5 * 4
                : Long.MAX_VALUE;
        long heap = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION;
        return Math.clamp(Math.min(descriptors, heap), 1, MOST_CONNECTIONS);
    }

    private void canSend(long bytesPerS) {
        ableBytesPerS = bytesPerS;
        origin.with(core -> {
            core.canSend(bytesPerS);
            core.lineCarries(uploaders.lineBytesPerS());
        });
    }

    /** Returns once the origin knows roughly how its disk compares with the others'. */
    private void startRepairs(Chores chores, OriginWatch watch) throws IOException {
        CompletableFuture<Boolean> checked = new CompletableFuture<>();
        Runnable mendNow = chores.repeat("repair the store", repair::mendDue);
        directory.onChange(chores.repeat("check the store", () -> {
            repair.follow();
            checked.complete(true);
            mendNow.run();
            return SWEEP_EVERY;
        }));
        directory.onChange(chores.repeat("catch up with live titles", repair.live()));
        chores.repeat("try failing sources again", sources::retry);
        chores.repeat("sample a source", sources::sample);
        chores.repeat("scrub the store", new Scrub(store, directory::catalog, repair, disk));
        checked.completeOnTimeout(false, FIRST_CHECK.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (repair.lacking() > 0) {
            watch.awaitFirstProbes();
        }
    }

    private Duration decideLending() {
        boolean on = !repair.isFarBehind() && !(disk.isStuck() && repair.isAnotherAble());
        lending = on;
        origin.with(core -> core.lend(on));
        leased.lend(on);
        return DECIDE_EVERY;
    }

    private long share() {
        return leased.bytesPerS() / shrink;
    }

    /** Waits for the new cap to take effect, since control may raise another origin's share once this returns. */
    private void followCap() {
        // Under the core's lock as well as the pacer's, since the core reads the limiter's rate.
        origin.with(_ -> reservations.follow());
    }

    /**
     * Announces what the live titles that it keeps already have on disk, which covers a restart and a new track, and falls silent
     * about those that it keeps no longer.
     */
    private Duration followChannels() throws IOException {
        Set<Title> live = new HashSet<>();
        Set<Integer> others = new HashSet<>();
        for (Title title : directory.catalog().titles()) {
            if (!own.stores(title)) {
                others.add(title.id());
            } else if (title.live() && live.add(title) && !liveTitles.contains(title)) {
                store.keepOnly(title.id(), title.nonce());
                store.newest(title.id()).forEach(this::announceIfLive);
            }
        }
        liveTitles = live;
        origin.with(core -> core.forgetEdges(others::contains));
        return StalledChannels.CHECK_EVERY;
    }

    /** Deletes what nobody needs. */
    private Duration sweep() throws IOException {
        partials.forgetAbandoned();
        parts.forgetOld();
        janitor.sweep(directory.listing());
        return SWEEP_EVERY;
    }

    private void onStored(long segment) {
        hot.forget(segment);
        announceIfLive(segment);
    }

    private void announceIfLive(long segment) {
        Title title = directory.catalog().title(SegmentKey.title(segment));
        if (title != null
                && title.live()
                && SegmentKey.track(segment) != Track.KEYS
                && title.track(SegmentKey.track(segment)) != null
                && own.stores(title)) {
            reads.live().onPublished(segment);
            published(segment);
            channels.onStored(segment, Loop.nowUs() / 1000);
        }
    }

    private Duration checkChannels() {
        channels.check(directory.listing().titles().stream().filter(own::stores).toList(), Loop.nowUs() / 1000);
        return StalledChannels.CHECK_EVERY;
    }

    private byte @Nullable [] content(long key) {
        Segment segment = store.read(key);
        return segment == null ? null : segment.content();
    }

    private void report(AdminServer admin) {
        Metrics metrics = admin.metrics();
        origin.with(core -> metrics.counters(core.counters(), OriginSeries::of));
        metrics.gauge(
                "origin_cap_bytes_per_second", "The share of the cap that this origin has a lease on.", this::share);
        metrics.gauge(
                "origin_granted_bytes_per_second",
                "The share that its directory gives it.",
                () -> (double) directory.originCapBytesPerS() / shrink);
        metrics.gauge(
                "origin_placement_bytes_per_second",
                "What it leaves of its share for placement, enrolment and receipts.",
                () -> (double) reservations.withheldBytesPerS() / shrink);
        metrics.counter("origin_egress_bytes", "Bytes sent, with headers, manifests and datagrams.", pacer::paidBytes);
        metrics.gauge(
                "origin_able_bytes_per_second",
                "Its share of the cap, or less while its cores, disk or line cannot carry that.",
                () -> Math.min(ableBytesPerS, share()));
        metrics.counter(
                "origin_leases_shed", "Leases turned away because the machine was behind.", uploaders::turnedAway);
        metrics.counter(
                "origin_uploads_delivered",
                "Uploads of more than a packet that homes acknowledged whole.",
                uploaders::delivered);
        metrics.counter(
                "origin_uploads_lost", "Uploads that ended while their packets went unacknowledged.", uploaders::lost);
        metrics.counter("origin_segments_missing", "Leased segments that could be had nowhere.", reads::failedReads);
        metrics.gauge(
                "origin_segments_lacking",
                "Segments of the catalogue that are missing or damaged here.",
                repair::lackingWithLive);
        metrics.counter(
                "origin_read_through_bytes",
                "Live segments fetched from their keepers, for viewers.",
                reads.live()::fetchedBytes);
        metrics.gauge("origin_channels_kept", "Live editions that it stores and announces.", () -> liveTitles.size());
        metrics.counter("origin_segments_repaired", "Segments fetched from other origins.", repair::repaired);
        metrics.gauge(
                LENDING, "0 while it leaves requests to the others, being far behind or stuck.", () -> lending ? 1 : 0);
        metrics.gauge("origin_swept_version", "The directory whose purges are all done.", janitor::sweptVersion);
        metrics.gauge("origin_cache_bytes", "Disk that segments of in-place titles take.", cache::usedBytes);
        sources.report(admin);
        metrics.gauge("origin_titles_unknown", "Titles on its disk that control knows nothing of.", janitor::strays);
        admin.health("disk", disk::problem);
    }
}
