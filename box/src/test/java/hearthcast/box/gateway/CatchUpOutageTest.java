package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.box.playback.MemoryCluster;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.channel.LiveStream;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scheduler tells of a newer live index that nobody can send. Boxes hold all that the home's own index lists. */
class CatchUpOutageTest {
    private static final int LISTED = 40;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private long nowNs;
    private String address = "tv";
    private final OpenTitles titles = new OpenTitles(cluster, new Memory(1 << 20), 1 << 26, () -> nowNs);
    private Title title;
    private Path playlist;
    private LiveStream stream;

    @BeforeEach
    void missAnIndex(@TempDir Path dir) throws Exception {
        playlist = dir.resolve("live.m3u8");
        encode(playlist, 5);
        stream = new LiveStream(playlist, 0, _ -> {});
        title = stream.start(cluster, "live", 0);
        encode(playlist, LISTED);
        stream.poll(cluster, 3_000);
        find("live.m3u8");

        Set<Long> held = Set.copyOf(cluster.stored.keySet());
        cluster.refuses = key -> !held.contains(key);
        encode(playlist, LISTED + 1);
        stream.poll(cluster, 6_000);
    }

    @Test
    void listedSegmentsPlayThoughThePlaylistIsTooOldToServe() throws Exception {
        pass(16);
        assertRefused("live.m3u8");
        play(3);
        pass(60);
        play(4);
        assertRefused(LISTED + ".ts");
    }

    @Test
    void aRewoundPlayerKeepsItsPlaylistUntilItHasPlayedItOut() throws Exception {
        for (int number = 3; number < LISTED - 1; number++) {
            assertThat(find("live.m3u8")).isInstanceOf(Found.Text.class);
            play(number);
        }
        play(LISTED - 1);
        assertRefused("live.m3u8");
    }

    @Test
    void aRewoundPlayerKeepsItsPlaylistThroughAPauseThoughAnotherAtTheEdgeIsTold() throws Exception {
        play(3);
        address = "phone";
        play(LISTED - 1);
        for (int reload = 0; reload < 60; reload++) {
            address = "tv";
            assertThat(find("live.m3u8")).isInstanceOf(Found.Text.class);
            pass(2);
        }
        address = "phone";
        assertRefused("live.m3u8");
    }

    @Test
    void aPlayerAtTheEdgeIsToldOfTheOutage() throws Exception {
        for (int turn = 0; turn < 8; turn++) {
            play(LISTED - 3 + turn % 3);
        }
        assertRefused("live.m3u8");
    }

    @Test
    void aRewoundPlayerThatGetsNoSegmentsIsToldToo() throws Exception {
        play(3);
        pass(14);
        find("4.ts");
        assertRefused("live.m3u8");
    }

    @Test
    void aRewoundPlayerPlaysOnWithNoWordOfTheChannelAtAll() throws Exception {
        loseAllIndexes();
        for (int number = 3; number < 20; number++) {
            assertThat(find("live.m3u8")).isInstanceOf(Found.Text.class);
            play(number);
        }
        pass(60);
        play(LISTED - 1);
        assertRefused("live.m3u8");
        assertRefused(LISTED + ".ts");
    }

    @Test
    void anIndexThatTheCapRefusesKeepsPlayersOffTheFallbackAtOnce() throws Exception {
        assertThat(titles.isOverloaded()).isFalse();
        pass(2);

        assertThat(find("live.m3u8")).isInstanceOf(Found.Text.class);
        assertThat(titles.isOverloaded()).isTrue();
    }

    @Test
    void aRecordingNeedsNoNewerIndex() throws Exception {
        Files.writeString(playlist, Files.readString(playlist) + "#EXT-X-ENDLIST\n");
        for (long atMs = 9_000; stream.poll(cluster, atMs); ) {
            atMs += 3_000;
        }
        cluster.refuses = _ -> false;
        pass(1);
        find("live.m3u8");
        loseAllIndexes();
        pass(60);

        play(LISTED);
        assertThat(find("live.m3u8")).isInstanceOf(Found.Text.class);
    }

    private void loseAllIndexes() {
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) != TrackLayout.FIRST_MEDIA_TRACK);
    }

    private void play(int number) throws Exception {
        Found.File file = (Found.File) find(number + ".ts");
        Playback.Verified got = file.playback()
                .fetch(file.pieces().getFirst(), Player.OTHER, new Patience(), new Memory(1).tryTake("", 1));
        assertThat(got.fetched().content()).isEqualTo(content(number));
        pass(2);
    }

    private void pass(int seconds) {
        nowNs += Duration.ofSeconds(seconds).toNanos();
    }

    private void assertRefused(String path) {
        assertThatThrownBy(() -> find(path)).isInstanceOf(Unavailable.class);
    }

    private Found find(String path) throws Unavailable, InterruptedException {
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/live/" + path);
        return titles.find(title, Request.of(head, address, 0, System.nanoTime()));
    }

    private static void encode(Path playlist, int count) throws IOException {
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        for (int number = 0; number < count; number++) {
            Path file = playlist.resolveSibling(number + ".ts");
            if (!Files.exists(file)) {
                Files.write(file, content(number));
            }
            text.append("#EXTINF:2,\n" + number + ".ts\n");
        }
        Files.writeString(playlist, text);
    }

    private static byte[] content(int number) {
        byte[] content = new byte[2_000];
        new Random(number).nextBytes(content);
        return content;
    }
}
