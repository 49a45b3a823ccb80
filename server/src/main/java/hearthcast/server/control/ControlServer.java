package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.EnrolmentToken;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.FillHours;
import hearthcast.client.directory.Listing;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Listener;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.directory.DirectorySupply;
import hearthcast.server.directory.Restarts;
import hearthcast.server.directory.SightingDesk;
import hearthcast.server.health.HomeWatch;
import hearthcast.server.isp.IspPieces;
import hearthcast.server.viewing.ViewingWatch;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** One control replica. It takes commands while it leads, and signs and supplies the directory while it is a member. */
public final class ControlServer implements AutoCloseable {
    static final String COMMAND = "/control/command";
    static final String VERSION = "/control/version";
    static final String CALENDAR = "/control/calendar";
    static final String RESUME = "/control/resume";
    static final String DOUBTED = "/control/doubted";
    static final String BACKUP = "/control/backup";

    /** A parameter of a command: the operator's word that the origins which it moves, or does not know of, have stopped. */
    static final String STOPPED = "stopped";

    /** Another: that it signs every title again as it retires a key. Up to 0.5.0 commands missed some, and did not say this. */
    static final String SIGNS_ALL = "signs-all";

    /** Another: what it has checked, by which it becomes a {@link Command.OfCopies}. */
    static final String CHECKED = "checked";

    /** Another: until when that check holds, in ms by control's calendar. */
    static final String HOLDS_UNTIL = "holds-until";

    /** Another: the caller's calendar, in ms. */
    static final String CALLED_AT = "called-at";

    /** A parameter of {@link #RESUME}, in bytes a second. */
    static final String CAP = "cap";

    private static final Logger LOG = LoggerFactory.getLogger(ControlServer.class);
    public static final String ALL_HEARD = "/control/all-heard";

    static final String AWAITS_SERVERS =
            "restored or recovered, and waiting for the other servers to say what it has lost";
    private static final long SNAPSHOT_EVERY_BYTES = 16 << 20;
    private static final Duration STEP_DOWN_EVERY = Duration.ofSeconds(10);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    /** One turn of a background thread. It is tried again after an {@link IOException}. */
    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    private final Semaphore changes = new Semaphore(0);
    private final ControlState state = new ControlState(changes::release);
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final Resources resources;

    private final ClusterDir cluster;
    private final AdminServer admin;
    private final EnrolmentGate gate;
    private final Listener homes;
    private final Replica replica;
    private final ControlLog log;
    private final DirectorySupply supply;
    private final Upgrade upgrade;
    private final RestoreMerge restores;
    private final Lookups lookups;
    private final FirstIds firstIds;
    private final IdQueue ids;
    private final Thread signer =
            Thread.ofPlatform().name("control-signer").daemon().unstarted(() -> repeat(this::sign));
    private final Thread reconciler =
            Thread.ofPlatform().name("control-reconciler").daemon().unstarted(() -> repeat(this::reconcile));
    private volatile @Nullable Listing listing;
    private long mayStepDownAtNs = System.nanoTime();

    private ControlServer(
            Resources resources,
            ClusterDir cluster,
            Server me,
            Path dataDir,
            List<InetSocketAddress> peers,
            LongConsumer meter,
            boolean isKnownNew)
            throws IOException {
        this.resources = resources;
        this.cluster = cluster;
        cluster.trust().keepIn(dataDir);
        var _ = cluster.directorySigningKey();
        admin = resources.add(AdminServer.start(cluster, me));
        SightingDesk.serve(admin, dataDir);
        gate = new EnrolmentGate(resources, me, () -> listing, () -> listing != null && isInForce(), admin.metrics());
        homes = resources.add(Listener.tls(me.listenAt(me.port()), cluster.tls(), null, gate::awaitHandshake));
        homes.meterResends(gate::onResent);
        supply = new DirectorySupply(cluster.trust(), this::isInForce, meter);
        supply.limitErrors(homes);
        supply.spareHomesBelow(now -> Eras.leastVersion(now.settings()));
        Replica started =
                resources.add(Replica.start(Replicas.config(cluster, me, dataDir, peers, SNAPSHOT_EVERY_BYTES), state));
        replica = started;
        log = new ControlLog(started, state);
        lookups = new Lookups(log);
        firstIds = resources.add(new FirstIds(log, AdminClient.server(cluster), isKnownNew));
        ids = resources.add(new IdQueue(log, firstIds, AdminClient.server(cluster)));
        resources.add(new Housekeeper(cluster, log, () -> listing));
        upgrade = resources.add(
                new Upgrade(AdminClient.server(cluster), cluster.spec().controls(), log));
        restores = resources.add(new RestoreMerge(cluster, log, upgrade));
        admin.health("directory", this::directoryProblem);
    }

