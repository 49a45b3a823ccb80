package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.PlaylistLine;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.read.Input;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event's past only grows, whatever becomes of its encoder and its publisher. */
class GrowingPastTest extends LadderStage {
    @ParameterizedTest
    @CsvSource({
        "true, 6, false",
        "true, 6, true",
        "false, 6, false",
        "false, 6, true",
        "false, 0, false",
        "false, 0, true"
    })
    void itOutlastsARestart(boolean saysEvent, int first, boolean publisherToo) throws Exception {
        Packager packager = new Packager("a", "v");
        packager.saysEvent = saysEvent;
        publish(packager, false);
        packager.play(6);

        packager.restart(first);
        packager.make(1);
        if (publisherToo) {
            publish(packager, false);
        }
        pass(SEGMENT_MS);
        packager.play(8);

        assertThat(outline("v")).isEqualTo("a1 0..5 | a2 %d..%d".formatted(first, first + 8));
    }

    @Test
    void itIsNotPlayedAgainIfARestartListsItUnderHigherNumbers() throws Exception {
        Packager packager = new Packager("a", "v");
        publish(packager, false);
        packager.play(6);

        for (int restart = 1; restart <= 2; restart++) {
            int at = 5 + restart;
            packager.tags = n -> n >= 6 && n <= at ? "#EXT-X-DISCONTINUITY\n" : "";
            packager.make(1);
            String own = Files.readString(packager.files.folder.resolve("v.m3u8"));
            packager.files.write("v.m3u8", own.replace("SEQUENCE:0", "SEQUENCE:" + 12 * restart));
            pass(SEGMENT_MS);
        }

        assertThat(outline("v")).isEqualTo("a1 0..5 | a1 6..6 | a1 7..7");
    }

    @Test
    void aWindowThatSlidesGoesOnSliding() throws Exception {
        Packager packager = new Packager("a", "v").sliding(4);
        publish(packager, false);
        packager.play(6);

        for (int restarts = 0; restarts < 4; restarts++) {
            packager.restart(6 + 2 * restarts);
            packager.play(2);
        }

        assertThat(outline("v")).isEqualTo("a4 10..11 | a5 12..13");
    }

    @Test
    void itOutlastsASpareThatHasOnlyAWindow() throws Exception {
        Packager packager = new Packager("a", "v");
        Packager spare = new Packager("b", "v").sliding(3);
        publish(packager, false);
        packager.play(6);

        spare.make(7);
        publish(spare, false);
        pass(SEGMENT_MS);
        spare.play(5);

        assertThat(outline("v")).isEqualTo("a1 0..5 | b1 6..11");
        assertThat(text("v.m3u8")).contains("#EXT-X-PLAYLIST-TYPE:EVENT");
    }

