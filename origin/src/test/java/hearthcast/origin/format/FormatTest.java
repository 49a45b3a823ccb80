package hearthcast.origin.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.format.Aes128.Proof;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormatTest {
    private static final byte[] KEY = "sixteen byte key".getBytes(UTF_8);

    private final Random random = new Random(1);

    static List<String> subtitles() {
        return List.of(
                "WEBVTT",
                "WEBVTT - a title\n\n",
                "X-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\n",
                "STYLE\n::cue { color: red }\n",
                "intro\n00:01.000 --> 00:02.000 line:0\nHej",
                "1\n00:00:01,000 --> 00:00:02,000\nDéjà vu",
                "<?xml version='1.0'?>\n<!-- a > b -->\n<tt:tt xmlns:tt='http://www.w3.org/ns/ttml'>",
                "<!--" + "licence ".repeat(500) + "--><tt/>",
                "<SAMI><BODY>",
                "[Script Info]\nScriptType: v4.00+",
                "; A comment\n".repeat(100) + "[Script Info]\n",
                "Dialogue: 0,0:00:01.00,0:00:02.00,Default,,0,0,0,,Hello",
                "Scenarist_SCC V1.0\n",
                "00:00:01;15\t9420 9420 94ae",
                "[ar:Somebody]\n",
                "[00:12.34]A line",
                "[INFORMATION]\n[TITLE]",
                "[00:00:01]\nHello",
                "0:00:01.000,0:00:02.000\nHello");
    }

    @ParameterizedTest
    @ValueSource(strings = {"WEBVTT\n\n", "\uFEFFWEBVTT\r\n\r\n", "", "\n7\n"})
    void aCueMayHaveAnyCharacterWhateverItsFilesSize(String before) {
        for (String odd : List.of("\u001b", "\0", "\uFFFD")) {
            for (int more = 0; more < 16; more++) {
                String text = before + "00:01.000 --> 00:02.000\nGood" + odd + " day" + ".".repeat(more);

                assertThat(Format.of(text.getBytes(UTF_8), true)).isEqualTo(Format.SUBTITLES);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("subtitles")
    void subtitlesPassHoweverTheyAreSavedAndOnlyAsSubtitles(String text) {
        for (byte[] file : List.of(
                text.getBytes(UTF_8),
                ("\uFEFF" + text.replace("\n", "\r\n")).getBytes(UTF_8),
                text.getBytes(ISO_8859_1),
                text.getBytes(UTF_16))) {
            assertThat(Format.of(file, true)).isEqualTo(Format.SUBTITLES);
            assertThat(FileRole.SOUND_OR_VIDEO.accepts(file, true)).isFalse();
            assertThat(FileRole.SUBTITLES.accepts(Arrays.copyOf(file, Math.min(file.length, Format.HEAD_BYTES)), false))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Try again later\n",
                "[Error] upstream timed out",
                "[12:30:01] upstream timed out",
                "12:30 The service is down",
                "edge --> origin failed",
                "; closed",
                "NOTED, but no",
                "WEBVTTs are unavailable",
                "<message>Busy</message>",
                "<!-- 503 --><section><tt>Busy</tt></section>",
                "<?xml version='1.0'?><Error/>",
                "[{\"error\": 1}]",
                "#EXTM3U\n",
                "Dienst überlastet"
            })
    void aMessageIsNoSegmentOfAnyKind(String text) {
        for (byte[] file : List.of(text.getBytes(UTF_8), text.getBytes(ISO_8859_1), text.getBytes(UTF_16))) {
            assertThat(Stream.of(
                            FileRole.SOUND_OR_VIDEO, FileRole.INITIALIZATION, FileRole.SEGMENT, FileRole.SUBTITLES))
                    .noneMatch(role -> role.accepts(file, true));
        }
    }

    @Test
    void aPictureIsAThumbnailAndNoVideo() {
        byte[] picture = HexFormat.of().parseHex("89504e470d0a1a0a0000000d49484452");

        assertThat(FileRole.SEGMENT.accepts(picture, true)).isTrue();
        assertThat(FileRole.SOUND_OR_VIDEO.accepts(picture, true)).isFalse();
        assertThat(FileRole.INITIALIZATION.accepts(picture, true)).isFalse();
    }

    @Test
    void ciphertextAndKeysPassHoweverShort() {
        for (int i = 0; i < 20_000; i++) {
            assertThat(FileRole.SOUND_OR_VIDEO.accepts(noise(16 * (1 + i % 20)), true))
                    .isTrue();
            assertThat(FileRole.UNPROVEN_KEY.accepts(noise(16), true)).isTrue();
        }
    }

    @Test
    void onlyItsOwnKeyFitsASegment() {
        byte[] rawAudio = noise(159); // One byte of padding.
        ByteBuffer.wrap(rawAudio).putShort((short) 0xfff1);
        for (byte[] clear : List.of(Samples.packets(0), "WEBVTT\n".getBytes(UTF_8), new byte[0], rawAudio, noise(99))) {
            byte[] segment = Samples.encrypted(clear, KEY, 300);
            BigInteger iv = BigInteger.valueOf(300);

            assertThat(Stream.of(
                            KEY,
                            HexFormat.of().formatHex(KEY).getBytes(UTF_8),
                            Base64.getEncoder().encode(KEY)))
                    .allMatch(file -> Aes128.tryKey(file, iv, segment, true) == Proof.FITS);
            assertThat(Stream.generate(() -> noise(16)).limit(4000))
                    .allMatch(file -> Aes128.tryKey(file, iv, segment, true) == Proof.DOES_NOT_FIT);
            assertThat(Aes128.tryKey(noise(24), iv, segment, true)).isEqualTo(Proof.DOES_NOT_FIT);
        }
    }

    @Test
    void aKeyFitsSubtitlesOfAnyLengthAndScript() {
        for (int length = 0; length < 400; length++) {
            for (String letter : List.of("я", "語")) {
                String text = "WEBVTT\n\n00:01.000 --> 00:02.000\n" + letter.repeat(length / 2) + ".".repeat(length % 2)
                        + "\n";

                assertThat(Aes128.tryKey(KEY, BigInteger.ONE, Samples.encrypted(text.getBytes(UTF_8), KEY, 1), true))
                        .as(text)
                        .isEqualTo(Proof.FITS);
            }
        }
    }

    @Test
    void timestampsAreComparedAcrossTheirWrap() {
        long lastMs = (1L << 33) / 90 - 10;

        assertThat(Containers.startMs(Samples.packets(lastMs), new byte[0])).hasValue(lastMs);
        assertThat(Containers.apartMs(lastMs, 30)).isEqualTo(40);
    }

    @Test
    void packedAudioHasItsTimestampInItsTag() {
        byte[] tag = "ID3\4\0\0\0\0\0?PRIV\0\0\0005\0\0com.apple.streaming.transportStreamTimestamp\0".getBytes(UTF_8);
        byte[] audio = ByteBuffer.allocate(200).put(tag).putLong(180_000).array();

        assertThat(Containers.startMs(audio, new byte[0])).hasValue(2000);
    }

    @Test
    void damagedFilesAreJudgedWithoutAFailure() {
        byte[] fragment = box("moof", box("traf", box("tfhd", words(0, 2)), box("tfdt", words(1 << 24, 0, 6000))));
        byte[] header = box(
                "moov",
                box("trak", box("tkhd", words(0, 0, 0, 1)), box("mdia", box("mdhd", words(0, 0, 0, 7)))),
                box("trak", box("tkhd", words(0, 0, 0, 2)), box("mdia", box("mdhd", words(0, 0, 0, 3000)))));
        assertThat(Containers.startMs(fragment, header)).hasValue(2000);
        List<byte[]> seeds = Stream.concat(
                        Stream.of(fragment, fragment, fragment, header, Samples.packets(5), Samples.packets(5)),
                        subtitles().stream().map(text -> text.getBytes(UTF_8)))
                .toList();

        for (int i = 0; i < 20_000; i++) {
            byte[] file = damaged(seeds.get(i % seeds.size()));

            assertThat(Format.of(file, true)).isNotEqualTo(Format.UNDECIDED);
            assertThat(Containers.startMs(file, damaged(header)).orElse(0)).isNotNegative();
            assertThat(Containers.isCutShort(file) && Format.of(file, true) == Format.EMPTY)
                    .isFalse();
            assertThat(Aes128.tryKey(damaged(KEY), BigInteger.ONE, file, false)).isEqualTo(Proof.NONE);
        }
    }

    @ParameterizedTest
    @Timeout(20)
    @ValueSource(strings = {"<?", "<!--", "<!---->", "<a", "1", "1:11", "\n", "[", ";\n", "00:00:00:00 aaaa", "[ar:"})
    void longRunsTakeLittleTimeAndStack(String run) {
        byte[] file = (run.repeat((1 << 20) / run.length()) + "?").getBytes(UTF_8);

        assertThat(FileRole.SOUND_OR_VIDEO.accepts(file, true)).isFalse();
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private byte[] damaged(byte[] file) {
        byte[] copy = Arrays.copyOf(file, random.nextBoolean() ? file.length : random.nextInt(file.length + 9));
        for (int left = random.nextInt(4); left > 0 && copy.length > 0; left--) {
            copy[random.nextInt(Math.min(copy.length, 128))] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
        }
        return copy;
    }

    private static byte[] words(int... words) {
        ByteBuffer out = ByteBuffer.allocate(4 * words.length);
        out.asIntBuffer().put(words);
        return out.array();
    }

    private static byte[] box(String type, byte[]... content) {
        int size = 8 + Stream.of(content).mapToInt(part -> part.length).sum();
        ByteBuffer out = ByteBuffer.allocate(size).putInt(size).put(type.getBytes(UTF_8));
        Stream.of(content).forEach(out::put);
        return out.array();
    }
}
