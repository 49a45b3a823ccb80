package hearthcast.box.playback;

import static hearthcast.server.source.Cdn.ok;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.server.format.Samples;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A live file that is listed before it is finished reaches its track whole. */
class GrowingFilesTest extends CdnStage {
    private static final byte[] KEY = "sixteen byte key".getBytes(UTF_8);
    private static final long SLOW = 503;

    GrowingFilesTest() throws IOException {}

    /** Twenty packets have 3760 bytes. After 2 s the next segment is listed. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            k.key,                  4096, 1500
            k.key,                  4099, 1500
            k.key,                  3760, 3000
            https://keys.invalid/1, 4096, 1500
            '',                     4096, 3000
            '',                     3760, 1500
            """)
    void itIsWaitedForWhereverItPauses(String key, int written, int pauseMs) throws Exception {
        LongFunction<byte[]> whole = n -> key.isEmpty() ? pictures(n) : Samples.encrypted(pictures(n), KEY, n);
        serve(
                key.isEmpty() ? "" : "#EXT-X-KEY:METHOD=AES-128,URI=\"" + key + "\"\n",
                n -> n == SLOW && nowMs < 2000 * SLOW + pauseMs
                        ? Arrays.copyOf(whole.apply(n), written)
                        : whole.apply(n));
        run(14);

        assertOnTrack(whole, 507);
    }

    @Test
    void aPackagerWhoseFilesNeverLookFinishedIsOnlyOneSegmentLate() throws Exception {
        LongFunction<byte[]> odd = n -> Arrays.copyOf(pictures(n), 7000);
        serve("", odd);
        run(14);

        assertOnTrack(odd, 506);
    }

    private void serve(String tags, LongFunction<byte[]> segments) throws IOException {
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(window(0, WINDOW, tags, n -> n + ".ts"));
            case "k.key" -> ok(KEY);
            default -> ok(segments.apply(Long.parseLong(ask.name().replace(".ts", ""))));
        };
        start("/v.m3u8");
    }

    private void assertOnTrack(LongFunction<byte[]> segments, long last) {
        int track = TrackLayout.FIRST_MEDIA_TRACK;
        assertThat(cluster.stored
                        .subMap(SegmentKey.of(0, track, 0), SegmentKey.of(0, track + 1, 0))
                        .values())
                .map(Arrays::hashCode)
                .isEqualTo(LongStream.rangeClosed(START_MS / 2000 - WINDOW + 1, last)
                        .mapToObj(segments)
                        .map(Arrays::hashCode)
                        .toList());
    }

    private static byte[] pictures(long number) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (int ms = 0; ms < 2000; ms += 200) {
            out.writeBytes(Samples.packets(2000 * number + ms));
        }
        return out.toByteArray();
    }
}
