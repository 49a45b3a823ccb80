package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CapSplit;
import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.ShareWarden;
import hearthcast.core.cap.Tenure;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.LeaseCalls;
import hearthcast.server.directory.Witnesses;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A control replica's part in shares of the cap. It grants leases, and while it leads takes confirmations and runs the {@link ShareWarden}. */
final class ShareDesk implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShareDesk.class);
    private static final Duration REVIEW_EVERY = Duration.ofMillis(500);

    private final ControlLog log;
    private final Supplier<ControlState.@Nullable View> inForce;
    private final Supplier<Set<Integer>> heldBack;
    private final AdminClient client;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Witnesses witnesses;

    /** Under its own lock. It hears renewals all along, so that an election does not prolong the wait for a silent origin. */
    private final ShareWarden<Server> warden = new ShareWarden<>(Loop.nowUs());

    ShareDesk(
            ClusterDir cluster,
            ControlLog log,
            Supplier<ControlState.@Nullable View> inForce,
            Supplier<Set<Integer>> heldBack) {
        this.heldBack = heldBack;
        this.log = log;
        this.inForce = inForce;
        client = AdminClient.server(cluster);
        witnesses = new Witnesses(client, threads);
    }

    void serve(AdminServer admin) {
        admin.route("GET", LeaseCalls.ROUTE, Access.SERVER, 0, this::grant);
        admin.route("POST", DirectorySync.CONFIRM_SHARE, Access.SERVER, 0, this::confirm);
        admin.route(
                "POST",
                DirectorySync.PLEDGE_SHARE,
                Access.SERVER,
                0,
                request -> commit(new Command.PledgeShare(origin(request), request.number("version"))));
        admin.route(
                "POST",
                DirectorySync.CLAIM_SHARE,
                Access.SERVER,
                0,
                request -> commit(new Command.ClaimShare(request.query("origin"), request.query("seat"))));
        admin.route(
                "POST",
                DirectorySync.NEED_SHARE,
                Access.SERVER,
                0,
                request -> commit(new Command.NeedDirectoryShare(request.query("scheduler"), request.number("rate"))));
        Witnesses.serve(admin, () -> {
            ControlState.View view = inForce.get();
            return view == null ? Witnesses.UNSURE : view.version();
        });
        admin.metrics().gauge("control_origins_cap_bytes_per_second", "The origins' part of the cap.", () ->
                (double) split().ofOrigins());
        admin.metrics()
                .gauge(
                        "control_origins_absent",
                        "Origins that are silent or standing back, and have lost their shares of the cap.",
                        () -> (double) split().tenures().values().stream()
                                .filter(tenure -> tenure.presence() == Tenure.Presence.ABSENT)
                                .count());
        threads.execute(this::keepReviewing);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        client.close();
    }

    private CapSplit split() {
        ControlState.View view = inForce.get();
        return view == null ? CapSplit.NONE : view.settings().cap();
    }

    private AdminReply grant(AdminRequest request) throws IOException {
        ControlState.View current = inForce.get();
        ControlState.View view = current != null ? current : log.state().view();
        if (view != null) {
            CapTable<Server> table = view.settings().capTable();
            LeaseCalls.Call call = LeaseCalls.read(request, view.settings());
            synchronized (warden) {
                warden.onRenewal(call.origin(), call.footing(), Loop.nowUs());
            }
            if (current != null) {
                return AdminReply.json(call.leaveUnder(table));
            }
        }
        throw new IOException("this control replica is not in force");
    }

    private AdminReply confirm(AdminRequest request) throws IOException, InterruptedException {
        String scheduler = request.optional("scheduler");
        long version = request.number("version");
        return commit(
                scheduler != null
                        ? new Command.ConfirmDirectoryShare(scheduler, version)
                        : new Command.ConfirmShare(origin(request), version));
    }

    private AdminReply commit(Command command) throws IOException, InterruptedException {
        return AdminReply.json(log.commit(ControlEntry.REPEATABLE, command));
    }

    private static int origin(AdminRequest request) {
        return Math.clamp(request.number("origin"), -1, Integer.MAX_VALUE);
    }

    private void keepReviewing() {
        while (!threads.isShutdown()) {
            try {
                Thread.sleep(REVIEW_EVERY);
                ControlState.View view = inForce.get();
                if (view != null && log.replica().isLeader()) {
                    review(view.settings().capTable());
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot move shares of the cap yet: {}", e.toString());
            } catch (InterruptedException closing) {
                return;
            }
        }
    }

    private void review(CapTable<Server> table) throws IOException, InterruptedException {
        ShareWarden.Findings<Server> found;
        synchronized (warden) {
            warden.holdBack(heldBack.get());
            found = warden.poll(table, Loop.nowUs());
        }
        found.inquiries().forEach(inquiry -> threads.execute(() -> inquire(inquiry)));
        if (found.changeShares()) {
            log.commit(
                    ControlEntry.REPEATABLE,
                    new Command.ReviewShares(found.absent(), found.back(), found.expired(), found.lapsed()));
            found.absent()
                    .forEach(origin ->
                            LOG.warn("origin-{} is silent or standing back, and loses its share of the cap", origin));
            found.back().forEach(origin -> LOG.info("origin-{} is back, and gets a share of the cap again", origin));
            found.expired().keySet().forEach(origin -> LOG.info("The earlier lease of origin-{} has run out", origin));
        }
    }

    private void inquire(ShareWarden.Inquiry<Server> inquiry) {
        long version = witnesses.versionAt(inquiry.server());
        synchronized (warden) {
            warden.onVersion(inquiry, version);
        }
    }
}
