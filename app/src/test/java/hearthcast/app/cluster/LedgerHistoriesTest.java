package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup and a later close of which neither followed from the other. */
class LedgerHistoriesTest extends LedgerStories {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeriodWhoseFileShowsAnotherHistoryWritesNothingOffUnasked(boolean isOf050) throws Exception {
        start(1);
        credit(ANN, 0);
        String monday = backup("monday");
        credit(ANN, 1);
        String tuesday = backup("tuesday");
        restoreOnEachHost(monday);
        ledger("reconcile", "--nothing-paid");
        if (!isOf050) {
            credit(ANN, 2);
        }
        ledger("close", "2027-01");
        Files.delete(cluster.payoutsDir().resolve("latest.backup"));
        if (isOf050) {
            cutAfterItsRow(cluster.payoutsDir().resolve("2027-01.zip"));
        }
        restoreOnEachHost(tuesday);

        assertThat(refusal("reconcile", "--paid", "2027-01", "--accept-replays"))
                .contains("--accept-loss");
        ledger("reconcile", "--paid", "2027-01", "--accept-replays", "--accept-loss");
        ledger("close", "2027-02");
    }

    @Test
    void norIsItWhenTheLastCloseIsFoundLateAndLacksAPeriodOfTheBackup() throws Exception {
        start(1);
        credit(ANN, 0);
        String monday = backup("monday");
        ledger("close", "here");
        credit(ANN, 1);
        String tuesday = backup("tuesday");
        Files.move(cluster.payoutsDir(), dir.resolve("forgotten"));
        restoreOnEachHost(monday);
        ledger("reconcile", "--nothing-paid");
        credit(ANN, 2);
        ledger("close", "there");
        Path offsite = Files.move(cluster.payoutsDir(), dir.resolve("offsite"));
        restoreOnEachHost(tuesday);
        ledger("reconcile", "--paid", "there");
        copyFolder(offsite, cluster.payoutsDir());

        assertThat(refusal("reconcile", "--paid", "there", "--accept-replays")).contains("--accept-loss");
        ledger("reconcile", "--paid", "there", "--accept-replays", "--accept-loss");
        ledger("close", "next");
    }

    @Test
    void aBackupThatTheLastCloseDidNotFollowFromIsRefused() throws Exception {
        start(1);
        credit(ANN, 0);
        String monday = backup("monday");
        credit(ANN, 1);
        String tuesday = backup("tuesday");
        restoreOnEachHost(monday);
        ledger("reconcile", "--nothing-paid");
        credit(ANN, 2);
        credit(ANN, 3);
        ledger("close", "2027-01");

        stopLedger();
        assertThat(refusal("restore", tuesday)).contains("is not known to follow from");
        restoreOnEachHost(tuesday);
        credit(ANN, 4);
        assertThat(refusal("close", "2027-02")).contains("--accept-loss");
        assertThat(refusal("reconcile", "--paid", "2027-01")).contains("--accept-loss");
        ledger("reconcile", "--paid", "2027-01", "--accept-loss");
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",1,1000");
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",4,4000");
    }
}
