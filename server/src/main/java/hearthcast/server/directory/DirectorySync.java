package hearthcast.server.directory;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.BusyTitles;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.ServerDirectory;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.cap.CapTable;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.ShareLease;
import hearthcast.core.cap.Tenure;
import hearthcast.core.catalog.FillLimits;
import hearthcast.core.catalog.Title;
import hearthcast.core.isp.IspTable;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Keyring;
import hearthcast.raft.Repute;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.health.Voices;
import hearthcast.server.isp.HeldIsps;
import hearthcast.server.viewing.ViewingDesk;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's directory. It holds a long poll open to each control replica, asks other servers while no replica answers,
 * and supplies them in turn, so that control is needed for changes only.
 */
public final class DirectorySync extends ServerDirectory implements Supplier<Keyring> {
    /** Control's route on which a server confirms its share: {@code ?version=VERSION}, and {@code origin=INDEX} or {@code scheduler=ADDRESS}. */
    public static final String CONFIRM_SHARE = "/shares/confirm";

    /** The same for an origin's {@link CapSplit#pledge pledge}. */
    public static final String PLEDGE_SHARE = "/shares/pledge";

    /** And for its {@link CapSplit#claim claim}: {@code ?origin=ADDRESS&seat=SEAT}. */
    public static final String CLAIM_SHARE = "/shares/claim";

    /** And for a scheduler's {@link CapSplit#need need}: {@code ?scheduler=ADDRESS&rate=BYTES_PER_SECOND}. */
    public static final String NEED_SHARE = "/shares/need";

    /** The operator's word that a version is the newest, in place of control's. The answer is whether the server has it. */
    public static final String WAIVE = "/directory/waive";

    /** A gauge: the version that the server would start from after a crash. */
    public static final String STORED_VERSION = "directory_stored_version";

    /** A gauge, from which control learns of versions that only homes remember. */
    public static final String VERSION_AT_HOMES = "directory_version_at_homes";

    /** A gauge: the server started without a directory and has not heard control, so it knows only what others do. */
    public static final String SECOND_HAND = "directory_second_hand";

    /** A gauge: the first version that this process had from its own disk or from control, or 0. It knows of no earlier change by itself. */
    public static final String FIRST_VERSION = "directory_first_version";

    /** A gauge: the server has not heard control since its start, so its disk may be of any age. */
    public static final String UNCONFIRMED = "directory_unconfirmed";

    private static final Logger LOG = LoggerFactory.getLogger(DirectorySync.class);
    private static final String UNHEARD =
            "control was restored, and has yet to take in the changes that this server knows";
    private static final String MAY_BE_OLD =
            "its copy may be old: start control, or go on without it with `hearthcast control waive`";
    private static final Duration RETRY_AFTER = Duration.ofMillis(250);
    private static final Duration ASK_PEERS_EVERY = Duration.ofSeconds(2);
    private static final Duration PLEDGE_EVERY = Duration.ofMillis(750);
    private static final int PEERS_ASKED = 8;

    /** The cap is judged over one second, so the old rate must have left that window before another server speeds up. */
    private static final Duration SHARE_SETTLES = Duration.ofMillis(1_500);

    private final ClusterSpec configured;
    private final Server me;
    private final HeldIsps isps;
    private final Witnesses witnesses;
    private final boolean startedEmpty;
    private final AtomicLong firstVersion = new AtomicLong();
    private volatile boolean heardControl;
    private final AtomicInteger fewestGroupsAtControl = new AtomicInteger(Integer.MAX_VALUE);
    private final Set<Server> silentPeers = ConcurrentHashMap.newKeySet();
    private volatile boolean heardPeer;

    /** Whether control or the operator has said since its start that its directory is not old. */
    private volatile boolean mayVouch;

    /** Whether control, or most witnesses, have ruled out since its start that its share of the cap was lowered. */
    private volatile boolean isShareSure;

    /** One past the last version that it refused, or 0. */
    private volatile long unheardBelow;

