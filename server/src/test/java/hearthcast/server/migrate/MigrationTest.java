package hearthcast.server.migrate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.FolderLock;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.core.ledger.Balance;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.bootstrap.FixedFolder;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.ControlServer;
import hearthcast.server.control.TestCluster;
import hearthcast.server.ledger.LedgerClient;
import hearthcast.server.ledger.LedgerServer;
import hearthcast.server.ledger.Payouts;
import hearthcast.server.ledger.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What 0.4.0 stored, and the exports that it printed. It published "film", published and purged "gone", published "twice" twice,
 * took backups, closed two periods, set the cap to 300 Mbps, rotated its directory key and its master key, and gave more credit.
 * Last, while one control replica was down, it set the share of homes to 99.99%. Then every replica was killed.
 */
@Timeout(120)
class MigrationTest {
    @TempDir
    Path temp;

    private ClusterDir dir;
    private Migration migration;

    @BeforeEach
    void open() throws IOException {
        unpack();
        dir = ClusterDir.open(temp.resolve("c"));
        migration = new Migration(dir, false, _ -> {});
    }

    @Test
    void serversRefuseItUntilItIsMigratedAndThenHaveAllThatItHeld() throws Exception {
        Server first = dir.spec().controls().getFirst();
        assertThatThrownBy(() -> ControlServer.start(dir, 0, dir.dataDir(first)))
                .hasMessageContaining("hearthcast migrate");

        assertThat(migration.ofFolder()).isTrue();
        assertThat(migration.ofFolder()).isFalse();

        try (Resources running = new Resources()) {
            Listing listing = startControl(running);
            assertThat(listing.titles()).extracting(Title::name).containsExactly("film", "twice");
            assertThat(listing.isPurged(1)).isTrue();
            assertThat(listing.pageOf(2).replaced()).containsOnlyKeys(2);
            assertThat(listing.settings().cap().bytesPerS()).isEqualTo(300_000_000 / 8);
            assertThat(listing.settings().keys().epoch()).isOne();
            assertThat(listing.settings().leftOutPpm()).isEqualTo(100);

            LedgerClient ledger = startLedger(running);
            assertThat(totals(ledger)).isEqualTo(printed("total"));
            for (String period : List.of("2027-01", "2027-02")) {
                List<String> rows = new ArrayList<>();
                new Payouts(dir, ledger).export(period, List.of((row, _) -> rows.add(csv(row.balance()))));
                assertThat(rows).isEqualTo(printed(period));
            }
        }
    }

    @Test
    void itsBackupsRestoreOnceTheyAreConverted() throws Exception {
        Path nightly = temp.resolve("nightly.zip");
        byte[] original = Files.readAllBytes(nightly);
        Map<Server, Path> ledgers = dir.spec().ledgers().stream().collect(Collectors.toMap(each -> each, dir::dataDir));
        assertThatThrownBy(() -> Restore.from(nightly, dir, ledgers, _ -> {})).hasMessageContaining("migrate");

        for (int time = 0; time < 2; time++) {
            migration.archives().convertBackup(nightly, false);
            migration.archives().convertPayouts(refusal -> {
                throw refusal;
            });
        }
        assertThat(temp.resolve("nightly.zip" + Migration.KEPT)).hasBinaryContent(original);
        assertThat(ControlBackup.isOne(temp.resolve("control.json.gz"), dir.clusterId()))
                .isTrue();
        Restore.from(nightly, dir, ledgers, _ -> {});
        migration.ofFolder();

        try (Resources running = new Resources()) {
            startControl(running);
            // It goes on from the second close.
            assertThat(totals(startLedger(running))).containsExactly("4294967296,26,1500796");
        }
    }

    @Test
    void aBackupIsConvertedOnlyInItsOwnClusterAndOneThatNamesNoneOnlyAtTheOperatorsWord() throws IOException {
        ClusterDir other = NewCluster.init(temp.resolve("other"), dir.spec());
        assertThatThrownBy(() -> new Migration(other, false, _ -> {})
                        .archives()
                        .convertBackup(temp.resolve("nightly.zip"), true))
                .hasMessageContaining("and this is cluster");

        Path unnamed = Files.copy(Path.of("app/src/test/resources/ledger-0.2.0/backup.zip"), temp.resolve("old.zip"));
        assertThatThrownBy(() -> migration.archives().convertBackup(unnamed, false))
                .hasMessageContaining("--cluster-id");
    }

