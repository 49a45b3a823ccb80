package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.CatalogPage;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.raft.Replica;
import hearthcast.server.directory.DirectorySync;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The catalogue that running servers have outlives a restore. */
class RestoreCatalogTest extends RestoreFixture {
    @Test
    void aPageThatIsLargerThanACommandHoldsUpNoRestore() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        ControlBackup.save(control, backup);
        List<Track> tracks = Collections.nCopies(220, new Track(4_000, 2_000_000, 4_000, 900, Track.NONE, 2_500_000));
        inForce(control.load(IntStream.range(0, CatalogPage.IDS)
                .mapToObj(id -> new Title(id, "t" + id, tracks, false, 0, 0))
                .toList()));
        assertThat(Json.MAPPER.writeValueAsBytes(server.listing().pageOf(0)).length)
                .isGreaterThan(Replica.MAX_COMMAND_BYTES);

        cluster.restoreControl(backup);

        assertThat(control.listing().pageOf(0).titles()).hasSize(CatalogPage.IDS);
    }

    @Test
    void aNameKeepsItsLaterEditionWhateverBecameOfTheBackups() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        Title channel = TestCluster.title(2, "channel");
        control.load(List.of(
                TestCluster.title(0, "purged"),
                TestCluster.title(1, "kept"),
                new Title(2, "channel", channel.tracks(), true, 0, 0)));
        ControlBackup.save(control, backup);
        for (String name : List.of("purged", "kept", "channel")) {
            control.commit(TestCluster.title(control.allocateTitles(1), name));
        }
        control.change(new Command.Expire(List.of(0)));
        inForce(control.listing().version());

        cluster.restoreControl(backup);
        inForce(control.listing().version());
        assertThat(Stream.of("purged", "kept", "channel")
                        .map(name -> server.titleNamed(name).id()))
                .containsExactly(3, 4, 5);
    }

    @Test
    void fallbacksAndLiveLaddersSinceTheBackupStayInForce() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        List<Track> ladder = TestCluster.title(0, "").tracks();
        control.load(List.of(
                TestCluster.title(0, "moved"),
                TestCluster.title(1, "off"),
                new Title(2, "channel", List.of(ladder.getLast()), true, 0, 0)));
        control.fallbacks(Map.of("moved", OLD_CDN, "off", OLD_CDN));
        ControlBackup.save(control, backup);
        control.commit(new Title(2, "channel", ladder, true, 0, 0));
        inForce(control.fallbacks(Map.of("moved", NEW_CDN, "off", "")));

        cluster.restoreControl(backup);

        inForce(control.listing().version());
        assertThat(server.listing().pageOf(0).fallbacks()).isEqualTo(Map.of(0, NEW_CDN));
        assertThat(server.titleNamed("channel").tracks()).isEqualTo(ladder);
    }

    @Test
    void playersFinishEditionsThatARestoreUnlists() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        List<Track> ladder = TestCluster.title(0, "").tracks();
        control.load(List.of(TestCluster.title(0, "film"), new Title(1, "event", ladder, true, 0, 0)));
        ControlBackup.save(control, backup);
        control.commit(TestCluster.title(control.allocateTitles(1), "film"));
        control.commit(new Title(control.allocateTitles(1), "event", ladder, true, 0, 0));
        inForce(control.commit(new Title(control.allocateTitles(1), "event", ladder, true, 0, 0)));

        cluster.restoreControl(backup);

        inForce(control.listing().version());
        assertThat(server.listing().titles()).extracting(Title::id).containsExactly(2, 4);
        assertThat(server.catalog().titles()).extracting(Title::id).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void editionsThatWereUnpublishedStaySoThoughTheirNameIsListedAgain() throws Exception {
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        control.load(List.of(TestCluster.title(0, "film")));
        control.commit(TestCluster.title(control.allocateTitles(1), "film"));
        ControlBackup.save(control, backup);
        control.unpublish("film");
        inForce(control.commit(TestCluster.title(control.allocateTitles(1), "film")));

        cluster.restoreControl(backup);

        inForce(control.listing().version());
        assertThat(server.catalog().titles()).extracting(Title::id).containsExactly(2);
    }
}
