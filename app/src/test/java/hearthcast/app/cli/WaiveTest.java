package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import hearthcast.server.control.TestCluster;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WaiveTest {
    @Test
    @Timeout(180)
    void onTheOperatorsWordServersGoOnWithoutControlByTheNewestDisk(@TempDir Path temp) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("cluster")));
            ClusterDir dir = cluster.dir();
            String folder = dir.path().toString();
            long box =
                    Enrolment.credentials(dir.join(), null, temp.resolve("box")).id();
            try (Resources before = new Resources()) {
                cluster.followAll(before);
            }
            try (var _ = cluster.follow(dir.spec().ledgers().getFirst())) {
                cluster.control().awaitRollout(cluster.control().revoke(box), Duration.ofSeconds(60));
            }
            cluster.stopControl();
            List<DirectorySync> back = new ArrayList<>();
            for (Server server : dir.spec().servers()) {
                if (server.role() != Role.CONTROL && !server.name().equals("ledger-2")) {
                    back.add(running.add(cluster.begin(server)).sync());
                }
            }

            Program refused = Program.hearthcast("control", "waive", "--cluster", folder);
            assertThat(refused.status()).isOne();
            assertThat(refused.err()).contains("ledger-2", "--allow-silent");
            assertThat(Program.hearthcast("status", "--cluster", folder).out().lines())
                    .filteredOn(line -> line.contains("hearthcast control waive"))
                    .hasSameSizeAs(back);

            Program.hearthcast("control", "waive", "--allow-silent", "--cluster", folder)
                    .output();

            for (DirectorySync server : back) {
                server.awaitListed();
                server.awaitChecked();
                assertThat(server.get().isRevoked(box)).isTrue();
            }
        }
    }
}
