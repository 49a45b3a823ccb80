package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.app.cli.KeyCommands;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.AdminToken;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Sha256;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The admin token is replaced by the manual's steps, while clients run. */
class AdminTokenTest {
    private static final String NEW_TOKEN = "7".repeat(64);

    @TempDir
    Path folder;

    @Test
    void aRunningClientReachesEveryServerWhileTheyRestartOneAtATime() throws Exception {
        try (TestCluster cluster = new TestCluster(folder);
                AdminClient running = AdminClient.operator(cluster.dir())) {
            replaceToken(cluster.dir());
            cluster.stopControl(0);
            cluster.startControl();

            for (Server replica : cluster.dir().spec().controls()) {
                assertThat(running.send(replica, "GET", "/status", new byte[0])).isNotEmpty();
            }
        }
    }

    @Test
    void aRunningClientGoesFromATokenThatIsShownToOneThatIsProven() throws Exception {
        try (TestCluster cluster = new TestCluster(folder)) {
            replaceToken(cluster.dir());
            cluster.stopControl();
            cluster.startControl();
            try (AdminClient running = AdminClient.operator(cluster.dir())) {
                Files.delete(cluster.dir().path().resolve("keys/admin.token"));
                assertThat(new CommandLine(new KeyCommands.RotateKeys())
                                .execute(
                                        "--admin-token",
                                        "--cluster",
                                        cluster.dir().path().toString()))
                        .isZero();
                assertThat(AdminToken.isKey(cluster.dir().adminToken())).isTrue();
                cluster.stopControl(0);
                cluster.startControl();

                for (Server replica : cluster.dir().spec().controls()) {
                    assertThat(running.send(replica, "GET", "/status", new byte[0]))
                            .isNotEmpty();
                }
            }
        }
    }

    @Test
    void aCommandPassesOverOneReplicaWithTheOldTokenAndIsRefusedByMost() throws Exception {
        try (TestCluster cluster = new TestCluster(folder)) {
            byte[] oldHash = Files.readAllBytes(hashFile(cluster.dir()));
            replaceToken(cluster.dir());
            try (ControlClient command = new ControlClient(cluster.dir(), Duration.ofMinutes(1))) {
                assertThatThrownBy(command::listing).isInstanceOf(Unauthorized.class);

                cluster.stopControl();
                cluster.startControl();
                command.listing();
                cluster.stopControl(0);
                command.listing();
                Files.write(hashFile(cluster.dir()), oldHash);
                cluster.startControl();
            }
            try (ControlClient command = new ControlClient(cluster.dir(), Duration.ofMinutes(1))) {
                assertThat(command.listing().titles()).isEmpty();
            }
        }
    }

    @Test
    void theCommandHasPublishersGivenTheTokenBeforeAnyServerRestarts() {
        NewCluster.init(folder, TestCluster.builder().build());
        StringWriter steps = new StringWriter();

        new CommandLine(new KeyCommands.RotateKeys())
                .setOut(new PrintWriter(steps, true))
                .execute("--admin-token", "--cluster", folder.toString());

        assertThat(steps.toString()).containsSubsequence("admin.token", "publisher", "admin.sha256", "restart");
    }

    private static Path hashFile(ClusterDir dir) {
        return dir.path().resolve("keys/admin.sha256");
    }

    private static void replaceToken(ClusterDir dir) throws IOException {
        Files.writeString(dir.path().resolve("keys/admin.token"), NEW_TOKEN + "\n");
        Files.writeString(hashFile(dir), Sha256.hex(NEW_TOKEN.getBytes(UTF_8)) + "\n");
    }
}