    @Test
    void threeHostsReachTheSnapshotThatOneDoesThoughOnlyOneHasTheLastEntries() throws Exception {
        byte[] expected = migratedAndPutBack();
        cutLog(0, 600);
        cutLog(2, 300);

        onEachHost();

        assertThat(snapshots()).allSatisfy(snapshot -> assertThat(snapshot).hasBinaryContent(expected));
        migration.ofReplica(ledger(0), dir.dataDir(ledger(0)), Duration.ZERO);
    }

    @Test
    void foldersThatWereCopiedBackAreMigratedAgain() throws Exception {
        onEachHost();
        for (int index = 0; index < 3; index++) {
            Path kept = beside(index, Migration.KEPT);
            DurableFiles.deleteTree(replica(index));
            try (Stream<Path> files = Files.walk(kept)) {
                for (Path file : files.toList()) {
                    Files.copy(file, replica(index).resolve(kept.relativize(file)));
                }
            }
        }

        onEachHost();

        for (int index = 0; index < 3; index++) {
            assertThat(ReplicaFolder.isPending(dir.dataDir(ledger(index)))).isFalse();
        }
    }

    @Test
    void dataAsInitLeftItIsPassedOverWhileItsGroupRunsOnOtherHosts() throws IOException {
        try (AdminServer _ = AdminServer.start(dir, ledger(0))) {
            assertThatThrownBy(migration::ofFolder).hasMessageContaining("is running");
            for (int index = 0; index < 3; index++) {
                DurableFiles.deleteTree(replica(index).resolve("log"));
            }

            migration.ofFolder();
        }
        assertThat(dir.dataDir(ledger(0)).toFile().list()).containsExactly("replica");
    }

    @Test
    void itIsAlsoPassedOverBesideAReplicaThatHasBeenMigratedHere() throws IOException {
        migration.ofFolder();
        for (int index = 1; index < 3; index++) {
            DurableFiles.deleteTree(replica(index));
            Files.move(beside(index, Migration.KEPT), replica(index));
            DurableFiles.deleteTree(replica(index).resolve("log"));
        }

        try (AdminServer _ = AdminServer.start(dir, ledger(0))) {
            assertThat(migration.ofFolder()).isFalse();
        }
    }

    @Test
    void aHostThatWaitsInVainChangesNothingAndSaysForWhom() {
        assertThatThrownBy(() -> migration.ofReplica(ledger(0), dir.dataDir(ledger(0)), Duration.ZERO))
                .hasMessageContainingAll("ledger-1", "at the same time");
        assertThat(dir.dataDir(ledger(0)).toFile().list()).containsExactly("replica");
    }

    @Test
    void aHostThatDidNotSeeTheOthersFinishIsReleasedWhenAllThreeRunItAgain() throws Exception {
        onEachHost();
        Files.delete(beside(0, Migration.KEPT).resolve("group-migrated"));

        assertThatThrownBy(() -> migration.ofReplica(ledger(0), dir.dataDir(ledger(0)), Duration.ZERO))
                .hasMessageContaining("start this replica")
                .hasMessageNotContaining("move its replica/");
        onEachHost();

        assertThat(beside(0, Migration.KEPT).resolve("group-migrated")).exists();
    }

    @Test
    void foldersThatLeadToOtherDisksAreMigratedThere() throws Exception {
        byte[] expected = migratedAndPutBack();
        byte[] old = Files.readAllBytes(snapshots().getFirst());
        cutLog(2, 300);
        List<Path> disks = moveToOtherDisks();

        onEachHost();
        migration.ofFolder();

        assertThat(disks)
                .allSatisfy(disk -> assertThat(disk.resolve("snapshot")).hasBinaryContent(expected));
        assertThat(disks.getFirst().resolve("replica" + Migration.KEPT + "/snapshot"))
                .hasBinaryContent(old);
        assertThat(replica(0)).isSymbolicLink();
        try (Resources running = new Resources()) {
            startControl(running);
            assertThat(totals(startLedger(running))).isEqualTo(printed("total"));
        }
    }

