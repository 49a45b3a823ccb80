package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.publisher.channel.LiveChannel;
import java.nio.file.Files;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event outgrows one index, and its past goes into pages. Idle renditions and long tags make those fill sooner. */
class LongEventTest extends EventStage {
    private static final int IDLE = 249;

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
        assertThat(cluster.text("tv/150.ts")).isEqualTo("video 150");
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

        encoder.end(HIGH);
        passUntilEnded(channel);

        assertThat(cluster.text("tv/top.mpd")).contains("\"static\"", "r=\"149\" t=\"0\"");
        assertThat(cluster.text("tv/hearthcast-live/0/2/0.m4s")).isEqualTo("a 900 0");
    }

    @Test
    void aRecordingOfAnyLengthHasItsStart() throws Exception {
        overfillWithLongTags();

        assertThat(cluster.text("tv/v.m3u8").equals(Files.readString(encoder.folder.resolve("v.m3u8"))))
                .isTrue();
        assertThat(cluster.current("tv").id()).as("it is sent once").isZero();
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
        assertThat(index().pages().texts()).isNotEmpty();
        return channel;
    }
}
