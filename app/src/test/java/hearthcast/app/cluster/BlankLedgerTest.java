package hearthcast.app.cluster;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.protocol.message.Verdict;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.directory.LedgerMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that agree with each other, and are behind what other servers know of their group. */
class BlankLedgerTest extends LedgerStories {
    @Test
    void threeFoldersAsInitMadeThemWaitForABackupOnceTheGroupHasGivenCredit() throws Exception {
        start(1);
        credit(ANN, 0);
        String backup = backup("backup");
        eventually("control knows", () -> LedgerMark.isIn(control.control().listing(), 0));
        blank();
        for (Server server : cluster.spec().controls()) {
            DurableFiles.deleteTree(cluster.dataDir(server).resolve("sightings"));
        }

        startLedger();

        awaitProblem(replicas(), "restore a backup on all three");
        restoreOnEachHost(backup);
        assertThat(submit(receipt(ANN, 0), keys)).isEqualTo(Verdict.CREDITED);
    }

    @Test
    void soTheyDoIfControlCouldNoteNothingUntilTheOperatorFoundsThemAnewAndThatWordCountsOnce() throws Exception {
        start(1);
        awaitLedger(1);
        control.stopControl(1);
        control.stopControl(2);
        credit(ANN, 0);
        awaitSighting(1, 0, cluster.spec().controls().subList(0, 1));
        blank();

        startLedger();
        awaitProblem(replicas(), "restore a backup on all three");

        blank();
        List<Path> words = replicas().stream()
                .map(replica -> Replicas.wordOfFounding(cluster.dataDir(replica)))
                .toList();
        for (Path word : words) {
            Files.createFile(word);
        }
        startLedger();
        assertThat(ledger("export")).containsExactly(HEADER);
        eventually("the word is spent", () -> words.stream().noneMatch(Files::exists));
        stopLedger();
        startLedger();
        assertThat(ledger("export")).containsExactly(HEADER);
    }

    @Test
    void twoOldDisksBesideOneThatLaggedSayThatCreditIsLostAndGoOnOnceTheLatestIsBack() throws Exception {
        start(1);
        credit(ANN, 0);
        stopLedger();
        copyDisks("old");
        startLedger();
        credit(ANN, 0);
        stop(replicas().subList(2, 3));
        credit(ANN, 1);
        awaitSighting(2, 0);
        stopLedger();
        copyDisks("latest");
        putBack("old", replicas().subList(0, 2));

        startLedger();

        awaitProblem(replicas(), "has lost changes");
        assertThat(complaint(1, "export", "--wait-s", "0")).contains("has lost changes");
        stopLedger();
        putBack("latest", replicas().subList(0, 1));
        startLedger();
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",2,2000");
    }

    @Test
    void disksFromBeforeARestoreGoOnOnlyAtTheOperatorsWord() throws Exception {
        start(1);
        credit(ANN, 0);
        awaitSighting(1, 0);
        String backup = backup("backup");
        stopLedger();
        copyDisks("old");
        restoreOnEachHost(backup);
        credit(ANN, 1);
        awaitSighting(2, 0);
        stopLedger();
        putBack("old", replicas());

        startLedger();

        awaitProblem(replicas(), "has lost changes");
        Replica.recover(Replicas.dir(cluster.dataDir(replicas().getFirst())));
        credit(ANN, 2);
        stopLedger();
        startLedger();
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",2,2000");
    }

    private List<Server> replicas() {
        return cluster.spec().ledgers();
    }

    private void blank() throws IOException {
        stopLedger();
        for (Server replica : replicas()) {
            DurableFiles.deleteTree(Replicas.dir(cluster.dataDir(replica)));
            Replicas.create(cluster.clusterId(), replica, cluster.dataDir(replica));
        }
    }

    private void copyDisks(String name) throws IOException {
        for (Server replica : replicas()) {
            copyFolder(cluster.dataDir(replica), dir.resolve(name + replica.index()));
        }
    }

    private void putBack(String name, List<Server> replicas) throws IOException {
        for (Server replica : replicas) {
            copyFolder(dir.resolve(name + replica.index()), cluster.dataDir(replica));
        }
    }
}
