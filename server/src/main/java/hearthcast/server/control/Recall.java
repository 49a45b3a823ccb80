package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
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

    /** How long the last servers get to answer, once most have. */
    private static final Duration GRACE = Duration.ofSeconds(3);

    /** The same if only a few have. They may be the stale ones, and until the rest come homes would follow them. */
    private static final Duration GRACE_AFTER_FEW = Duration.ofSeconds(30);

    private static final int TITLES_PER_COMMAND = 100;

    private final ClusterSpec configured;
    private final ControlLog log;
    private final AdminClient client;
    private final DirectoryFetcher fetcher;
    private final Supplier<ControlState.@Nullable View> current;
    private @Nullable Duration waitingFor;
    private long waitingSinceNs;

    Recall(ClusterDir cluster, ControlLog log, Supplier<ControlState.@Nullable View> current) {
        this.current = current;
        this.configured = cluster.spec();
        this.log = log;
        client = AdminClient.server(cluster);
        fetcher = new DirectoryFetcher(client, cluster.trust(), true);
    }

    /**
     * Resumes from the newest directory that the servers have, or from the backup if most have none. Servers that it has
     * not heard keep theirs until {@link #afterSetback} has taken it in, so how long it waits decides nothing for good.
     */
    void afterRestore(ControlState.View backup) throws IOException, InterruptedException {
        ServerSurvey<ServerStatus> survey = survey(backup);
        int asked = survey.answers().size() + survey.failures().size();
        List<ServerStatus> heard = survey.answers().values().stream()
                .filter(status -> status.has(Rollout.VERSION))
                .toList();
        boolean isMost = 2 * heard.size() > asked;
        Duration grace = isMost ? GRACE : GRACE_AFTER_FEW;
        if (!isMost && heard.stream().allMatch(status -> status.sum(Rollout.VERSION) == 0)) {
            grace = null;
        }
        if (!Objects.equals(grace, waitingFor)) {
            waitingFor = grace;
            waitingSinceNs = System.nanoTime();
        }
        if (grace == null || (heard.size() < asked && System.nanoTime() - waitingSinceNs < grace.toNanos())) {
            return;
        }
        Listing newest = fetcher.newestAmong(survey);
        if (newest != null && newest.version() > backup.version()) {
            takeIn(newest, backup);
        } else {
            log.commit(ControlEntry.REPEATABLE, new Command.TakeIn(backup.version(), backup.settings()));
        }
    }

    /** For a server or home that was away during a restore, or after {@code recover} has given up changes. */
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
            // A server may have followed control past this view meanwhile.
            ControlState.View now = Objects.requireNonNull(current.get());
            if (theirs.version() > now.version() || now.settings().hasNotHeard(theirs)) {
                takeIn(theirs, now);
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

    /** Each step may be repeated, and only the last lets the server give up its copy. */
    private void takeIn(Listing theirs, ControlState.View ours) throws IOException, InterruptedException {
        LOG.warn("Catching up with version {} of the directory, which other nodes hold", theirs.version());
        for (List<Title> later : ours.pages().values().stream()
                .flatMap(page -> page.titles().values().stream())
                .filter(title -> title.live() || theirs.isPurged(title.id()))
                .flatMap(title ->
                        Stream.ofNullable(theirs.titleNamed(title.name())).filter(edition -> edition.id() > title.id()))
                .gather(Gatherers.windowFixed(TITLES_PER_COMMAND))
                .toList()) {
            log.commit(ControlEntry.REPEATABLE, new Command.Relist(later));
        }
        for (Map.Entry<Integer, CatalogPage> page : theirs.pagesByNumber().entrySet()) {
            if (!page.getValue().equals(ours.pages().get(page.getKey()))) {
                log.commit(ControlEntry.REPEATABLE, new Command.CatchUpPage(page.getKey(), page.getValue()));
            }
        }
        log.commit(ControlEntry.REPEATABLE, new Command.TakeIn(theirs.version(), theirs.settings()));
    }

    /** Servers may have been added or moved since the view was made, so this host's own file counts too. */
    private ServerSurvey<ServerStatus> survey(ControlState.View view) {
        List<Server> servers = Stream.of(configured, view.settings().spec())
                .flatMap(spec -> spec.servers().stream())
                .filter(server -> server.role() != Role.CONTROL)
                .distinct()
                .toList();
        return ServerSurvey.of(client, servers, TIMEOUT);
    }
}
