package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.EnrolmentToken;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Sha256;
import hearthcast.server.control.ControlState.Image;
import hearthcast.server.control.ControlState.View;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.isp.IspPieces;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a control that has lost changes level with the servers, whose copies of the directory outlive it. Without this
 * they would ignore it if their version were higher, or else give up keys that homes are using. One thread owns it.
 */
final class RestoreMerge implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreMerge.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A server that nobody lists shows only by its calls, four a second to each replica. */
    private static final Duration CALLS_COME_IN = Duration.ofSeconds(2);

    private static final Duration ASK_REPLICAS_EVERY = Duration.ofSeconds(1);
    private static final Duration ASK_UNHEARD_EVERY = Duration.ofSeconds(5);

    /**
     * The operator's word that the servers which answer now must do.
     *
     * @param hasNoOtherOrigin that none runs which control does not know of
     */
    record Word(long capBytesPerS, boolean hasNoOtherOrigin) {}

    private final ClusterDir cluster;
    private final ControlLog log;
    private final Upgrade upgrade;
    private final Command.Found founding;
    private final AdminClient client;
    private final DirectoryFetcher fetcher;
    private final CopyMerge merge;
    private final Map<Long, View> fetched = new HashMap<>();
    private volatile @Nullable Word word;
    private volatile @Nullable String silence;
    private volatile @Nullable String obstacle;

    private ClusterSpec configured;

    /** Since the loss, or the last look for unheard servers. */
    private long newestAtCallers;

    private final long openedAtNs = System.nanoTime();
    private long askedReplicasAtNs = System.nanoTime() - ASK_REPLICAS_EVERY.toNanos();
    private long askedUnheardAtNs = System.nanoTime();

    /** The version in which the last restore that it has seen resumed. */
    private long awaitedSince;

    RestoreMerge(ClusterDir cluster, ControlLog log, Upgrade upgrade) {
        this.upgrade = upgrade;
        founding = new Command.Found(
                cluster.spec(),
                cluster.initialMasterKey(),
                Sha256.ofToken(cluster.join().enrolmentToken()));
        this.cluster = cluster;
        this.configured = cluster.spec();
        this.log = log;
        merge = new CopyMerge(log.state(), log);
        client = AdminClient.server(cluster);
        fetcher = new DirectoryFetcher(client, cluster.trust());
    }

    /** Any thread may pass that word on, or take it back. */
    void waive(@Nullable Word given) {
        word = given;
    }

    /** Some server, listed or not, has called with this version. */
    void onCall(long version) {
        newestAtCallers = Math.max(newestAtCallers, version);
    }

    /** Which servers it is waiting for after a loss, why, and the way on. Null before it has asked. For any thread. */
    @Nullable
    String silence() {
        return obstacle != null ? obstacle : silence;
    }

    /**
     * Merges what every server has into what is left, and resumes. An old disk looks like one that missed nothing, so it waits for
     * all, or for the operator's {@link Word}. The rest keep their copies until {@link #afterSetback} has taken them in.
     */
    void afterLoss(Image left) throws IOException, InterruptedException {
        View ours = left.view();
        ServerSurvey<ServerStatus> survey = survey(ours.settings());
        fetchFrom(survey);
        View newest = fetched.values().stream()
                .filter(copy -> copy.version() > ours.version())
                .max(Comparator.comparingLong(View::version))
                .orElse(ours);
        List<Server> awaited = servers(ours.settings()).stream()
                .filter(server -> servers(newest.settings()).stream().anyMatch(server::isSameAs))
                .toList();
        List<Server> answering = those(awaited, survey, status -> status.has(Rollout.VERSION));
        List<Server> unheard = new ArrayList<>(awaited);
        unheard.removeAll(answering);
        Word given = word;
        if (count(answering) < count(awaited) && given == null) {
            silence = unheard.stream().map(Server::name).distinct().collect(Collectors.joining(", "))
                    + " may know of a lower cap or a revocation, and gave no answer. Start them, empty if need be, or go on"
                    + " without them by stating the cap: `hearthcast control resume --cap-mbps MBPS`";
            return;
        }
        obstacle = ours.settings().hasStamps() ? null : upgrade.obstacleTo(ControlEntry.STAMPED_FORMAT);
        if (obstacle != null) {
            return;
        }
        // An emptied server knows nothing, or only what it has copied from another.
        List<Server> witnesses = those(
                awaited,
                survey,
                status -> status.sum(Rollout.VERSION) >= (double) ours.version()
                        && status.sum(DirectorySync.SECOND_HAND) == 0);
        boolean isBlind = fetched.isEmpty() || 2 * count(witnesses) <= count(awaited);
        if (isBlind && System.nanoTime() - openedAtNs < CALLS_COME_IN.toNanos()) {
            return;
        }
        // Old disks hide an earlier restore's ids as well as empty ones do. Only a title without a nonce comes to harm.
        List<Server> running = those(witnesses, survey, status -> status.sum(DirectorySync.UNCONFIRMED) == 0);
        Losses losses = log.state().losses();
        boolean mayRepeatIds = isBlind || (!losses.keptLog() && 2 * count(running) <= count(awaited));
        long nowMs = System.currentTimeMillis();
        long heard = newest.version();
        long version = new Skips(left, losses, nowMs, isBlind, new SecureRandom()).version(heard);
        LOG.warn("Catching up with version {} of the directory", heard);
        ServerSettings merged = merge.resume(
                withLaterToken(ours, ours, true),
                fetched.values().stream()
                        .map(copy -> withLaterToken(copy, ours, true))
                        .toList(),
                version,
                nowMs);
        ServerSettings settings = withLaterToken(new View(heard, merged, Map.of()), ours, !isBlind || losses.keptLog())
                .settings();
        unheard.addAll(
                those(awaited, survey, status -> versionOf(status) > 0 && !fetched.containsKey(versionOf(status))));
        settings.spec().servers().stream()
                .filter(server -> server.role() != Role.CONTROL
                        && !servers(ours.settings()).contains(server))
                .forEach(unheard::add);
        Image now = log.read(log.state()::restored);
        if (now != null) {
            Skips skips = new Skips(now, losses, nowMs, isBlind, new SecureRandom());
            List<Server> silent = servers(settings).stream()
                    .filter(server -> !survey.answers().containsKey(server))
                    .toList();
            ServerSettings resumed = given == null
                    ? settings.resumedWithout(unheard, version)
                    : under(given, settings, silent, unheard, version);
            List<Server> ignorant = servers(settings).stream()
                    .filter(server -> witnesses.stream().noneMatch(server::isSameAs))
                    .toList();
            long explained = Math.max(heard, newestAtHomes(survey.answers()));
            log.commitStamped(new Command.Resume(
                    heard,
                    (given == null || !given.hasNoOtherOrigin) && mayHideAnOrigin(settings, ignorant, silent, explained)
                            ? resumed.leavingRoomForUnknown(ignorant, version)
                            : resumed,
                    version,
                    skips.nextTitle(),
                    skips.nextSerial(settings),
                    unheard,
                    Set.of(),
                    mayRepeatIds,
                    Optional.ofNullable(given).map(Word::capBytesPerS)));
        }
        silence = null;
        fetched.clear();
    }

    /** The stated cap, less whatever silent origins may be sending. */
    static ServerSettings under(
            Word word, ServerSettings settings, List<Server> silent, List<Server> unheard, long version) {
        Command.SetCap cap = new Command.SetCap(word.capBytesPerS);
        ServerSettings next = Setting.stamped(
                        settings, SettingsRules.apply(settings, cap, version), cap, Eras.stampOfResume(settings))
                .leavingRoomFor(silent, version)
                .resumedWithout(unheard, version);
        return word.hasNoOtherOrigin ? next : next.leavingRoomForUnknown(silent, version);
    }

    /**
     * Whether an origin that control does not know of may be sending. Most witnesses knew of it, and so did some listed origin, unless
     * its share came only from a higher cap. It also needs passes from a scheduler that knows of it, so where all of those have
     * answered, only a call from a server that nobody lists is worth stopping every origin for.
     *
     * @param ignorant the servers that are silent, or have lost what they knew
     * @param explained the highest version that a listed server could have called with
     */
    private boolean mayHideAnOrigin(
            ServerSettings settings, List<Server> ignorant, List<Server> silent, long explained) {
        return settings.areMostWitnessesAmong(ignorant)
                && settings.spec().origins().stream().anyMatch(ignorant::contains)
                && (newestAtCallers > explained || silent.stream().anyMatch(server -> server.role() == Role.SCHEDULER));
    }

    private boolean isEveryOriginKnown(View view) {
        List<Server> unheard = log.state().losses().unheard();
        List<Server> ignorant = new ArrayList<>(view.settings().spec().servers());
        // One of 0.6.0 does not say since when it knows.
        ignorant.removeAll(those(
                ignorant.stream().filter(server -> !mayBeAmong(server, unheard)).toList(),
                survey(view.settings()),
                status -> !status.has(DirectorySync.FIRST_VERSION)
                        || (status.sum(DirectorySync.FIRST_VERSION) > 0
                                && status.sum(DirectorySync.FIRST_VERSION) < (double) resumedIn(view))));
        return !view.settings().areMostWitnessesAmong(unheard)
                && !mayHideAnOrigin(view.settings(), ignorant, unheard, view.version());
    }

    private static long resumedIn(View view) {
        return view.settings().gaps().stream()
                .mapToLong(ControlRestore::resumedIn)
                .max()
                .orElse(0);
    }

    /** Fetches each version once, however long a silent server is waited for. */
    private void fetchFrom(ServerSurvey<ServerStatus> survey) {
        survey.answers().forEach((server, status) -> {
            View copy = versionOf(status) == 0 || fetched.containsKey(versionOf(status)) ? null : copyAt(server);
            if (copy != null) {
                fetched.put(copy.version(), copy);
            }
        });
    }

    private @Nullable View copyAt(Server server) {
        try {
            Listing theirs = fetcher.newest(server.adminUri(), null);
            return new View(theirs.version(), theirs.settings(), theirs.pagesByNumber());
        } catch (IOException e) {
            LOG.debug("No directory from {}: {}", server.name(), e.getMessage());
            return null;
        }
    }

    private static long versionOf(ServerStatus status) {
        return (long) status.sum(Rollout.VERSION);
    }

    /** Founds a new cluster, unless the log or a server shows that it has run. A silent server shows it {@linkplain #afterSetback later}. */
    void found() throws IOException, InterruptedException {
        // A replica that has only yet to apply its log has no state either.
        if (log.read(() -> log.state().view() != null || log.state().restored() != null)) {
            return;
        }
        obstacle = upgrade.obstacleTo(ControlEntry.FORMAT);
        if (obstacle != null) {
            return;
        }
        if (log.hasLostEntries()
                || survey(SettingsRules.found(founding, 0)).answers().values().stream()
                        .anyMatch(status -> versionOf(status) > 0)) {
            refound();
        } else {
            log.commitIn(ControlEntry.FORMAT, founding);
        }
    }

    private void refound() throws IOException, InterruptedException {
        LOG.warn("This cluster has run before, and control's disks do not know it; taking its state from the servers");
        log.commitIn(
                ControlEntry.FORMAT,
                new Command.Refound(founding, log.replica().health().recoveries()));
    }

    /** Now and then, tries to raise the log's format. */
    void awaitUpgrade() throws IOException, InterruptedException {
        if (System.nanoTime() - askedReplicasAtNs >= ASK_REPLICAS_EVERY.toNanos()) {
            askedReplicasAtNs = System.nanoTime();
            var _ = upgrade.reach();
        }
    }

    /** {@code join.json} may be all that is left of a change of the enrolment token. */
    private View withLaterToken(View copy, View ours, boolean isVouchedFor) {
        ServerSettings settings = copy.settings();
        long version = copy.version();
        String token = cluster.enrolmentTokenNow();
        String inFile = Sha256.ofToken(token);
        boolean isNoNews = inFile.equals(ours.settings().keys().enrolmentTokenHash())
                || log.state().losses().replacedTokens().contains(inFile);
        String hash = EnrolmentToken.laterHash(
                token, settings.keys().enrolmentTokenHash(), version, isVouchedFor || isNoNews);
        return new View(
                version, SettingsRules.apply(settings, new Command.SetEnrolmentToken(hash), version), copy.pages());
    }

    private static List<Server> those(
            List<Server> servers, ServerSurvey<ServerStatus> survey, Predicate<ServerStatus> says) {
        return servers.stream()
                .filter(server ->
                        Stream.ofNullable(survey.answers().get(server)).anyMatch(says))
                .toList();
    }

    /** Now and then, strikes off the servers that have come back, and asks the rest, which may not know where control is. */
    void awaitUnheard(View view) throws IOException, InterruptedException {
        if (awaitedSince != resumedIn(view)) {
            // A server that nobody lists has yet to refuse this directory, and to call with a later version.
            awaitedSince = resumedIn(view);
            askedUnheardAtNs = System.nanoTime();
        }
        if (System.nanoTime() - askedUnheardAtNs > ASK_UNHEARD_EVERY.toNanos()) {
            askedUnheardAtNs = System.nanoTime();
            if (!ServerSurvey.of(client, stillUnheard(view), TIMEOUT).answers().isEmpty()) {
                afterSetback(view);
            }
            if (view.settings().cap().leavers().containsKey(ServerSettings.UNKNOWN_ORIGIN)
                    && isEveryOriginKnown(view)) {
                log.commit(ControlEntry.REPEATABLE, SettingsRules.NO_UNKNOWN_ORIGIN);
            }
            newestAtCallers = 0;
        }
    }

    /** The servers that may yet bring changes which control has lost. Any thread may ask. */
    List<Server> stillUnheard(View view) throws IOException, InterruptedException {
        List<Server> were = log.state().losses().unheard();
        if (were.isEmpty()) {
            return were;
        }
        long resumedIn = resumedIn(view);
        // The restored directory may be from before a server was added, so only the operator can leave one out.
        List<Server> kept = Setting.SERVERS.stampIn(view.settings()) > Math.max(0, Eras.of(view.settings()))
                ? view.settings().spec().servers()
                : servers(cluster.specNow(), view.settings());
        List<Server> listed = kept.stream()
                .filter(server -> mayBeAmong(server, were))
                .collect(Collectors.toCollection(ArrayList::new));
        ServerSurvey<ServerStatus> survey = ServerSurvey.of(client, listed, TIMEOUT);
        long newest = Objects.requireNonNullElse(log.state().view(), view).version();
        survey.answers().forEach((server, status) -> {
            long version = versionOf(status);
            if (version >= resumedIn && version <= newest) {
                listed.removeIf(server::isSameAs);
            }
        });
        List<Server> heard =
                were.stream().filter(server -> !mayBeAmong(server, listed)).toList();
        if (!heard.isEmpty()) {
            log.commit(ControlEntry.REPEATABLE, new Command.Heard(heard));
        }
        return listed;
    }

    /** A server may be renumbered at its address, or take its name and its disk to another. */
    private static boolean mayBeAmong(Server server, List<Server> others) {
        return others.stream()
                .anyMatch(other -> other.isSameAs(server) || other.name().equals(server.name()));
    }

    /** The servers' settings may name a table of ISPs that control has lost, and that the schedulers still hold. */
    void fetchIsps(View view) throws InterruptedException {
        IspStore isps = log.state().isps();
        List<String> hashes = view.settings().isps();
        if (isps.lacking(hashes).isEmpty()) {
            return;
        }
        for (Server server : survey(view.settings()).answers().keySet()) {
            try {
                for (String hash : isps.lacking(hashes)) {
                    byte[] piece = IspPieces.fetch(client.withTimeout(TIMEOUT), server.adminUri(), hash);
                    log.commit(ControlEntry.REPEATABLE, new Command.StageIsps(piece));
                }
            } catch (IOException e) {
                LOG.debug("No table of ISPs from {}: {}", server.name(), e.getMessage());
            }
        }
    }

    /** For a server or home that was away when control resumed. */
    void afterSetback(View view) throws IOException, InterruptedException {
        Map<Server, ServerStatus> answers = survey(view.settings()).answers();
        SortedMap<Long, Server> byVersion = new TreeMap<>(Comparator.reverseOrder());
        answers.forEach((server, status) -> byVersion.put(versionOf(status), server));
        byVersion.keySet().removeIf(version -> version == 0 || version == view.version());
        for (Server server : byVersion.values()) {
            View theirs = copyAt(server);
            // A server may have followed control past this view meanwhile, and even past this replica's apply thread.
            View now = log.read(log.state()::view);
            if (now != null
                    && theirs != null
                    && (theirs.version() > now.version()
                            || now.settings().hasNotHeard(theirs.settings(), theirs.version()))) {
                if (Eras.isAsFounded(now.settings())
                        && now.settings().hasNotHeard(theirs.settings(), theirs.version())) {
                    refound();
                } else if (upgrade.reach(ControlEntry.STAMPED_FORMAT)) {
                    LOG.warn(
                            "Catching up with version {} of the directory, which {} holds",
                            theirs.version(),
                            server.name());
                    // One server's disk may be old too, so it cannot end a doubt about the token.
                    boolean isTokenKnown =
                            !now.settings().keys().enrolmentTokenHash().equals(EnrolmentToken.NONE);
                    merge.takeIn(withLaterToken(theirs, now, isTokenKnown));
                }
                return;
            }
        }
        long atHomes = newestAtHomes(answers);
        if (atHomes > view.version()) {
            log.commit(ControlEntry.REPEATABLE, new Command.CatchUp(atHomes, Revocations.leftOutOf(view.settings())));
        }
    }

    private static long newestAtHomes(Map<Server, ServerStatus> answers) {
        return answers.values().stream()
                .mapToLong(status -> (long) status.sum(DirectorySync.VERSION_AT_HOMES))
                .max()
                .orElse(0);
    }

    @Override
    public void close() {
        client.close();
    }

    /** A server that has moved is listed at two addresses, and one that has been renumbered under two names. */
    private static int count(List<Server> servers) {
        return (int) Math.min(
                servers.stream().map(Server::name).distinct().count(),
                servers.stream().map(Server::hostAndPort).distinct().count());
    }

    private ServerSurvey<ServerStatus> survey(ServerSettings settings) {
        configured = cluster.specNow();
        return ServerSurvey.of(client, servers(settings), TIMEOUT);
    }

    /** Servers may have been added or moved since these were made, so this host's own file counts too. */
    private List<Server> servers(ServerSettings settings) {
        return servers(configured, settings);
    }

    private static List<Server> servers(ClusterSpec file, ServerSettings settings) {
        return Stream.of(file, settings.spec())
                .flatMap(spec -> spec.servers().stream())
                .filter(server -> server.role() != Role.CONTROL)
                .distinct()
                .toList();
    }
}
