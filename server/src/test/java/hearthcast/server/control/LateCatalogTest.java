package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.DirectorySync;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The catalogue of a server that was away during a restore. */
class LateCatalogTest extends RestoreFixture {
    @Test
    void aLateServerPurgesNeitherAResumedUploadNorAnEditionThatHasTakenAnIdOfItsOwn() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        Nonce nonce = new Nonce(1, 2);
        control.begin("film", "same bytes", false, new Nonce(1, 1));
        ControlBackup.save(control, backup);
        int reused = control.allocateTitles(1_000_000) + 1_000_000;
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.commit(TestCluster.title(control.allocateTitles(1), "gone"));
            control.purge("gone");
            long version = control.purge("film");
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.commit(TestCluster.title(control.begin("film", "same bytes", false, nonce), "film")
                .withNonce(nonce));
        control.allocateTitles(reused - control.allocateTitles(1) - 1);
        long version = control.commit(TestCluster.title(control.allocateTitles(1), "new"));

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.titleNamed("film")).isNotNull();
        assertThat(back.titleNamed("new").id()).isEqualTo(reused);
        assertThat(back.isPurged(reused)).isFalse();
    }

    @Test
    void aLateServerDoesNotUndoTheUnpublishingOfANameThatTheBackupHasAsGone() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        control.unpublish("film");
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        long version = control.unpublishAgain("film");

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.catalog().titles()).isEmpty();
    }

    @Test
    void norOfOneThatHasBeenPublishedAgainSince() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.unpublish("film");
        Nonce nonce = new Nonce(1, 2);
        long version = control.commit(TestCluster.title(control.begin("film", "", false, nonce), "film")
                .withNonce(nonce));

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.catalog().titles()).extracting(Title::id).hasSize(1).doesNotContain(0, 1);
    }

    @Test
    void aPurgeCoversAnEditionThatOnlyALateServerKnew() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        long version = control.purge("film");

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.listing().version() >= version);
        assertThat(back.isPurged(1)).isTrue();
    }

    @Test
    void aLateServerBringsItsCatalogueBackExceptForWhatWasChangedMeanwhile() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        List<String> names = List.of("gone", "back", "dropped", "ranked");
        control.load(names.stream()
                .map(name -> TestCluster.title(names.indexOf(name), name))
                .toList());
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.unpublish("gone");
            control.unpublish("back");
            control.load(List.of(TestCluster.title(4, "dropped"), TestCluster.title(5, "new")));
            long version = control.popularity(Map.of("ranked", 0.25));
            eventually("it has that", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.commit(TestCluster.title(1, "back"));
        control.unpublish("dropped");
        long version = control.popularity(Map.of("ranked", 0.75));

        DirectorySync late = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> late.listing().version() > version);
        assertThat(control.listing().titles())
                .extracting(Title::name)
                .containsExactlyInAnyOrder("back", "ranked", "new");
        assertThat(control.listing().titleNamed("ranked").popularity()).isEqualTo(0.75);
    }
}