    /** Replica 0 has begun to move its new files in, and 1 to move its old ones out. */
    @Test
    void soTheyAreAfterAnInterruptionAndNoServerStartsOnHalfOfOne() throws Exception {
        List<Path> disks = moveToOtherDisks();
        migration.ofFolder();
        byte[] expected = Files.readAllBytes(snapshots().getFirst());
        for (int index = 0; index < 2; index++) {
            Path disk = disks.get(index);
            Path kept = disk.resolve("replica" + Migration.KEPT);
            Path next = Files.createDirectory(disk.resolve(index == 0 ? "replica.entering" : "replica.next"));
            for (Path file : FixedFolder.contents(disk, replica(index))) {
                if (index == 1 || !file.endsWith("log")) {
                    Files.move(file, next.resolve(file.getFileName()));
                }
            }
            Files.copy(kept.resolve("identity"), disk.resolve("identity"));
        }
        Files.move(
                disks.get(1).resolve("replica" + Migration.KEPT + "/log"),
                disks.get(1).resolve("log"));
        assertThatThrownBy(() -> LedgerServer.start(dir, 0, dir.dataDir(ledger(0)), List.of()))
                .hasMessageContaining("hearthcast migrate");

        assertThat(migration.ofFolder()).isTrue();

        assertThat(snapshots()).allSatisfy(snapshot -> assertThat(snapshot).hasBinaryContent(expected));
        assertThat(migration.ofFolder()).isFalse();
        try (Resources running = new Resources()) {
            startControl(running);
            assertThat(totals(startLedger(running))).isEqualTo(printed("total"));
        }
    }

    @Test
    void anAddedGroupIsFoundedOnItsOtherDiskAfterAStartThatCameTooEarly() throws IOException {
        Path disk = Files.createDirectories(temp.resolve("disk/log")).getParent();
        Path data = Files.createDirectory(temp.resolve("added"));
        Files.createSymbolicLink(Replicas.dir(data), disk);

        assertThat(Replicas.createAdded(dir, ledger(0), data)).isTrue();

        assertThat(disk.resolve("snapshot")).exists();
        assertThat(Replicas.createAdded(dir, ledger(0), data)).isFalse();
    }

    /** Replica 0 is done and has the furthest log, 1 is between its two renames, and 2 has half of a new folder. */
    @Test
    void aMigrationThatWasCutShortIsFinishedByTheNext() throws Exception {
        for (boolean isOnHosts : List.of(false, true)) {
            unpack();
            cutLog(2, 300);
            migration.ofFolder();
            byte[] expected = Files.readAllBytes(snapshots().getFirst());
            Files.move(replica(1), beside(1, ".migrated"));
            if (isOnHosts) {
                Files.createDirectories(replica(1).resolve("log")); // as a server that is started meanwhile does
            }
            Files.delete(Files.move(replica(2), beside(2, ".migrating")).resolve("snapshot"));
            Files.move(beside(2, Migration.KEPT), replica(2));

            if (isOnHosts) {
                onEachHost();
            } else {
                migration.ofFolder();
            }

            assertThat(snapshots()).allSatisfy(snapshot -> assertThat(snapshot).hasBinaryContent(expected));
        }
    }

    @Test
    void aDamagedReplicaIsGivenTheStateAndStaysMarkedAndAMissingOneIsLeftToRefill() throws IOException {
        byte[] expected = migratedAndPutBack();
        Files.write(replica(0).resolve("snapshot"), new byte[100]);
        migration.ofFolder();
        assertThat(replica(0).resolve("snapshot")).hasBinaryContent(expected);
        assertThat(replica(0).resolve("lost")).exists();

        unpack();
        DurableFiles.deleteTree(replica(0));
        migration.ofFolder();
        assertThat(replica(0)).doesNotExist();
        assertThat(replica(1).resolve("snapshot")).hasBinaryContent(expected);
    }

    @Test
    void dataAsInitLeftItIsNotTakenForThatOfAReplicaThatHasRun() throws IOException {
        DurableFiles.deleteTree(replica(2).resolve("log"));
        Files.delete(replica(2).resolve("cluster"));

        assertThatThrownBy(migration::ofFolder).hasMessageContainingAll("ledger-2 has never run", "--data");
    }

    /** A restore by the earlier release leaves that, until its replicas start. */
    @Test
    void aSnapshotThatNoEntryFollowsIsNotReportedAsNothing() throws IOException {
        for (int index = 0; index < 3; index++) {
            DurableFiles.deleteTree(replica(index).resolve("log"));
        }
        List<String> said = new ArrayList<>();

        new Migration(dir, false, said::add).ofFolder();

        assertThat(said).anyMatch(line -> line.startsWith("Migrated ledger-0 (as of entry 0)"));
    }

