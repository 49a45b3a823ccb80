package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the ledger's commands need of a cluster folder, and believe in it. */
class ClusterFolderTest {
    @TempDir
    Path temp;

    private ClusterDir cluster;

    @BeforeEach
    void init() {
        cluster = NewCluster.init(temp.resolve("cluster"), TestCluster.builder().build());
    }

    @Test
    void anotherClustersPayoutIsNotExported() throws IOException {
        PayoutFiles files = new PayoutFiles(cluster);
        files.requireWritable();
        Archive.PAYOUT.write(files.file("june"), new UUID(0, 1), holding(new byte[0]));

        assertThatThrownBy(() -> files.read("june", (_, _) -> {})).hasMessageContaining("and this is cluster");
    }

    @Test
    void aReplicasHostRestoresItWithoutTheAdminToken() throws IOException {
        Path backup = temp.resolve("backup");
        Archive.BACKUP.write(backup, cluster.clusterId(), holding(Replicas.firstSnapshot(Role.LEDGER)));
        Files.delete(cluster.path().resolve("keys/admin.token"));
        Server replica = cluster.spec().ledgers().getFirst();

        assertThat(Restore.from(backup, cluster, Map.of(replica, cluster.dataDir(replica)), _ -> {}))
                .hasSize(1);
    }

    @Test
    void aRestoreIsRefusedBesideAPausedReplica() throws IOException {
        Path backup = temp.resolve("backup");
        Archive.BACKUP.write(backup, cluster.clusterId(), holding(Replicas.firstSnapshot(Role.LEDGER)));
        Server replica = cluster.spec().ledgerGroup(0).getFirst();
        Server paused = cluster.spec().ledgerGroup(0).getLast();

        try (var unanswered = new ServerSocket()) {
            unanswered.bind(paused.socket(paused.adminPort()));
            assertThatThrownBy(() -> Restore.from(backup, cluster, Map.of(replica, cluster.dataDir(replica)), _ -> {}))
                    .hasMessageContaining("is running");
        }
    }

    private static Archive.Source holding(byte[] entry) {
        return scratch -> new TreeMap<>(Map.of(0, Files.write(scratch.resolve("entry"), entry)));
    }
}