    /** An origin's, once it is listed and has asked for it. */
    private volatile @Nullable OriginShare leased;

    private final DirectorySupply supply;
    private final Voices voices = new Voices(new SecureRandom().nextLong(), () -> Loop.nowUs() / 1_000);
    private final BusyTitles playedFromCaches = new BusyTitles();
    private final @Nullable Listener homes;
    private volatile InquiryDesk.@Nullable Reports reports;
    private final Set<Integer> answeringControls = ConcurrentHashMap.newKeySet();
    private final CountDownLatch ready = new CountDownLatch(1);
    private final CountDownLatch checked = new CountDownLatch(1);

    private DirectorySync(ClusterDir cluster, Server me, Path dataDir, @Nullable Listener homes, LongConsumer meter) {
        HeldIsps held = new HeldIsps(dataDir, me.role() == Role.SCHEDULER);
        super(AdminClient.server(cluster), cluster.trust(), dataDir, held);
        this.isps = held;
        this.configured = cluster.spec();
        this.me = me;
        this.supply =
                new DirectorySupply(trust, () -> true, this::uncheckedMs, this::schedulersShare, new Outlet(meter));
        this.homes = homes;
        this.witnesses = new Witnesses(client, threads);
        this.startedEmpty = current() == null;
        firstVersion.set(startedEmpty ? 0 : listing().version());
    }

    /**
     * Returns once it has a directory that lists this server, and has given the others a chance to correct it. An origin starts only on the word of control or of most
     * {@link Witnesses}, because an old disk could hold a share of the cap that has since been lowered.
     */
    public static DirectorySync start(ClusterDir cluster, Server me, Path dataDir, AdminServer admin)
            throws IOException {
        return start(cluster, me, dataDir, admin, _ -> {});
    }

    /** {@code meter} is told of all bytes for homes before they are sent, by one thread at a time. */
    public static DirectorySync start(
            ClusterDir cluster, Server me, Path dataDir, AdminServer admin, LongConsumer meter) throws IOException {
        DirectorySync sync = begin(cluster, me, dataDir, admin, meter);
        sync.awaitListed();
        return sync;
    }

    /** Returns at once. Use it only after {@link #awaitListed}. */
    public static DirectorySync begin(ClusterDir cluster, Server me, Path dataDir, AdminServer admin)
            throws IOException {
        return begin(cluster, me, dataDir, admin, _ -> {});
    }

    private static DirectorySync begin(
            ClusterDir cluster, Server me, Path dataDir, AdminServer admin, LongConsumer meter) throws IOException {
        Listener homes = me.role() == Role.SCHEDULER ? Listener.plain(me.listenAt(me.port())) : null;
        DirectorySync sync = new DirectorySync(cluster, me, dataDir, homes, meter);
        sync.serve(admin);
        SightingDesk.serve(admin, dataDir);
        sync.follow();
        return sync;
    }

    public void awaitListed() throws InterruptedIOException {
        awaitFirst(ready, "a directory that lists " + me.name() + " (a new server needs `hearthcast apply`)");
    }

    /** Waits for a directory with this group. True if it is new: control lacked it since this server started, and cannot have forgotten it. */
    public boolean awaitLedgerGroup(int group) throws InterruptedIOException {
        CountDownLatch listed = new CountDownLatch(1);
        onChange(() -> {
            if (current() != null && spec().ledgerGroups() > group) {
                listed.countDown();
            }
        });
        awaitFirst(listed, "a directory that lists ledger group " + group + " (a new one needs `hearthcast apply`)");
        return fewestGroupsAtControl.get() <= group
                && Replicas.knowsEveryGroup(listing().settings());
    }

    public Optional<ClusterSpec> specIfAny() {
        return Optional.ofNullable(current()).map(now -> now.settings().spec());
    }

