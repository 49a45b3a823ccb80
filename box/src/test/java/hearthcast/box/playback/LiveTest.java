package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.channel.LiveStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scripted encoder, on a clock that the test moves. */
class LiveTest {
    private static final int END_AFTER_MS = 5000;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    private final List<String> notices = new ArrayList<>();
    private LiveStream stream;
    private long nowMs = 1_000_000;
    private String tags = "";
    private int window = 3;
    private long endAfterMs = END_AFTER_MS;

    @Test
    void aLateJoinerGetsTheEncodersOwnWindowWithOneFetch() throws Exception {
        for (int segment = 0; segment < 10; segment++) {
            encode("a", segment);
        }

        assertThat(cluster.text("tv/live.m3u8")).isEqualTo(Files.readString(folder.resolve("live.m3u8")));
        assertThat(cluster.asked).extracting(SegmentKey::sequence).containsExactly(9);
        assertThat(cluster.text("tv/9.ts")).isEqualTo("a9");
        assertThat(cluster.text("tv/5.ts")).as("just out of the window").isEqualTo("a5");

        encode("a", 10);
        Thread.sleep(250);
        assertThat(cluster.text("tv/live.m3u8")).endsWith("10.ts\n");
    }

    @Test
    void theViewerHearsThatAPlayerWillStartBeforeThatAsksForASegment() throws Exception {
        for (int segment = 0; segment < 10; segment++) {
            encode("a", segment);
        }

        cluster.text("tv/live.m3u8");

        assertThat(cluster.prepared).hasSize(1);
    }

    @Test
    void aRestartedEncoderIsSplicedOnWithItsOldNamesAndNewBytes() throws Exception {
        tags = "#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n";
        startRun("a");
        for (int segment = 0; segment < 4; segment++) {
            encode("a", segment);
        }
        startRun("b");
        encode("b", 0);

        assertThat(cluster.text("tv/live.m3u8")).isEqualTo("""
                #EXTM3U
                #EXT-X-VERSION:7
                #EXT-X-TARGETDURATION:2
                #EXT-X-MEDIA-SEQUENCE:2
                #EXT-X-DISCONTINUITY-SEQUENCE:0
                #EXT-X-MAP:URI="init.mp4"
                #EXT-X-KEY:METHOD=AES-128,URI="k.key"
                #EXTINF:2,
                2.ts
                #EXTINF:2,
                3.ts
                #EXT-X-DISCONTINUITY
                #EXT-X-KEY:METHOD=NONE
                #EXT-X-MAP:URI="init.mp4?hearthcast-version=1"
                #EXT-X-KEY:METHOD=AES-128,URI="k.key?hearthcast-version=1",IV=0x00000000000000000000000000000000
                #EXTINF:2,
                0.ts?hearthcast-version=1
                """);
        assertThat(cluster.text("tv/0.ts")).isEqualTo("a0");
        assertThat(cluster.text("tv/0.ts?hearthcast-version=1&token=t")).isEqualTo("b0");
        assertThat(cluster.text("tv/init.mp4?hearthcast-version=1")).isEqualTo("init b");
        assertThat(cluster.text("tv/k.key")).isEqualTo("key a");
        assertThat(SegmentKey.track(cluster.asked.getLast())).isEqualTo(TrackLayout.KEY_TRACK);
        assertThat(notices).hasSize(1);
    }

