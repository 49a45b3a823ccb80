package hearthcast.server.ledger;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Reserver;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Front;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.daemon.ServerSockets;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Keyring;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.LedgerMark;
import hearthcast.server.directory.Senders;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.agrona.CloseHelper;

/** One ledger replica: its accounts behind a replicated log, and several fronts that share its datagram address. */
public final class LedgerServer implements AutoCloseable {
    /** About the size of a full fleet's snapshot, so that neither replaying nor snapshotting dominates. */
    static final long SNAPSHOT_EVERY_BYTES = 1L << 30;

    /** Enough for twice the peak of a 14M-box fleet. */
    private static final int MAX_FRONTS = 8;

    private static final long DUTY_EVERY_MS = 500;
    private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(5);

    /** Puts a front under the replica's one quota. */
    private interface Reserving {
        Reserver<Front> around(Env host, Function<Env, Front> front);
    }

    private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private volatile IntSupplier listedGroups = () -> 0;

    private LedgerServer() {}

    /**
     * Returns once it has the keys that boxes use, from its own cache or another server, and joins its group in the
     * background. See {@link Replicas#config} for the peers.
     */
    public static LedgerServer start(ClusterDir cluster, int index, Path dataDir, List<InetSocketAddress> peers)
            throws IOException {
        LedgerServer server = new LedgerServer();
        try {
            server.serve(cluster, cluster.spec().server(Role.LEDGER, "", index), dataDir, peers);
            return server;
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** Completes exceptionally if the replica stops for good. */
    public CompletableFuture<Void> failure() {
        return failure.copy();
    }

    @Override
    public void close() {
        for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
            CloseHelper.close(part);
        }
    }

    private void serve(ClusterDir cluster, Server me, Path dataDir, List<InetSocketAddress> peers) throws IOException {
        // First, because its port is exclusive and the fronts' is not: a second copy of this replica stops here.
        AdminServer admin = own(AdminServer.start(cluster, me));
        int group = me.index() / ClusterSpec.REPLICAS;
        DirectorySync directory = own(DirectorySync.begin(cluster, me, dataDir, admin));
        if (group > 0 && !Replicas.hasData(dataDir)) {
            admin.health("replica", () -> "it has no data, and waits for a directory that lists its group");
            if (directory.awaitLedgerGroup(group)) {
                Replicas.createAdded(cluster, me, dataDir);
            }
        }
        boolean isFounded = group == 0 || Replicas.hasData(dataDir);
        SharedAccounts accounts = new SharedAccounts(new Accounts());
        AdminClient client = own(AdminClient.server(cluster));
        Onlookers onlookers = new Onlookers(cluster, me, dataDir, directory, client);
        Replica replica = own(
                Replica.start(Replicas.config(cluster, me, dataDir, peers, SNAPSHOT_EVERY_BYTES), accounts, onlookers));
        repeat("ledger-onlookers", () -> onlookers.attend(replica, accounts));
        var _ = replica.failure().whenComplete((_, problem) -> failure.completeExceptionally(problem));
        admin.watch(replica::health);
        admin.health(
                "founding",
                () -> isFounded || replica.health().snapshotIndex() >= 0
                        ? null
                        : "if no replica of its group has data, " + Replicas.howToStart(me));
        LedgerMetrics metrics = new LedgerMetrics(admin.metrics(), accounts);
        new LedgerRoutes(replica, accounts, group, () -> listedGroups.getAsInt()).register(admin);
        admin.route(
                "GET", LedgerMark.ROUTE, Access.SERVER, 0, _ -> AdminReply.json(accounts.with(Accounts::boxes) > 0));

        directory.awaitListed();
        listedGroups = () -> directory.spec().ledgerGroups();
        ReceiptKeys keys = new ReceiptKeys(() -> directory.listing().settings().keys());
        Quota quota = Senders.quota(admin.metrics());
        InetSocketAddress own = me.listenAt(me.port());
        Reserving reserving = (host, front) -> new Reserver<>(
                host,
                directory,
                quota,
                () -> Senders.ofReplica(directory.listing(), me, own, directory.hearsControl()),
                front);
        KeyCensus census = new KeyCensus(directory, client);
        ReplicaLog.Relay relay = (leader, entry) -> client.withTimeout(RELAY_TIMEOUT)
                .send(
                        directory.spec().ledgerGroup(group).get(leader),
                        "POST",
                        LedgerRoutes.CLAIMS + "?group=" + group,
                        entry);
        repeat("ledger-keys", census::refresh);
        BooleanSupplier canAllTick = () -> group < directory.spec().ledgerGroups()
                && new LedgerGroup(group, directory.spec(), client, Duration.ZERO).canAllRead(LedgerEntry.TICK_VERSION);
        repeat("ledger-clock", new Timekeeper(replica, accounts, canAllTick));
        int fronts = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_FRONTS);
        for (int number = 0; number < fronts; number++) {
            Loop loop = own(new Loop("front-" + number));
            DatagramSocket socket = own(DatagramSocket.bindShared(loop, Addresses.of(me.listenAt(me.port()))));
            ServerSockets.prepare(socket, "front-" + number, admin.metrics());
            startFront(number, loop, socket, me, replica, relay, keys, census::hasEveryKey, reserving, metrics);
        }
        admin.ready();
    }

    private void startFront(
            int number,
            Loop loop,
            DatagramSocket socket,
            Server me,
            Replica replica,
            ReplicaLog.Relay relay,
            Supplier<Keyring> keys,
            BooleanSupplier hasEveryKey,
            Reserving reserving,
            LedgerMetrics metrics) {
        LoopEnv env = new LoopEnv(loop, socket);
        ReplicaLog log = new ReplicaLog(replica, relay, loop);
        Reserver<Front> front = reserving.around(
                env,
                limited -> new Front(
                        limited,
                        me.index() / ClusterSpec.REPLICAS,
                        me.index() % ClusterSpec.REPLICAS,
                        keys,
                        hasEveryKey,
                        log));
        metrics.watch(number, front.core(), log);
        loop.run(() -> {
            env.start(front);
            socket.receive(front::onDatagram);
        });
    }

    private void repeat(String name, Runnable duty) {
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofVirtual().name(name).factory());
        parts.push(timer::shutdownNow);
        var _ = timer.scheduleWithFixedDelay(duty, 0, DUTY_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private <T extends AutoCloseable> T own(T part) {
        parts.push(part);
        return part;
    }
}
