package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.publisher.channel.LiveStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A live player with a long buffer, while relays lack the upper rung. */
class HeldPlaylistTest {
    private static final int SEGMENTS = 6;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @ParameterizedTest
    @CsvSource({"Mozilla/5.0, true", "ExoPlayer, false"})
    void onlyABrowserSeesANewSegmentAtOnce(String agent, boolean seesIt) throws Exception {
        Path master = Files.writeString(folder.resolve("master.m3u8"), """
                #EXTM3U
                #EXT-X-STREAM-INF:BANDWIDTH=9000000
                high.m3u8
                #EXT-X-STREAM-INF:BANDWIDTH=900000
                low.m3u8
                """);
        encode(SEGMENTS);
        LiveStream stream = new LiveStream(master, 600_000, _ -> {});
        stream.start(cluster, "tv", 1_000_000);
        stream.poll(cluster, 1_000_000);
        cluster.rungsDown = 1;
        for (int n = 0; n < SEGMENTS; n++) {
            assertThat(cluster.get("tv/low" + n + ".ts").statusCode()).isEqualTo(200);
        }
        reload(agent);

        encode(SEGMENTS + 1);
        stream.poll(cluster, 1_010_000);

        assertThat(reload(agent).contains("low" + SEGMENTS + ".ts")).isEqualTo(seesIt);
    }

    private String reload(String agent) throws Exception {
        return new String(cluster.get("tv/low.m3u8", "User-Agent", agent).body(), UTF_8);
    }

    private void encode(int segments) throws Exception {
        for (String rung : new String[] {"high", "low"}) {
            StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:10\n");
            for (int n = 0; n < segments; n++) {
                Files.write(folder.resolve(rung + n + ".ts"), new byte[1_000]);
                playlist.append("#EXTINF:10,\n").append(rung).append(n).append(".ts\n");
            }
            Files.writeString(folder.resolve(rung + ".m3u8"), playlist);
        }
    }
}
