package hearthcast.publisher.parts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PlaylistReader;
import hearthcast.publisher.read.Reference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parts last a minute here, so that no wait runs out on a busy machine. */
class HlsPartsTest {
    private static final String HEAD = """
            #EXTM3U
            #EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
            #EXT-X-PART-INF:PART-TARGET=60
            #EXT-X-MEDIA-SEQUENCE:4
            #EXT-X-MAP:URI="init"
            %s
            #EXTINF:120,
            4.m4s
            """;
    private static final String FIRST = "#EXT-X-PART:DURATION=60,URI=\"a\",INDEPENDENT=YES\n";
    private static final String END = "#EXTINF:120,\n5.m4s\n";

    @AutoClose
    private final Cdn cdn = new Cdn();

    HlsPartsTest() throws IOException {}

    @Test
    void eachPartTakesOneBlockingReloadAndOneFetch() throws Exception {
        List<String> parts = read(
                ask -> Cdn.ok(boxed(ask.name())),
                "",
                FIRST,
                FIRST + "#EXT-X-PART:DURATION=60,URI=\"{$second}\"\n" + END);

        assertThat(parts).containsExactly("a independent", "b last");
        assertThat(cdn.asked.stream().map(ask -> ask.name() + "?" + ask.query()))
                .containsExactly(
                        "v.m3u8?", "v.m3u8?_HLS_msn=5&_HLS_part=0", "a?", "v.m3u8?_HLS_msn=5&_HLS_part=1", "b?");
    }

    @Test
    void aVariableFromThePlaylistsUrlHasItsValueThere() throws Exception {
        String part = "#EXT-X-PART:DURATION=60,URI=\"a?token={$token}\"\n";
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? Cdn.ok(HEAD.formatted("#EXT-X-DEFINE:QUERYPARAM=\"token\"") + part + part + END)
                : Cdn.ok(boxed(ask.name()));
        PackageFiles files =
                new PackageFiles(new Input(List.of(cdn.url("/v.m3u8?token=abc").toString()), cdn.access()), true);
        Reference playlist = files.tops().getFirst();
        var content = files.readManifest(playlist);
        HlsParts source = new HlsParts(files, () -> {});
        source.onRead(
                playlist,
                content,
                PlaylistReader.readRunning(files, playlist, content, Map.of()).variables());
        cdn.asked.clear();

        source.segment(5).read(_ -> {});

        assertThat(cdn.asked).map(Cdn.Ask::query).containsOnly("token=abc");
    }

    @Test
    void anEndThatIsToldLateIsAnEmptyPart() throws Exception {
        String both = FIRST + "#EXT-X-PART:DURATION=60,URI=\"b\"\n";

        assertThat(read(ask -> Cdn.ok(boxed(ask.name())), "", both, both, both + END))
                .containsExactly("a independent", "b", " last");
    }

    @Test
    void rangesAreCutFromTheirSegment() throws Exception {
        String first = "#EXT-X-PART:DURATION=60,URI=\"5.m4s\",BYTERANGE=\"17@0\"\n";
        List<String> parts = read(
                ask -> Cdn.file(ask, boxed("a") + boxed("bb")),
                first,
                first,
                first + "#EXT-X-PART:DURATION=60,URI=\"5.m4s\",BYTERANGE=\"18\"\n" + END);

        assertThat(parts).containsExactly("a", "bb last");
    }

    /** A range in mid-file is judged by nothing else, and text may have half of a credential. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<html>Denied, Bearer 12</html>",
                "WEBVTT\n\n00:01.000 --> 00:02.000",
                "\0error: token=abcdef01234567890"
            })
    void aFetchedPartThatIsNoSoundOrPicturesIsRefused(String text) {
        String first = "#EXT-X-PART:DURATION=60,URI=\"5.m4s\",BYTERANGE=\"17@0\"\n";
        String both = first + "#EXT-X-PART:DURATION=60,URI=\"5.m4s\",BYTERANGE=\"" + text.length() + "\"\n" + END;

        assertThatThrownBy(() -> read(ask -> Cdn.file(ask, boxed("a") + text), first, first, both))
                .hasMessageContaining(FileRole.SEGMENT.refusal());
    }

    private static String boxed(String label) {
        return "\0\0\0\bmoof\0\0\0" + (char) (8 + label.length()) + "mdat" + label;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''|#EXT-X-DISCONTINUITY|discontinuity",
                "''|#EXT-X-GAP|gap",
                "''|#EXT-X-PART:DURATION=1,URI=\"x\",GAP=YES|gap",
                "''|#EXT-X-MAP:URI=\"other\"|initialisation changes",
                "''|#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k\",IV=0x1|key",
                "'#EXT-X-KEY:METHOD=AES-128,URI=\"k\",IV=0x1'|''|AES-128",
                "'#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k\"'|''|without an IV",
                "''|#EXT-X-MAP:URI=\"init\"|lacks some of its parts"
            })
    void aSegmentHasNoPartsUnlessPlayersCanUseThemAsTheyAre(String earlier, String own, String reason) {
        assertThatThrownBy(() -> ListedParts.of(HEAD.formatted(earlier) + own + "\n" + FIRST + END, 5))
                .hasMessageContaining(reason);
    }

    @Test
    void aDamagedPlaylistGivesPossiblePartsOrAFailure() {
        String sound = HEAD.formatted("") + FIRST + "#EXT-X-PART:DURATION=1,URI=\"b\",BYTERANGE=\"2@0\"\n"
                + "#EXT-X-PART:DURATION=1,URI=\"b\",BYTERANGE=\"2\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"b\",BYTERANGE-START=4";
        List<String> scraps = List.of("", "\n", "\"", ",", "@", "-", "=", "9".repeat(25), "e99", "a");
        Random random = new Random(1);
        int failures = 0;
        for (int round = 0; round < 10_000; round++) {
            int at = random.nextInt(sound.length());
            String text = new StringBuilder(sound)
                    .replace(at, at + random.nextInt(3), scraps.get(random.nextInt(scraps.size())))
                    .toString();
            assertThat(ListedParts.targetUs(text)).isNotNegative();
            try {
                assertThat(ListedParts.of(text, 5).parts())
                        .allMatch(part -> part.offset() >= 0 && part.durationUs() > 0);
            } catch (IOException _) {
                failures++;
            }
        }

        assertThat(failures).isBetween(1, 9_000);
    }

    /** The first tail is the playlist's at the start, and each further one answers the wait for a part. */
    private List<String> read(Function<Cdn.Ask, Cdn.Reply> media, String... tails) throws Exception {
        cdn.script = ask -> {
            int stage =
                    ask.query().isEmpty() ? 0 : 1 + Integer.parseInt(ask.query().replaceFirst(".*=", ""));
            return ask.name().equals("v.m3u8")
                    ? Cdn.ok(("\uFEFF" + HEAD.formatted("") + tails[stage]).replace("\n", "\r\n"))
                    : media.apply(ask);
        };
        PackageFiles files =
                new PackageFiles(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access()), true);
        Reference playlist = files.tops().getFirst();
        HlsParts source = new HlsParts(files, () -> {});
        source.onRead(playlist, files.readManifest(playlist), Map.of("second", "b"));
        List<String> parts = new ArrayList<>();
        source.segment(5)
                .read(part -> parts.add(new String(part.media(), UTF_8).replaceFirst("(?s).*mdat", "")
                        + (part.isIndependent() ? " independent" : "")
                        + (part.isLast() ? " last" : "")));
        return parts;
    }
}
