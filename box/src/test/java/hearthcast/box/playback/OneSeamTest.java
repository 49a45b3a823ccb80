package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All renditions pass a restart or a takeover at one number, and only pictures tell whose segments players have had. */
class OneSeamTest extends LadderStage {
    private static final String SILENCE = "WEBVTT\n\n";
    private static final String BREAK = "#EXT-X-DISCONTINUITY\n";

    @ParameterizedTest
    @CsvSource({"0, v0", "0, v2", "110, v0", "110, v1", "5000, v0", "5000, v2"})
    void rungsBeginAlikeOnASpareThoughOneWasAhead(int sparesFirst, String ahead) throws Exception {
        Packager packager = new Packager("a", "v0", "v1", "v2").sliding(6);
        Packager spare = new Packager("b", "v0", "v1", "v2").sliding(6);
        packager.restart(100);
        spare.restart(sparesFirst);
        publish(packager, false);
        packager.play(8);
        packager.play(1, ahead);

        spare.make(10);
        spare.make(1, "v1");
        publish(spare, false);
        pass(SEGMENT_MS);
        spare.play(1, "v0", "v2");

        assertInStep("v0", "v1", "v2");
        assertThat(seen("v0")).anyMatch(one -> one.discontinuities() == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"v0", "v1"})
    void soTheyDoAfterARestartThatOnlyOneSawABreakBefore(String ahead) throws Exception {
        Packager packager = new Packager("a", "v0", "v1");
        packager.tags = n -> n == 5 ? BREAK : "";
        publish(packager, false);
        packager.play(5);
        packager.play(1, ahead);

        packager.restart(0);
        packager.play(3);

        assertInStep("v0", "v1");
        assertThat(outline(ahead.equals("v0") ? "v1" : "v0")).isEqualTo("a1 0..4 | gap x1 | a2 0..2");
    }

