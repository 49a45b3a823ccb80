package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.ondemand.Edition;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlaylistsTest {
    private static final String RICH = """
            #EXTM3U
            #EXT-X-VERSION:8
            #EXT-X-TARGETDURATION:4
            # a comment, with "quotes" and Français
            #EXT-X-MEDIA-SEQUENCE:7
            #EXT-X-MAP:URI="b.ts",BYTERANGE="2@0"
            #EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://asset,1",KEYFORMAT="com.apple.streamingkeydelivery"
            #EXTINF:4.000,A title, with a comma
            a.ts?session=1&x=y

            #EXT-X-DATERANGE:ID="ad",START-DATE="2026-01-01T00:00:00Z",SCTE35-OUT=0xFC30
            #EXT-X-CUE-OUT:4
            #EXT-X-DISCONTINUITY
            #VENDOR-TAG:URI="not-ours.bin"
            #EXT-X-KEY:METHOD=NONE
            #EXTINF:4
            #EXT-X-BYTERANGE:3@2
            b.ts
            #EXT-X-CUE-IN
            #EXT-X-GAP
            #EXTINF:4,
            missing.ts
            #EXTINF:4,
            a.ts
            #EXT-X-ENDLIST
            """;

    @TempDir
    Path outside;

    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @BeforeEach
    void writeSegments() throws IOException {
        folder = Files.createDirectory(outside.resolve("package"));
        write("a.ts", "aaaa");
        write("b.ts", "bbbbbbbb");
        Files.writeString(outside.resolve("secret.ts"), "secret");
        Files.createSymbolicLink(folder.resolve("link.ts"), outside.resolve("secret.ts"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void linesReachThePlayerAsWrittenWhateverEndsThem(String ending) throws Exception {
        cluster.publish(write("index.m3u8", "\uFEFF" + (RICH + "\n\n").replace("\n", ending)), "show");

        assertThat(cluster.text("show/index.m3u8")).isEqualTo(RICH);
        assertThat(cluster.text("show/a.ts?session=1&x=y")).isEqualTo("aaaa");
        assertThat(cluster.text("show/b.ts")).isEqualTo("bbbbbbbb");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', commentCharacter = '!', textBlock = """
            #EXTINF:4,;none.ts                                  | line 3 (URI of EXTINF): no such file: none.ts
            #EXTINF:4,;../secret.ts                             | line 3 (URI of EXTINF): ../secret.ts leads outside
            #EXTINF:4,;%2e%2e/secret.ts                         | line 3 (URI of EXTINF): %2e%2e/secret.ts leads outside
            #EXTINF:4,;/a.ts                                    | line 3 (URI of EXTINF): /a.ts leads outside
            #EXTINF:4,;link.ts                                  | line 3 (URI of EXTINF): link.ts links to a file outside
            #EXTINF:4,;https://cdn.invalid/a.ts                 | line 3 (URI of EXTINF): https://cdn.invalid/a.ts is not a local file
            #EXTINF:4,;{$where}.ts                              | line 3 (URI of EXTINF): no EXT-X-DEFINE defines {$where}
            a.ts                                                | line 2: no EXTINF
            #EXTINF:soon,;a.ts                                  | line 2 (EXTINF): the duration
            #EXTINF:4,;#EXT-X-BYTERANGE:2@;a.ts                 | line 3 (EXT-X-BYTERANGE): the range is not
            #EXTINF:4,;#EXT-X-BYTERANGE:4@1;a.ts                | line 3 (EXT-X-BYTERANGE): the range ends at byte 5, but a.ts has 4
            #EXT-X-MAP:URI="a.ts                                | line 2 (EXT-X-MAP): URI is missing
            #EXT-X-STREAM-INF:BANDWIDTH=1;index.m3u8            | line 3 (URI of EXT-X-STREAM-INF): index.m3u8 lists playlists
            #EXT-X-KEY:METHOD=AES-128,URI="a.ts";#EXTINF:4,;a.ts | line 4 (URI of EXTINF): a.ts is also a key
            #EXT-X-SKIP:SKIPPED-SEGMENTS=3;#EXTINF:4,;a.ts      | line 2 (EXT-X-SKIP): this is a delta update
            #EXT-X-STREAM-INF:BANDWIDTH=1;none.m3u8             | line 3 (URI of EXT-X-STREAM-INF): no such file: none.m3u8
            #EXT-X-ENDLIST                                      | lists no segments
            """)
    void whatCannotBePublishedIsNamedByLineAndTag(String lines, String message) throws Exception {
        Path playlist = write("index.m3u8", "#EXTM3U\n" + lines.replace(';', '\n'));

        assertThatThrownBy(() -> cluster.publish(playlist, "show"))
                .isInstanceOf(BadInput.class)
                .hasMessageStartingWith("index.m3u8 " + message);
        assertThat(cluster.stored).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#EXT-X-TARGETDURATION:4.000;#EXTINF:4,;a.ts",
                "#EXT-X-TARGETDURATION: 4 ;#EXT-X-MEDIA-SEQUENCE:12.0;#EXTINF: 4.0e0 tvg-id=\"x\",;a.ts",
                "#EXT-X-TARGETDURATION:4;#EXTINF:4,000,;a.ts;#EXTINF:4,",
                "#EXT-X-TARGETDURATION:4;#EXTINF:9,;#EXTINF:4,;#EXT-X-BYTERANGE: 4 @ 0;a.ts"
            })
    void numbersAndStrayTagsAreReadAsPlayersReadThem(String lines) throws Exception {
        String text = "#EXTM3U x-tvg-url=\"\"\n" + lines.replace(';', '\n') + "\n";
        var title = cluster.publish(write("index.m3u8", text), "show");

        assertThat(cluster.text("show/index.m3u8")).isEqualTo(text);
        assertThat(cluster.text("show/a.ts")).isEqualTo("aaaa");
        assertThat(title.tracks().getLast().segmentMs()).isEqualTo(4000);
    }

    @Test
    void aLadderIsPublishedWithoutWhatPlayingDoesNotNeed() throws Exception {
        write("subs.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-ENDLIST\n");
        write("v/one.m3u8", "#EXTM3U\n#EXTINF:4,\n../a.ts\n#EXT-X-ENDLIST\n");
        write("v/two.m3u8", "#EXTM3U\n#EXTINF:4,\n../b.ts\n#EXT-X-ENDLIST\n");
        String kept = """
                #EXTM3U
                #EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="none yet",URI="subs.m3u8"
                #EXT-X-STREAM-INF:BANDWIDTH=512000.5,SUBTITLES="s"
                v/one.m3u8
                #EXT-X-STREAM-INF:PROGRAM-ID=1
                v/two.m3u8
                """;
        Path master = write(
                "master.m3u8",
                kept.replace("v/two", "v\\two") + "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI=\"frames.m3u8\"\n");
        var title = cluster.publish(master, "show");

        assertThat(cluster.text("show/master.m3u8")).isEqualTo(kept);
        assertThat(cluster.text("show/subs.m3u8")).endsWith("#EXT-X-ENDLIST\n");
        assertThat(title.tracks()).extracting(Track::segments).containsExactly(1, 0, 0, 1, 1);
        assertThat(new Edition(master).notices()).singleElement().asString().contains("frames.m3u8");
    }

    @Test
    void aLowLatencyPlaylistIsPublishedAsItsWholeSegments() throws Exception {
        cluster.publish(write("index.m3u8", """
                #EXTM3U
                #EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=3
                #EXT-X-PART-INF:PART-TARGET=1
                #EXT-X-PART:DURATION=1,URI="a.0.ts"
                #EXTINF:4,
                a.ts
                #EXT-X-PRELOAD-HINT:TYPE=PART,URI="b.0.ts"
                #EXT-X-RENDITION-REPORT:URI="../low/index.m3u8",LAST-MSN=0
                """), "show");

        assertThat(cluster.text("show/index.m3u8")).isEqualTo("#EXTM3U\n#EXTINF:4,\na.ts\n");
    }

    @Test
    void otherEncodingsAreNamedWhereTheyMatter() throws Exception {
        Path playlist = folder.resolve("index.m3u8");
        Files.writeString(playlist, RICH, ISO_8859_1);
        cluster.publish(playlist, "show");
        assertThat(cluster.text("show/index.m3u8")).isEqualTo(RICH.replace('ç', '\uFFFD'));
        Files.writeString(playlist, "#EXTM3U\n#EXTINF:4,\nspår.ts\n", ISO_8859_1);
        assertThatThrownBy(() -> new Edition(playlist)).hasMessageContainingAll("line 3", "not UTF-8");
        Files.writeString(playlist, RICH, UTF_16);
        assertThatThrownBy(() -> new Edition(playlist)).hasMessageContaining("line 1: not UTF-8");
    }

    @Test
    void anUploadThatIsRefusedLeavesNothingBehind() throws Exception {
        cluster.failsToStore = key -> {
            if (SegmentKey.track(key) == TrackLayout.INDEX_TRACK) {
                throw new BadInput("the origin refuses it");
            }
            return false;
        };

        assertThatThrownBy(() -> cluster.publish(write("index.m3u8", RICH), "show"))
                .isInstanceOf(BadInput.class);
        assertThat(cluster.stored).isEmpty();
        assertThat(cluster.titles).isEmpty();
    }

    @Test
    void anUploadThatLosesItsLinePublishesNothingAndKeepsWhatItSent() throws Exception {
        cluster.failsToStore = key -> SegmentKey.track(key) == TrackLayout.INDEX_TRACK;

        assertThatThrownBy(() -> cluster.publish(write("index.m3u8", RICH), "show"))
                .isInstanceOf(IOException.class);
        assertThat(cluster.stored).isNotEmpty();
        assertThat(cluster.titles).isEmpty();
    }

    @Test
    void aKeyInsideAPlaylistMovesToTheKeyTrack() throws Exception {
        write(
                "v/index.m3u8",
                "#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI=\"data:text/plain;base64,MDEyMzQ1Njc4OWFiY2RlZg==\",IV=0x1\n#EXTINF:4,\n../a.ts\n");
        cluster.publish(write("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv/index.m3u8\n"), "show");

        PlaylistLine key = PlaylistLine.split(cluster.text("show/v/index.m3u8")).get(1);
        assertThat(key.text()).doesNotContain("MDEy").endsWith("\",IV=0x1");
        assertThat(cluster.text(URI.create("show/v/").resolve(key.uri()).toString()))
                .isEqualTo("0123456789abcdef");
        assertThat(SegmentKey.track(cluster.asked.getLast())).isEqualTo(TrackLayout.KEY_TRACK);
    }

    @Test
    void variablesSubtitlesAndTrickPlayResolve() throws Exception {
        Files.writeString(Path.of(URI.create(folder.toUri() + "sp%C3%A5r.vtt")), "WEBVTT");
        write("subs.m3u8", "#EXTM3U\n#EXTINF:8,\nspår.vtt\n");
        write("frames.m3u8", "#EXTM3U\n#EXT-X-I-FRAMES-ONLY\n#EXTINF:4,\n#EXT-X-BYTERANGE:2@1\nb.ts\n");
        write("video.m3u8", "#EXTM3U\n#EXT-X-DEFINE:IMPORT=\"name\"\n#EXTINF:8,\n{$name}.ts\n");
        var title = cluster.publish(write("master.m3u8", """
                #EXTM3U
                #EXT-X-DEFINE:NAME="name",VALUE="b"
                #EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="frames.m3u8"
                #EXT-X-MEDIA:TYPE=SUBTITLES,NAME="URI=,", URI="subs.m3u8"
                #EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,NAME="URI=",INSTREAM-ID="CC1"
                #EXT-X-STREAM-INF:BANDWIDTH=9000
                video.m3u8
                """), "show");

        assertThat(cluster.text("show/subs.m3u8")).endsWith("\nsp%C3%A5r.vtt\n");
        assertThat(cluster.text("show/sp%C3%A5r.vtt")).isEqualTo("WEBVTT");
        assertThat(cluster.get("show/b.ts", "Range", "bytes=1-2").body()).hasSize(2);
        assertThat(title.tracks()).extracting(Track::segments).containsExactly(1, 0, 1, 1, 0);
    }

    @Test
    void onlyRungsCutAtTheSameInstantsStandInForEachOther() throws Exception {
        StringBuilder master = new StringBuilder("#EXTM3U\n");
        String[] rungs = {"4000 avc1.64 4 4", "3000 hvc1.2 4 4", "2000 avc1.4d 5 3", "1000 avc1.42 4.01 3.99"};
        for (String rung : rungs) {
            String[] field = rung.split(" ", -1);
            write(field[0] + "/0.ts", rung);
            write(field[0] + "/1.ts", rung);
            write(
                    field[0] + "/i.m3u8",
                    "#EXTM3U\n#EXTINF:%s,\n0.ts\n#EXTINF:%s,\n1.ts\n".formatted(field[2], field[3]));
            master.append("#EXT-X-STREAM-INF:BANDWIDTH=%s,CODECS=\"%s\"\n%s/i.m3u8\n"
                    .formatted(field[0], field[1], field[0]));
        }

        assertThat(cluster.publish(write("master.m3u8", master.toString()), "show")
                        .tracks())
                .extracting(Track::lower)
                .containsExactly(-1, -1, 5, -1, -1, -1);
    }

    @Test
    void aDamagedPlaylistIsPublishedWholeOrRefusedInOneLine() throws Exception {
        String[] scraps = {
            "\"",
            ",",
            "=",
            ":",
            "@",
            "\n",
            "\r",
            " ",
            "#",
            "%",
            "?",
            "/",
            "../",
            "\0",
            "%00",
            "{$a}",
            "-1",
            "é",
            "URI=",
            "99999999999999999999",
            "data:;base64,",
            "link.ts",
            "#EXT-X-DEFINE:NAME=\"a\",VALUE=\"a\"\n",
            "#EXT-X-STREAM-INF:BANDWIDTH=1\n",
            "#EXT-X-MEDIA:URI=\"index.m3u8\"\n",
            "#EXT-X-KEY:URI=\"b.ts\"\n"
        };
        Random random = new Random(6);
        int published = 0;
        for (int round = 0; round < Integer.getInteger("fuzz.rounds", 1500); round++) {
            StringBuilder text = new StringBuilder(RICH);
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                text.replace(at, at + random.nextInt(3) * random.nextInt(8), scraps[random.nextInt(scraps.length)]);
            }
            cluster.stored.clear();
            try {
                int id = cluster.publish(write("index.m3u8", text.toString()), "show")
                        .id();
                TitleIndex index =
                        TitleIndex.fromBytes(cluster.stored.get(SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0)));
                assertThat(index.files().keySet()).as("%s", text).isSubsetOf("a.ts", "b.ts");
                assertThat(withoutUris(index.playlists().get("index.m3u8"))).isEqualTo(withoutUris(text.toString()));
                published++;
            } catch (BadInput e) {
                assertThat(e.getMessage())
                        .as("%s", text)
                        .startsWith("index.m3u8 l")
                        .hasLineCount(1);
            }
        }
        assertThat(published).isGreaterThan(100);
    }

    private static List<String> withoutUris(String playlist) {
        return PlaylistLine.split(playlist.stripTrailing()).stream()
                .map(line ->
                        line.uri() == null ? line.text() : line.withUri("uri").text())
                .dropWhile(String::isBlank)
                .toList();
    }

    private Path write(String path, String text) throws IOException {
        Files.createDirectories(folder.resolve(path).getParent());
        return Files.writeString(folder.resolve(path), text);
    }
}
