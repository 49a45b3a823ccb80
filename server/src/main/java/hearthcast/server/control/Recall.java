package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.EnrolmentToken;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Gap;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Sha256;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a control that has lost changes level with the servers, whose copies of the directory outlive it. Without this
 * they would ignore it if their version were higher, or else give up keys that homes are using. One thread owns it.
 */
final class Recall implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Recall.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private static final Duration ASK_UNHEARD_EVERY = Duration.ofSeconds(5);
    private static final int NOTES_PER_COMMAND = 1_000;

    private final ClusterDir cluster;
    private final ControlLog log;
    private final AdminClient client;
    private final DirectoryFetcher fetcher;
    private volatile @Nullable Long statedCap;
    private volatile @Nullable String silence;
    private ClusterSpec configured;
    private @Nullable Listing fetched;
    private long askedUnheardAtNs = System.nanoTime();

    Recall(ClusterDir cluster, ControlLog log) {
        this.cluster = cluster;
        this.configured = cluster.spec();
        this.log = log;
        client = AdminClient.server(cluster);
        fetcher = new DirectoryFetcher(client, cluster.trust());
    }

    /** Any thread may pass on the operator's word that the servers which answer now must do, under this cap, or take it back. */
    void waive(@Nullable Long capBytesPerS) {
        statedCap = capBytesPerS;
    }

    /** Which servers it is waiting for after a loss, why, and the way on. Null before it has asked. For any thread. */
    @Nullable
    String silence() {
        return silence;
    }

    /**
     * Resumes from the newest directory that the servers have, or from its own if they have no newer. An old disk looks like
     * one that missed nothing, so it waits for all, or for the operator to state the cap. The rest keep theirs until
     * {@link #afterSetback} has taken it in.
     */
    void afterLoss(ControlState.Image left) throws IOException, InterruptedException {
        ControlState.View ours = left.view();
        ServerSurvey<ServerStatus> survey = survey(ours);
        Listing newest = newestAmong(survey);
        List<Server> awaited = newest == null || newest.version() <= ours.version()
                ? servers(ours.settings())
                : servers(ours.settings()).stream()
                        .filter(server -> servers(newest.settings()).stream().anyMatch(server::isSameAs))
                        .toList();
        List<Server> answering = those(awaited, survey, status -> status.has(Rollout.VERSION));
        List<Server> unheard = new ArrayList<>(awaited);
        unheard.removeAll(answering);
        Long cap = statedCap;
        if (count(answering) < count(awaited) && cap == null) {
            silence = unheard.stream().map(Server::name).distinct().collect(Collectors.joining(", "))
                    + " may know of a lower cap or a revocation, and gave no answer. Start them, empty if need be, or go on"
                    + " without them by stating the cap: `hearthcast control resume --cap-mbps MBPS`";
            return;
        }
        long heard = ours.version();
        ServerSettings settings = ours.settings();
        if (newest != null && newest.version() > heard) {
            recallNotes(ours, newest);
            new CatalogRecall(log, newest, ours, Gaps.NEVER).takeIn();
            heard = newest.version();
            // The servers may follow the restore of an older backup. This one then counts as a late server would.
            settings = newest.settings().hasNotHeard(ours.settings(), ours.version())
                    ? Gaps.mergedWithBackup(newest.settings(), ours.settings(), ours.version(), heard + 1)
                    : newest.settings();
        }
        for (Map.Entry<Server, ServerStatus> answer : survey.answers().entrySet()) {
            long theirs = (long) answer.getValue().sum(Rollout.VERSION);
            // A lower version may have what an earlier restore lost.
            if (theirs > heard
                    || settings.gaps().stream().anyMatch(gap -> theirs > gap.heard() && theirs < gap.resumedIn())) {
                unheard.add(answer.getKey());
            }
        }
        settings.spec().servers().stream()
                .filter(server -> server.role() != Role.CONTROL
                        && !servers(ours.settings()).contains(server))
                .forEach(unheard::add);
        ControlState.Image now = log.read(log.state()::restored);
        if (now != null) {
            // An emptied server knows nothing, or only what it has copied from another.
            List<Server> witnesses = those(
                    awaited,
                    survey,
                    status -> status.sum(Rollout.VERSION) >= (double) ours.version()
                            && status.sum(DirectorySync.SECOND_HAND) == 0);
            boolean isBlind = newest == null || 2 * count(witnesses) <= count(awaited);
            // Old disks hide an earlier restore's ids as well as empty ones do. Only a title without a nonce comes to
            // harm.
            List<Server> running = those(witnesses, survey, status -> status.sum(DirectorySync.UNCONFIRMED) == 0);
            boolean mayRepeatIds = isBlind || (!log.state().losses().keptLog() && 2 * count(running) <= count(awaited));
            settings = withLaterToken(
                    settings, heard, ours, !isBlind || log.state().losses().keptLog());
            Skips skips = new Skips(now, log.state().losses(), System.currentTimeMillis(), isBlind, new SecureRandom());
            long version = skips.version(heard);
            List<Server> silent = servers(settings).stream()
                    .filter(server -> !survey.answers().containsKey(server))
                    .toList();
            log.commit(
                    ControlEntry.REPEATABLE,
                    new Command.Resume(
                            heard,
                            cap == null
                                    ? settings
                                    : SettingsRules.apply(settings, new Command.SetCap(cap), version)
                                            .leavingRoomFor(silent, version),
                            version,
                            skips.nextTitle(),
                            skips.nextSerial(settings),
                            unheard,
                            cap == null ? Set.of() : Gaps.setBy(new Command.SetCap(cap)),
                            mayRepeatIds,
                            Optional.ofNullable(cap)));
        }
        silence = null;
        fetched = null;
    }

    /** Before the catalogue is taken in, which leaves nothing to compare. */
    private void recallNotes(ControlState.View ours, Listing newest) throws IOException, InterruptedException {
        if (!log.state().losses().unheard().isEmpty()) {
            for (List<String> some : LostNotes.between(ours, newest).stream()
                    .gather(Gatherers.windowFixed(NOTES_PER_COMMAND))
                    .toList()) {
                log.commit(ControlEntry.REPEATABLE, new Command.Note(newest.version(), some));
            }
        }
    }

    /** Fetches each version once, however long a silent server is waited for. */
    private @Nullable Listing newestAmong(ServerSurvey<ServerStatus> survey) {
        double known = fetched == null ? 0 : (double) fetched.version();
        if (survey.answers().values().stream().anyMatch(status -> status.sum(Rollout.VERSION) > known)) {
            fetched = fetcher.newestAmong(survey);
        }
        return fetched;
    }

    /** {@code join.json} may be all that is left of a change of the enrolment token. */
    private ServerSettings withLaterToken(
            ServerSettings settings, long version, ControlState.View ours, boolean isVouchedFor) {
        String token = cluster.enrolmentTokenNow();
        String inFile = Sha256.ofToken(token);
        boolean isNoNews = inFile.equals(ours.settings().keys().enrolmentTokenHash())
                || log.state().losses().replacedTokens().contains(inFile);
        String hash = EnrolmentToken.laterHash(
                token, settings.keys().enrolmentTokenHash(), version, isVouchedFor || isNoNews);
        return SettingsRules.apply(settings, new Command.SetEnrolmentToken(hash), version);
    }

    private static List<Server> those(
            List<Server> servers, ServerSurvey<ServerStatus> survey, Predicate<ServerStatus> says) {
        return servers.stream()
                .filter(server ->
                        Stream.ofNullable(survey.answers().get(server)).anyMatch(says))
                .toList();
    }

    /** Now and then, strikes off the servers that have come back, and asks the rest, which may not know where control is. */
    void awaitUnheard(ControlState.View view) throws IOException, InterruptedException {
        if (System.nanoTime() - askedUnheardAtNs > ASK_UNHEARD_EVERY.toNanos()) {
            askedUnheardAtNs = System.nanoTime();
            if (!ServerSurvey.of(client, stillUnheard(view), TIMEOUT).answers().isEmpty()) {
                afterSetback(view);
            }
        }
    }

    /** The servers that may yet bring changes which control has lost. Any thread may ask. */
    List<Server> stillUnheard(ControlState.View view) throws IOException, InterruptedException {
        List<Server> were = log.state().losses().unheard();
        if (were.isEmpty()) {
            return were;
        }
        long resumedIn =
                view.settings().gaps().stream().mapToLong(Gap::resumedIn).max().orElse(0);
        // The restored directory may be from before a server was added, so only the operator can leave one out.
        List<Server> kept = log.state().losses().isAppliedSince(resumedIn)
                ? view.settings().spec().servers()
                : servers(cluster.specNow(), view.settings());
        List<Server> listed = kept.stream()
                .filter(server -> mayBeAmong(server, were))
                .collect(Collectors.toCollection(ArrayList::new));
        ServerSurvey<ServerStatus> survey = ServerSurvey.of(client, listed, TIMEOUT);
        long newest = Objects.requireNonNullElse(log.state().view(), view).version();
        survey.answers().forEach((server, status) -> {
            long version = (long) status.sum(Rollout.VERSION);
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

    /** For a server or home that was away when control resumed. */
    void afterSetback(ControlState.View view) throws IOException, InterruptedException {
        Map<Server, ServerStatus> answers = survey(view).answers();
        SortedMap<Long, Server> byVersion = new TreeMap<>(Comparator.reverseOrder());
        answers.forEach((server, status) -> byVersion.put((long) status.sum(Rollout.VERSION), server));
        byVersion.keySet().removeIf(version -> version == 0 || version == view.version());
        for (Server server : byVersion.values()) {
            Listing theirs;
            try {
                theirs = fetcher.newest(server.adminUri(), null);
            } catch (IOException e) {
                LOG.debug("No directory from {}: {}", server.name(), e.getMessage());
                continue;
            }
            // A server may have followed control past this view meanwhile, and even past this replica's apply thread.
            ControlState.View now = log.read(log.state()::view);
            if (now != null
                    && (theirs.version() > now.version() || now.settings().hasNotHeard(theirs))) {
                new CatalogRecall(log, theirs, now, Gaps.partedIn(now.settings(), theirs.settings())).takeIn();
                // One server's disk may be old too, so it cannot end a doubt about the token.
                boolean isTokenKnown =
                        !now.settings().keys().enrolmentTokenHash().equals(EnrolmentToken.NONE);
                ServerSettings told = withLaterToken(
                        log.state().losses().retiring(theirs.settings(), now.settings()),
                        theirs.version(),
                        now,
                        isTokenKnown);
                log.commit(
                        ControlEntry.REPEATABLE,
                        log.state().losses().unheard().isEmpty()
                                ? new Command.TakeIn(theirs.version(), told)
                                : new Command.TakeInAwaited(theirs.version(), told));
                return;
            }
        }
        long atHomes = answers.values().stream()
                .mapToLong(status -> (long) status.sum(DirectorySync.VERSION_AT_HOMES))
                .max()
                .orElse(0);
        if (atHomes > view.version()) {
            log.commit(ControlEntry.REPEATABLE, new Command.CatchUp(atHomes, view.settings()));
        }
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

    private ServerSurvey<ServerStatus> survey(ControlState.View view) {
        configured = cluster.specNow();
        return ServerSurvey.of(client, servers(view.settings()), TIMEOUT);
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