    /** RFC 8216, 6.2.1: whatever the encoder does, a number that a player has seen keeps its meaning. */
    @Test
    void throughRandomRestartsEachSequenceNumberKeepsItsBytesAndItsTimeline() throws Exception {
        Random random = new Random(11);
        Map<Long, String> seen = new HashMap<>();
        long newest = -1;
        int run = 0;
        int segment = 0;
        for (int step = 0; step < 400; step++) {
            if (step > 0 && random.nextInt(5) == 0) {
                run++;
                segment = 0;
                window = 1 + random.nextInt(5);
            }
            String content = encode("run" + run + "/", segment++);
            TitleIndex index = newestIndex();
            long sequence = 0;
            long timeline = 0;
            for (PlaylistLine line : PlaylistLine.split(index.playlists().get("live.m3u8"))) {
                switch (line.tag()) {
                    case "EXT-X-MEDIA-SEQUENCE" -> sequence = Long.parseLong(line.value());
                    case "EXT-X-DISCONTINUITY-SEQUENCE" -> timeline = Long.parseLong(line.value());
                    case "EXT-X-DISCONTINUITY" -> timeline++;
                    default -> {}
                }
                if (line.isUri()) {
                    String meaning = timeline + ":" + content(index, line.text());
                    assertThat(meaning).startsWith(timeline + ":run" + timeline + "/");
                    assertThat(seen.computeIfAbsent(sequence++, _ -> meaning)).isEqualTo(meaning);
                }
            }
            assertThat(sequence - 1).isEqualTo(++newest);
            assertThat(seen.get(newest)).endsWith(content);
        }
    }

    @Test
    void theEndIsHeldBackInCaseTheEncoderReturns() throws Exception {
        encode("a", 0);
        rewrite(Files.readString(folder.resolve("live.m3u8")) + "#EXT-X-ENDLIST\n");
        assertThat(stream.poll(cluster, nowMs)).isTrue();
        assertThat(newestIndex().playlists().get("live.m3u8")).doesNotContain("ENDLIST");

        encode("b", 0);
        rewrite(Files.readString(folder.resolve("live.m3u8")) + "#EXT-X-ENDLIST\n");
        assertThat(stream.poll(cluster, nowMs)).isTrue();
        assertThat(stream.poll(cluster, nowMs + END_AFTER_MS)).isFalse();
        assertThat(cluster.text("tv/live.m3u8"))
                .contains("#EXT-X-DISCONTINUITY\n")
                .endsWith("#EXT-X-ENDLIST\n");
    }

    @Test
    void aPromptEndWaitsForTheWholeBacklog() throws Exception {
        endAfterMs = 0;
        encode("a", 0);
        StringBuilder playlist = new StringBuilder(Files.readString(folder.resolve("live.m3u8")));
        for (int segment = 1; segment < 5; segment++) {
            Files.write(folder.resolve(segment + ".ts"), new byte[12 << 20]);
            playlist.append("#EXTINF:2,\n").append(segment).append(".ts\n");
        }
        rewrite(playlist + "#EXT-X-ENDLIST\n");

        assertThat(stream.poll(cluster, nowMs)).isTrue();
        assertThat(stream.poll(cluster, nowMs)).isFalse();
        assertThat(playlist()).endsWith("4.ts\n#EXT-X-ENDLIST\n");
    }

    @Test
    void aLastSegmentThatNeverComesHoldsTheEndOnlyForAWhile() throws Exception {
        endAfterMs = 0;
        encode("a", 0);
        rewrite(Files.readString(folder.resolve("live.m3u8")) + "#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n");

        for (int second = 0; second < 14; second++) {
            assertThat(stream.poll(cluster, nowMs + 1000L * second)).isTrue();
        }
        assertThat(stream.poll(cluster, nowMs + 15_000)).isFalse();
        assertThat(notices).last().asString().contains("without its last segments");
    }

    /** As ffmpeg does with {@code single_file}. */
    @Test
    void aWindowThatSlidesOverOneFileUnderTheSameNumberIsPublishedOnce() throws Exception {
        for (int segment = 0; segment < 8; segment++) {
            Files.writeString(folder.resolve("all.ts"), "a0a1a2a3a4a5a6a7".substring(0, 2 * segment + 2));
            StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:0\n");
            for (int listed = Math.max(0, segment - 2); listed <= segment; listed++) {
                playlist.append("#EXTINF:2,\n#EXT-X-BYTERANGE:2@%d\nall.ts\n".formatted(2 * listed));
            }
            rewrite(playlist.toString());
            if (stream == null) {
                stream = new LiveStream(folder.resolve("live.m3u8"), endAfterMs, notices::add);
                stream.start(cluster, "tv", nowMs);
            }
            stream.poll(cluster, nowMs);
        }

        assertThat(String.join("", track(TrackLayout.FIRST_MEDIA_TRACK))).isEqualTo("a0a1a2a3a4a5a6a7");
        assertThat(playlist()).contains("MEDIA-SEQUENCE:5\n").doesNotContain("DISCONTINUITY");
    }

