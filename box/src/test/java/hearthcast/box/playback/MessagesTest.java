package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.ok;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.origin.format.Samples;
import hearthcast.origin.format.SealedSizes;
import hearthcast.origin.format.Shape;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source's error message is no segment, though it comes with status 200 and is no text. */
class MessagesTest extends CdnStage {
    MessagesTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "false, 32, false",
        "true, 128, false",
        "false, 192, true",
        "false, 1024, true",
        "false, 6000, true",
        "false, 6000, false"
    })
    void oneThatLooksLikeCiphertextIsToldByItsSize(boolean isLatin, int size, boolean sizesVary) throws Exception {
        byte[] message = Arrays.copyOf(isLatin ? "Accès refusé. ".repeat(20).getBytes(ISO_8859_1) : sealed(40), size);
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(window(0, WINDOW, "#EXT-X-KEY:METHOD=AES-128,URI=\"skd://key\"\n", n -> n + ".ts"));
            case "503.ts" -> ok(message);
            default -> ok(sealed(sizesVary ? Integer.parseInt(ask.name().replace(".ts", "")) : 500));
        };
        start("/v.m3u8");
        run(12);

        assertThat(playlist("v.m3u8")).containsOnlyOnce("#EXT-X-GAP").contains("#EXT-X-GAP\n503.ts");
        assertThatThrownBy(
                        () -> new Edition(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access())))
                .hasMessageContainingAll("503.ts", "error message");
    }

    @ParameterizedTest
    @CsvSource({"5, true", "21, true", "5, false"})
    void soIsOneOfASizeThatASegmentCanHave(int packets, boolean sizesVary) throws Exception {
        oneThatLooksLikeCiphertextIsToldByItsSize(false, sealed(packets).length, sizesVary);
    }

    /** The first is among the answers that the rendition is known by, and passes. */
    @Test
    void aLongOneDoesNotVouchForLaterOnes() {
        SealedSizes sizes = new SealedSizes();
        Shape shape = Shape.of(sealed(40), 6000, true);
        sizes.note(shape, 6000, 2000);
        IntStream.range(500, 504).forEach(packets -> sizes.note(shape, sealed(packets).length, 2000));

        assertThat(sizes.allow(shape, 1024, 2000, false)).isFalse();
        assertThat(sizes.allow(shape, 6000, 2000, false)).isFalse();
        assertThat(sizes.allow(shape, sealed(40).length, 2000, false))
                .as("a still picture")
                .isTrue();
        assertThat(sizes.allow(shape, 64_000, 2000, false))
                .as("another container")
                .isTrue();
    }

    /** ffmpeg puts two seconds of silence in 14 packets. */
    @ParameterizedTest
    @CsvSource({"v.m3u8, 0.04, 3", "a.m3u8, 2, 14"})
    void aSmallSegmentIsNoMessageIfItIsOneFrameOrSilence(String playlist, String seconds, int packets)
            throws Exception {
        String key = "#EXT-X-KEY:METHOD=AES-128,URI=\"skd://key\"\n";
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok("""
                    #EXTM3U
                    #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="a.m3u8"
                    #EXT-X-STREAM-INF:BANDWIDTH=400000,AUDIO="a"
                    v.m3u8
                    """);
            case "v.m3u8", "a.m3u8" ->
                ok(window(0, WINDOW, key, n -> ask.name() + n + ".ts")
                        .replace("2,\n" + playlist + "503.ts", seconds + ",\nsmall.ts"));
            case "small.ts" -> ok(sealed(packets));
            default -> ok(sealed(Integer.parseInt(ask.name().replaceAll(".*m3u8|\\.ts", ""))));
        };
        start("/top.m3u8");
        run(12);

        assertThat(playlist(playlist)).contains("small.ts").doesNotContain("#EXT-X-GAP");
        assertThat(new Edition(new Input(List.of(cdn.url("/top.m3u8").toString()), cdn.access())).segments())
                .isEqualTo(1 + 2 * WINDOW);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, WINDOW})
    void severalThatDifferDoNotVouchForEachOther(int length) throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(window(0, length, "", n -> n + ".ts"))
                : nowMs < START_MS + 6000
                        ? ok("Try again in a minute: " + ask.name() + "\0")
                        : ok(Samples.packets(nowMs));
        startWhenReady("/v.m3u8");
        run(12);

        assertThat(track(0)).isNotEmpty().noneMatch(segment -> segment.contains("Try again"));
    }

    /** Of another size for each number. */
    private static byte[] sealed(int number) {
        return Samples.encrypted(Arrays.copyOf(Samples.packets(0), 188 * number), new byte[16], number);
    }
}