    public Repute reputeOfLedger(int group) {
        Listing now = current();
        return now == null ? Repute.UNKNOWN : LedgerMark.isIn(now, group) ? Repute.HAS_RUN : Repute.NEW;
    }

    /**
     * Waits for the word of control or of the operator, or for a running server that has had it. Until then the disk may be
     * from before a revocation or a retirement of keys, and so may those of any number of other servers.
     */
    public void awaitChecked() throws InterruptedIOException {
        awaitFirst(checked, "control, or `hearthcast control waive`, to say that this server's directory is not old");
    }

    @Override
    public Keyring get() {
        return listing().keyring();
    }

    @Override
    public IspTable isps() {
        return isps.table();
    }

    @Override
    public FillLimits fillLimits() {
        return listing().fillLimits();
    }

    @Override
    public Set<Long> suspended() {
        return listing().suspended();
    }

    public ClusterSpec spec() {
        return listing().settings().spec();
    }

    /** Whether a control replica that is in a quorum has answered in the last few seconds. */
    public boolean hearsControl() {
        return !answeringControls.isEmpty();
    }

    /** Starts to keep a lease on this origin's share, and pledges to send under no other. Call it once, after {@link #start}. */
    public OriginShare leaseShare(Function<ServerSettings, String> seat) {
        Listing now = listing();
        OriginShare share = new OriginShare(client, threads, listedAs(now).orElse(me), seat, now.settings());
        onChange(() -> share.follow(listing().settings()));
        leased = share;
        repeat(share::renew);
        repeat(() -> pledgeShare(share));
        return share;
    }

    /** What the directory gives this origin: nothing, once another server has taken its place. */
    public long originCapBytesPerS() {
        return granted(listing());
    }

    /** Unlike an origin, a scheduler cannot wait to be sure of its share, or for others to give it up. It makes do with the least. */
    private long schedulersShare(Listing now) {
        return Math.max(CapSplit.LEAST_OF_SCHEDULER, isShareSure ? granted(now) : 0);
    }

    private long granted(Listing now) {
        return listedAs(now)
                .filter(_ -> !isUnseated(now))
                .map(listed -> now.settings().cap().shareOf(listed).granted())
                .orElse(0L);
    }

    /** An origin whose share belongs to another {@link Seat} has no say in any share, since the other may still have its own. */
    private boolean isUnseated(Listing now) {
        return me.role() == Role.ORIGIN && !now.settings().cap().admits(me.index(), seat());
    }

    private String seat() {
        OriginShare share = leased;
        return share == null ? "" : share.seat();
    }

    private @Nullable String capProblem() {
        Listing now = current();
        OriginShare share = leased;
        if (now == null || (share != null && share.bytesPerS() > 0)) {
            return null;
        }
        if (share != null && isUnseated(now)) {
            return "its share of the cap belongs to another host that ran as " + me.name()
                    + "; make sure that it has stopped there, and run `apply --stopped`";
        }
        if (share != null && now.settings().cap().leavers().containsKey(ServerSettings.UNKNOWN_ORIGIN)) {
            return "it has no share of the cap: "
                    + String.join("; ", now.settings().leaverNotes());
        }
        if (share != null && share.standsBack()) {
            return null;
        }
        if (listedAs(now).filter(now.settings().originsWithoutShare()::contains).isPresent()) {
            return "it has no share of the cap until "
                    + (hearsControl() && now.settings().cap().tenure(me.index()).presence() == Tenure.Presence.ABSENT
                            ? "control finds that it serves homes again"
                            : now.settings().shareAwaits());
        }
        return share != null && granted(now) > 0
                ? "it has no lease on its share of the cap until it reaches control, half of the origins, or most schedulers and ledger replicas"
                : null;
    }

    /** The replaced editions that homes have lately played from their own caches, and so asked no shard for. */
    public List<Integer> playedFromCaches() {
        return playedFromCaches.recent();
    }

