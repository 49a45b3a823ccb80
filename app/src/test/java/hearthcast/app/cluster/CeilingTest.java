package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.Periods;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.server.ledger.LedgerClient;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A period pays no box more than the operator's ceiling, and the ledger keeps all of its credit. */
class CeilingTest extends LedgerStories {
    private static final long FARMED = 64L * Worth.UNKNOWN_SEGMENT_BYTES;

    @Test
    void whatNoLineCouldHaveSentIsCreditedAndHeld() throws Exception {
        start(2);
        credit(ANN, 0);
        farm(BEN);
        ledger("close", "first");

        List<String> paid = ledger("export", "--period", "first");
        long paidToBen = Long.parseLong(paid.getLast().split(",", -1)[2]);
        assertThat(paid).containsExactly(HEADER, ANN + ",1,1000", BEN + ",64," + paidToBen);
        assertThat(paidToBen).as("20 Mbps since init, and two minutes more").isBetween(300_000_000L, FARMED / 2);
        assertThat(ledger("export", "--period", "first", "--held"))
                .containsExactly(HEADER, BEN + ",0," + (FARMED - paidToBen));
        assertThat(ledger("export")).contains(BEN + ",64," + FARMED);

        assertThat(refusal("close", "first", "--ceiling-mbps", "1000")).contains("another ceiling");
        assertThat(ledger("export", "--period", "first")).as("closed again").isEqualTo(paid);
        Files.delete(cluster.payoutsDir().resolve("first.zip"));
        ledger("backup", dir.resolve("backup").toString());
        restoreOnEachHost(dir.resolve("backup").toString());
        assertThat(ledger("export", "--period", "first"))
                .as("from a restored ledger")
                .isEqualTo(paid);
    }

    @Test
    void anOperatorWithFasterBoxesRaisesIt() throws Exception {
        start(1);
        farm(ANN);
        assertThat(refusal("close", "first", "--ceiling-mbps", "0")).contains("above 0");
        ledger("close", "first", "--ceiling-mbps", "1000");
        assertThat(ledger("export", "--period", "first")).containsExactly(HEADER, ANN + ",64," + FARMED);
        assertThat(ledger("export", "--period", "first", "--held")).containsExactly(HEADER);
        assertThat(refusal("export", "--held")).contains("--period");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "latest.backup", "latest.backup december.zip"})
    void aPeriodBeginsAtTheCloseThatARestoreForgot(String lostFiles) throws Exception {
        start(1);
        ledger("close", "november");
        ledger("backup", dir.resolve("backup").toString());
        ledger("close", "december");
        for (String file : List.of("latest.backup", "december.zip")) {
            if (lostFiles.contains(file)) {
                Files.delete(cluster.payoutsDir().resolve(file));
            }
        }
        long afterMs = System.currentTimeMillis();
        restoreOnEachHost(dir.resolve("backup").toString());
        ledger("reconcile", "--paid", "december", "--accept-replays");

        try (LedgerClient client = new LedgerClient(cluster, Duration.ofSeconds(30))) {
            Periods periods = client.periods().getFirst();
            assertThat(periods.began().ledgerMs())
                    .isGreaterThan(periods.closed().getLast().atMs())
                    .isLessThanOrEqualTo(lostFiles.contains("december") ? System.currentTimeMillis() : afterMs);
        }
    }

    private void farm(long box) throws Exception {
        int bytes = Worth.UNKNOWN_SEGMENT_BYTES;
        Mac mac = new Mac();
        mac.useMasterKey(keys, 0);
        long mint = mac.mintRun(box, 1, 0, 9, Worth.of(bytes, Chunks.COUNT), 64, false);
        mac.useHomeKey(keys, 0, 9);
        for (int number = 0; number < 64; number++) {
            Receipt receipt =
                    new Receipt(box, 1, number, 9, 0, bytes, mint, mac.proof(mint, number, bytes), Receipt.OF_RUN);
            assertThat(submit(receipt, keys)).isEqualTo(Verdict.CREDITED);
        }
    }
}