    @Test
    void aHalfWrittenPlaylistChangesNothing() throws Exception {
        encode("a", 0);
        encode("a", 1);
        String whole = Files.readString(folder.resolve("live.m3u8"));
        for (int length = 0; length < whole.length(); length++) {
            rewrite(whole.substring(0, length));
            stream.poll(cluster, nowMs);
            assertThat(newestIndex().playlists().get("live.m3u8")).isEqualTo(whole);
        }
    }

    @Test
    void noPlaylistNamesASegmentThatTheOriginLacks() throws Exception {
        encode("a", 0);
        cluster.failsToStore = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK;
        assertThatThrownBy(() -> encode("a", 1)).isInstanceOf(IOException.class);
        assertThat(newestIndex().playlists().get("live.m3u8")).doesNotContain("1.ts");

        cluster.failsToStore = _ -> false;
        stream.poll(cluster, nowMs);
        assertThat(content(newestIndex(), "1.ts")).isEqualTo("a1");
    }

    @Test
    void aLongStreamTakesBoundedRoom() throws Exception {
        for (int segment = 0; segment < 600; segment++) {
            encode("a", segment);
        }

        assertThat(cluster.stored).hasSizeLessThan(200);
        TitleIndex index = newestIndex();
        assertThat(index.files())
                .hasSizeLessThan(70)
                .allSatisfy((name, _) -> assertThat(content(index, name)).startsWith("a"));
    }

    @Test
    void byDefaultAnEncoderMayBreakForFiveSecondsAndThenNeedASegmentAndMore() throws Exception {
        endAfterMs = LiveStream.USUAL_END;
        encode("a", 0);
        rewrite(Files.readString(folder.resolve("live.m3u8")) + "#EXT-X-ENDLIST\n");
        stream.poll(cluster, nowMs);

        assertThat(stream.poll(cluster, nowMs + 5000 + 2 * 2000)).isTrue();
        assertThat(newestIndex().hasEnded()).isFalse();
        assertThat(stream.poll(cluster, nowMs + 15_000)).isFalse();
        assertThat(newestIndex().hasEnded()).isTrue();
    }

    @Test
    void anEncoderThatRestartsOnTheSamePicturesIsSplicedOn() throws Exception {
        window = 9;
        for (int segment : new int[] {0, 1, 2, 3, 0, 1}) {
            encode("slate", segment);
        }

        assertThat(playlist().replace("#EXTINF:2,\n", ""))
                .endsWith("2.ts\n3.ts\n#EXT-X-DISCONTINUITY\n0.ts?hearthcast-version=1\n1.ts?hearthcast-version=1\n");
        assertThat(track(TrackLayout.FIRST_MEDIA_TRACK))
                .containsExactly("slate0", "slate1", "slate2", "slate3", "slate0", "slate1");
    }

    @Test
    void aSegmentThatNeverComesLeavesAGapAndOneThatIsLateDoesNot() throws Exception {
        tags = "#EXT-X-PLAYLIST-TYPE:EVENT\n";
        window = 9;
        encode("a", 0);
        list(1);
        assertThat(playlist()).endsWith("0.ts\n");
        Files.writeString(folder.resolve("1.ts"), "a1");
        stream.poll(cluster, nowMs + 100);
        assertThat(playlist()).endsWith("1.ts\n");

        list(2);
        encode("a", 3);
        encode("a", 4);
        assertThat(playlist().replace("#EXTINF:2,\n", "")).endsWith("0.ts\n1.ts\n#EXT-X-GAP\n2.ts\n3.ts\n4.ts\n");
        assertThat(track(TrackLayout.FIRST_MEDIA_TRACK)).containsExactly("a0", "a1", "\0", "a3", "a4");
        assertThat(cluster.get("tv/2.ts").statusCode()).isEqualTo(404);
        assertThat(notices).anyMatch(notice -> notice.startsWith("2.ts never came"));
    }