    /** Only for a scheduler: takes homes' calls by datagram at one of its shards. */
    public <N extends Node> InquiryDesk<N> deskBefore(N shard, Env env) {
        return new InquiryDesk<>(env, this, supply, Objects.requireNonNull(reports), voices, shard);
    }

    /** What this scheduler's homes say of servers. */
    public Voices voices() {
        return voices;
    }

    /** Whether this scheduler should shed its work. */
    public boolean isDrained() {
        Listing now = listing();
        return listedAs(now)
                .map(Server::name)
                .map(now.settings().drained()::contains)
                .orElse(true);
    }

    /** See {@link ServerSettings#drainedPlaces}. */
    public long drainedPlaces() {
        return listing().settings().drainedPlaces(me.region());
    }

    /** Where this scheduler's own shard number {@code local} stands in its region's ring, or -1. */
    public int placeInRing(int local) {
        Listing now = listing();
        ClusterSpec spec = now.settings().spec();
        Server listed = listedAs(now)
                .filter(server -> server.region().equals(me.region()))
                .orElse(null);
        if (listed == null) {
            return -1;
        }
        RegionSpec region = spec.regions().get(spec.regionIndex(listed.region()));
        return local < region.shardsPerScheduler() ? local * region.schedulers().size() + listed.index() : -1;
    }

    /** What this scheduler's own shard number {@code local} needs to reserve egress. */
    public Quota.Standing standing(int local) {
        Listing now = listing();
        return listedAs(now)
                .filter(listed -> local < now.settings().spec().shards(listed))
                .map(listed -> Senders.ofShard(now, listed, local, schedulersShare(now)))
                .orElse(Senders.UNLISTED_SHARD);
    }

    /** Null if the title has not appeared in time. */
    public @Nullable Title awaitTitle(int id, Duration limit) throws InterruptedException {
        long untilNs = System.nanoTime() + limit.toNanos();
        Listing now = listing();
        while (now.catalog().title(id) == null
                && supply.awaitNewer(
                        now.version(),
                        Duration.ofNanos(untilNs - System.nanoTime()).toMillis())) {
            now = listing();
        }
        return now.catalog().title(id);
    }

    @Override
    public void close() {
        if (homes != null) {
            homes.close();
        }
        super.close();
    }

    @Override
    protected void onAdopted(Listing adopted) {
        unheardBelow = 0;
        supply.publish(adopted);
    }

    /** Keeps what a restored control has not heard. Its next poll has control come and fetch that. */
    @Override
    protected void vet(Listing known, Listing next) throws IOException {
        if (next.settings().hasNotHeard(known)) {
            unheardBelow = next.version() + 1;
            throw new IOException(UNHEARD);
        }
    }

    @Override
    protected long versionToOutrank() {
        return Math.max(unheardBelow, supply.newestAtHomes());
    }

    private @Nullable String problem() {
        if (unheardBelow > 0) {
            return UNHEARD;
        }
        Listing now = current();
        if (ready.getCount() > 0) {
            if (now != null && !isps.hasTableOf(now)) {
                return "waiting for its table of ISPs, from control or another scheduler";
            }
            return now == null || listedAs(now).isEmpty() ? "waiting for one that lists this server" : MAY_BE_OLD;
        }
        if (listedAs(listing()).isEmpty()) {
            return "it no longer lists this server's address, so this server needs a restart with the new cluster.toml";
        }
        return checked.getCount() == 0 ? null : MAY_BE_OLD;
    }

