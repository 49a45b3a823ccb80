package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.upload.OriginClient;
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

    private static void checkSecond(TwoOrigins cluster) throws Exception {
        OnlyCopies.requireNoneAt(List.of(cluster.origin(1)), cluster.control.listing(), cluster.admin);
    }
}
