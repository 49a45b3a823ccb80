package hearthcast.server.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Health;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerGroupTest {
    @Test
    void aReplicaThatStillHasTheOldAdminTokenIsPassedOver(@TempDir Path folder) throws Exception {
        ClusterDir dir = NewCluster.init(folder, TestCluster.builder().build());
        List<Server> replicas = dir.spec().ledgerGroup(0);
        try (Resources running = new Resources()) {
            serve(running, dir, replicas.get(0), Health.State.FOLLOWER);
            String token = "7".repeat(64);
            Files.writeString(dir.path().resolve("keys/admin.token"), token);
            Files.writeString(dir.path().resolve("keys/admin.sha256"), Sha256.hex(token.getBytes(UTF_8)));
            LedgerGroup group = new LedgerGroup(0, dir.spec(), running.add(AdminClient.operator(dir)), Duration.ZERO);
            assertThatThrownBy(group::health).isInstanceOf(Unauthorized.class);

            serve(running, dir, replicas.get(1), Health.State.FOLLOWER);
            assertThatThrownBy(() -> group.call(leader -> leader)).hasMessageContaining("refuses the admin token");

            serve(running, dir, replicas.get(2), Health.State.LEADER);
            assertThat(group.leader()).hasValue(2);
        }
    }

    private static void serve(Resources running, ClusterDir dir, Server replica, Health.State state)
            throws IOException {
        running.add(AdminServer.start(dir, replica))
                .route(
                        "GET",
                        LedgerRoutes.HEALTH,
                        Access.ADMIN,
                        _ -> AdminReply.json(new Health(state, "", 2, 1, 0, 0, 0, 0)));
    }
}
