package hearthcast.server.scheduler;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.BusyTitles;
import hearthcast.common.process.Resources;
import hearthcast.core.cap.Quota;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.scheduler.Shard;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.control.FleetHealth;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.Senders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A scheduler: some of one region's shards, each on its own thread and port. Its disk holds only the directory. */
public final class SchedulerProcess implements AutoCloseable {
    static final String EXPLAIN_TITLE = "/explain/title";
    static final String EXPLAIN_BOX = "/explain/box";

    private static final Logger LOG = LoggerFactory.getLogger(SchedulerProcess.class);

    /** A box that runs has polled and beaten by then, or in a large fleet some have. */
    private static final Duration FIRST_BOX_BACK = Duration.ofSeconds(30);

    private final Resources resources;
    private final List<ShardHost> shards = new CopyOnWriteArrayList<>();
    private volatile Supplier<List<Integer>> playedFromCaches = List::of;

    private volatile boolean uploadsOn = true;
    private volatile long resumedNs = System.nanoTime() - FleetHealth.RECENT.toNanos();

    private SchedulerProcess(Resources resources, ClusterDir cluster, Server me, Path dataDir, Wiring wiring)
            throws IOException {
        this.resources = resources;
        AdminServer admin = resources.add(AdminServer.start(cluster, me));
        admin.route("GET", EXPLAIN_TITLE, Access.SERVER, request -> {
            int title = Arguments.upTo(request, "id", SegmentKey.MAX_TITLES - 1);
            return explain(shard -> {
                if (request.optional("preheat") != null) {
                    shard.preheat(title);
                }
                return shard.explainTitle(title);
            });
        });
        admin.route("GET", EXPLAIN_BOX, Access.SERVER, request -> {
            long box = request.number("id");
            return explain(shard -> shard.explainBox(box));
        });
        admin.route("GET", BusyTitles.PATH, Access.SERVER, _ -> playedTitles());
        ForgottenGrants forgotten = new ForgottenGrants(System::nanoTime);
        admin.metrics()
                .gauge(
                        ForgottenGrants.SECONDS_LEFT,
                        "Until grants from before its start, or of a scheduler that has left, have run out.",
                        forgotten::secondsLeft);
        int region = cluster.spec().regionIndex(me.region());
        // The ports are its own, so any earlier run has ended, and that one's loans run out while the directory is
        // read.
        List<Quota> quotas = IntStream.range(
                        0, cluster.spec().regions().get(region).shardsPerScheduler())
                .mapToObj(local -> Senders.quota(admin.metrics(), "shard", Integer.toString(local)))
                .toList();
        DirectorySync directory =
                resources.add(DirectorySync.start(cluster, me, dataDir, admin, wiring::beforeDirectoryEgress));
        directory.awaitChecked();
        if (directory.hearsControl()) {
            forgotten.onStart(directory.listing());
        }
        directory.onChange(() -> forgotten.follow(directory.listing()));
        forgotten.follow(directory.listing());
        playedFromCaches = directory::playedFromCaches;
        IspSeries isps = new IspSeries(admin.metrics());
        admin.metrics()
                .gauge(
                        IspSeries.PREFIXES,
                        "Rows in its table of ISPs.",
                        () -> directory.isps().size());
        for (int local = 0; local < quotas.size(); local++) {
            shards.add(
                    resources.add(new ShardHost(me, region, local, quotas.get(local), directory, admin, wiring, isps)));
        }
        directory.onChange(() -> shards.forEach(ShardHost::followDirectory));
        admin.metrics().gauge("scheduler_drained", "1 while drained.", () -> directory.isDrained() ? 1 : 0);
        admin.metrics()
                .gauge(
                        "scheduler_uploads_off",
                        "1 while the operator has switched peer uploads off.",
                        () -> directory.topology().peerUpload() ? 0 : 1);
        directory.onChange(() -> onUploads(directory.topology().peerUpload()));
        admin.metrics()
                .gauge(
                        "scheduler_uploads_resuming",
                        "1 while boxes rejoin after uploads were off, and the recent counts still cover that time.",
                        () -> uploadsOn && System.nanoTime() - resumedNs < FleetHealth.RECENT.toNanos() ? 1 : 0);
        admin.metrics()
                .gauge(
                        FleetHealth.BOXES_OVERDUE,
                        "1 unless uploads were off so lately that no box need have come back yet.",
                        () -> uploadsOn && System.nanoTime() - resumedNs > FIRST_BOX_BACK.toNanos() ? 1 : 0);
        admin.ready();
        LOG.info("{} is running {} shard(s) from {}", me.name(), shards.size(), me.hostAndPort());
    }

    /** Blocks until it has a directory that others have checked. */
    public static SchedulerProcess start(ClusterDir cluster, Server me, Path dataDir, Wiring wiring)
            throws IOException {
        return Resources.opening(resources -> new SchedulerProcess(resources, cluster, me, dataDir, wiring));
    }

    @Override
    public void close() {
        resources.close();
    }

    private void onUploads(boolean on) {
        resumedNs = on && !uploadsOn ? System.nanoTime() : resumedNs;
        uploadsOn = on;
    }

    private AdminReply playedTitles() {
        BitSet played = new BitSet();
        playedFromCaches.get().forEach(played::set);
        shards.forEach(shard -> shard.ask(Shard::pollPlayedTitles).ifPresent(titles -> played.or((BitSet) titles)));
        return AdminReply.json(played.stream().toArray());
    }

    private AdminReply explain(Function<Shard, Object> question) {
        return AdminReply.json(
                shards.stream().flatMap(shard -> shard.ask(question).stream()).toList());
    }
}
