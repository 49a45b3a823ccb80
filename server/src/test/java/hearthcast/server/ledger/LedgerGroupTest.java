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
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.core.ledger.Periods;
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
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"6, false", "7, true"})
    void noTickIsWrittenUntilAllThreeSayThatTheyReadIt(int lastFormat, boolean canAllRead, @TempDir Path folder)
            throws Exception {
        ClusterDir dir = NewCluster.init(folder, TestCluster.builder().build());
        try (Resources running = new Resources()) {
            LedgerGroup group = new LedgerGroup(0, dir.spec(), running.add(AdminClient.server(dir)), Duration.ZERO);
            for (Server replica : dir.spec().ledgerGroup(0)) {
                assertThat(group.canAllRead(LedgerEntry.TICK_VERSION)).isFalse();
                AdminServer admin = running.add(AdminServer.start(dir, replica));
                assertThat(group.canAllRead(LedgerEntry.TICK_VERSION)).isFalse();
                Health health = new Health(Health.State.FOLLOWER, "", 2, 1, 0, 0, 0, 0);
                int format = replica.index() == 2 ? lastFormat : LedgerEntry.TICK_VERSION;
                admin.route(
                        "GET",
                        LedgerRoutes.HEALTH,
                        Access.SERVER,
                        _ -> AdminReply.json(new ReplicaReport(health, 0, 1, format, 0).toJson()));
            }

            assertThat(group.canAllRead(LedgerEntry.TICK_VERSION)).isEqualTo(canAllRead);
        }
    }

    @Test
    void thePeriodsOfRelease050AreRead(@TempDir Path folder) throws Exception {
        ClusterDir dir = NewCluster.init(folder, TestCluster.builder().build());
        List<Periods.Closed> closed = List.of(new Periods.Closed("2027-01", 5, 1));
        try (Resources running = new Resources()) {
            serve(running, dir, dir.spec().ledgers().getFirst(), Health.State.LEADER)
                    .route(
                            "GET",
                            LedgerRoutes.PERIODS,
                            Access.ADMIN,
                            _ -> AdminReply.json(Map.of("closed", closed, "forgotten", List.of(), "inDoubt", false)));

            assertThat(running.add(new LedgerClient(dir)).periods())
                    .containsExactly(new Periods(closed, List.of(), false));
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFullDiskOnThisHostIsNotBlamedOnTheLedger(@TempDir Path folder) throws Exception {
        ClusterDir dir = NewCluster.init(folder, TestCluster.builder().build());
        try (Resources running = new Resources()) {
            serve(running, dir, dir.spec().ledgers().getFirst(), Health.State.LEADER);
            LedgerGroup group =
                    new LedgerGroup(0, dir.spec(), running.add(AdminClient.operator(dir)), Duration.ofSeconds(30));

            assertThatThrownBy(() -> group.download(LedgerRoutes.HEALTH, Path.of("/dev/full")))
                    .hasMessageStartingWith("cannot write /dev/full");
        }
    }

    @Test
    @Timeout(60)
    void aCloseGivesUpOnOneThatIsPaused(@TempDir Path folder) throws Exception {
        ClusterDir dir = NewCluster.init(folder, TestCluster.builder().build());
        PayoutFiles files = new PayoutFiles(dir);
        files.requireWritable();
        String holdsLock =
                "import fcntl, sys; f = open(sys.argv[1], 'w'); fcntl.lockf(f, fcntl.LOCK_EX); print(flush=True); sys.stdin.read()";
        Process paused = new ProcessBuilder(
                        "python3",
                        "-c",
                        holdsLock,
                        dir.payoutsDir().resolve(".lock").toString())
                .start();
        try {
            assertThat(paused.getInputStream().read()).isEqualTo('\n');
            assertThatThrownBy(() -> files.whileLocked(Duration.ZERO, () -> null))
                    .hasMessageContaining("is still using");
        } finally {
            paused.destroyForcibly().waitFor();
        }
        files.whileLocked(Duration.ZERO, () -> null);
    }

    private static AdminServer serve(Resources running, ClusterDir dir, Server replica, Health.State state)
            throws IOException {
        AdminServer admin = running.add(AdminServer.start(dir, replica));
        admin.route(
                "GET",
                LedgerRoutes.HEALTH,
                Access.ADMIN,
                _ -> AdminReply.json(new Health(state, "", 2, 1, 0, 0, 0, 0)));
        return admin;
    }
}