    @Test
    void anMpdsOutlastsARunThatStatesADepth() throws Exception {
        encoder.window = 1000;
        start(encoder, "top.mpd", false);
        for (int n = 0; n < 6; n++) {
            encoder.segment(n, HIGH);
            String mpd = Files.readString(encoder.folder.resolve("top.mpd"));
            encoder.write("top.mpd", mpd.replaceFirst("timeShiftBufferDepth='.*?'", ""));
            pass(SEGMENT_MS);
        }

        encoder.restart("b", 12);
        for (int n = 0; n < 12; n++) {
            encode(n, HIGH);
        }

        assertThat(timeline(2)).hasSize(18).startsWith("0 s: a 900 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soundThatWasAwayHasGapsForThatTime(boolean saysEvent) throws Exception {
        Packager packager = new Packager("a", "v", "sound");
        packager.saysEvent = saysEvent;
        publish(packager, false);
        packager.play(6);
        packager.play(40, "v");

        packager.restart(46, "sound");
        packager.play(3);

        assertThat(outline("sound")).isEqualTo("a1 0..5, gap x40, a2 46..48");
        assertThat(seen("sound")).allMatch(one -> one.seconds() == 2);
        assertThat(seen("v").getLast().discontinuities())
                .isEqualTo(seen("sound").getLast().discontinuities());
    }

    @Test
    void subtitlesThatMissAWholeRunHaveGapsForIt() throws Exception {
        Packager packager = new Packager("a", "v", "subs");
        publish(packager, false);
        packager.play(6);
        packager.restart(0);
        packager.play(2, "v");

        packager.restart(0);
        packager.play(3);

        assertThat(outline("v")).isEqualTo("a1 0..5 | a2 0..1 | a3 0..2");
        assertThat(outline("subs")).isEqualTo("a1 0..5 | gap x2 | a3 0..2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTakeoverKeepsSubtitlesThatItsEncoderNamesLate(int takeovers) throws Exception {
        Packager packager = new Packager("a", "v", "subs");
        publish(packager, false);
        packager.play(6);
        packager.restart(0);
        packager.list("v");
        for (int left = takeovers; left > 0; left--) {
            packager.make(1);
            publish(packager, false);
            pass(SEGMENT_MS);
            packager.play(5);
            assertThat(outline("subs")).isEqualTo("a1 0..5");
        }

        packager.list("v", "subs");
        packager.make(6 * takeovers, "subs");
        packager.play(2);

        assertThat(outline("subs")).isEqualTo(outline("v")).startsWith("a1 0..5 | a2 0..");
    }

    @ParameterizedTest
    @CsvSource({"w, false", "w, true", "other/w, false"})
    void aPlaylistThatARestartRenamesKeepsItsPathAndItsPast(String name, boolean publisherToo) throws Exception {
        Packager packager = new Packager("a", "v");
        Files.createDirectory(packager.files.folder.resolve("other"));
        publish(packager, false);
        packager.play(6);

        packager.list(name);
        packager.restart(0);
        packager.play(2);
        if (publisherToo) {
            publish(packager, false);
        }
        packager.play(2);

        assertThat(cluster.text("tv/top.m3u8")).contains("\nv.m3u8").doesNotContain("w.m3u8");
        assertThat(outline("v")).isEqualTo("a1 0..5 | a1 0..3");
        assertThat(seen("v").getLast().content()).isEqualTo("a1 " + name + " 3");
    }

    @Test
    void aThirdRunGetsNoUriOfTheSecondThoughThatIsInPages() throws Exception {
        Packager packager = new Packager("a", "v");
        publish(packager, false);
        for (int run = 0; run < 2; run++) {
            packager.play(2);
            for (int batches = 0; batches < 7; batches++) {
                packager.make(100);
                pass(SEGMENT_MS);
            }
            packager.restart(0);
        }
        packager.play(3);

        List<String> uris = cluster.text("tv/v.m3u8")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .toList();
        assertThat(uris).hasSize(1407).doesNotHaveDuplicates();
        assertThat(cluster.text("tv/" + uris.get(703))).isEqualTo("a2 v 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "a takeover", "a lost key"})
    void aLateStartHasAllThePastOfAnEventWithManyKeys(String fault) throws Exception {
        Packager packager = new Packager("a", "v");
        packager.tags = GrowingPastTest::keyTag;
        for (int n = 0; n < 300; n += 2) {
            packager.files.write("k" + n + ".key", key(n));
        }
        if (fault.equals("a lost key")) {
            Files.delete(packager.files.folder.resolve("k200.key"));
        }
        packager.make(300);
        publish(packager, false);
        pass(STEP_MS);
        if (fault.equals("a takeover")) {
            publish(packager, false);
        }
        pass(3 * SEGMENT_MS);

        assertThat(outline("v")).isEqualTo(fault.equals("a lost key") ? "a1 0..199, gap x2, a1 202..299" : "a1 0..299");
        assertThat(keys("v.m3u8"))
                .isEqualTo(IntStream.range(0, 150)
                        .filter(n -> n != 100 || !fault.equals("a lost key"))
                        .mapToObj(n -> key(2 * n))
                        .toList());
    }

    @Test
    void oldKeysDoNotHoldTheEdgeUpAndAreAskedForAgain() throws Exception {
        try (Cdn cdn = new Cdn()) {
            StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
            IntStream.range(0, 200).forEach(n -> playlist.append(keyTag(n)).append("#EXTINF:2,\n" + n + ".ts\n"));
            List<String> asked = new CopyOnWriteArrayList<>();
            cdn.script = ask -> {
                if (!ask.name().endsWith(".key")) {
                    return Cdn.ok(ask.name().equals("v.m3u8") ? playlist.toString() : Cdn.media(ask.name()));
                }
                String n = ask.name().replaceAll("\\D", "");
                boolean fails = n.equals("170") && Collections.frequency(asked, n) < 3;
                asked.add(n);
                return fails ? Cdn.status(503) : Cdn.ok(key(Integer.parseInt(n)));
            };
            Input input = new Input(
                    List.of(cdn.url("/v.m3u8").toString()), cdn.access(), Input.Keys.ALL, Input.Flag.PUBLIC_URLS);
            running.add(new LiveChannel(cluster, "tv", input, 3000, false, env, notices::add));
            pass(STEP_MS);

            assertThat(asked).doesNotContain("100");
            String promised = keyUris("v.m3u8").get(50);
            assertThat(cluster.get("tv/" + promised).statusCode()).isEqualTo(503);
            pass(30_000);
            assertThat(cluster.text("tv/" + promised)).isEqualTo(key(100));
            assertThat(text("v.m3u8")).doesNotContain("GAP");
            assertThat(keys("v.m3u8"))
                    .isEqualTo(IntStream.range(0, 100).mapToObj(n -> key(2 * n)).toList());
        }
    }

    private static String keyTag(int number) {
        return number % 2 == 0 ? "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k" + number + ".key\",IV=0x01\n" : "";
    }

    private static String key(int number) {
        return "\1\2%014d".formatted(number);
    }

    private List<String> keyUris(String playlist) throws Exception {
        return PlaylistLine.split(cluster.text("tv/" + playlist)).stream()
                .filter(line -> line.tag().equals("EXT-X-KEY") && line.uri() != null)
                .map(PlaylistLine::uri)
                .toList();
    }

    private List<String> keys(String playlist) throws Exception {
        List<String> keys = new ArrayList<>();
        for (String uri : keyUris(playlist)) {
            keys.add(cluster.text("tv/" + uri));
        }
        return keys;
    }
}