    public static ControlServer start(ClusterDir cluster, int index, Path dataDir) throws IOException {
        return start(cluster, index, dataDir, List.of(), _ -> {});
    }

    /**
     * Returns at once, and joins the other replicas in the background. See {@link Replicas#config} for the peers.
     *
     * @param meter is told of all bytes of the directory before they go to homes
     */
    public static ControlServer start(
            ClusterDir cluster, int index, Path dataDir, List<InetSocketAddress> peers, LongConsumer meter)
            throws IOException {
        return start(cluster, index, dataDir, peers, meter, false);
    }

    /** For a caller that may know that the cluster has {@linkplain FirstIds never run}. */
    static ControlServer start(
            ClusterDir cluster,
            int index,
            Path dataDir,
            List<InetSocketAddress> peers,
            LongConsumer meter,
            boolean isKnownNew)
            throws IOException {
        Server me = cluster.spec().server(Role.CONTROL, "", index);
        ControlServer server = Resources.opening(
                resources -> new ControlServer(resources, cluster, me, dataDir, peers, meter, isKnownNew));
        server.serve(me);
        server.signer.start();
        server.reconciler.start();
        return server;
    }

    /** Completes exceptionally if the replica, or its signing, stops for good. */
    public CompletableFuture<Void> failure() {
        return replica.failure().acceptEither(failure, _ -> {});
    }

    @Override
    public void close() {
        signer.interrupt();
        reconciler.interrupt();
        resources.close();
    }

    private void serve(Server me) {
        admin.watch(replica::health);
        admin.health("names", () -> {
            Listing now = listing;
            List<String> unknown = now == null
                    ? List.of()
                    : Lookups.unknown(now.settings().spec(), now.settings().lookups());
            return unknown.isEmpty() ? null : "the leader cannot look up " + String.join(", ", unknown);
        });
        admin.health("enrolment", () -> {
            Listing now = listing;
            return now != null && now.settings().keys().enrolmentTokenHash().equals(EnrolmentToken.NONE)
                    ? "closed, since the backup and join.json had different tokens, and either may be the one that was"
                            + " replaced; run `hearthcast rotate-keys --enrolment-token`"
                    : null;
        });
        admin.metrics().gauge("directory_version", "The version of the directory in use.", () -> {
            Listing now = listing;
            return now == null ? 0 : (double) now.version();
        });
        Restarts.reportTo(admin.metrics(), me, cluster.spec(), () -> listing);
        admin.metrics()
                .gauge(Upgrade.FORMAT, "The newest format of the log that it can apply.", () -> ControlEntry.FORMAT);
        admin.metrics().gauge("control_titles", "Titles published.", () -> {
            Listing now = listing;
            return now == null ? 0 : now.titles().size();
        });
        admin.route("POST", COMMAND, Access.ADMIN, Replica.MAX_COMMAND_BYTES, this::command);
        HomeWatch watch = resources.add(
                new HomeWatch(AdminClient.server(cluster), () -> replica.isLeader() ? listing : null, admin.metrics()));
        resources.add(new ViewingWatch(
                AdminClient.server(cluster), () -> replica.isLeader() ? listing : null, admin.metrics()));
        resources
                .add(new ShareDesk(cluster, log, () -> isInForce() ? state.view() : null, watch::heldBack))
                .serve(admin);
        admin.route("GET", VERSION, Access.SERVER, 0, _ -> version());
        admin.route("GET", CALENDAR, Access.SERVER, 0, _ -> AdminReply.json(System.currentTimeMillis()));
        admin.route("GET", ALL_HEARD, Access.SERVER, 0, _ -> allHeard());
        admin.route("GET", DOUBTED, Access.ADMIN, 0, this::doubted);
        admin.route("GET", BACKUP, Access.ADMIN, 0, _ -> backup());
        admin.route("POST", RESUME, Access.ADMIN, 0, this::resume);
        supply.serveServers(admin);
        IspPieces.serve(admin, hash -> state.isps().pieces().get(hash));
        admin.health("isps", () -> {
            ControlState.View now = state.view();
            return now == null || state.isps().lacking(now.settings().isps()).isEmpty()
                    ? null
                    : "the table of ISPs is newer than the backup, and no scheduler has it; run `hearthcast isps load`, or"
                            + " `hearthcast isps clear` to let schedulers start without one";
        });
        supply.serveHomes(homes);
        supply.reportTo(admin.metrics());
        homes.reportTo(admin.metrics(), "homes");
        ids.serveReplicas(admin);
        LatestSettings latest = resources.add(new LatestSettings(
                log, this::view, AdminClient.server(cluster), cluster.spec().controls()));
        new EnrolmentDesk(ids, new ReturnPasses(cluster), latest, gate).serve(homes, admin.metrics());
        homes.ready();
        admin.ready();
    }