    @Test
    void aFileThatGrowsIsMendedAndLaterOnesWaitUntilTheNextIsListed() throws Exception {
        encode("a", 0);
        encode("a", 1);
        Files.writeString(folder.resolve("1.ts"), "a1 and its tail");
        stream.poll(cluster, nowMs + 300);
        assertThat(notices).singleElement().asString().startsWith("1.ts grew after it was listed");

        encode("a", 2);
        stream.poll(cluster, nowMs + 1900);
        assertThat(playlist()).endsWith("1.ts\n");
        Files.writeString(folder.resolve("2.ts"), "a2 and its tail");
        encode("a", 3);

        assertThat(playlist()).endsWith("2.ts\n");
        assertThat(cluster.text("tv/1.ts")).isEqualTo("a1 and its tail");
        assertThat(track(TrackLayout.FIRST_MEDIA_TRACK).getLast()).isEqualTo("a2 and its tail");

        stream.poll(cluster, nowMs + 3000);
        assertThat(playlist()).as("the last before an outage").endsWith("3.ts\n");
    }

    /** RFC 8216, 6.2.2: for its own duration plus the playlist's, from when it is removed. */
    @Test
    void aSegmentOutlastsALongWindowByThatWindowAgain() throws Exception {
        window = 150;
        for (int segment = 0; segment < window; segment++) {
            encode("a", segment);
        }
        nowMs += 600_000;
        int segment = window;
        for (long removedMs = nowMs + 2000; nowMs <= removedMs + (window + 1) * 2000L; segment++) {
            encode("a", segment);
            assertThat(content(newestIndex(), "0.ts")).isEqualTo("a0");
        }
        for (int more = 0; more < 30; more++) {
            encode("a", segment++);
        }
        assertThat(newestIndex().files()).doesNotContainKey("0.ts");
        assertThat(track(TrackLayout.FIRST_MEDIA_TRACK)).doesNotContain("a0");
    }

    private String playlist() throws IOException {
        return newestIndex().playlists().get("live.m3u8");
    }

    private List<String> track(int track) {
        return cluster.stored.subMap(SegmentKey.of(0, track, 0), SegmentKey.of(0, track + 1, 0)).values().stream()
                .map(bytes -> new String(bytes, UTF_8))
                .toList();
    }

    private void startRun(String run) throws IOException {
        Files.writeString(folder.resolve("init.mp4"), "init " + run);
        Files.writeString(folder.resolve("k.key"), "key " + run);
    }

    /** Writes one more segment and the playlist, as ffmpeg does, and lets the publisher look. */
    private String encode(String run, int segment) throws IOException {
        Files.setLastModifiedTime(
                Files.writeString(folder.resolve(segment + ".ts"), run + segment), FileTime.fromMillis(nowMs));
        list(segment);
        return run + segment;
    }

    private void list(int segment) throws IOException {
        int first = Math.max(0, segment + 1 - window);
        StringBuilder playlist = new StringBuilder(
                "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + first + "\n" + tags);
        for (int listed = first; listed <= segment; listed++) {
            playlist.append("#EXTINF:2,\n").append(listed).append(".ts\n");
        }
        rewrite(playlist.toString());
        if (stream == null) {
            stream = new LiveStream(folder.resolve("live.m3u8"), endAfterMs, notices::add);
            stream.start(cluster, "tv", nowMs);
        }
        stream.poll(cluster, nowMs);
    }

    private void rewrite(String playlist) throws IOException {
        nowMs += 2000;
        Files.setLastModifiedTime(Files.writeString(folder.resolve("live.m3u8"), playlist), FileTime.fromMillis(nowMs));
    }

    private TitleIndex newestIndex() throws IOException {
        return TitleIndex.fromBytes(cluster.stored
                .floorEntry(SegmentKey.of(0, TrackLayout.INDEX_TRACK, Integer.MAX_VALUE))
                .getValue());
    }

    private String content(TitleIndex index, String uri) {
        Piece piece = index.files()
                .get(uri.replace("?" + TrackLayout.VERSION_PARAMETER + "=", "//"))
                .getFirst();
        return new String(cluster.stored.get(SegmentKey.of(0, piece.track(), piece.sequence())), UTF_8);
    }
}
