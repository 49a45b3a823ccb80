package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.NewCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeTest {
    @Test
    void stampsWaitForAReplicaThatIsSilentOrOfTheLastRelease(@TempDir Path temp) throws Exception {
        ClusterDir dir =
                NewCluster.init(temp.resolve("cluster"), TestCluster.builder().build());
        List<Server> replicas = dir.spec().controls();
        try (Resources running = new Resources()) {
            AdminClient client = running.add(AdminClient.server(dir));
            upgrade(running.add(AdminServer.start(dir, replicas.get(0))));
            AdminServer old = running.add(AdminServer.start(dir, replicas.get(1)));
            assertThat(Upgrade.commonFormat(client, replicas)).isZero();

            upgrade(running.add(AdminServer.start(dir, replicas.get(2))));
            assertThat(Upgrade.commonFormat(client, replicas)).isZero();

            upgrade(old);
            TestCluster.eventually("all answer", () -> Upgrade.commonFormat(client, replicas) == ControlEntry.FORMAT);
        }
    }

    private static void upgrade(AdminServer replica) {
        replica.metrics().gauge(Upgrade.FORMAT, "As a replica of this release says.", () -> ControlEntry.FORMAT);
    }
}
