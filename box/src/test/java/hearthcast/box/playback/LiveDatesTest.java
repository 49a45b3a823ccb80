package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ladder with separate sound gets dates, without which hls.js cannot find its place again. */
class LiveDatesTest extends ChannelStage {
    private static final Pattern DATED = Pattern.compile("DATE-TIME:(\\S+)\n#EXTINF:\\S+\n[av](\\d+)");

    private boolean hasTimestamps;

    @BeforeEach
    void writeTop() throws IOException {
        encoder.write("top.m3u8", """
                #EXTM3U
                #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="a.m3u8"
                #EXT-X-STREAM-INF:BANDWIDTH=9000,AUDIO="a"
                v.m3u8
                """);
    }

    /** The sound is listed a segment late. Where timestamps can correct them, its durations are badly rounded. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soundAndPicturesHaveOneDateForEachMomentThroughATakeover(boolean timestamps) throws Exception {
        hasTimestamps = timestamps;
        Map<Integer, Instant> dates = new HashMap<>();
        write("v", 0, "2", "");
        for (int n = 1; n < 30; n++) {
            write("v", n, "2", "");
            write("a", n - 1, timestamps ? "1.9" : "2", "");
            if (n == 1 || n == 15) {
                running.clear();
                start(encoder, "top.m3u8", n > 1);
            }
            pass(SEGMENT_MS);

            for (String playlist : List.of("a.m3u8", "v.m3u8")) {
                assertThat(text(playlist)).containsPattern(DATED);
                for (Matcher one = DATED.matcher(text(playlist)); one.find(); ) {
                    Instant date = Instant.parse(one.group(1));
                    assertThat(dates.computeIfAbsent(Integer.valueOf(one.group(2)), _ -> date))
                            .isBetween(date.minusMillis(100), date.plusMillis(100));
                }
            }
        }

        assertThat(Duration.between(dates.get(0), dates.get(29)).toMillis()).isBetween(57_900L, 58_000L);
    }

    @Test
    void noneIsMadeUpBesideTheEncodersOwn() throws Exception {
        write("a", 0, "2", "");
        write("v", 0, "2", "#EXT-X-PROGRAM-DATE-TIME:2020-01-01T00:00:00Z\n");

        start(encoder, "top.m3u8", false);
        pass(SEGMENT_MS);

        assertThat(text("a.m3u8")).isEqualTo(Files.readString(encoder.folder.resolve("a.m3u8")));
    }

    private void write(String rendition, int number, String duration, String tags) throws IOException {
        ByteBuffer segment = ByteBuffer.allocate(100);
        if (hasTimestamps) {
            segment.put("ID3\4\0\0\0\0\0\77PRIV\0\0\0\65\0\0com.apple.streaming.transportStreamTimestamp\0"
                    .getBytes(US_ASCII));
        }
        Files.write(
                encoder.folder.resolve(rendition + number + ".aac"),
                segment.putLong(180_000L * number).array());
        int first = Math.max(0, number - 3);
        StringBuilder text =
                new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + first + "\n" + tags);
        for (int n = first; n <= number; n++) {
            text.append("#EXTINF:" + duration + ",\n" + rendition + n + ".aac\n");
        }
        encoder.write(rendition + ".m3u8", text.toString());
    }
}
