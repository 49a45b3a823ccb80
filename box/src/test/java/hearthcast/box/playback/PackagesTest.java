package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What ffmpeg packages, ffmpeg decodes to the same frames through the gateway. */
class PackagesTest {
    private static final String ONE = Ffmpeg.source(4) + Ffmpeg.CODECS + "-f hls -hls_time 1 -hls_playlist_type vod ";

    @TempDir
    Path folder;

    @TempDir
    Path scratch;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @Test
    void ladderWithSeparateAudioInFmp4() throws Exception {
        Ffmpeg.run(
                folder,
                ONE
                        + "-map 0 -map 0 -map 1 -b:v:0 200k -b:v:1 60k -hls_segment_type fmp4 -master_pl_name master.m3u8 -var_stream_map",
                "v:0,agroup:a v:1,agroup:a a:0,agroup:a",
                "v%v/index.m3u8");
        Title title = playsTheSame("master.m3u8");

        // Tracks: index, assets, audio, then the two rungs. Audio stands in for no picture.
        assertThat(title.tracks()).extracting(Track::lower).containsExactly(-1, -1, -1, 4, -1);
        assertThat(title.tracks().get(TrackLayout.ASSET_TRACK).segments()).isEqualTo(3);
        assertThat(cluster.text("show/master.m3u8").strip())
                .isEqualTo(Files.readString(folder.resolve("master.m3u8")).strip());
    }

    @Test
    void byteRangesOfOneFile() throws Exception {
        Ffmpeg.run(folder, ONE + "-hls_segment_type fmp4 -hls_flags single_file index.m3u8");
        Title title = playsTheSame("index.m3u8");

        assertThat(title.tracks().get(TrackLayout.FIRST_MEDIA_TRACK).segments()).isEqualTo(4);
        assertThat(cluster.get("show/index.m4s").body()).isEqualTo(Files.readAllBytes(folder.resolve("index.m4s")));
    }

    @Test
    void encryptedSegmentsPlayAndTheKeyIsOnNoTrackThatBoxesHold() throws Exception {
        Files.writeString(folder.resolve("secret.key"), "0123456789abcdef");
        Files.writeString(scratch.resolve("info"), "secret.key\n" + folder.resolve("secret.key") + "\n");
        Ffmpeg.run(folder, ONE + "-hls_key_info_file", scratch.resolve("info").toString(), "index.m3u8");
        Title title = playsTheSame("index.m3u8");

        assertThat(title.tracks()).hasSizeLessThan(TrackLayout.KEY_TRACK);
        assertThat(cluster.stored.entrySet())
                .filteredOn(segment ->
                        new String(segment.getValue(), StandardCharsets.ISO_8859_1).contains("0123456789abcdef"))
                .extracting(segment -> SegmentKey.track(segment.getKey()))
                .containsExactly(TrackLayout.KEY_TRACK);
        assertThat(cluster.get("show/secret.key").headers().firstValue("Cache-Control"))
                .hasValue("no-store");
    }

    @Test
    void fileNamesThatAreNoUris() throws Exception {
        Ffmpeg.run(folder, ONE + "-hls_segment_filename plain%d.ts index.m3u8");
        List<String> expected =
                Ffmpeg.frames(scratch, folder.resolve("index.m3u8").toString());
        String playlist = Files.readString(folder.resolve("index.m3u8"));
        List<String> names = List.of("a b+c.ts", "take #2?.ts", "100%25 & 12:00.ts", "at:12.ts");
        for (int i = 0; i < names.size(); i++) {
            Files.move(folder.resolve("plain" + i + ".ts"), folder.resolve(names.get(i)));
            playlist = playlist.replace("plain" + i + ".ts", names.get(i));
        }
        Files.writeString(folder.resolve("index.m3u8"), playlist);
        cluster.publish(folder.resolve("index.m3u8"), "show");

        assertThat(Ffmpeg.frames(scratch, cluster.url("show/index.m3u8?token=a%20b")))
                .isEqualTo(expected);
    }

    private Title playsTheSame(String playlist) throws Exception {
        Title title = cluster.publish(folder.resolve(playlist), "show");
        assertThat(Ffmpeg.frames(scratch, cluster.url("show/" + playlist)))
                .hasSizeGreaterThan(100)
                .isEqualTo(Ffmpeg.frames(scratch, folder.resolve(playlist).toString()));
        return title;
    }
}
