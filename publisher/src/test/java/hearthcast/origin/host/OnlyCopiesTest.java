package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.upload.OriginClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OnlyCopiesTest {
    @Test
    void anOriginMayBeRetiredOnlyOnceAnotherHasAllThatItMayHold(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                OriginClient publisher = OriginClient.open(cluster.dir)) {
            cluster.stop(0);
            int film = cluster.control.begin("film", "", false);
            long key = SegmentKey.of(film, 0, 0);
            publisher.put(List.of(cluster.sign(key)));
            Track track = new Track(600, TwoOrigins.SEGMENT_BYTES, 4_000, 1, Track.NONE);
            cluster.control.commit(new Title(film, "film", List.of(track), false, 0, 0));
            assertThatThrownBy(() -> checkSecond(cluster)).hasMessageContaining("has all of 'film'");

            cluster.stop(1);
            cluster.start(0);
            assertThatThrownBy(() -> checkSecond(cluster)).hasMessageContaining("has all of 'film'");

            cluster.start(1);
            eventually("the first has a copy", () -> Files.exists(cluster.file(0, key)));
            checkSecond(cluster);
            cluster.stop(1);
            checkSecond(cluster);
        }
    }

    @Test
    void aFileThatIsCutShortIsNoCopy(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            long key = publish(cluster, "film");
            eventually("the first has a copy", () -> Files.exists(cluster.file(0, key)));
            cluster.stop(1);
            Files.write(cluster.file(0, key), new byte[0]);

            assertThatThrownBy(() -> checkSecond(cluster)).hasMessageContaining("has all of 'film'");
        }
    }

    @Test
    void aTitleThatIsPublishedDuringTheCheckIsCheckedToo(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            ClusterSpec was = cluster.dir.spec();
            ClusterSpec fewer = new ClusterSpec(
                    was.capBytesPerS(), was.regions(), List.of(cluster.origin(0)), was.ledgers(), was.controls());
            cluster.stop(0);
            OnlyCopies check =
                    new OnlyCopies(List.of(cluster.origin(1)), cluster.control.listing(), cluster.admin, _ -> {});

            assertThatThrownBy(() -> cluster.control.retire(fewer, false, listing -> {
                        check.requireCopies(listing);
                        assertDoesNotThrow(() -> publish(cluster, "film"));
                    }))
                    .hasMessageContaining("has all of 'film'");

            assertThat(cluster.control.listing().settings().spec()).isEqualTo(was);
        }
    }

    private static long publish(TwoOrigins cluster, String name) throws IOException {
        try (OriginClient publisher = OriginClient.open(cluster.dir)) {
            int id = cluster.control.begin(name, "", false);
            long key = SegmentKey.of(id, 0, 0);
            publisher.put(List.of(cluster.sign(key)));
            Track track = new Track(600, TwoOrigins.SEGMENT_BYTES, 4_000, 1, Track.NONE);
            cluster.control.commit(new Title(id, name, List.of(track), false, 0, 0));
            return key;
        }
    }

    private static void checkSecond(TwoOrigins cluster) throws Exception {
        OnlyCopies.requireNoneAt(List.of(cluster.origin(1)), cluster.control.listing(), cluster.admin);
    }
}
