package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.format.Samples;
import hearthcast.publisher.read.Input.Keys;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        keys = key.equals("k.key") ? Keys.ALL : keys;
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

    @ParameterizedTest
    @ValueSource(ints = {1, 25, 49})
    void anMp4IsWaitedForBetweenAnyTwoFragments(int written) throws Exception {
        serve(
                "#EXT-X-MAP:URI=\"init.mp4\"\n",
                n -> fragments(n, n == SLOW && nowMs < 2000 * SLOW + 1500 ? written : 50));
        run(14);

        assertOnTrack(n -> fragments(n, 50), 507);
    }

    @Test
    void aShortMp4IsNotWaitedForIfItsPackagerWritesEachAsOneFragment() throws Exception {
        LongFunction<byte[]> whole = n -> Samples.fragment((int) (2000 * n), n == SLOW ? 30 : 50);
        serve("#EXT-X-MAP:URI=\"init.mp4\"\n", whole);
        run(6);

        assertOnTrack(whole, SLOW);
    }

    /** Its packager adds a fragment every 40 ms, late by the MPD's clock. A file may have more than its nominal 50. */
    @ParameterizedTest
    @CsvSource({
        "false, 0,    50, 505",
        "false, 100,  52, 505",
        "false, 2500, 52, 505",
        "false, 5100, 52, 503",
        "true,  100,  50, 505",
        "true,  2300, 50, 505"
    })
    void aSegmentThatOnlyTheClockListsIsWaitedForHoweverLateItsPackagerIs(
            boolean isComplete, int lateMs, int count, long last) throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "m.mpd" -> ok("""
                <MPD type='dynamic' availabilityStartTime='1970-01-01T00:16:30Z'><Period start='PT0S'>
                <AdaptationSet mimeType='video/mp4'><Representation id='v'>
                <SegmentTemplate duration='2' startNumber='495' initialization='init.mp4' media='$Number$.m4s'
                 availabilityTimeComplete='%s'/></Representation></AdaptationSet></Period></MPD>""".formatted(isComplete));
            case "init.mp4" -> ok(Samples.header());
            default -> {
                long n = Long.parseLong(ask.name().replace(".m4s", ""));
                long written = Math.min(count, (nowMs - lateMs - 2000 * n) * count / 2000);
                yield written > 0 ? ok(fragments(n, (int) written)) : status(404);
            }
        };
        startWhenReady("/m.mpd");
        run(14);

        assertOnTrack(n -> fragments(n, count), last);
    }

    private static byte[] fragments(long number, int count) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++) {
            out.writeBytes(Samples.fragment((int) (2000 * number) + 40 * i));
        }
        return out.toByteArray();
    }

    private void serve(String tags, LongFunction<byte[]> segments) throws IOException {
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(window(0, WINDOW, tags, n -> n + ".ts"));
            case "init.mp4" -> ok(Samples.header());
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