    private void serve(AdminServer admin) {
        admin.health("directory", this::problem);
        admin.health("disk", this::storeProblem);
        admin.health("cap", this::capProblem);
        reportTo(admin.metrics());
        admin.metrics().gauge(STORED_VERSION, "The version of the directory on disk.", () -> (double) settledVersion());
        admin.metrics().gauge("directory_controls_answering", "Control replicas in reach.", answeringControls::size);
        Restarts.reportTo(admin.metrics(), me, configured, this::current);
        admin.metrics()
                .gauge(
                        SECOND_HAND,
                        "1 if it started without a directory, until it hears control.",
                        () -> startedEmpty && !heardControl ? 1 : 0);
        admin.metrics().gauge(FIRST_VERSION, "The first version that it had from its disk or control.", () ->
                (double) firstVersion.get());
        admin.metrics().gauge(UNCONFIRMED, "1 until it first hears control.", () -> heardControl ? 0 : 1);
        admin.metrics().gauge(VERSION_AT_HOMES, "A later version that a home has shown, or 0.", () ->
                (double) supply.newestAtHomes());
        admin.metrics().gauge("cap_bytes_per_second", "The whole cap, as it was set.", () -> {
            Listing now = current();
            return now == null ? 0 : (double) now.settings().cap().bytesPerS();
        });
        supply.serveServers(admin);
        isps.serve(admin);
        Witnesses.serve(
                admin, () -> mayVouch && !isUnseated(listing()) ? listing().version() : Witnesses.UNSURE);
        admin.route("GET", Seat.ROUTE, Access.SERVER, 0, _ -> AdminReply.json(seat()));
        admin.route("POST", WAIVE, Access.ADMIN, request -> AdminReply.json(waive(request.json(Long.class))));
        admin.route("GET", LeaseCalls.ROUTE, Access.SERVER, 0, request -> AdminReply.json(grantLease(request)));
        if (homes != null) {
            servePlayed(homes, admin);
            supply.onPoll(this::hearUnenrolled);
            admin.route("GET", Voices.ROUTE, Access.SERVER, 0, _ -> AdminReply.json(voices.recent()));
            homes.meterResends(supply.outlet()::onResent);
            supply.serveHomes(homes);
            supply.serveWatchers(homes, this::hearsAllSchedulers, admin.metrics());
            supply.reportTo(admin.metrics());
            homes.reportTo(admin.metrics(), "homes");
        }
    }

    private void servePlayed(Listener listener, AdminServer admin) {
        Played played = new Played();
        played.reportTo(admin.metrics(), Played.BYTES, Played.HANDOVERS);
        played.reportUnconfirmedTo(admin.metrics());
        ViewingDesk viewing = ViewingDesk.serve(admin, this::listing, this::isps, () -> Loop.nowUs() / 1_000);
        PlayedDesk desk = new PlayedDesk(me.name(), admin.startedS(), played, admin.metrics(), Loop.nowUs());
        InquiryDesk.Reports hearing = (report, address) -> {
            boolean isNew = played.collect(report, get());
            for (int id : report.editions()) {
                if (id >= 0 && listing().isReplaced(id)) {
                    playedFromCaches.touch(id);
                }
            }
            if (isNew && report.ageMs() == 0) {
                voices.hear(report.home(), address, report.words());
                if (!report.viewing().isEmpty()) {
                    viewing.hear(report.home(), address, report.viewing().getFirst());
                }
            }
            return desk.exchange(report.tallies(), get(), Loop.nowUs());
        };
        supply.serveReports(listener, Played.ROUTE, Played.MAX_REPORT_BYTES, request -> {
            if (current() == null) {
                throw new IOException("this server has no directory yet");
            }
            Played.Report report = request.json(Played.Report.class);
            Played.checkSeal(report, request.body(), request.number("seal"), get());
            Played.Tally tally = hearing.hear(report, Addresses.ofSender(request.caller()));
            return tally == null || supply.isBusy() ? AdminReply.empty() : AdminReply.json(tally);
        });
        reports = hearing;
    }

    private void hearUnenrolled(AdminRequest poll) {
        String token = poll.optional(DirectoryFetcher.UNENROLLED);
        Listing now = current();
        if (token != null && now != null && token.equals(now.settings().keys().enrolmentTokenHash())) {
            voices.hearUnenrolled(Addresses.ofSender(poll.caller()));
        }
    }