    private AdminReply command(AdminRequest request) throws IOException, InterruptedException {
        Command command = request.json(Command.class);
        if (!replica.isLeader()) {
            view();
            throw new IOException("not the leader");
        }
        prepare(command, view());
        if (command instanceof Command.Rotate(List<Rotation> all)
                && request.optional(SIGNS_ALL) == null
                && retires(KeyKind.MANIFEST, all, view())) {
            throw new BadInput(
                    "upgrade this command before it retires a manifest key: it may not have signed every title again");
        }
        if (command instanceof Command.Apply(ClusterSpec spec) && request.optional(STOPPED) != null) {
            command = new Command.ApplyMoving(spec);
        }
        if (command instanceof Command.Begin && !request.json(JsonNode.class).has("nonce")) {
            throw new BadInput("upgrade this publisher: it is of 0.4.0 or earlier, whose restarts break live players");
        }
        if (command instanceof Command.Publish(Title next, var _, var _)) {
            for (int edition : Programmes.announcedBefore(next, view().pages())) {
                log.commit(ControlEntry.REPEATABLE, new Command.End(edition));
            }
        }
        if (command instanceof Command.Reshape change && request.optional(CHECKED) != null) {
            upgrade.require();
            command = new Command.ApplyChecked(change, request.number(CHECKED), request.number(HOLDS_UNTIL));
        }
        // No origin is retired under an earlier format, but by a command of an earlier release.
        if (command instanceof Command.Publish change
                && request.optional(CHECKED) != null
                && state.format() == ControlEntry.FORMAT) {
            command = new Command.PublishCounted(change, request.number(CHECKED));
        }
        if (command instanceof Command.RetireRoutinely && upgrade.reach()) {
            long nowMs = System.currentTimeMillis();
            command = new Command.RetireDated(
                    nowMs, request.optional(CALLED_AT) == null ? nowMs : request.number(CALLED_AT));
        }
        firstIds.prepare(command);
        IdQueue.Committer once = each -> log.commit(request.number("request"), each);
        return AdminReply.json(command instanceof Command.EnrolAll all ? ids.take(all, once) : once.commit(command));
    }

