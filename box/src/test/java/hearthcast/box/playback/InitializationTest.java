package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.hls.Initialization;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each track, saved as the library's example saves one, decodes to its own picture. */
class InitializationTest {
    private static final String HLS = "-f hls -hls_time 1 -hls_playlist_type vod -master_pl_name a.m3u8 ";

    @TempDir
    Path folder;

    @TempDir
    Path scratch;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.m3u8 |                                         | ''
            a.m3u8 | #EXT-X-MAP:URI="a.mp4",BYTERANGE="2@1"  | 12
            a.mpd  |                                         | ''
            a.mpd  | <Initialization range="1-2"/>           | 12
            """)
    void whatAManifestLeavesOutOfItsFileIsNoInitialization(String name, String map, String expected) throws Exception {
        Files.writeString(folder.resolve("a.mp4"), "0123456789");
        String text =
                name.endsWith("m3u8") ? "#EXTM3U\n%s\n#EXTINF:4,\n#EXT-X-BYTERANGE:4@6\na.mp4\n#EXT-X-ENDLIST\n" : """
                <MPD mediaPresentationDuration="PT4S"><Period><AdaptationSet><Representation id="v" bandwidth="8">
                <BaseURL>a.mp4</BaseURL><SegmentList duration="4">%s<SegmentURL mediaRange="6-9"/></SegmentList>
                </Representation></AdaptationSet></Period></MPD>""";
        Files.writeString(folder.resolve(name), text.formatted(map == null ? "" : map));
        try (MemoryCluster cluster = new MemoryCluster()) {
            Title title = cluster.publish(folder.resolve(name), "clip");

            assertThat(Initialization.of(title, TrackLayout.FIRST_MEDIA_TRACK, cluster.stored::get))
                    .asString()
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-hls_segment_type mpegts",
                "-hls_segment_type fmp4",
                "-hls_segment_type fmp4 -hls_flags single_file",
                "-use_timeline 0",
                "-init_seg_name i$RepresentationID$.mp4 -media_seg_name $Bandwidth$-$Time$.m4s",
                "-use_template 0",
                "-single_file 1"
            })
    void aSavedTrackPlays(String options) throws Exception {
        String ladder = Ffmpeg.source(3) + Ffmpeg.CODECS + "-map 0 -map 0 -s:v:1 80x44 -b:v:0 200k -b:v:1 60k ";
        boolean isHls = options.startsWith("-hls");
        if (isHls) {
            Ffmpeg.run(folder, ladder + HLS + options + " -var_stream_map", "v:0 v:1", "v%v/index.m3u8");
        } else {
            Ffmpeg.run(folder, ladder + "-f dash -seg_duration 1 " + options + " a.mpd");
        }
        List<String> frameBytes = new ArrayList<>();
        try (MemoryCluster cluster = new MemoryCluster()) {
            Title title = cluster.publish(folder.resolve(isHls ? "a.m3u8" : "a.mpd"), "show");
            for (int track = TrackLayout.FIRST_MEDIA_TRACK;
                    track < title.tracks().size();
                    track++) {
                try (OutputStream out = Files.newOutputStream(scratch.resolve("saved"))) {
                    out.write(Initialization.of(title, track, cluster.stored::get));
                    for (int sequence = 0; sequence < title.tracks().get(track).segments(); sequence++) {
                        out.write(cluster.stored.get(SegmentKey.of(title.id(), track, sequence)));
                    }
                }
                assertThat(Initialization.stretches(title, track, cluster.stored::get))
                        .singleElement()
                        .extracting(Initialization.Stretch::initialization)
                        .isEqualTo(Initialization.of(title, track, cluster.stored::get));
                Ffmpeg.run(scratch, "-xerror -i saved -f framecrc frames.txt");
                List<String> frames = Files.readAllLines(scratch.resolve("frames.txt"));
                assertThat(frames).filteredOn(line -> !line.startsWith("#")).hasSize(30);
                frameBytes.add(frames.getLast().split(", *", -1)[4]);
            }
        }
        assertThat(frameBytes).containsExactlyInAnyOrder("21600", "5280");
    }
}