    @ParameterizedTest
    @CsvSource({"v sound, true", "sound v, true", "v sound, false", "sound v, false"})
    void soundThatIsCutShorterLeavesNoGapsInThePicturesAtARestart(String order, boolean isEvent) throws Exception {
        Packager packager = new Packager("a", order.split(" "));
        publish(isEvent ? packager : packager.sliding(20), false);
        playWithShorterSound(packager);

        packager.restart(0);
        packager.play(3);

        assertThat(outline("v")).isEqualTo("a1 0..9 | a2 0..2");
        assertThat(outline("sound")).isEqualTo("a1 0..14 | a2 0..2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"v sound", "sound v"})
    void norDoesItRepeatThemAtATakeover(String order) throws Exception {
        Packager packager = new Packager("a", order.split(" "));
        Packager spare = new Packager("b", order.split(" "));
        publish(packager, false);
        playWithShorterSound(packager);

        spare.make(11);
        spare.make(5, "sound");
        publish(spare, false);
        pass(SEGMENT_MS);

        assertThat(outline("v")).isEqualTo("a1 0..9 | b1 10..10");
        assertThat(outline("sound")).isEqualTo("a1 0..14 | b1 15..15");
    }

    @ParameterizedTest
    @CsvSource({"v sound, true", "sound v, true", "v sound, false", "sound v, false"})
    void norDoesSoundThatIsCutLongerGetAny(String order, boolean isEvent) throws Exception {
        Packager packager = new Packager("a", order.split(" "));
        publish(isEvent ? packager : packager.sliding(20), false);
        for (int n = 0; n < 5; n++) {
            packager.make(1, "v");
            packager.play(2);
        }

        packager.restart(0);
        packager.play(3);

        assertThat(outline("v")).isEqualTo("a1 0..14 | a2 0..2");
        assertThat(outline("sound")).isEqualTo("a1 0..9 | a2 0..2");
    }

    /** Ten segments of pictures, and fifteen of sound. */
    private static void playWithShorterSound(Packager packager) throws IOException {
        for (int n = 0; n < 5; n++) {
            packager.make(1, "sound");
            packager.play(2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"v subs", "subs v"})
    void emptySubtitlesDoNotPassForTheFirstEncoders(String order) throws Exception {
        Packager packager = new Packager("a", order.split(" "));
        Packager spare = new Packager("b", order.split(" "));
        packager.contents = (rendition, _) -> rendition.equals("subs") ? SILENCE : null;
        spare.contents = packager.contents;
        publish(packager, false);
        packager.play(6);

        spare.make(15 + 7);
        publish(spare, false);
        pass(SEGMENT_MS);
        spare.play(2);

        assertThat(outline("v")).isEqualTo("a1 0..5, gap x15 | b1 21..23");
        assertThat(outline("subs")).isEqualTo("WEBVTT x6, gap x15 | WEBVTT x3");
    }

    @Test
    void norForThoseOfTheRunBefore() throws Exception {
        Packager packager = new Packager("a", "subs", "v");
        packager.contents = (rendition, _) -> rendition.equals("subs") ? SILENCE : null;
        publish(packager, false);
        packager.play(1);

        packager.restart(0);
        packager.play(3);

        assertThat(outline("subs")).isEqualTo("WEBVTT x1 | WEBVTT x3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"v sound", "sound v"})
    void soundThatBothEncodersPassThroughHasThePicturesSeam(String order) throws Exception {
        Packager packager = new Packager("a", order.split(" "));
        Packager spare = new Packager("b", order.split(" "));
        packager.contents = (rendition, n) -> rendition.equals("sound") ? "both sound " + n : null;
        spare.contents = packager.contents;
        publish(packager, false);
        packager.play(6);

        spare.make(7);
        publish(spare, false);
        pass(SEGMENT_MS);
        spare.play(2);

        assertThat(outline("v")).isEqualTo("a1 0..5 | b1 6..8");
        assertThat(outline("sound")).isEqualTo("both 0..5 | both 6..8");
    }

    @Test
    void subtitlesThatWereBehindGetWhatTheyLackFromTheSpare() throws Exception {
        Packager packager = new Packager("a", "v", "subs");
        Packager spare = new Packager("b", "v", "subs");
        publish(packager, false);
        packager.play(5);
        packager.play(1, "v");

        spare.make(7);
        publish(spare, false);
        pass(SEGMENT_MS);

        assertThat(outline("v")).isEqualTo("a1 0..5 | b1 6..6");
        assertThat(outline("subs")).isEqualTo("a1 0..4 | b1 5..6");
    }

    @Test
    void aStillPictureDoesNotHideAnotherEncodersSound() throws Exception {
        Packager packager = new Packager("a", "v", "sound");
        Packager spare = new Packager("b", "v", "sound");
        packager.contents = (rendition, n) -> rendition.equals("v") ? "still v " + n : null;
        spare.contents = packager.contents;
        publish(packager, false);
        packager.play(6);

        spare.make(10 + 7);
        publish(spare, false);
        pass(SEGMENT_MS);

        assertThat(outline("v")).isEqualTo("still 0..5, gap x10 | still 16..16");
        assertThat(outline("sound")).isEqualTo("a1 0..5, gap x10 | b1 16..16");
    }

    @Test
    void soundTellsWhereThereAreNoPictures() throws Exception {
        Packager packager = new Packager("a", "sound");
        String top = Files.readString(packager.files.folder.resolve("top.m3u8"));
        packager.files.write("top.m3u8", top + "#EXT-X-STREAM-INF:BANDWIDTH=1000,AUDIO=\"a\"\nsound.m3u8\n");
        publish(packager, false);
        packager.play(4);

        packager.make(2);
        publish(packager, true);
        pass(5 * SEGMENT_MS);

        assertThat(outline("sound")).isEqualTo("a1 0..5");
    }

    @Test
    void anAdThatBothEncodersPlayDoesNotMakeThemOne() throws Exception {
        Packager packager = new Packager("a", "v");
        Packager spare = new Packager("b", "v");
        packager.tags = n -> n == 4 ? BREAK : "";
        packager.contents = (_, n) -> n >= 4 ? "ad v " + n : null;
        spare.tags = packager.tags;
        spare.contents = packager.contents;
        publish(packager, false);
        packager.play(6);

        spare.make(7);
        publish(spare, false);
        pass(SEGMENT_MS);

        assertThat(outline("v")).isEqualTo("a1 0..3 | ad 4..5 | ad 6..6");
    }

    @Test
    void norDoesAGapMakeTwoRunsOne() throws Exception {
        Packager packager = new Packager("a", "v");
        packager.tags = n -> n == 2 ? "#EXT-X-GAP\n" : "";
        publish(packager, false);
        packager.play(2);
        packager.make(1);
        Files.delete(packager.files.folder.resolve("v-2.ts"));
        pass(4 * SEGMENT_MS);

        packager.restart(0);
        packager.make(4);
        Files.delete(packager.files.folder.resolve("v-2.ts"));
        pass(SEGMENT_MS);

        assertThat(outline("v")).isEqualTo("a1 0..1, gap x1 | a2 0..1, gap x1, a2 3..3");
    }

    @Test
    void aSuccessorTakesAWindowThatBeginsAtTheNextNumberForAnotherRun() throws Exception {
        Packager packager = new Packager("a", "v").sliding(3);
        publish(packager, false);
        packager.play(6);
        publish(packager, false);
        pass(SEGMENT_MS);

        packager.restart(6);
        packager.play(1);

        assertThat(outline("v")).endsWith("| a2 6..6");
    }

    @ParameterizedTest
    @ValueSource(strings = {"audio", "text"})
    void anMpdsPicturesKeepTheirOwnEncodersInitialisation(String shared) throws Exception {
        ScriptedEncoder spare = new ScriptedEncoder(folder.resolve("b"), "b");
        for (int n = 0; n < 8; n++) {
            writeMpd(encoder, "a", shared, Math.min(n, 3));
            writeMpd(spare, "b", shared, n);
            if (n < 2) {
                Input input = new Input((n == 0 ? encoder : spare).manifests("top.mpd"), SourceAccess.NONE);
                running.add(new LiveChannel(cluster, "tv", input, 3000, n == 1, env, notices::add));
            }
            pass(SEGMENT_MS);
        }

        List<String> played = Stream.concat(timeline(2).stream(), timeline(3).stream())
                .filter(one -> one.contains("video"))
                .toList();
        assertThat(played).hasSize(8).contains("6 s: a video 3", "8 s: b video 4");
        assertThat(List.of(2, 3))
                .anySatisfy(track -> assertThat(cluster.text("tv/hearthcast-live/1/" + track + "/init.mp4"))
                        .isEqualTo("b video"));
    }

    private static void writeMpd(ScriptedEncoder to, String name, String shared, int newest) throws IOException {
        for (String type : List.of(shared, "video")) {
            String maker = (type.equals("video") ? name : "both") + " " + type;
            to.write(type + "-init.mp4", maker);
            to.write(type + "-" + newest + ".m4s", maker + " " + newest);
        }
        String sets = Stream.of(shared, "video")
                .map(type -> """
                        <AdaptationSet contentType='%s'><Representation id='%s' bandwidth='1000'>
                          <SegmentTemplate startNumber='0' initialization='%s-init.mp4' media='%s-$Number$.m4s'>
                            <SegmentTimeline><S t='0' d='2' r='%d'/></SegmentTimeline>
                          </SegmentTemplate>
                        </Representation></AdaptationSet>
                        """.formatted(type, type, type, type, newest))
                .collect(Collectors.joining());
        to.write(
                "top.mpd",
                "<MPD type='dynamic' availabilityStartTime='%s' minimumUpdatePeriod='PT2S'><Period id='p'>%s</Period></MPD>"
                        .formatted(Instant.EPOCH.plusMillis(1_000_000 - SEGMENT_MS), sets));
    }

    /** From the newest back, as far as each lists them, every number has one count and one moment. */
    private void assertInStep(String... rungs) throws Exception {
        List<Seen> model = seen(rungs[0]).reversed();
        for (String rung : rungs) {
            List<Seen> own = seen(rung).reversed();
            for (int back = 0; back < Math.min(model.size(), own.size()); back++) {
                Seen one = own.get(back);
                Seen other = model.get(back);
                assertThat(one.number()).isEqualTo(other.number());
                assertThat(one.discontinuities()).isEqualTo(other.discontinuities());
                if (!one.content().equals(GAP) && !other.content().equals(GAP)) {
                    assertThat(one.content().replace(rung, rungs[0])).isEqualTo(other.content());
                }
            }
        }
    }
}