    /** Does what takes more than the replicated state. Whatever depends on that state is checked as the command is applied. */
    private void prepare(Command command, ControlState.View view) throws IOException, InterruptedException {
        if (command instanceof Command.OfRecall
                || command instanceof Command.ApplyMoving
                || command instanceof Command.OfCopies
                || command instanceof Command.RetireDated) {
            throw new BadInput("only control itself gives this command");
        }
        if (command instanceof Command.Rotate(List<Rotation> all)) {
            try {
                var _ = cluster.trust().now().following(all);
            } catch (IllegalArgumentException e) {
                throw new BadInput(String.valueOf(e.getMessage()), e);
            }
            // Here and not in the log, which must take a retirement that has happened before a restore.
            if (retires(KeyKind.DIRECTORY, all, view)) {
                Preconditions.requireAllHeard(
                        restores.stillUnheard(view), "changes that only the earlier key has signed");
            }
        }
        if (command instanceof Command.Apply(ClusterSpec spec)) {
            lookups.prepare(view.settings(), spec);
        }
        // Here and not in the log, where earlier releases have taken any id that a restore had skipped.
        if (command instanceof Command.Suspend(List<Long> homes, boolean on) && on) {
            homes.forEach(view.settings().spec()::checkHome);
        }
        // Here and not in the log, since replicas may know different time zones.
        if (command instanceof Command.SetFillHours(String hours) && !hours.isEmpty()) {
            var _ = FillHours.parse(hours);
        }
        if (command instanceof Command.SetDefaultFallback
                || command instanceof Command.StageIsps
                || command instanceof Command.SetIsps
                || command instanceof Command.SetTokenKey
                || command instanceof Command.SetTokensOnly
                || command instanceof Command.SetFillHours
                || command instanceof Command.SetFillBudget
                || command instanceof Command.Suspend) {
            upgrade.require(ControlEntry.STAMPED_FORMAT);
        }
        if (command instanceof Command.SetIsps(List<String> hashes)
                && state.isps().lacking(hashes).isEmpty()) {
            // One that schedulers could not read would keep every later change from them.
            state.isps().checkReadable(hashes);
        }
        if (command instanceof Command.PrepareEpoch) {
            var _ = restores.stillUnheard(view);
        }
    }

    private static boolean retires(KeyKind kind, List<Rotation> all, ControlState.View view) {
        return all.stream()
                .skip(view.settings().rotations().size())
                .anyMatch(next -> next.kind() == kind && next.step() == Rotation.Step.RETIRE);
    }

    /** Answers once this replica, as leader, has signed every change made before the call. */
    private AdminReply version() throws IOException, InterruptedException {
        view();
        long version =
                log.commit(ControlEntry.REPEATABLE, new Command.Barrier()).version();
        if (!supply.awaitNewer(version - 1, Duration.ofSeconds(5).toMillis())) {
            throw new IOException("the directory is not signed yet");
        }
        return AdminReply.json(version);
    }

    /** Fails until control has resumed, so the caller keeps asking. */
    private AdminReply resume(AdminRequest request) throws IOException, InterruptedException {
        ControlState.Image restored = state.restored();
        if (replica.isLeader() && restored != null) {
            if (request.optional(CAP) != null) {
                // A cap that the rules refuse would otherwise fail unheard.
                var _ = SettingsRules.apply(restored.view().settings(), new Command.SetCap(request.number(CAP)), 0);
                restores.waive(new RestoreMerge.Word(request.number(CAP), request.optional(STOPPED) != null));
            } else if (restores.silence() != null) {
                throw new BadInput("control is " + awaited());
            }
        }
        return version();
    }

    private @Nullable String directoryProblem() {
        if (state.restored() != null) {
            return awaited();
        }
        return listing != null ? null : Objects.requireNonNullElse(silence(), "none signed yet");
    }

    private String awaited() {
        String silence = silence();
        return AWAITS_SERVERS
                + (silence != null
                        ? ": " + silence
                        : "; start them all, or run `hearthcast control resume --cap-mbps MBPS`");
    }

    /** Only the leader asks the servers. */
    private @Nullable String silence() {
        return replica.isLeader() ? restores.silence() : null;
    }

    /** Whether a server that is yet to be heard may know of a purge that covers this edition. */
    private AdminReply doubted(AdminRequest request) throws IOException, InterruptedException {
        int title = Math.clamp(request.number("title"), -1, Integer.MAX_VALUE);
        ControlState.View view = view();
        StampedEdition edition =
                StampedEdition.at(title, view.pages().getOrDefault(title / CatalogPage.IDS, CatalogPage.EMPTY));
        boolean isNew = edition != null && edition.stamps().begun() > Math.max(0, Eras.of(view.settings()));
        return AdminReply.json(
                !isNew && log.read(() -> !state.losses().unheard().isEmpty()));
    }

