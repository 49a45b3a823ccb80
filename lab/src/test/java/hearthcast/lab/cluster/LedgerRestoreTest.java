package hearthcast.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.Server;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.TestCluster;
import hearthcast.server.ledger.LedgerServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerRestoreTest extends LedgerStories {
    /**
     * Written by the release with version 3 of the accounts. Ann's leases 0 to 2 were paid in 2027-01. A backup with only
     * lease 0 was then restored, and credited 2 again and 3. The replicas and the backup are of that moment.
     */
    private static final Path EARLIER = Path.of("lab/src/test/resources/ledger-version-3");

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
    void aGroupThatIsRestoredAfterTheFirstTakesTheSameWord() throws Exception {
        start(2);
        credit(ANN, 0);
        credit(BEN, 0);
        String nightly = backup("nightly");
        ledger("close", "2027-01");
        IoUtil.delete(cluster.payoutsDir().toFile(), false);
        for (int group = 0; group < 2; group++) {
            List<Server> replicas = cluster.spec().ledgerGroup(group);
            replicas.parallelStream().map(server -> running.get(server.index())).forEach(LedgerServer::close);
            replicas.forEach(server -> running.remove(server.index()));
            replicas.forEach(server -> ledger("restore", nightly, "--index", "" + server.index()));
            startLedger();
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
        List<Server> replicas = cluster.spec().ledgerGroup(1);
        replicas.parallelStream().map(server -> running.get(server.index())).forEach(LedgerServer::close);
        replicas.forEach(server -> running.remove(server.index()));
        replicas.forEach(server -> ledger("restore", nightly, "--index", "" + server.index()));
        startLedger();
        credit(BEN, 0);

        assertThat(refusal("close", "2027-03")).contains("--paid");
        copyFolder(dir.resolve("current"), cluster.payoutsDir());
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-03")).containsExactly(HEADER, BEN + ",1,1000");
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
        stopLedger();
        for (Server server : cluster.spec().ledgers()) {
            copyFolder(dir.resolve(server.name()), cluster.dataDir(server));
        }
        startLedger();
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

    private String backup(String name) {
        String file = dir.resolve(name).toString();
        ledger("backup", file);
        return file;
    }

    /** Leaves a version, a ceiling, a block of one row and the end mark, as 0.5.0 wrote them. */
    private void cutAfterItsRow(Path payout) throws IOException {
        try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(Files.readAllBytes(payout)));
                ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(payout))) {
            out.setComment("cluster " + cluster.clusterId());
            out.putNextEntry(new ZipEntry(in.getNextEntry().getName()));
            out.write(in.readNBytes(1 + 5 * Long.BYTES + 2 * Integer.BYTES));
        }
    }
}
