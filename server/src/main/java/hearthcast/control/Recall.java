package hearthcast.control;

import hearthcast.admin.AdminClient;
import hearthcast.admin.ServerStatus;
import hearthcast.admin.Survey;
import hearthcast.cluster.ClusterDir;
import hearthcast.cluster.ClusterSpec;
import hearthcast.cluster.Role;
import hearthcast.cluster.Server;
import hearthcast.directory.DirectorySync;
import hearthcast.directory.Fetcher;
import hearthcast.directory.Listing;
import hearthcast.directory.Page;
import hearthcast.directory.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a control that has lost changes level with the servers, whose copies of the directory outlive it. Without this
 * they would ignore it if their version were higher, or else give up keys that homes are using. One thread owns it.
 */
final class Recall implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Recall.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** How long the last servers get to answer, once enough have. */
    private static final Duration GRACE = Duration.ofSeconds(3);

    private final ClusterSpec configured;
    private final ControlLog log;
    private final AdminClient client;
    private final Fetcher fetcher;
    private OptionalLong enoughSinceNs = OptionalLong.empty();

    Recall(ClusterDir cluster, ControlLog log) {
        this.configured = cluster.spec();
        this.log = log;
        client = AdminClient.server(cluster);
        fetcher = new Fetcher(client, cluster.trust(), true);
    }

    /**
     * Commits what the servers know that the backup does not. Says whether control may resume, which takes the word of a
     * server with a directory, or of most that they have none.
     */
    boolean afterRestore(ControlState.View backup) throws IOException, InterruptedException {
        Survey<ServerStatus> survey = survey(backup);
        Listing newest = fetcher.newestAmong(survey);
        long heard = survey.answers().values().stream()
                .filter(status -> status.has(Rollout.VERSION))
                .count();
        if (newest == null
                && heard <= survey.answers().size() + survey.failures().size() - heard) {
            enoughSinceNs = OptionalLong.empty();
            return false;
        }
        long sinceNs = enoughSinceNs.orElse(System.nanoTime());
        enoughSinceNs = OptionalLong.of(sinceNs);
        boolean heardAll =
                survey.failures().isEmpty() && heard == survey.answers().size();
        if (!heardAll && System.nanoTime() - sinceNs < GRACE.toNanos()) {
            return false;
        }
        if (newest != null && newest.version() > backup.version()) {
            for (Map.Entry<Integer, Page> page : newest.pagesByNumber().entrySet()) {
                if (!page.getValue().equals(backup.pages().get(page.getKey()))) {
                    log.commit(Entry.REPEATABLE, new Command.CatchUpPage(page.getKey(), page.getValue()));
                }
            }
            catchUp(newest.version(), newest.settings());
        }
        return true;
    }

    /** For a server or home that was away during a restore, or after {@code recover} has given up changes. */
    void afterSetback(ControlState.View view) throws IOException, InterruptedException {
        Survey<ServerStatus> survey = survey(view);
        Listing newest = fetcher.newestAmong(survey);
        long atHomes = survey.answers().values().stream()
                .mapToLong(status -> (long) status.sum(DirectorySync.VERSION_AT_HOMES))
                .max()
                .orElse(0);
        if (newest != null && newest.version() > view.version()) {
            catchUp(newest.version(), newest.settings());
        } else if (atHomes > view.version()) {
            catchUp(atHomes, view.settings());
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private void catchUp(long version, Settings theirs) throws IOException, InterruptedException {
        LOG.warn("Catching up with version {} of the directory, which other nodes hold", version);
        log.commit(Entry.REPEATABLE, new Command.CatchUp(version, theirs));
    }

    /** Servers may have been added or moved since the view was made, so this host's own file counts too. */
    private Survey<ServerStatus> survey(ControlState.View view) {
        List<Server> servers = Stream.of(configured, view.settings().spec())
                .flatMap(spec -> spec.servers().stream())
                .filter(server -> server.role() != Role.CONTROL)
                .distinct()
                .toList();
        return Survey.of(client, servers, TIMEOUT);
    }
}