    /** The directory's version if it has all that any server knew, or 0 while one has not been heard since a loss. */
    private AdminReply allHeard() throws IOException, InterruptedException {
        boolean awaitsNone = log.read(() -> state.losses().unheard().isEmpty());
        return AdminReply.json(awaitsNone ? view().version() : 0);
    }

    private AdminReply backup() throws IOException, InterruptedException {
        view();
        byte[] content =
                ControlBackup.encode(cluster.clusterId(), log.read(() -> state.toBackup(System.currentTimeMillis())));
        return AdminReply.bytes(content);
    }

    /** A replica that is replaying its log, or is cut off, could give out keys and settings that no longer hold. */
    private ControlState.View view() throws IOException {
        ControlState.View view = isInForce() ? state.view() : null;
        if (view == null) {
            throw new IOException(state.restored() == null ? "this control replica is not in a quorum" : awaited());
        }
        return view;
    }

    private boolean isInForce() {
        return replica.health().isServing() && !log.hasLostEntries() && state.restored() == null;
    }

    private void repeat(Step step) {
        try {
            while (!Thread.currentThread().isInterrupted()) {
                try {
                    step.run();
                } catch (IOException | BadInput e) {
                    LOG.trace("Not yet: {}", e.getMessage());
                }
            }
        } catch (InterruptedException closing) {
            LOG.debug("Stopped");
        } catch (RuntimeException bug) {
            failure.completeExceptionally(bug);
        }
    }

    private void sign() throws IOException, InterruptedException {
        if (changes.tryAcquire(LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS)) {
            changes.drainPermits();
        }
        ControlState.View view = view();
        Listing previous = listing;
        if (previous == null || view.version() > previous.version()) {
            Listing next = Listing.sign(view.version(), view.settings(), view.pages(), signingKey(view), previous);
            supply.publish(next);
            listing = next;
        }
    }

    private PrivateKey signingKey(ControlState.View view) throws IOException {
        try {
            cluster.trust().learn(view.settings().rotations());
            return cluster.directorySigningKey();
        } catch (BadInput | IllegalArgumentException notCopiedYet) {
            // Every command waits for the leader's signature. If no replica has the key, they must not elect without
            // end.
            if (replica.isLeader() && System.nanoTime() - mayStepDownAtNs >= 0) {
                mayStepDownAtNs = System.nanoTime() + STEP_DOWN_EVERY.toNanos();
                LOG.warn("Stepping down, since this replica cannot sign: {}", notCopiedYet.getMessage());
                replica.standAside();
            }
            throw new IOException(notCopiedYet.getMessage(), notCopiedYet);
        }
    }

    /** The leader founds a new cluster, resumes one that has lost changes, and answers a server that is ahead of it. */
    private void reconcile() throws IOException, InterruptedException {
        Thread.sleep(LOOK_EVERY);
        ControlState.View view = state.view();
        ControlState.Image restored = state.restored();
        if (restored == null) {
            restores.waive(null);
        }
        if (!replica.isLeader()) {
            return;
        }
        List<Rotation> rotations = cluster.trust().now().rotations();
        long newestAtServers = supply.takeNewestAtCallers();
        restores.onCall(newestAtServers);
        if (log.hasLostEntries() && (view != null || restored != null)) {
            log.commit(
                    ControlEntry.REPEATABLE,
                    new Command.SetBack(replica.health().recoveries()));
        } else if (restored != null) {
            restores.afterLoss(restored);
        } else if (view == null) {
            restores.found();
        } else if (newestAtServers > view.version()) {
            restores.afterSetback(view);
        } else if (rotations.size() > view.settings().rotations().size()) {
            log.commit(ControlEntry.REPEATABLE, new Command.Rotate(rotations));
        } else if (view.settings().cap().directory().isEmpty()) {
            log.commit(ControlEntry.REPEATABLE, new Command.ShareCapWithDirectory());
        } else {
            restores.awaitUpgrade();
            restores.fetchIsps(view);
            lookups.refresh(view.settings());
            restores.awaitUnheard(view);
        }
    }
}
