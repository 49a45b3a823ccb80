package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A publisher is started under the name of a channel that has ended. */
class RerunTest extends ChannelStage {
    private static final long UNTIL_ENDED_MS = 20_000;

    @ParameterizedTest
    @CsvSource({"top.m3u8, 3", "top.m3u8, 8", "top.mpd, 3", "top.mpd, 8"})
    void theSameEventLeavesItsRecordingAlone(String manifest, int segments) throws Exception {
        Title recording = record(manifest, segments);

        LiveChannel again = start(encoder, manifest, false);
        pass(UNTIL_ENDED_MS);

        assertThat(states.get(again)).isEqualTo(State.ENDED);
        assertThat(cluster.current("tv").id()).isEqualTo(recording.id());
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, false", "top.m3u8, true", "top.mpd, false", "top.mpd, true"})
    void theNextEventGoesOnAir(String manifest, boolean hasEnded) throws Exception {
        Title recording = record(manifest, 3);
        encoder.restart("b", 60);
        encoder.segment(0, HIGH, LOW);
        if (hasEnded) {
            encoder.end(HIGH, LOW);
        }

        LiveChannel next = start(encoder, manifest, false);
        pass(STEP_MS);
        if (!hasEnded) {
            encoder.segment(1, HIGH, LOW);
            pass(STEP_MS);
        }

        assertThat(states.get(next)).isEqualTo(State.PUBLISHING);
        assertThat(cluster.current("tv").programme()).isNotEqualTo(recording.programme());
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void theNextEventsEncoderMayStartAfterItsPublisher(String manifest) throws Exception {
        Title recording = record(manifest, 3);
        LiveChannel next = start(encoder, manifest, false);
        pass(2_000);

        encoder.restart("b", 60);
        encode(0, HIGH, LOW);

        assertThat(states.get(next)).isEqualTo(State.PUBLISHING);
        assertThat(cluster.current("tv").programme()).isNotEqualTo(recording.programme());
    }

    @ParameterizedTest
    @CsvSource({"3, true", "8, false"})
    void aDamagedRecordingIsReplacedOnlyIfTheEncoderHasAllOfIt(int segments, boolean isReplaced) throws Exception {
        Title recording = record("top.m3u8", segments);
        cluster.stored.remove(SegmentKey.of(recording.id(), TrackLayout.FIRST_MEDIA_TRACK, segments - 1));

        start(encoder, "top.m3u8", false);
        pass(UNTIL_ENDED_MS);

        assertThat(cluster.current("tv").id() != recording.id()).isEqualTo(isReplaced);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.m3u8 top.mpd"})
    void theNextEventGetsNothingFromManifestsThatItsEncoderHasYetToWriteOver(String manifests) throws Exception {
        record(manifests, 3);
        String mpd = Files.readString(encoder.folder.resolve("top.mpd"));
        start(encoder, manifests, false);
        pass(2_000);

        encoder.restart("b", 60);
        encoder.segment(0, HIGH);
        encoder.write("top.mpd", mpd);
        pass(500);
        encode(0, HIGH, LOW);
        encode(1, HIGH, LOW);

        assertThat(cluster.text("tv/300.m3u8")).contains("300-1.m4s").doesNotContain("DISCONTINUITY", "300-2.m4s");
        assertThat(cluster.stored
                        .tailMap(SegmentKey.of(1, TrackLayout.FIRST_MEDIA_TRACK, 0))
                        .values())
                .hasSize(4)
                .allSatisfy(bytes -> assertThat(bytes).asString().startsWith("b "));
    }

    @ParameterizedTest
    @ValueSource(longs = {STEP_MS, UNTIL_ENDED_MS})
    void anEventInWhichARungDiedEndsWholeUnderALaterPublisher(long firstLivesMs) throws Exception {
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 10; segment++) {
            encode(segment, segment < 5 ? new int[] {HIGH, LOW} : new int[] {HIGH});
        }
        encoder.end(HIGH);
        pass(firstLivesMs);
        running.clear();

        LiveChannel again = start(encoder, "top.m3u8", false);
        pass(UNTIL_ENDED_MS);

        assertThat(states.get(again)).isEqualTo(State.ENDED);
        assertThat(cluster.text("tv/900.m3u8")).contains("ENDLIST");
        assertThat(cluster.text("tv/900-0.m4s")).isEqualTo("a 900 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRungThatDiedBeforeTheOthersRestartedIsNotTheNextEvent(boolean standby) throws Exception {
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 8; segment++) {
            encode(segment, HIGH, LOW);
        }
        encoder.restart("b", 16);
        for (int segment = 0; segment < 4; segment++) {
            encode(segment, HIGH);
        }
        encoder.end(HIGH);
        pass(UNTIL_ENDED_MS);
        running.clear();

        start(encoder, "top.m3u8", standby);
        pass(3 * UNTIL_ENDED_MS);
        assertThat(cluster.current("tv").id()).isZero();

        encoder.restart("c", 100);
        for (int segment = 0; segment < 5; segment++) {
            encode(segment, HIGH, LOW);
        }
        assertThat(cluster.text("tv/300.m3u8")).contains("300-4.m4s").doesNotContain("DISCONTINUITY", "ENDLIST");
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, false", "top.m3u8, true", "top.mpd, false", "top.mpd, true"})
    void norIsAnotherEncoderThatDiedWithoutAnEnd(String manifest, boolean standby) throws Exception {
        Title recording = record(manifest, 3);
        ScriptedEncoder dead = new ScriptedEncoder(folder.resolve("b"), "b");
        dead.ladder(HIGH, LOW);
        dead.segment(0, HIGH, LOW);

        LiveChannel again = start(dead, manifest, standby);
        pass(UNTIL_ENDED_MS);
        assertThat(cluster.current("tv").id()).isEqualTo(recording.id());

        dead.segment(1, HIGH, LOW);
        pass(UNTIL_ENDED_MS);
        assertThat(states).containsEntry(again, State.PUBLISHING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneWhoseSegmentsTheClockGoesOnListing(boolean standby) throws Exception {
        Title recording = record("top.mpd", 3);
        long diedMs = nowMs;
        ScriptedEncoder dead = new ScriptedEncoder(folder.resolve("b"), "b");
        dead.write("top.mpd", """
                <MPD type='dynamic' availabilityStartTime='%s' minimumUpdatePeriod='PT2S' timeShiftBufferDepth='PT600S'>
                  <Period id='p' start='PT0S'><AdaptationSet contentType='video'>
                    <SegmentTemplate duration='2' startNumber='0' media='$Number$.m4s'/>
                    <Representation id='v' bandwidth='900000'/>
                  </AdaptationSet></Period>
                </MPD>
                """.formatted(Instant.ofEpochMilli(diedMs - 6_000)));
        for (int segment = 0; segment < 3; segment++) {
            Files.writeString(dead.folder.resolve(segment + ".m4s"), "b " + segment);
        }
        pass(1_000);

        LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(nowMs), Runnable::run);
        Input input = new Input(dead.manifests("top.mpd"), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
        pass(UNTIL_ENDED_MS);
        assertThat(cluster.current("tv").id()).isEqualTo(recording.id());

        for (int segment = 13; segment < 17; segment++) {
            Files.writeString(dead.folder.resolve(segment + ".m4s"), "b " + segment);
            pass(ScriptedEncoder.SEGMENT_MS);
        }
        assertThat(states).containsEntry(running.getLast(), State.PUBLISHING);
    }

    @Test
    void aFinishedEventThatOnlyClosesAsTheLastDidIsNotPassedOverInSilence() throws Exception {
        Title recording = record("top.m3u8", 3);
        encoder.restart("b", 60);
        for (int segment = 0; segment < 3; segment++) {
            encoder.segment(segment, HIGH, LOW);
        }
        encoder.write("900-2.m4s", "a 900 2");
        encoder.write("300-2.m4s", "a 300 2");
        encoder.end(HIGH, LOW);

        start(encoder, "top.m3u8", false);

        assertThatThrownBy(() -> pass(UNTIL_ENDED_MS)).hasMessageContaining("unpublish it first");
        assertThat(cluster.current("tv").id()).isEqualTo(recording.id());
    }

    @Test
    void aRecordingOffersNoRungThatDiedBeforeItsEnd() throws Exception {
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 10; segment++) {
            encode(segment, segment < 5 ? new int[] {HIGH, LOW} : new int[] {LOW});
        }
        assertThat(text("top.m3u8")).contains("900.m3u8");

        encoder.end(LOW);
        pass(UNTIL_ENDED_MS);

        assertThat(text("top.m3u8")).contains("300.m3u8").doesNotContain("900");
        assertThat(text("900.m3u8")).contains("ENDLIST");
    }

    @Test
    void aSegmentThatWasAGapDoesNotMakeItAnotherEvent() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        for (int segment = 1; segment < 8; segment++) {
            encoder.segment(segment, HIGH, LOW);
            Files.deleteIfExists(encoder.folder.resolve("900-5.m4s"));
            pass(ScriptedEncoder.SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        pass(UNTIL_ENDED_MS);
        encoder.write("900-5.m4s", "late");

        LiveChannel again = start(encoder, "top.m3u8", false);
        pass(UNTIL_ENDED_MS);

        assertThat(states.get(again)).isEqualTo(State.ENDED);
        assertThat(cluster.text("tv/900-0.m4s")).isEqualTo("a 900 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"900-7.m4s", "900.m3u8"})
    void norDoesItWhileTheEncodersLastSegmentsCannotBeRead(String missing) throws Exception {
        encoder.window = 100;
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        for (int segment = 1; segment < 8; segment++) {
            encoder.segment(segment, HIGH, LOW);
            Files.deleteIfExists(encoder.folder.resolve("300-2.m4s"));
            pass(ScriptedEncoder.SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        pass(UNTIL_ENDED_MS);
        encoder.write("300-2.m4s", "late");
        Files.delete(encoder.folder.resolve(missing));

        start(encoder, "top.m3u8", false);

        assertThatThrownBy(() -> pass(2 * UNTIL_ENDED_MS)).hasMessageContaining("cannot be read");
        assertThat(cluster.current("tv").id()).isZero();
    }

    @Test
    void aFinishedEventGoesOnAirThoughNoSegmentCouldBeReadAtFirst() throws Exception {
        encoder.segment(0, HIGH, LOW);
        encoder.end(HIGH, LOW);
        Files.delete(encoder.folder.resolve("900-0.m4s"));
        Files.delete(encoder.folder.resolve("300-0.m4s"));
        LiveChannel channel = start(encoder, "top.m3u8", false);
        pass(5 * STEP_MS);

        encoder.write("900-0.m4s", "a 900 0");
        encoder.write("300-0.m4s", "a 300 0");
        pass(UNTIL_ENDED_MS);

        assertThat(states).containsEntry(channel, State.ENDED);
        assertThat(text("900.m3u8")).contains("900-0.m4s", "ENDLIST");
    }

    @Test
    void aPublisherThatWasPausedDoesNotGiveUpASegmentThatItHasHardlyWaitedFor() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        pass(STEP_MS);
        encoder.segment(1, HIGH, LOW);
        encoder.end(HIGH, LOW);
        Files.delete(encoder.folder.resolve("900-1.m4s"));
        pass(5 * STEP_MS);

        nowMs += UNTIL_ENDED_MS;
        pass(STEP_MS);
        encoder.write("900-1.m4s", "a 900 1");
        pass(UNTIL_ENDED_MS);

        assertThat(text("900.m3u8")).contains("900-1.m4s", "ENDLIST");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRerunThatCouldFillAGapCostsNothingIfItFails(boolean isKilled) throws Exception {
        encoder.window = 100;
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        for (int segment = 1; segment < 8; segment++) {
            encoder.segment(segment, HIGH, LOW);
            Files.deleteIfExists(encoder.folder.resolve("900-2.m4s"));
            pass(ScriptedEncoder.SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        pass(UNTIL_ENDED_MS);
        // So much that it is sent before the rest is read.
        encoder.write("900-2.m4s", "late".repeat(8 << 20));

        start(encoder, "top.m3u8", false);
        for (int step = 0; step < 200 && SegmentKey.title(cluster.stored.lastKey()) == 0; step++) {
            pass(STEP_MS);
        }
        assertThat(SegmentKey.title(cluster.stored.lastKey())).isOne();
        if (isKilled) {
            running.clear();
        } else {
            for (int segment = 3; segment < 8; segment++) {
                Files.delete(encoder.folder.resolve("900-" + segment + ".m4s"));
            }
        }
        if (isKilled) {
            pass(2 * UNTIL_ENDED_MS);
        } else {
            assertThatThrownBy(() -> pass(2 * UNTIL_ENDED_MS)).hasMessageContaining("stays as it is");
        }

        assertThat(cluster.text("tv/900.m3u8")).contains("900-7.m4s", "ENDLIST");
        assertThat(cluster.text("tv/900-7.m4s")).isEqualTo("a 900 7");
    }

    /** The origins in reach have only so many of its first indexes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aRecordingWhoseEndIsOutOfReachIsNotReplaced(int indexes) throws Exception {
        Title recording = record("top.m3u8", 8);
        cluster.isOutOfSight = key -> SegmentKey.title(key) == recording.id() && SegmentKey.sequence(key) >= indexes;

        start(encoder, "top.m3u8", false);

        assertThatThrownBy(() -> pass(UNTIL_ENDED_MS)).hasMessageContaining("Start the origins");
        assertThat(cluster.current("tv").id()).isEqualTo(recording.id());
    }

    @Test
    void anEventWhosePublisherDiedLongAgoIsFinishedAndNotReplaced() throws Exception {
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 8; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        encode(8, HIGH, LOW);
        encoder.end(HIGH, LOW);

        runAgainAfter(Duration.ofHours(1));

        assertThat(cluster.text("tv/900.m3u8")).contains("900-8.m4s", "ENDLIST");
        assertThat(cluster.text("tv/900-0.m4s")).isEqualTo("a 900 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 11})
    void aFinishedEventStaysWholeThoughItsNumbersCannotGoOn(int minutes) throws Exception {
        encoder.window = 400;
        for (int segment = 0; segment < 400; segment++) {
            encoder.segment(segment, HIGH, LOW);
        }
        start(encoder, "top.m3u8", false);
        pass(5_000);
        running.clear();
        cluster.standBy(0);
        cluster.crashedUnder = 0;
        encoder.end(HIGH, LOW);

        runAgainAfter(Duration.ofMinutes(minutes));

        assertThat(cluster.text("tv/900.m3u8")).contains("900-0.m4s", "900-399.m4s", "ENDLIST");
    }

    private void runAgainAfter(Duration time) throws IOException {
        LiveEnv later = new LiveEnv(InstantSource.offset(InstantSource.system(), time), Runnable::run);
        Input input = new Input(encoder.manifests("top.m3u8"), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, false, later, notices::add));
        pass(UNTIL_ENDED_MS);
    }

    private Title record(String manifest, int segments) throws IOException {
        LiveChannel first = start(encoder, manifest, false);
        for (int segment = 0; segment < segments; segment++) {
            encode(segment, HIGH, LOW);
        }
        encoder.end(HIGH, LOW);
        pass(UNTIL_ENDED_MS);
        assertThat(states.get(first)).isEqualTo(State.ENDED);
        running.clear();
        return cluster.current("tv");
    }
}
