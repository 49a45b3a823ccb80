package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Closes and reconciliations that are repeated, cut short or run at once. */
class LedgerRestoreTest extends LedgerStories {
    @Test
    void noRepeatedCommandLosesCreditAndNoReplayIsPaidWhileTheEvidenceIsAway() throws Exception {
        start(1);
        credit(ANN, 0);
        String nightly = backup("nightly");
        credit(ANN, 1);
        ledger("close", "week-1");
        credit(ANN, 2);
        ledger("close", "week-2");
        Path offsite = Files.move(cluster.payoutsDir(), dir.resolve("offsite"));
        restoreOnEachHost(nightly);
        assertThat(ledger("reconcile", "--paid", "week-2")).anyMatch(line -> line.contains("latest.backup"));
        credit(ANN, 2);
        credit(ANN, 3);
        assertThat(refusal("close", "week-2")).contains("--accept-replays");
        assertThat(refusal("close", "week-3")).contains("--accept-replays");

        copyFolder(offsite, cluster.payoutsDir());
        Path latest = cluster.payoutsDir().resolve("latest.backup");
        Files.delete(latest);
        ledger("reconcile", "--paid", "week-1", "--paid", "week-2");
        assertThat(refusal("close", "week-3")).contains("--accept-replays");

        Files.copy(offsite.resolve("latest.backup"), latest);
        ledger("close", "week-2");
        assertThat(latest).hasSameBinaryContentAs(offsite.resolve("latest.backup"));
        ledger("close", "week-3");
        assertThat(ledger("export", "--period", "week-3")).containsExactly(HEADER, ANN + ",1,1000");
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",4,4000");
    }

    @Test
    void aCloseThatDiedAfterItsBackupIsPaidFromThatAndOnlyOnce() throws Exception {
        start(1);
        credit(ANN, 0);
        String nightly = backup("nightly");
        credit(ANN, 1);
        ledger("close", "2027-01");
        Files.delete(cluster.payoutsDir().resolve("2027-01.zip"));
        restoreOnEachHost(nightly);
        credit(ANN, 2);
        ledger("close", "2027-01");
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",1,1000");
    }

    @Test
    void aPeriodFromAnotherFolderCanStillBeNamedAfterABackupHasReconciled() throws Exception {
        start(1);
        String nightly = backup("nightly");
        ledger("close", "2027-01");
        credit(ANN, 0);
        // As under load, when credit comes between a close and its backup.
        Files.delete(cluster.payoutsDir().resolve("latest.backup"));
        ledger("close", "2027-01");
        restoreOnEachHost(nightly);
        assertThat(ledger("backup", dir.resolve("next").toString())).anyMatch(line -> line.startsWith("Reconciled"));
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",1,1000");
        ledger("reconcile", "--paid", "2027-01", "--paid", "2027-02", "--accept-replays", "--accept-loss");
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-03")).containsExactly(HEADER);
    }

    @Test
    void aRepeatedCloseSaysSoAndRefusesAnotherCeiling() throws Exception {
        start(1);
        for (String name : List.of("first", "second")) {
            assertThat(ledger("close", name, "--ceiling-mbps", "5")).containsExactly("Period " + name + " is closed.");
            assertThat(ledger("close", name, "--ceiling-mbps", "5"))
                    .singleElement(STRING)
                    .contains("already closed at");
            assertThat(ledger("close", name)).singleElement(STRING).contains("already closed at");
            assertThat(refusal("close", name, "--ceiling-mbps", "0.5")).contains("another ceiling");
            assertThat(refusal("close", name, "--length-s", "9000")).contains("another ceiling");
        }
    }

    @Test
    void aFolderThatLacksTheLastCloseDoesNotReconcileALoneGroupUnasked() throws Exception {
        start(1);
        String nightly = backup("nightly");
        ledger("close", "2027-01");
        copyFolder(cluster.payoutsDir(), dir.resolve("stale"));
        credit(ANN, 0);
        ledger("close", "2027-02");
        awaitSighting(1, 2);
        copyFolder(dir.resolve("stale"), cluster.payoutsDir());
        restoreOnEachHost(nightly);
        credit(ANN, 0);

        assertThat(refusal("close", "2027-03")).contains("--paid");
    }

    @Test
    void closesAtOnceEachSaveTheirPeriod() throws Exception {
        start(2);
        credit(ANN, 0);
        credit(BEN, 0);
        List<String> names = List.of("a", "b", "c", "d");
        names.stream()
                .map(name -> CompletableFuture.runAsync(() -> ledger("close", name), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        assertThat(names.stream()
                        .flatMap(name ->
                                ledger("export", "--period", name).stream().skip(1)))
                .containsExactlyInAnyOrder(ANN + ",1,1000", BEN + ",1,1000");
        assertThat(refusal("close", "A")).contains("only in case");
    }
}
