package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import hearthcast.client.cluster.ClusterSpec;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.transport.media.TestSegments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
    void norDoesAPublisherCountAFileThatIsCutBehindItsHead(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                OriginClient publisher = OriginClient.open(cluster.dir)) {
            cluster.stop(1);
            long key = publish(cluster, "film");
            Files.write(
                    cluster.file(0, key),
                    Arrays.copyOf(Files.readAllBytes(cluster.file(0, key)), TwoOrigins.SEGMENT_BYTES / 2));

            assertThat(publisher.hashes(List.of(key), Nonce.NONE, _ -> {}).anyHolds(key))
                    .isFalse();
        }
    }

    @Test
    void aTitleThatIsPublishedDuringTheCheckIsCheckedToo(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            ClusterSpec was = cluster.dir.spec();

            cluster.stop(0);
            OnlyCopies check =
                    new OnlyCopies(List.of(cluster.origin(1)), cluster.control.listing(), cluster.admin, _ -> {});

            assertThatThrownBy(() -> cluster.control.retire(withoutSecond(was), false, listing -> {
                        check.requireCopies(listing);
                        assertDoesNotThrow(() -> publish(cluster, "film"));
                    }))
                    .hasMessageContaining("has all of 'film'");

            assertThat(cluster.control.listing().settings().spec()).isEqualTo(was);
        }
    }

    @Test
    void aCapThatIsAppliedWhileCopiesAreCheckedStays(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            ClusterSpec was = cluster.dir.spec();
            ClusterSpec lower = new ClusterSpec(
                    was.capBytesPerS() / 2, was.regions(), was.origins(), was.ledgers(), was.controls());

            assertThatThrownBy(() -> cluster.control.retire(
                            withoutSecond(was),
                            false,
                            _ -> assertDoesNotThrow(() -> cluster.control.apply(lower, false))))
                    .hasMessageContaining("run this again");

            assertThat(cluster.control.listing().settings().spec()).isEqualTo(lower);
        }
    }

    @Test
    void aTitleWhoseHolderIsRetiredJustBeforeItIsListedIsSentAgain(@TempDir Path folder) throws Exception {
        Files.write(folder.resolve("0.ts"), TestSegments.bytes(1_000, 1));
        Path playlist = Files.writeString(
                folder.resolve("index.m3u8"), "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n");
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            cluster.stop(0);
            EditionUpload.Listener retiring = new EditionUpload.Listener() {
                @Override
                public void onProgress(long sentBytes, long totalBytes) {}

                @Override
                public void onLeftOut(String title, String origin, String why) {
                    assertDoesNotThrow(() -> {
                        cluster.control.retire(withoutSecond(cluster.dir.spec()), true, _ -> {});
                        cluster.stop(1);
                        cluster.start(0);
                    });
                }
            };
            try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
                Title film =
                        new EditionUpload(destination, retiring, false, true).publish(new Edition(playlist), "film");

                assertThat(cluster.file(0, SegmentKey.of(film.id(), 0, 0))).exists();
            }
        }
    }

    private static ClusterSpec withoutSecond(ClusterSpec two) {
        return new ClusterSpec(
                two.capBytesPerS(), two.regions(), two.origins().subList(0, 1), two.ledgers(), two.controls());
    }

    private static long publish(TwoOrigins cluster, String name) throws IOException {
        try (OriginClient publisher = OriginClient.open(cluster.dir)) {
            int id = cluster.control.begin(name, "", false);
            long key = SegmentKey.of(id, 0, 0);
            // An origin reads the last of this track unasked, as the title's index.
            publisher.put(List.of(cluster.sign(key), cluster.sign(key + 1)));
            Track track = new Track(600, TwoOrigins.SEGMENT_BYTES, 4_000, 2, Track.NONE);
            cluster.control.commit(new Title(id, name, List.of(track), false, 0, 0));
            return key;
        }
    }

    private static void checkSecond(TwoOrigins cluster) throws Exception {
        OnlyCopies.requireNoneAt(List.of(cluster.origin(1)), cluster.control.listing(), cluster.admin);
    }
}
