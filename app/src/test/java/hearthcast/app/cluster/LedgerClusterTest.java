package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.box.receipts.FileReceiptStore;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.lab.bench.ledger.LedgerBench;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.message.Verdict;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.TestCluster;
import hearthcast.server.ledger.BenchAccounts;
import hearthcast.server.ledger.LedgerClient;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;

class LedgerClusterTest extends LedgerStories {
    /** Written by version 0.2.0's demo, with the exports that it printed. The receipts were unsettled when the replicas stopped. */
    private static final Path OLD = Path.of("app/src/test/resources/ledger-0.2.0");

    @Test
    void retriedReceiptIsCreditedOnceAfterFailoverSnapshotAndALostDisk() throws Exception {
        start(1);
        assertThat(ledger("export")).containsExactly(HEADER);
        credit(ANN, 0);
        awaitAll("ledger_clock_seconds", 1);
        try (LedgerClient client = new LedgerClient(cluster)) {
            client.snapshot(0);
            TestCluster.eventually(
                    "all have a snapshot",
                    () -> client.health(0).stream()
                            .allMatch(health -> health.orElseThrow().snapshots() > 0));
            credit(ANN, 1);
            int leader = client.leader(0).orElseThrow();
            running.remove(leader).close();
            credit(ANN, 1);
            credit(ANN, 2);
            stopLedger();
            IoUtil.delete(cluster.dataDir(cluster.spec().ledgers().get(leader)).toFile(), false);
        }
        assertThat(complaint(1, "export", "--wait-s", "0")).contains("ledger-0 does not answer");
        startLedger();
        credit(ANN, 0);
        credit(ANN, 2);
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",3,3000");
    }

    @Test
    void aBoxThatReachesOnlyAFollowerIsCreditedOnce() throws Exception {
        start(1);
        for (Server replica : cluster.spec().ledgers()) {
            for (int number : List.of(replica.index(), 5)) {
                assertThat(submit(receipt(ANN, number), keys, List.of(replica))).isEqualTo(Verdict.CREDITED);
            }
        }
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",4,4000");
    }

    @Test
    void aReceiptThatComesAfterALaterOneOfItsRunIsCreditedOnce() throws Exception {
        start(1);
        for (int number : List.of(2, 0, 0, 2)) {
            credit(ANN, number);
        }
        assertThat(ledger("balance", "" + ANN)).containsExactly(HEADER, ANN + ",2,2000");
    }

    @Test
    void aGroupThatAnEarlierReleaseFoundedKeepsGapsFromItsMigration() throws Exception {
        startOld();
        long box = HomeId.of(0, 0, 1_000);
        for (int number : List.of(2, 0, 0, 2)) {
            credit(box, number);
        }
        assertThat(ledger("balance", "" + box)).contains(box + ",2,2000");
    }

    @Test
    void theBenchmarksAccountsAreNeverPaidBesideRealBoxesAndItRefusesALedgerWithAny() throws Exception {
        start(1);
        long invented = HomeId.of(0, BenchAccounts.REGION, 1);
        credit(invented, 0);
        assertThat(ledger("export")).containsExactly(HEADER, invented + ",1,1000");
        credit(ANN, 0);
        ledger("close", "2027-01");
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",1,1000");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",1,1000");

        LedgerBench.Settings settings = new LedgerBench.Settings(1_000, Duration.ofSeconds(1), 1, 100L);
        assertThatThrownBy(() -> LedgerBench.on(cluster, settings, _ -> {})).hasMessageContaining("real boxes");
    }

    @Test
    void twoGroupsArePaidByPeriodBackedUpAndRestored() throws Exception {
        start(2);
        credit(ANN, 0);
        credit(BEN, 0);
        ledger("close", "2027-01");
        credit(ANN, 1);
        credit(ANN, 2);
        ledger("close", "2027-02");
        credit(BEN, 1);
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",1,1000", BEN + ",1,1000");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("balance", "" + BEN)).containsExactly(HEADER, BEN + ",2,2000");
        assertThat(ledger("balance", "12345")).containsExactly(HEADER, "12345,0,0");
        assertThat(refusal("export", "--period", "2026-12")).contains("no period named 2026-12");
        assertThat(refusal("close", "=1+1")).contains("a period's name");
        assertThat(refusal("balance", "" + HomeId.of(2, 0, 1))).contains("not the id of a box");

        Path backup = dir.resolve("ledger.backup");
        ledger("backup", backup.toString());
        assertThat(refusal("backup", backup.toString())).contains("exists already");
        assertThat(refusal("restore", backup.toString())).contains("is running");
        credit(ANN, 3);
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",1,1000", BEN + ",1,1000");
        lose(cluster.spec().ledgers());

        byte[] bytes = Files.readAllBytes(backup);
        bytes[150] ^= 1;
        Path damaged = Files.write(dir.resolve("damaged"), bytes);
        assertThat(refusal("restore", damaged.toString())).contains("not a usable ledger backup");
        assertThat(ledger("restore", backup.toString())).contains("Restored ledger-5");
        startLedger();
        credit(ANN, 2);
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",4,4000", BEN + ",2,2000");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("periods")).hasSize(7);
    }

    @Test
    void aFileThatLacksAGroupOrSwapsTwoIsRefusedByEveryCommand() throws Exception {
        start(2);
        credit(BEN, 0);
        String whole = Files.readString(cluster.specFile());
        ClusterSpec spec = cluster.spec();
        Path backup = dir.resolve("ledger.backup");
        List<String[]> commands = Stream.of("export", "periods", "close 2027-01", "reconcile --nothing-paid")
                .map(line -> line.split(" "))
                .toList();

        Files.writeString(cluster.specFile(), ClusterFile.write(withLedgers(spec, spec.ledgerGroup(0))));
        commands.forEach(command -> assertThat(refusal(command)).contains("has 2 ledger groups"));
        assertThat(refusal("backup", backup.toString())).contains("has 2 ledger groups");
        assertThat(backup).doesNotExist();

        Files.writeString(
                cluster.specFile(),
                ClusterFile.write(withLedgers(spec, spec.ledgers().reversed())));
        commands.forEach(command -> assertThat(refusal(command)).contains("a replica of ledger group"));

        Files.writeString(cluster.specFile(), whole);
        assertThat(ledger("periods")).hasSize(1);
    }

    @Test
    void noRestoreMistypedCloseOrNewGroupPaysTwiceOrHidesCredit() throws Exception {
        ClusterSpec grown = TestCluster.builder().ledgerGroups(2).build();
        start(NewCluster.init(dir.resolve("cluster"), withLedgers(grown, grown.ledgerGroup(0))));
        credit(ANN, 0);
        String backup = dir.resolve("ledger.backup").toString();
        ledger("backup", backup);
        credit(ANN, 1);
        ledger("close", "2027-01");
        List<String> january = List.of(HEADER, ANN + ",2,2000");

        Files.writeString(cluster.specFile(), ClusterFile.write(grown));
        control.control().apply(grown);
        cluster = ClusterDir.open(cluster.path());
        grown.ledgerGroup(1).forEach(server -> Replicas.create(cluster.clusterId(), server, cluster.dataDir(server)));
        startLedger();
        credit(BEN, 0);
        Files.delete(cluster.payoutsDir().resolve("2027-01.zip"));
        assertThat(ledger("export", "--period", "2027-01")).isEqualTo(january);
        ledger("close", "2027-01");
        assertThat(ledger("export", "--period", "2027-01")).isEqualTo(january);

        stopLedger();
        lose(grown.ledgerGroup(0));
        assertThat(ledger("restore", backup))
                .contains("Restored ledger-2")
                .anyMatch(line -> line.startsWith("Left ledger-3"));
        startLedger();
        credit(ANN, 1);
        credit(ANN, 2);
        ledger("close", "2027-02");
        ledger("close", "2027-O3");
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-01")).isEqualTo(january);
        assertThat(ledger("export", "--period", "2027-02", "--split"))
                .containsExactly(HEADER + ",viewer_bytes,copy_bytes", ANN + ",1,1000,1000,0", BEN + ",1,1000,0,1000");
        assertThat(ledger("export", "--period", "2027-03")).containsExactly(HEADER);
    }

    @Test
    void aReplayAfterARestoreOnSeparateHostsAndABackupOfThatRestoreArePaidExactlyOnce() throws Exception {
        start(1);
        credit(ANN, 0);
        String first = dir.resolve("first").toString();
        ledger("backup", first);
        credit(ANN, 1);
        ledger("close", "2027-01");
        Path elsewhere = Files.move(cluster.payoutsDir(), dir.resolve("payouts"));

        restoreOnEachHost(first);
        credit(ANN, 1);
        credit(ANN, 2);
        String second = dir.resolve("second").toString();
        ledger("backup", second);
        restoreOnEachHost(second);
        credit(ANN, 3);
        assertThat(refusal("reconcile", "--paid", "2027-01")).contains("--closed-after-backup");

        Files.move(elsewhere, cluster.payoutsDir());
        ledger("close", "2027-02");
        assertThat(ledger("export", "--period", "2027-01")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("export", "--period", "2027-02")).containsExactly(HEADER, ANN + ",2,2000");
        assertThat(ledger("export")).containsExactly(HEADER, ANN + ",4,4000");

        String third = dir.resolve("third").toString();
        ledger("backup", third);
        credit(ANN, 4);
        ledger("close", "2027-03");
        Files.move(cluster.payoutsDir(), elsewhere);
        restoreOnEachHost(third);
        ledger("reconcile", "--paid", "2027-03");
        credit(ANN, 4);
        credit(ANN, 5);
        Files.move(elsewhere, cluster.payoutsDir());
        ledger("close", "2027-04");
        assertThat(ledger("export", "--period", "2027-04")).containsExactly(HEADER, ANN + ",1,1000");
    }

    @Test
    void whatVersion020StoredOpensWholeAndItsReceiptsOutlastTheirKeysRetirement() throws Exception {
        startOld();
        assertThat(ledger("export")).containsExactlyInAnyOrderElementsOf(old("total.csv"));

        control.control().prepareEpoch();
        control.control().useEpoch(1, 0);
        awaitLedger(control.control().retireEpochs(false));
        for (int box = 0; box < 4; box++) {
            try (FileReceiptStore store =
                    FileReceiptStore.open(Files.copy(OLD.resolve("receipts-" + box), dir.resolve("r" + box)))) {
                for (Receipt receipt : store.load()) {
                    assertThat(submit(receipt, cluster.initialKeyring())).isEqualTo(Verdict.CREDITED);
                }
            }
        }
        assertThat(ledger("export")).containsExactlyInAnyOrderElementsOf(old("total-with-receipts.csv"));
        awaitLedger(control.control().retireEpochs(true));
        keys = control.control().listing().keyring();
        assertThat(submit(receipt(ANN, 0), keys)).isEqualTo(Verdict.EXPIRED);

        ledger("close", "2027-01");
        ledger("close", "2027-02");
        assertOldPeriods();

        lose(cluster.spec().ledgers());
        IoUtil.delete(cluster.payoutsDir().toFile(), false);
        ledger("restore", migrated(OLD.resolve("backup.zip")));
        startLedger();
        assertThat(ledger("export")).containsExactlyInAnyOrderElementsOf(old("total.csv"));
        assertOldPeriods();
        assertThat(refusal("close", "2027-03")).contains("ledger reconcile");
        assertThat(refusal("reconcile")).contains("either --paid");
        ledger("reconcile", "--paid", "2027-01", "--paid", "2027-02");
        assertThat(refusal("close", "2027-03")).contains("--accept-replays");
        ledger("reconcile", "--paid", "2027-02", "--accept-replays", "--accept-loss");
        ledger("close", "2027-03");
        assertThat(ledger("export", "--period", "2027-03")).containsExactly(HEADER);
        assertThat(refusal("export", "--period", "2027-01")).contains("2027-01.zip is missing");
        assertThat(refusal("reconcile", "--paid", "2027-04")).contains("no restore is waiting");
    }

    private void assertOldPeriods() throws IOException {
        for (String period : List.of("2026-11", "2026-12")) {
            assertThat(ledger("export", "--period", period)).containsExactlyInAnyOrderElementsOf(old(period + ".csv"));
        }
    }

    private static List<String> old(String name) throws IOException {
        return Files.readAllLines(OLD.resolve(name));
    }

    private void startOld() throws IOException {
        ClusterDir made =
                NewCluster.init(dir.resolve("cluster"), TestCluster.builder().build());
        Files.copy(
                OLD.resolve("throwaway-master.key"),
                made.path().resolve("keys/master.key"),
                StandardCopyOption.REPLACE_EXISTING);
        try (FileSystem zip = FileSystems.newFileSystem(OLD.resolve("replicas.zip"))) {
            for (var server : made.spec().ledgers()) {
                copyFolder(zip.getPath(server.name()), Replicas.dir(made.dataDir(server)));
            }
        }
        cluster = made;
        migrate();
        start(made);
    }
}
