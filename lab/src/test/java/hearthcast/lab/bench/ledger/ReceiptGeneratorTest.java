package hearthcast.lab.bench.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.lab.bench.BenchCluster;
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
        try (BenchCluster local = new BenchCluster(dir, 1).start(Role.CONTROL, Role.LEDGER);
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
