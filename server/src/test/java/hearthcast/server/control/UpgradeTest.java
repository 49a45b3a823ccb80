package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.NewCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

    @Test
    void aStateOfTheReleaseBeforeStampsResumesThoughAReplicaIsGone(@TempDir Path temp) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("cluster")));
            ClusterDir dir = cluster.dir();
            List<Server> replicas = dir.spec().controls();
            cluster.stopControl();
            ControlState unstamped = new ControlState(() -> {});
            Command.Found found = new Command.Found(dir.spec(), dir.initialMasterKey(), "");
            var _ = unstamped.apply(new ControlEntry(ControlEntry.UNSTAMPED_FORMAT, 0, 1, found), true);
            Path backup =
                    Files.write(temp.resolve("backup"), ControlBackup.encode(dir.clusterId(), unstamped.toBackup(2)));
            cluster.restoreControl(backup);
            try (AdminClient client = AdminClient.server(dir)) {
                TestCluster.eventually(
                        "all take part",
                        () -> ServerSurvey.of(client, replicas, Duration.ofSeconds(5)).answers().values().stream()
                                        .filter(status ->
                                                !status.problems().toString().contains("replica:"))
                                        .count()
                                == 3);
            }
            cluster.stopControl(2);

            cluster.control().resume(1_000_000L);

            assertThat(cluster.control().listing().settings().hasStamps()).isTrue();
        }
    }
}
