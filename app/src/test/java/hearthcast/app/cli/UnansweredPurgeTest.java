package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.control.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class UnansweredPurgeTest {
    @Test
    void aPurgeThatWasStoredButNeverAnsweredPassesWhenItIsRepeated(@TempDir Path temp) throws Exception {
        try (TestCluster cluster = new TestCluster(temp.resolve("cluster"));
                Resources running = new Resources()) {
            cluster.control().commit(TestCluster.title(cluster.control().allocateTitles(1), "film"));
            cluster.followAll(running);
            String[] purge = {
                "purge", "--title", "film", "--cluster", cluster.dir().path().toString()
            };
            cluster.stopControl();
            try (TestCluster.Follower standIn =
                    cluster.follow(cluster.dir().spec().controls().getFirst())) {
                AdminServer admin = standIn.admin();
                admin.route("GET", "/control/version", Access.ADMIN, _ -> AdminReply.json(1));
                admin.route("POST", "/control/command", Access.ADMIN, _ -> AdminReply.HANG_UP);
                assertThat(Program.hearthcast(purge).status()).isOne();
            }
            cluster.startControl();
            cluster.control().purge("film");

            assertThat(Program.hearthcast(purge).status()).isZero();
            assertThat(Program.hearthcast(purge).status()).isEqualTo(2);
        }
    }
}
