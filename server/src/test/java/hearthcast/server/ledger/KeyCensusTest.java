package hearthcast.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class KeyCensusTest {
    @Test
    void afterARestoreNoKeyIsLostUntilEveryServerHasBeenHeard(@TempDir Path temp) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("cluster")));
            ClusterSpec spec = cluster.dir().spec();
            DirectorySync ledger =
                    running.add(cluster.follow(spec.ledgers().getFirst())).sync();
            KeyCensus census = new KeyCensus(ledger, running.add(AdminClient.server(cluster.dir())));
            TestCluster.eventually("control's word is enough", census::hasEveryKey);

            ControlBackup.save(cluster.control(), temp.resolve("backup"));
            cluster.restoreControl(temp.resolve("backup"));
            cluster.control().resume(1_000_000L);
            TestCluster.eventually(
                    "it follows the restored control",
                    () -> ledger.hearsControl()
                            && !ledger.listing().settings().gaps().isEmpty());
            census.refresh();
            assertThat(census.hasEveryKey()).isFalse();

            for (Server late : spec.servers()) {
                if (late.role() != Role.CONTROL && !late.equals(spec.ledgers().getFirst())) {
                    running.add(cluster.follow(late));
                }
            }
            TestCluster.eventually("all have been heard", () -> {
                census.refresh();
                return census.hasEveryKey();
            });
        }
    }
}
