package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One restore after another. */
class SecondRestoreTest extends RestoreFixture {
    @Test
    void aSecondRestoreKeepsWhatAServerThatMissedTheFirstKnows() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        backup = temp.resolve("second");
        ControlBackup.save(control, backup);
        cluster.stopControl();
        DirectorySync back = begin(origin, cluster.dir().dataDir(origin));

        restoreAmongEmptyServersBut(List.of(origin));

        long version = control.listing().version();
        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.listing().titles()).extracting(Title::name).contains("film");
    }

    @Test
    void aServerThatMissedTwoRestoresUndoesNothingThatWasDoneAfterTheSecondBackup() throws Exception {
        assertLateServerUndoesNothingAfterRestoring(temp.resolve("second"));
    }

    @Test
    void norIfTheFirstBackupIsRestoredAgain() throws Exception {
        assertLateServerUndoesNothingAfterRestoring(backup);
    }

    private void assertLateServerUndoesNothingAfterRestoring(Path restored) throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        long home = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("home"))
                .id();
        control.revoke(home);
        control.load(
                List.of(TestCluster.title(0, "pilot"), TestCluster.title(1, "purged"), TestCluster.title(2, "gone")));
        control.fallbacks(Map.of("pilot", OLD_CDN));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.load(List.of(
                    TestCluster.title(3, "purged"), TestCluster.title(4, "gone"), TestCluster.title(5, "late")));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        ControlBackup.save(control, temp.resolve("second"));
        DirectorySync other = running.add(
                        cluster.follow(cluster.dir().spec().ledgers().getFirst()))
                .sync();
        control.purge("purged");
        control.unpublish("gone");
        control.fallbacks(Map.of("pilot", ""));
        long last = control.reinstate(home);
        eventually("another has all", () -> other.settledVersion() >= last);
        cluster.restoreControl(restored);
        long resumed = control.resume(STATED_CAP);

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= resumed);
        Listing listing = control.listing();
        assertThat(listing.titles()).extracting(Title::name).containsExactlyInAnyOrder("pilot", "late");
        assertThat(listing.isPurged(3)).isTrue();
        assertThat(listing.pageOf(0).fallbacks()).isEmpty();
        assertThat(listing.settings().keys().revoked()).isEmpty();
    }
}
