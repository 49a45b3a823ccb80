package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Credit is given up only at the operator's word. */
class LedgerWriteOffTest extends LedgerStories {
    @ParameterizedTest
    @ValueSource(strings = {"lost", "of 0.5.0", "found late"})
    void openCreditThatNoFileShowsToBePaidIsNotWrittenOffUnasked(String itsFile) throws Exception {
        start(1);
        credit(ANN, 0);
        String monday = backup("monday");
        credit(ANN, 1);
        String tuesday = backup("tuesday");
        restoreOnEachHost(monday);
        ledger("reconcile", "--nothing-paid");
        credit(ANN, 2);
        ledger("close", "2027-01");
        Files.delete(cluster.payoutsDir().resolve("latest.backup"));
        restoreOnEachHost(tuesday);
        Path file = cluster.payoutsDir().resolve("2027-01.zip");
        switch (itsFile) {
            case "lost" -> Files.delete(file);
            case "of 0.5.0" -> cutAfterItsRow(file);
            default -> {
                Path away = Files.move(file, dir.resolve("away"));
                ledger("reconcile", "--paid", "2027-01");
                Files.move(away, file);
            }
        }

        assertThat(refusal("reconcile", "--paid", "2027-01", "--accept-replays"))
                .contains("--accept-loss");
        assertThat(refusal("close", "2027-02")).contains("ledger reconcile");
    }

    @Test
    void aGroupWithOldDisksOrAStrayFileWritesNothingOffWithoutAWord() throws Exception {
        start(1);
        credit(ANN, 0);
        stopLedger();
        for (Server server : cluster.spec().ledgers()) {
            copyFolder(cluster.dataDir(server), dir.resolve(server.name()));
        }
        startLedger();
        credit(ANN, 1);
        ledger("close", "2027-01");
        awaitSighting(2, 1);
        stopLedger();
        for (Server server : cluster.spec().ledgers()) {
            copyFolder(dir.resolve(server.name()), cluster.dataDir(server));
        }
        startLedger();
        awaitProblem(cluster.spec().ledgers(), "has lost changes");
        Replica.recover(Replicas.dir(cluster.dataDir(cluster.spec().ledgers().getFirst())));
        assertThat(refusal("close", "2027-02")).contains("is older than");
        assertThat(refusal("reconcile", "--paid", "2027-01", "--accept-replays"))
                .contains("--accept-loss");
        ledger("reconcile", "--paid", "2027-01", "--accept-loss");
        credit(ANN, 1);
        credit(ANN, 2);

        Path stray = Files.copy(
                cluster.payoutsDir().resolve("2027-01.zip"),
                cluster.payoutsDir().resolve("copy.zip"));
        assertThat(refusal("close", "2027-02")).contains("move the file away");
        Files.delete(stray);
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",1,1000");
    }
}