    @Test
    void nothingIsReplacedWhileAReplicaIsInUseOrAloneOrAnotherClusters() throws IOException {
        try (FolderLock _ = FolderLock.take(replica(2))) {
            assertThatThrownBy(migration::ofFolder).hasMessageContaining("in use");
        }
        Files.writeString(replica(2).resolve("cluster"), "00000000-0000-0000-0000-000000000001\n");
        assertThatThrownBy(migration::ofFolder).hasMessageContaining("another cluster");
        DurableFiles.deleteTree(replica(1));
        DurableFiles.deleteTree(replica(2));
        assertThatThrownBy(migration::ofFolder).isInstanceOf(BadInput.class).hasMessageContaining("--index");

        assertThat(dir.spec().controls())
                .allSatisfy(control ->
                        assertThat(dir.dataDir(control).toFile().list()).containsExactly("replica"));
    }

    private void unpack() throws IOException {
        DurableFiles.deleteTree(temp.resolve("c/data"));
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("cluster-0.4.0.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                DurableFiles.write(temp.resolve(entry.getName()), zip.readAllBytes());
            }
        }
        Files.writeString(
                temp.resolve("c/cluster.toml"),
                ClusterFile.write(
                        dir == null
                                ? new ClusterBuilder(ClusterBuilder.freePorts())
                                        .region("r", 2, 1, Region.UNLIMITED)
                                        .build()
                                : dir.spec()));
    }

    private List<Path> moveToOtherDisks() throws IOException {
        List<Path> disks = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            disks.add(Files.move(replica(index), temp.resolve("disk-" + index)));
            Files.createSymbolicLink(replica(index), disks.getLast());
        }
        return disks;
    }

    private byte[] migratedAndPutBack() throws IOException {
        migration.ofFolder();
        byte[] snapshot = Files.readAllBytes(snapshots().getFirst());
        unpack();
        return snapshot;
    }

    private void onEachHost() throws Exception {
        List<FutureTask<Boolean>> hosts = dir.spec().ledgers().stream()
                .map(me -> new FutureTask<>(() -> {
                    migration.ofReplica(me, dir.dataDir(me), Duration.ofMinutes(1));
                    return true;
                }))
                .toList();
        hosts.forEach(Thread::startVirtualThread);
        for (FutureTask<Boolean> host : hosts) {
            host.get();
        }
    }

    /** As if the replica had not been sent the rest. */
    private void cutLog(int index, int bytes) throws IOException {
        try (Stream<Path> files = Files.walk(replica(index))) {
            Path open = files.filter(file -> file.toString().contains("log_inprogress"))
                    .findAny()
                    .orElseThrow();
            Files.write(open, Arrays.copyOf(Files.readAllBytes(open), bytes));
        }
    }

    /** Returns its first directory, and then tells it of the ports that this test has. */
    private Listing startControl(Resources running) throws IOException {
        ControlClient control = running.add(new TestCluster(dir)).control();
        Listing first = control.listing();
        control.apply(dir.spec(), true);
        return first;
    }

    private LedgerClient startLedger(Resources running) throws IOException {
        for (Server server : dir.spec().ledgers()) {
            running.add(LedgerServer.start(dir, server.index(), dir.dataDir(server), List.of()));
        }
        return running.add(new LedgerClient(dir));
    }

    private static List<String> totals(LedgerClient ledger) throws IOException {
        List<String> rows = new ArrayList<>();
        ledger.export(row -> rows.add(csv(row)));
        return rows;
    }

    private List<String> printed(String name) throws IOException {
        return Files.readAllLines(temp.resolve(name + ".csv")).stream().skip(1).toList();
    }

    private static String csv(Balance row) {
        return row.box() + "," + row.receipts() + "," + row.bytes();
    }

    private List<Path> snapshots() {
        return Stream.of(0, 1, 2)
                .map(index -> replica(index).resolve("snapshot"))
                .toList();
    }

    private Server ledger(int index) {
        return dir.spec().ledgers().get(index);
    }

    private Path replica(int index) {
        return Replicas.dir(dir.dataDir(ledger(index)));
    }

    private Path beside(int index, String suffix) {
        return replica(index).resolveSibling("replica" + suffix);
    }
}
