package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.server.publish.LiveChannel;
import hearthcast.server.publish.LiveChannel.State;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An event outgrows the window that a running index may have. Idle renditions leave each only 200 segments of that. */
class FullWindowTest extends ChannelStage {
    private static final int IDLE = 249;

    private String padding = "";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsRecordingHasItsStart(boolean anotherPublisherEndsIt) throws Exception {
        LiveChannel channel = overfill();
        if (anotherPublisherEndsIt) {
            running.clear();
            channel = start(encoder, "top.m3u8", false);
        }

        list(300, "#EXT-X-ENDLIST\n");
        passUntilEnded(channel);

        assertThat(cluster.text("tv/v.m3u8")).contains("\n0.ts", "\n299.ts", "EVENT", "ENDLIST");
        assertThat(cluster.text("tv/0.ts")).isEqualTo("video 0");
    }

    @Test
    void soHasAnMpds() throws Exception {
        String idle = IntStream.range(0, IDLE)
                .mapToObj(n -> "<Representation id='i" + n + "' bandwidth='9000'/>")
                .collect(Collectors.joining(
                        "",
                        "<AdaptationSet mimeType='text/mp4'><SegmentTemplate media='lone.m4s'><SegmentTimeline>"
                                + "<S t='0' d='2'/></SegmentTimeline></SegmentTemplate>",
                        "</AdaptationSet></Period>"));
        encoder.write("lone.m4s", "words");
        encoder.window = 150;
        LiveChannel channel = start(encoder, "top.mpd", false);
        for (int n = 0; n < 150; n++) {
            encoder.segment(n, HIGH);
            encoder.write(
                    "top.mpd",
                    Files.readString(encoder.folder.resolve("top.mpd"))
                            .replace(" timeShiftBufferDepth='PT8S'", "")
                            .replace("</Period>", idle));
            nowMs += SEGMENT_MS - STEP_MS;
            pass(n % 10 == 0 || n == 149 ? STEP_MS : 0);
        }
        assertThat(notices).anyMatch(notice -> notice.contains("slides from now on"));

        encoder.end(HIGH);
        passUntilEnded(channel);

        assertThat(cluster.text("tv/top.mpd")).contains("\"static\"", "r=\"149\" t=\"0\"");
        assertThat(cluster.text("tv/hearthcast-live/0/2/0.m4s")).isEqualTo("a 900 0");
    }

    @Test
    void theRecordingStaysIfSmallBoxesCouldNotPlayAllOfIt() throws Exception {
        overfillWithLongTags();

        assertThat(notices.getLast()).contains("stays as it is", "1 GB");
        assertThat(text("v.m3u8").lines()).contains("100.ts", "#EXT-X-ENDLIST");
        assertThat(cluster.current("tv").id()).isZero();
        assertThat(SegmentKey.title(cluster.stored.lastKey())).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "one index holds the whole recording, and must fit a small box",
            withExceptions = AssertionError.class)
    void aRecordingOfAnyLengthHasItsStart() throws Exception {
        overfillWithLongTags();

        assertThat(cluster.text("tv/v.m3u8").lines().anyMatch("0.ts"::equals)).isTrue();
    }

    private void overfillWithLongTags() throws Exception {
        padding = "#EXT-X-VENDOR:" + "x".repeat(28_000) + "\n";
        LiveChannel channel = overfill();
        list(300, "#EXT-X-ENDLIST\n");
        passUntilEnded(channel);
    }

    private LiveChannel overfill() throws Exception {
        StringBuilder top = new StringBuilder("#EXTM3U\n");
        for (int n = 0; n < IDLE; n++) {
            top.append("#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"idle" + n + ".m3u8\"\n");
            encoder.write("idle" + n + ".m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n" + n + ".vtt\n");
            encoder.write(n + ".vtt", "words " + n);
        }
        encoder.write("top.m3u8", top + "#EXT-X-STREAM-INF:BANDWIDTH=9000\nv.m3u8\n");
        for (int n = 0; n < 300; n++) {
            encoder.write(n + ".ts", "video " + n);
        }
        list(1, "");
        LiveChannel channel = start(encoder, "top.m3u8", false);
        passSeconds(25);
        list(300, "");
        passSeconds(2);
        assertThat(text("v.m3u8")).contains("MEDIA-SEQUENCE:100\n");
        return channel;
    }

    private void list(int segments, String end) throws IOException {
        encoder.write(
                "v.m3u8",
                IntStream.range(0, segments)
                        .mapToObj(n -> padding + "#EXTINF:2,\n" + n + ".ts\n")
                        .collect(Collectors.joining(
                                "", "#EXTM3U\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-TARGETDURATION:2\n", end)));
    }

    private void passUntilEnded(LiveChannel channel) throws IOException {
        for (int s = 0; s < 200 && states.get(channel) != State.ENDED; s++) {
            passSeconds(1);
        }
        assertThat(states).containsEntry(channel, State.ENDED);
    }

    private void passSeconds(int seconds) throws IOException {
        for (int s = 0; s < seconds; s++) {
            pass(STEP_MS);
            nowMs += 1000 - STEP_MS;
        }
    }
}
