package hearthcast.server.bootstrap;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Shell;
import hearthcast.raft.Replica;
import hearthcast.raft.ReplicaConfig;
import hearthcast.raft.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Places ledger and control servers in their replica groups. */
public final class Replicas {
    /** Replicas that are founded apart need the same bytes. */
    private static final String NEW_LEDGER = "48434c4100000005"
            + "000000000000000000" // no periods
            + "02ffffffff0202ffffffff00" // no doubt
            + "00000000" // no forks
            + "00000000"; // no accounts

    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

    private Replicas() {}

    public static Path dir(Path dataDir) {
        return dataDir.resolve("replica");
    }

    /** A file that stands for the operator's word that the group begins anew, whatever the directory says of it. */
    public static Path wordOfFounding(Path dataDir) {
        return dataDir.resolve("founded");
    }

    /** Only for a group that has never run. */
    public static void create(UUID cluster, Server server, Path dataDir) {
        createIn(dir(dataDir), cluster, server);
    }

    private static void createIn(Path dir, UUID cluster, Server server) {
        Replica.create(dir, cluster, group(server), server.index() % ClusterSpec.REPLICAS, new First(server.role()));
    }

    /** The three replicas of this one's group, in order. */
    public static List<Server> members(ClusterSpec spec, Server replica) {
        return replica.role() == Role.CONTROL
                ? spec.controls()
                : spec.ledgerGroup(replica.index() / ClusterSpec.REPLICAS);
    }

    /** Whether a replica that was started with the one file dials its peers elsewhere than the other lists them. */
    public static boolean havePeersMoved(Server replica, ClusterSpec started, ClusterSpec listed) {
        return !raftAddresses(started, replica).equals(raftAddresses(listed, replica));
    }

    private static List<String> raftAddresses(ClusterSpec spec, Server replica) {
        return spec.servers().stream()
                .filter(each -> each.role() == replica.role() && group(each).equals(group(replica)))
                .map(each -> each.host() + ":" + each.raftPort())
                .toList();
    }

    /** Whether a replica answers at its address. One that refuses the caller's token or certificate has answered too. */
    public static boolean isAnyRunning(ClusterDir cluster, List<Server> replicas) {
        try (AdminClient client = AdminClient.onlooker(cluster)) {
            return replicas.stream().anyMatch(replica -> answers(client, replica));
        }
    }

    private static boolean answers(AdminClient client, Server replica) {
        try {
            client.withTimeout(ANSWER_TIMEOUT).get(replica, "/status", ServerStatus.class);
            return true;
        } catch (Unauthorized _) {
            return true;
        } catch (HttpTimeoutException _) {
            return isPaused(replica);
        } catch (IOException _) {
            return false;
        }
    }

    /** Unlike a lost host, its kernel still takes connections. */
    private static boolean isPaused(Server replica) {
        try (Socket socket = new Socket()) {
            socket.connect(replica.socket(replica.adminPort()), (int) ANSWER_TIMEOUT.toMillis());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Whether the folder has been founded, or filled from other replicas. */
    public static boolean hasData(Path dataDir) {
        return Files.exists(dir(dataDir).resolve("snapshot"));
    }

    /** False once control has been restored or recovered: a ledger group that it lacks may then have run, and hold credit. */
    public static boolean knowsEveryGroup(ServerSettings control) {
        return control.gaps().isEmpty();
    }

    /** What an operator can do for a ledger group of which no replica has data. */
    public static String howToStart(Server ledger) {
        return "stop all three, and run `hearthcast ledger restore FILE --index %1$d` if the group has ever run, or else `hearthcast ledger found --index %1$d`"
                .formatted(ledger.index());
    }

    /**
     * Founds a replica of a ledger group that is being added, unless that has been done. Never for a group that may have run,
     * where a blank replica would pass for one that has lost nothing.
     *
     * @return whether it did
     */
    public static boolean createAdded(ClusterDir cluster, Server ledger, Path dataDir) throws IOException {
        Path dir = dir(dataDir);
        if (hasData(dataDir)) {
            return false;
        }
        if (Files.exists(dir.resolve("log"))) {
            // Left by a start that came too early, or an attempt that was cut short.
            try (FolderLock _ = FolderLock.take(dir)) {
                FixedFolder.setAside(dir, ".unfounded-" + System.currentTimeMillis());
            }
        }
        if (FixedFolder.is(dir)) {
            Path draft = FixedFolder.annex(dir, ".founding");
            DurableFiles.deleteTree(draft);
            createIn(draft, cluster.clusterId(), ledger);
            Replica.makePrivate(dir);
            FixedFolder.moveIn(draft, dir);
        } else {
            createIn(dir, cluster.clusterId(), ledger);
        }
        return true;
    }

    /** The snapshot that a new group starts from. Control's has zero bytes. */
    public static byte[] firstSnapshot(Role role) {
        return HexFormat.of().parseHex(role == Role.LEDGER ? NEW_LEDGER : "");
    }

    /** The group's members are dialled as {@code cluster.toml} says, unless {@code peers} lists other addresses. */
    public static ReplicaConfig config(
            ClusterDir cluster, Server me, Path dataDir, List<InetSocketAddress> peers, long snapshotEveryBytes) {
        List<Server> members = members(cluster.spec(), me);
        return new ReplicaConfig(
                cluster.clusterId(),
                group(me),
                me.index() % ClusterSpec.REPLICAS,
                dir(dataDir),
                me.listenPrivatelyAt(me.raftPort()),
                peers.isEmpty()
                        ? members.stream()
                                .map(each -> InetSocketAddress.createUnresolved(each.host(), each.raftPort()))
                                .toList()
                        : peers,
                cluster.tls().context(),
                snapshotEveryBytes,
                "hearthcast recover --cluster %s --role %s --index %d --data %s"
                        .formatted(Shell.word(cluster.path()), me.role().label(), me.index(), Shell.word(dataDir)),
                members.stream()
                        .map(each -> InetSocketAddress.createUnresolved(each.host(), each.adminPort()))
                        .toList());
    }

    public static String group(Server server) {
        return server.role() == Role.CONTROL ? "control" : "ledger-" + server.index() / ClusterSpec.REPLICAS;
    }

    private record First(Role role) implements StateMachine {
        @Override
        public byte[] apply(ByteBuffer command) {
            throw new IllegalStateException("a group is created without commands");
        }

        @Override
        public Snapshot capture() {
            return out -> out.write(firstSnapshot(role));
        }

        @Override
        public void restore(InputStream in) {
            throw new IllegalStateException("a group is created without a snapshot");
        }
    }
}
