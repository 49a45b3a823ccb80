package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.common.process.Health;
import hearthcast.raft.Outsiders;
import hearthcast.raft.Replica;
import hearthcast.raft.Repute;
import hearthcast.raft.Sighting;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.SightingDesk;
import hearthcast.server.directory.SightingDesk.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The servers outside the ledger that keep a {@link SightingDesk} for one group: control's replicas, and a few origins and
 * schedulers. The leader tells them of all credit within a second, and a replica asks them before it starts.
 */
final class Onlookers implements Outsiders {
    private static final Logger LOG = LoggerFactory.getLogger(Onlookers.class);
    private static final int OF_EACH_ROLE = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** For one that was away, or has lost its disk. */
    private static final Duration REPEAT_EVERY = Duration.ofSeconds(5);

    private record Told(Report report, long atNs) {}

    private final ClusterDir cluster;
    private final Server me;
    private final int group;
    private final Path wordOfFounding;
    private final DirectorySync directory;
    private final AdminClient client;
    private final Map<Server, Told> told = new ConcurrentHashMap<>();
    private final Set<Server> beingTold = ConcurrentHashMap.newKeySet();
    private volatile Optional<List<Sighting>> sightings = Optional.empty();

    Onlookers(ClusterDir cluster, Server me, Path dataDir, DirectorySync directory, AdminClient client) {
        this.cluster = cluster;
        this.me = me;
        this.group = me.index() / ClusterSpec.REPLICAS;
        this.wordOfFounding = Replicas.wordOfFounding(dataDir);
        this.directory = directory;
        this.client = client.withTimeout(TIMEOUT);
    }

    @Override
    public Repute repute() {
        if (Files.exists(wordOfFounding)) {
            return Repute.BEGINS_ANEW;
        }
        return sightings
                .map(seen -> seen.isEmpty() ? directory.reputeOfLedger(group) : Repute.HAS_RUN)
                .orElse(Repute.UNKNOWN);
    }

    @Override
    public Optional<List<Sighting>> sightings() {
        return sightings;
    }

    /** One thread runs it, often. */
    void attend(Replica replica, SharedAccounts accounts) {
        if (replica.sighting().isEmpty() || sightings.isEmpty()) {
            listen();
        }
        if (replica.health().isServing()) {
            spendWord();
        }
        // Before the entry is read, so that it is no earlier than these.
        long receipts = accounts.with(current -> current.receipts());
        int periods = accounts.with(current -> current.periods().names().size());
        if (replica.isLeader() && receipts + periods > 0) {
            replica.sighting().ifPresent(entry -> tell(new Report(cluster.clusterId(), entry, receipts, periods)));
        }
    }

    /** Until the replica takes part, since the first to answer may have been away when the credit was given. */
    void listen() {
        if (hasLeader()) {
            sightings = Optional.of(List.of()); // It was elected by replicas that had asked.
            return;
        }
        reports(cluster, group, servers(), client)
                .ifPresent(reports -> sightings = Optional.of(Stream.concat(
                                sightings.orElse(List.of()).stream(),
                                reports.stream().map(Report::sighting))
                        .distinct()
                        .toList()));
    }

    private boolean hasLeader() {
        List<Server> peers = Replicas.members(cluster.spec(), me).stream()
                .filter(peer -> !peer.isSameAs(me))
                .toList();
        return ServerSurvey.of(client, peers, TIMEOUT, LedgerRoutes.HEALTH, Health.class).answers().values().stream()
                .anyMatch(health -> health.state() == Health.State.LEADER);
    }

    /** Empty if none answers. */
    static Optional<List<Report>> reports(ClusterDir cluster, int group, List<Server> servers, AdminClient client) {
        Map<Server, List<Report>> answers = ServerSurvey.of(
                        servers, server -> reportsOf(server, group, client.withTimeout(TIMEOUT)))
                .answers();
        return answers.isEmpty()
                ? Optional.empty()
                : Optional.of(answers.values().stream()
                        .flatMap(List::stream)
                        .filter(report -> report.cluster().equals(cluster.clusterId()))
                        .toList());
    }

    /** One that misses this has the operator asked again. */
    static void forgetPeriodsBeyond(ClusterDir cluster, int group, int known, AdminClient client) {
        String path = SightingDesk.RECONCILED + "?group=" + group + "&known=" + known;
        ServerSurvey.of(
                of(cluster.spec(), group).toList(),
                server -> client.withTimeout(TIMEOUT).send(server, "POST", path, new byte[0]));
    }

    private static List<Report> reportsOf(Server server, int group, AdminClient client) throws IOException {
        try {
            return List.of(client.get(server, route(group), Report[].class));
        } catch (Unauthorized e) {
            throw e;
        } catch (BadInput _) {
            return List.of(); // 0.7.0 has no such route
        }
    }

    private static String route(int group) {
        return SightingDesk.ROUTE + "?group=" + group;
    }

    /** Each on a thread of its own, so that a silent one delays no other. */
    private void tell(Report report) {
        long nowNs = System.nanoTime();
        for (Server server : servers()) {
            Told last = told.get(server);
            boolean isDue =
                    last == null || !last.report.hasTotalsOf(report) || nowNs - last.atNs > REPEAT_EVERY.toNanos();
            if (isDue && beingTold.add(server)) {
                told.put(server, new Told(report, nowNs));
                Thread.startVirtualThread(() -> tell(server, report));
            }
        }
    }

    private void tell(Server server, Report report) {
        try {
            client.send(server, "POST", route(group), Json.MAPPER.writeValueAsBytes(report));
        } catch (IOException | BadInput e) {
            LOG.debug("{} was not told: {}", server.name(), e.getMessage());
        } finally {
            beingTold.remove(server);
        }
    }

    /** Or it would also cover a later loss of the replica's folder. */
    private void spendWord() {
        try {
            Files.deleteIfExists(wordOfFounding);
        } catch (IOException e) {
            LOG.debug("cannot remove {}: {}", wordOfFounding, e.getMessage());
        }
    }

    /** By the local file and by the directory, since either may be the older. */
    private List<Server> servers() {
        return Stream.concat(Stream.of(cluster.spec()), directory.specIfAny().stream())
                .flatMap(spec -> of(spec, group))
                .distinct()
                .toList();
    }

    /** Groups take turns. */
    static Stream<Server> of(ClusterSpec spec, int group) {
        return Stream.of(Role.CONTROL, Role.ORIGIN, Role.SCHEDULER).flatMap(role -> {
            List<Server> all = spec.servers().stream()
                    .filter(server -> server.role() == role)
                    .toList();
            return IntStream.range(0, Math.min(OF_EACH_ROLE, all.size()))
                    .mapToObj(turn -> all.get((OF_EACH_ROLE * group + turn) % all.size()));
        });
    }
}
