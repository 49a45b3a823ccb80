package hearthcast.lab.bench.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.core.catalog.Region;
import hearthcast.lab.bench.BenchCluster;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.ledger.LedgerClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptGeneratorTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Test
    void killingEveryReplicaUnderLoadCostsNoCreditAndTheAuditWouldNotice(@TempDir Path dir) throws IOException {
        ClusterSpec byName = new ClusterBuilder(ClusterBuilder.freePorts())
                .hosts((_, _, _) -> "localhost")
                .region(BenchCluster.REGION, 1, 1, Region.UNLIMITED)
                .build();
        try (BenchCluster local = new BenchCluster(dir, at -> NewCluster.init(at, byName), "localhost")
                        .start(Role.CONTROL, Role.LEDGER);
                LedgerClient ledger = new LedgerClient(local.cluster(), PATIENCE)) {
            LedgerBench.awaitLeader(local, ledger);
            try (ReceiptGenerator load = new ReceiptGenerator(local.cluster(), ledger, 3_000, 1)) {
                load.fill();
                LedgerTally tally = load.await(_ -> {}, _ -> {});
                load.offer(3_000, Duration.ofSeconds(2));
                ledger.snapshot(0);
                local.crashAndRestart(Role.LEDGER);
                tally.add(load.await(_ -> {}, _ -> {}));
                assertThat(tally.resent).isPositive();
                assertThat(tally.wrong).isZero();
                assertThat(load.audit()).isZero();

                load.offer(3_000, Duration.ofSeconds(3));
                local.processes(Role.LEDGER).get(ledger.leader(0).orElseThrow()).kill();
                assertThat(load.await(_ -> {}, _ -> {}).gapUs)
                        .as("an election takes so long")
                        .isGreaterThan(300_000);
                assertThat(load.audit()).isZero();

                try (ReceiptGenerator stranger = new ReceiptGenerator(local.cluster(), ledger, 1_000, 1)) {
                    stranger.fill();
                    stranger.await(_ -> {}, _ -> {});
                    assertThat(stranger.audit()).isZero();
                }
                assertThat(load.audit())
                        .as("balances that someone else added to")
                        .isEqualTo(1_000);
            }
        }
    }
}
