package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.Server;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.TestCluster;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

/** Backups and periods of another cluster, history or release. */
class LedgerForeignBackupTest extends LedgerStories {
    /**
     * Written by the release with version 3 of the accounts. Ann's leases 0 to 2 were paid in 2027-01. A backup with only
     * lease 0 was then restored, and credited 2 again and 3. The replicas and the backup are of that moment.
     */
    private static final Path EARLIER = Path.of("app/src/test/resources/ledger-version-3");

    @Test
    void twoHistoriesThatEachClosedAPeriodGoOnWithBothWords() throws Exception {
        start(1);
        credit(ANN, 0);
        String first = backup("first");
        ledger("close", "here");
        String second = backup("second");
        IoUtil.delete(cluster.payoutsDir().toFile(), false);
        restoreOnEachHost(first);
        ledger("reconcile", "--nothing-paid");
        ledger("close", "there");
        restoreOnEachHost(second);
        assertThat(refusal("reconcile", "--paid", "there")).contains("--accept-loss");
        ledger("reconcile", "--paid", "there", "--accept-loss");
        assertThat(refusal("close", "next")).contains("--accept-replays");
        assertThat(refusal("reconcile", "--paid", "there", "--accept-replays"))
                .contains("--paid there --accept-replays --accept-loss`");
        ledger("reconcile", "--paid", "there", "--accept-replays", "--accept-loss");
        ledger("close", "next");
        assertThat(ledger("export", "--period", "next")).containsExactly(HEADER);
    }

    @Test
    void aReplicaOfANewerGroupIsNotFoundedEmptyAloneAndAnotherClustersBackupIsRefused() throws Exception {
        start(1);
        String backup = backup("nightly");
        stopLedger();
        ClusterDir other =
                NewCluster.init(dir.resolve("other"), TestCluster.builder().build());
        Files.writeString(
                cluster.specFile(),
                ClusterFile.write(TestCluster.builder().ledgerGroups(2).build()));
        Path replica = Replicas.dir(
                cluster.dataDir(ClusterDir.open(cluster.path()).spec().ledgers().get(3)));
        assertThat(ledger("restore", backup, "--index", "3")).anyMatch(line -> line.startsWith("Left ledger-3"));
        assertThat(replica).doesNotExist();
        assertThat(ledger("restore", backup, "--index", "3", "--all-lost")).contains("Restored ledger-3");

        cluster = other;
        assertThat(refusal("restore", backup)).contains("is a ledger backup of cluster");
    }

    @Test
    void anEarlierReleasesBackupOfAnotherClusterIsRefused() throws Exception {
        start(1);
        stopLedger();

        assertThat(refusal("restore", EARLIER.resolve("unreconciled.zip").toString()))
                .contains("hearthcast migrate");
    }

    @Test
    void anEarlierReleasesUnreconciledReplicasAndTheirBackupAreBothFinishedExactly() throws Exception {
        ClusterDir made =
                NewCluster.init(dir.resolve("cluster"), TestCluster.builder().build());
        try (FileSystem zip = FileSystems.newFileSystem(EARLIER.resolve("replicas.zip"))) {
            for (Server server : made.spec().ledgers()) {
                copyFolder(zip.getPath(server.name()), Replicas.dir(made.dataDir(server)));
            }
        }
        cluster = made;
        migrate();
        start(made);
        for (boolean fromBackup : List.of(false, true)) {
            copyFolder(EARLIER.resolve("payouts"), cluster.payoutsDir());
            migrate();
            if (fromBackup) {
                restoreOnEachHost(migrated(EARLIER.resolve("unreconciled.zip")));
            }
            assertThat(ledger("export")).containsExactly(HEADER, ANN + ",3,3000");
            assertThat(refusal("reconcile", "--paid", "2027-01")).contains("is not known to follow from");
            ledger("reconcile", "--paid", "2027-01", "--accept-loss");
            ledger("close", "2027-02");
            assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",3,3000");
            assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",1,1000");
            assertThat(ledger("export")).containsExactly(HEADER, ANN + ",4,4000");
        }
    }
}
