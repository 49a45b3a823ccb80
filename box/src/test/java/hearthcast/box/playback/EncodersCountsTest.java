package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.PlaylistLine;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A fallback has the encoder's numbers, so a playlist that the publisher has to write anew must keep them. */
class EncodersCountsTest extends ChannelStage {
    @Test
    void aKeyThatChangesUnderItsNameRenumbersNothing() throws Exception {
        for (int newest = 0; newest < 12; newest++) {
            encoder.write("k.key", (newest < 5 ? "a" : "b").repeat(16));
            encoder.write(newest + ".ts", "%016d".formatted(newest).repeat(12));
            String own = list(Math.max(0, newest - 3), newest, "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n");
            if (newest == 0) {
                start(encoder, "v.m3u8", false);
            }
            pass(ScriptedEncoder.SEGMENT_MS);

            assertThat(numbers(text("v.m3u8"))).isEqualTo(numbers(own));
            assertThat(text("v.m3u8")
                            .lines()
                            .filter(line -> line.startsWith("#EXT-X-KEY"))
                            .distinct())
                    .hasSize(newest >= 5 && newest < 8 ? 2 : 1);
        }
    }

    @Test
    void norDoesAWindowThatIsInPages() throws Exception {
        int most = 50_000;
        for (int newest = most - 40; newest < most + 6; newest++) {
            encoder.write(newest + ".ts", "segment " + newest);
        }
        list(0, most - 1, "");
        start(encoder, "v.m3u8", false);
        pass(STEP_MS);
        String own = list(0, most + 5, "");
        awaitText("v.m3u8", (most + 5) + ".ts");

        Map<String, String> listed = numbers(cluster.text("tv/v.m3u8"));
        assertThat(listed.size()).isEqualTo(most + 6);
        assertThat(numbers(own).entrySet().containsAll(listed.entrySet())).isTrue();
    }

    /** Every third segment follows a discontinuity. */
    private String list(int first, int last, String tags) throws IOException {
        StringBuilder text = new StringBuilder(
                        "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n"
                                .formatted(first, 7 + first / 3))
                .append(tags);
        for (int number = first; number <= last; number++) {
            text.append(number % 3 == 2 ? "#EXT-X-DISCONTINUITY\n" : "")
                    .append("#EXTINF:2,\n%d.ts\n".formatted(number));
        }
        encoder.write("v.m3u8", text.toString());
        return text.toString();
    }

    /** Each file's media and discontinuity sequence numbers. */
    private static Map<String, String> numbers(String playlist) {
        Map<String, String> numbers = new LinkedHashMap<>();
        long sequence = 0;
        long count = 0;
        for (PlaylistLine line : PlaylistLine.split(playlist)) {
            if (line.isUri()) {
                numbers.put(line.text().replaceFirst("\\?.*", ""), sequence++ + "/" + count);
            } else if (line.tag().equals("EXT-X-MEDIA-SEQUENCE")) {
                sequence = Long.parseLong(line.value());
            } else if (line.tag().equals("EXT-X-DISCONTINUITY-SEQUENCE")) {
                count = Long.parseLong(line.value());
            } else if (line.tag().equals("EXT-X-DISCONTINUITY")) {
                count++;
            }
        }
        return numbers;
    }
}