    private void follow() {
        Listing cached = current();
        if (cached != null) {
            supply.publish(cached);
        }
        for (Server control : configured.controls()) {
            repeat(() -> pollControl(control.index()));
        }
        repeat(this::askPeers);
        if (me.role() == Role.ORIGIN || me.role() == Role.SCHEDULER) {
            repeat(this::confirmShare);
        }
        if (me.role() == Role.SCHEDULER) {
            repeat(this::giveBackNeed);
        }
    }

    private void pollControl(int index) throws InterruptedException {
        long waitMs = answeringControls.contains(index) ? DirectoryOffer.MAX_WAIT_MS : 0;
        if (pull(knownSpec().controls().get(index).adminUri(), waitMs) == null) {
            answeringControls.remove(index);
            Thread.sleep(RETRY_AFTER);
        } else {
            fewestGroupsAtControl.accumulateAndGet(spec().ledgerGroups(), Math::min);
            firstVersion.compareAndSet(0, listing().version());
            heardControl = true;
            answeringControls.add(index);
            markCurrent();
        }
    }

    private boolean waive(long version) {
        Listing now = current();
        boolean hasIt = now != null && now.version() >= version;
        if (hasIt) {
            markCurrent();
        }
        return hasIt;
    }

    private void askPeers() throws InterruptedException {
        Thread.sleep(ready.getCount() + checked.getCount() == 0 ? ASK_PEERS_EVERY : RETRY_AFTER);
        if (!answeringControls.isEmpty()) {
            silentPeers.clear();
            return;
        }
        boolean isStarting = ready.getCount() > 0;
        List<Server> peers = new ArrayList<>(knownSpec().servers());
        peers.removeIf(peer -> peer.role() == Role.CONTROL || peer.isSameAs(me));
        Collections.shuffle(peers);
        // Only the local file knows where control is, if all three were restored on new hosts.
        Stream<Server> controls = configured.controls().stream()
                .filter(control -> isStarting || !knownSpec().controls().contains(control));
        threads.invokeAll(Stream.concat(peers.stream().limit(PEERS_ASKED), controls)
                .map(peer -> Executors.callable(() -> ask(peer)))
                .toList());
        if (isStarting && current() != null && me.role() != Role.ORIGIN) {
            markReadyIfListed();
        }
        if (me.role() != Role.LEDGER
                && current() != null
                && (!isShareSure || ready.getCount() > 0)
                && witnesses.knowNothingNewer(spec(), listing().version())) {
            markShareSure();
            markReadyIfListed();
        }
    }

    /** Of those that it has asked while control was silent, by the last try at each. */
    private boolean hearsAllSchedulers() {
        return heardPeer
                && (silentPeers.isEmpty() || silentPeers.stream().noneMatch(peer -> peer.role() == Role.SCHEDULER));
    }

    /** The peer's word comes first, so that it covers what is then taken. */
    private void ask(Server peer) {
        boolean vouches = checked.getCount() > 0 && peer.role() != Role.CONTROL && witnesses.hasHeardControl(peer);
        if (pull(peer.adminUri(), 0) == null) {
            silentPeers.add(peer);
        } else {
            silentPeers.remove(peer);
            heardPeer = true;
            if (vouches) {
                checked.countDown();
                if (me.role() != Role.ORIGIN) {
                    markReadyIfListed();
                }
            }
        }
    }

    private ShareLease.Leave grantLease(AdminRequest request) throws IOException {
        OriginShare share = leased;
        if (me.role() == Role.ORIGIN ? share == null || isUnseated(listing()) : !mayVouch) {
            throw new IOException("this server's directory may be old");
        }
        ServerSettings settings = listing().settings();
        LeaseCalls.Call call = LeaseCalls.read(request, settings);
        return share != null ? share.answer(call) : call.leaveUnder(settings.capTable());
    }

