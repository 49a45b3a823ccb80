package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that are restored apart, or that a backup or a folder lacks. */
class LedgerGroupsRestoreTest extends LedgerStories {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatHasLostNothingKeepsItsCreditUnlessThatIsGivenUp(boolean isByIndex) throws Exception {
        start(2);
        credit(ANN, 0);
        credit(BEN, 0);
        String nightly = backup("nightly");
        credit(ANN, 1);
        credit(BEN, 1);
        awaitAll("ledger_balance_receipts", 2, cluster.spec().ledgerGroup(0));
        stopLedger();
        lose(cluster.spec().ledgerGroup(1));

        if (isByIndex) {
            cluster.spec().ledgers().forEach(server -> ledger("restore", nightly, "--index", "" + server.index()));
        } else {
            assertThat(ledger("restore", nightly)).anyMatch(line -> line.startsWith("Left ledger-2"));
        }
        startLedger();
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",2,2000", BEN + ",1,1000");

        stopLedger();
        ledger("restore", nightly, "--accept-loss");
        startLedger();
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",1,1000", BEN + ",1,1000");
    }

    @Test
    void aGroupThatIsRestoredAfterTheFirstTakesTheSameWord() throws Exception {
        start(2);
        credit(ANN, 0);
        credit(BEN, 0);
        String nightly = backup("nightly");
        ledger("close", "2027-01");
        IoUtil.delete(cluster.payoutsDir().toFile(), false);
        for (int group = 0; group < 2; group++) {
            restoreOnEachHost(nightly, cluster.spec().ledgerGroup(group));
            ledger("reconcile", "--paid", "2027-01", "--accept-replays", "--accept-loss");
        }
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER);
    }

    @Test
    void aPeriodWithNoRecordOfItsGroupsWritesNoGroupsCreditOffWithoutAWord() throws Exception {
        start(2);
        // As the first release closed it, before the second group was added.
        try (AdminClient admin = AdminClient.operator(cluster)) {
            TestCluster.eventually("it is closed", () -> {
                for (Server replica : cluster.spec().ledgerGroup(0)) {
                    try {
                        admin.send(
                                replica,
                                "POST",
                                "/ledger/v6/close?period=2027-01&at=" + System.currentTimeMillis()
                                        + "&operator-at=0&ceiling=1000000&groups=0&after=0",
                                new byte[0]);
                        return true;
                    } catch (IOException ignored) {
                        // Not the leader.
                    }
                }
                return false;
            });
        }
        credit(BEN, 0);
        restoreOnEachHost(backup("nightly"));
        assertThat(refusal("reconcile", "--paid", "2027-01")).contains("--closed-after-backup");
        ledger("reconcile", "--paid", "2027-01", "--closed-after-backup", "no");
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, BEN + ",1,1000");
    }

    @Test
    void aStaleFolderDoesNotReconcileAGroupThatLacksAPeriodWhichAnotherHasClosed() throws Exception {
        start(2);
        String nightly = backup("nightly");
        ledger("close", "2027-01");
        copyFolder(cluster.payoutsDir(), dir.resolve("stale"));
        ledger("close", "2027-02");
        copyFolder(cluster.payoutsDir(), dir.resolve("current"));
        copyFolder(dir.resolve("stale"), cluster.payoutsDir());
        restoreOnEachHost(nightly, cluster.spec().ledgerGroup(1));
        credit(BEN, 0);

        assertThat(refusal("close", "2027-03")).contains("--paid");
        copyFolder(dir.resolve("current"), cluster.payoutsDir());
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-03")).containsExactly(HEADER, BEN + ",1,1000");
    }
}