    private void pledgeShare(OriginShare share) throws InterruptedException {
        Thread.sleep(RETRY_AFTER);
        long version = settledVersion();
        Listing now = listing();
        CapTable<Server> table = now.settings().capTable();
        Server listed = listedAs(now).orElse(null);
        if (listed == null) {
            return;
        }
        CapSplit split = now.settings().cap();
        if (!split.claim(listed.index(), share.seat(), version).equals(split)) {
            tellControl(CLAIM_SHARE + "?origin=" + AdminClient.encode(listed.hostAndPort()) + "&seat=" + share.seat());
        }
        if (table.awaitsPledge(listed.index()) && !isUnseated(now) && share.mayConfirm()) {
            tellControl(PLEDGE_SHARE + "?origin=" + listed.index(), version, table.termsVersion());
            Thread.sleep(PLEDGE_EVERY);
        }
    }

    /** A scheduler of 0.6.0 asked for more while older homes fetched whole pages from it, and may have been stopped meanwhile. */
    private void giveBackNeed() throws InterruptedException {
        ready.await();
        Thread.sleep(SHARE_SETTLES);
        Listing now = listing();
        CapSplit split = now.settings().cap();
        String address = listedAs(now).orElse(me).hostAndPort();
        if (!split.need(address, 0, now.version()).equals(split)) {
            tellControl(NEED_SHARE + "?scheduler=" + AdminClient.encode(address) + "&rate=0");
        }
    }

    private void confirmShare() throws InterruptedException {
        ready.await();
        long version = settledVersion();
        Thread.sleep(SHARE_SETTLES);
        Listing now = listing();
        CapSplit split = now.settings().cap();
        CapSplit.Share left = split.leavers().get(me.hostAndPort());
        if (left != null) {
            tellControl(
                    CONFIRM_SHARE + "?scheduler=" + AdminClient.encode(me.hostAndPort()),
                    version,
                    left.loweredInVersion());
        }
        boolean isRetired =
                me.role() == Role.ORIGIN && split.tenure(me.index()).retiredAt().equals(me.hostAndPort());
        Server listed = listedAs(now).orElse(isRetired ? me : null);
        OriginShare lease = leased;
        if (listed == null
                || isUnseated(now)
                || !split.shareOf(listed).awaitsConfirmation()
                || (lease != null && (!lease.mayConfirm() || lease.isOverdrawn()))) {
            return;
        }
        String who = listed.role() == Role.ORIGIN
                ? "origin=" + listed.index()
                : "scheduler=" + AdminClient.encode(listed.hostAndPort());
        tellControl(CONFIRM_SHARE + "?" + who, version, split.shareOf(listed).loweredInVersion());
    }

    /** Says that this server keeps to a version, once no old disk can take it back to before the one that is needed. */
    private void tellControl(String pathAndQuery, long version, long neededVersion) throws InterruptedException {
        if (version >= neededVersion && witnesses.mostlyKnow(spec(), neededVersion)) {
            tellControl(pathAndQuery + "&version=" + version);
        }
    }

    private void tellControl(String pathAndQuery) {
        for (Server control : spec().controls()) {
            try {
                client.send(control, "POST", pathAndQuery, new byte[0]);
                return;
            } catch (IOException | BadInput e) {
                LOG.debug("{} did not take {}: {}", control.name(), pathAndQuery, e.getMessage());
            }
        }
    }

    private void markShareSure() {
        if (!isShareSure) {
            isShareSure = true;
            supply.followShare();
        }
    }

    private void markCurrent() {
        mayVouch = true;
        markShareSure();
        checked.countDown();
        markReadyIfListed();
    }

    private void markReadyIfListed() {
        if (listedAs(listing()).isPresent() && isps.hasTableOf(listing())) {
            ready.countDown();
        }
    }

    private Optional<Server> listedAs(Listing listing) {
        return listing.settings().spec().servers().stream().filter(me::isSameAs).findFirst();
    }

    /** The local file counts until the directory lists this server, since the cached addresses may be older. */
    private ClusterSpec knownSpec() {
        return ready.getCount() == 0 ? spec() : configured;
    }
}
