package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ladders, both formats and standbys, on a clock that the test moves. */
class ChannelTest extends ChannelStage {
    @Test
    void mediaPlaylistsThatComeLateAreWaitedFor() throws Exception {
        encoder.isDated = true;
        LiveChannel channel = start(encoder, "top.m3u8", false);
        pass(4000);
        encoder.segment(0, HIGH);
        pass(1000);
        assertThat(cluster.titles).isEmpty();

        encoder.segment(0, LOW);
        pass(STEP_MS);
        assertThat(states.get(channel)).isEqualTo(State.PUBLISHING);
        assertThat(cluster.titles.get("tv").tracks()).extracting(Track::lower).containsExactly(-1, -1, 3, -1);
    }

    @Test
    void aChannelThatOpensOnAStillPictureIsListedAtHalfItsDeclaredRates() throws Exception {
        start(encoder, "top.m3u8", false);
        encode(0, HIGH, LOW);
        assertThat(cluster.titles.get("tv").tracks()).extracting(Track::kbps).endsWith(HIGH / 2, LOW / 2);
    }

    @Test
    void aRungThatNeverComesIsLeftOutAndALadderThatNeverComesIsRefused() throws Exception {
        start(encoder, "top.m3u8", false);
        assertThatThrownBy(() -> pass(61_000))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("no such file: 900.m3u8");

        running.clear();
        encoder.segment(0, HIGH);
        start(encoder, "top.m3u8", false);
        pass(21_000);
        assertThat(text("top.m3u8")).isEqualTo("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=900000\n900.m3u8\n");
    }

    @Test
    void aRungThatThePackagerAddsIsListedAndOfferedInStep() throws Exception {
        encoder.isDated = true;
        encoder.ladder(HIGH);
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 30; segment++) {
            encode(segment, HIGH);
        }
        encoder.segment(30, HIGH, LOW);
        for (int earlier = 27; earlier < 30; earlier++) {
            Files.writeString(encoder.folder.resolve(LOW + "-" + earlier + ".m4s"), "a 300 " + earlier);
        }
        encoder.ladder(HIGH, LOW);
        awaitText("top.m3u8", "300.m3u8");

        assertThat(text("top.m3u8")).isEqualTo(Files.readString(encoder.folder.resolve("top.m3u8")));
        assertThat(cluster.titles.get("tv").tracks()).extracting(Track::lower).containsExactly(-1, -1, 3, -1);
        assertThat(index().rungs()).extracting(TitleIndex.Rung::kbps).containsExactly(LOW, HIGH);
        assertThat(cluster.text("tv/300-30.m4s")).isEqualTo("a 300 30");
        assertInStep();
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd", "top.m3u8 top.mpd", "top.mpd top.m3u8"})
    void rungsStayInStepAndStoredOnceThroughALostSegmentAndARestart(String manifests) throws Exception {
        encoder.isDated = true;
        start(encoder, manifests, false);
        encode(0, HIGH, LOW);
        encoder.segment(1, HIGH, LOW);
        Files.delete(encoder.folder.resolve(LOW + "-1.m4s"));
        pass(SEGMENT_MS);
        encode(2, HIGH, LOW);
        encoder.restart("b", 11);
        encode(0, HIGH, LOW);
        encode(1, HIGH, LOW);

        assertThat(track(2).values()).containsExactly("a 900 0", "a 900 1", "a 900 2", "b 900 0", "b 900 1");
        assertThat(track(3).values()).containsExactly("a 300 0", "\0", "a 300 2", "b 300 0", "b 300 1");
        assertThat(cluster.titles.get("tv").tracks()).extracting(Track::lower).containsExactly(-1, -1, 3, -1);
        assertInStep();
        if (manifests.contains("mpd")) {
            assertThat(timeline(3)).containsExactly("0 s: a 300 0", "4 s: a 300 2", "11 s: b 300 0", "13 s: b 300 1");
            assertThat(cluster.text("tv/hearthcast-live/1/3/init.mp4")).isEqualTo("init b");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd", "top.m3u8 top.mpd"})
    void aStandbyOnTheSameEncoderTakesOverWithinTwoSegmentsAndPlayersNoticeNothing(String manifests) throws Exception {
        LiveChannel first = start(encoder, manifests, false);
        LiveChannel standby = start(encoder, manifests, true);
        for (int segment = 0; segment < 6; segment++) {
            encode(segment, HIGH, LOW);
        }
        pass(20_000); // The encoder stalls, which no publisher can help.
        encode(6, HIGH, LOW);
        assertThat(states.get(standby)).isEqualTo(State.STANDING_BY);

        running.remove(first);
        encoder.segment(7, HIGH, LOW);
        pass(SEGMENT_MS - STEP_MS);
        assertThat(track(2)).containsEntry(7, "a 900 7");

        running.addFirst(first); // It was only paused.
        for (int segment = 8; segment < 12; segment++) {
            encode(segment, HIGH, LOW);
        }
        assertThat(states).containsEntry(first, State.STANDING_BY).containsEntry(standby, State.PUBLISHING);
        assertThat(cluster.editions).hasSize(1);
        assertThat(track(3)).hasSize(12).containsEntry(11, "a 300 11");
        assertThat(String.join("", index().playlists().values()))
                .doesNotContain("#EXT-X-DISCONTINUITY\n", "hearthcast-version", "hearthcast-live/1/");
        assertThat(cluster.text("tv/900-2.m4s")).as("what the first published").isEqualTo("a 900 2");

        encoder.end(HIGH, LOW);
        pass(10_000);
        assertThat(states.values()).containsOnly(State.ENDED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aStandbyWithItsOwnEncoderCoversADeadEncoder(String manifest) throws Exception {
        ScriptedEncoder other = new ScriptedEncoder(folder.resolve("b"), "a");
        other.restart("b", -80);
        other.ladder(HIGH, LOW);
        start(encoder, manifest, false);
        start(other, manifest, true);
        for (int segment = 0; segment < 8; segment++) {
            other.segment(40 + segment, HIGH, LOW);
            if (segment < 4) {
                encoder.segment(segment, HIGH, LOW);
            }
            pass(SEGMENT_MS);
        }

        assertThat(track(2).values())
                .containsExactly(
                        "a 900 0", "a 900 1", "a 900 2", "a 900 3", "b 900 44", "b 900 45", "b 900 46", "b 900 47");
        assertInStep();
        if (manifest.endsWith("mpd")) {
            assertThat(timeline(2)).containsSequence("6 s: a 900 3", "8 s: b 900 44");
        } else {
            assertThat(text("900.m3u8"))
                    .contains("MEDIA-SEQUENCE:4\n", "#EXT-X-DISCONTINUITY\n", "900-init.mp4?hearthcast-version=1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aStandbyThatCannotSeeEveryOriginUsesNoKeyOfTheOtherPublishersEdition(String manifest) throws Exception {
        ScriptedEncoder other = new ScriptedEncoder(folder.resolve("b"), "b");
        other.ladder(HIGH, LOW);
        LiveChannel first = start(encoder, manifest, false);
        LiveChannel standby = start(other, manifest, true);
        for (int segment = 0; segment < 4; segment++) {
            other.segment(segment, HIGH, LOW);
            encode(segment, HIGH, LOW);
        }

        Set<Long> shared = Set.copyOf(cluster.stored.keySet());
        cluster.isOutOfSight = key -> SegmentKey.title(key) == 0 && !shared.contains(key);
        running.remove(first);
        for (int segment = 4; segment < 7; segment++) {
            other.segment(segment, HIGH, LOW);
            encoder.segment(segment, HIGH, LOW);
            first.poll(nowMs); // It hears nothing of the catalogue.
            pass(SEGMENT_MS);
        }
        assertThat(track(2))
                .hasSize(7)
                .allSatisfy((sequence, text) -> assertThat(text).isEqualTo("a 900 " + sequence));
        assertThat(cluster.titles.get("tv").id()).isEqualTo(1);
        assertThat(cluster.text("tv/900-3.m4s?hearthcast-edition=1")).isEqualTo("a 900 3");
        assertThat(cluster.text("tv/900-5.m4s?hearthcast-edition=1")).isEqualTo("b 900 5");
        assertThat(cluster.text("tv/900-5.m4s?hearthcast-edition=0")).isEqualTo("a 900 5");

        cluster.isOutOfSight = null;
        running.add(first);
        pass(2 * STEP_MS);
        assertThat(states).containsEntry(first, State.STANDING_BY).containsEntry(standby, State.PUBLISHING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void playersOfOneEncoderKeepTheirWindowThroughNewEditionsUntilItHasSlidPast(String manifest) throws Exception {
        cluster.isOutOfSight = _ -> false;
        start(encoder, manifest, false);
        for (int segment = 0; segment < 9; segment++) {
            if (segment == 3 || segment == 6) {
                running.clear();
                start(encoder, manifest, true);
            }
            encode(segment, HIGH, LOW);
        }

        assertThat(cluster.editions).hasSize(3);
        for (int segment = 0; segment < 9; segment++) {
            assertThat(cluster.text("tv/300-" + segment + ".m4s")).isEqualTo("a 300 " + segment);
        }
        assertThat(cluster.text("tv/" + manifest.replace("top.m3u8", "300.m3u8")))
                .doesNotContain("#EXT-X-DISCONTINUITY\n", "hearthcast-version", "hearthcast-live/1/");
        assertThat(cluster.stored.keySet())
                .filteredOn(key -> SegmentKey.track(key) == 3)
                .hasSize(9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b 900 0", "a 900 0 and more", "a 900"})
    void theGatewaySendsNothingButWhatTheEntryNamed(String other) throws Exception {
        start(encoder, "top.m3u8", false);
        encode(0, HIGH, LOW);
        cluster.stored.put(SegmentKey.of(0, 2, 0), other.getBytes(UTF_8));

        assertThat(cluster.get("tv/900-0.m4s").statusCode()).isIn(307, 503);
        assertThat(cluster.get("tv/900-0.m4s", "Range", "bytes=0-1").statusCode())
                .isIn(307, 503);
        assertThat(cluster.text("tv/300-0.m4s")).isEqualTo("a 300 0");
    }

    @Test
    void aGatewayWhoseChannelStandsStillLooksForANewEditionButNotAtEveryReload() throws Exception {
        start(encoder, "top.m3u8", false);
        encode(0, HIGH, LOW);
        cluster.get("tv/900.m3u8");
        assertThat(cluster.catalogRefreshes).hasValue(0);

        for (int reloads = 0; reloads < 300 && cluster.catalogRefreshes.get() == 0; reloads++) {
            Thread.sleep(STEP_MS);
            cluster.get("tv/900.m3u8");
        }
        cluster.get("tv/900.m3u8");
        assertThat(cluster.catalogRefreshes).hasValue(1);
    }

    /** Publishers pause, die between a segment and its index, and come back, at random. */
    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void whicheverPublisherWritesEverySegmentIsStoredOnceAndInOrder(String manifest) throws Exception {
        Random random = new Random(3);
        List<LiveChannel> both =
                new ArrayList<>(List.of(start(encoder, manifest, true), start(encoder, manifest, true)));
        for (int segment = 0; segment < 100; segment++) {
            if (segment > 8 && segment % 3 == 0) {
                running.clear();
                int out = random.nextInt(2);
                running.add(both.get(1 - out));
                if (random.nextBoolean()) {
                    encoder.segment(segment, HIGH, LOW);
                    cluster.failsToStore = key -> SegmentKey.track(key) == TrackLayout.INDEX_TRACK;
                    try {
                        both.get(out).poll(nowMs);
                    } catch (IOException _) {
                        // It dies here.
                    }
                    cluster.failsToStore = _ -> false;
                    both.set(out, start(encoder, manifest, true));
                }
            }
            encode(segment, HIGH, LOW);
        }
        pass(2 * SEGMENT_MS);

        assertThat(cluster.editions).hasSize(1);
        assertThat(track(2))
                .containsKey(99)
                .allSatisfy((sequence, text) -> assertThat(text).isEqualTo("a 900 " + sequence));
        assertInStep();
        assertThat(notices).filteredOn(notice -> notice.endsWith("taking over")).hasSizeGreaterThan(8);
        assertThat(notices).noneMatch(notice -> notice.contains("discontinuity"));
    }

    @Test
    void aStandbyThatCouldNotTakeOverSaysSoBeforeItIsNeeded() throws Exception {
        start(encoder, "top.m3u8", false);
        encode(0, HIGH, LOW);
        start(new ScriptedEncoder(folder.resolve("idle"), "b"), "top.m3u8", true);
        encode(1, HIGH, LOW);
        assertThat(notices).contains("This standby could not take over now: top.m3u8: no such file");

        start(encoder, "top.mpd", true);
        assertThatThrownBy(() -> pass(2 * STEP_MS))
                .isInstanceOf(BadInput.class)
                .hasMessageStartingWith("tv plays at top.m3u8");
    }

    @Test
    void unpublishingEndsThePublisherAndItsStandby() throws Exception {
        start(encoder, "top.m3u8", false);
        start(encoder, "top.m3u8", true);
        encode(0, HIGH, LOW);
        cluster.titles.clear();
        pass(STEP_MS);

        assertThat(states.values()).containsOnly(State.WITHDRAWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void andOneThatIsStillStarting(boolean standby) throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", standby);
        cluster.guard = _ -> cluster.removed.add("tv");
        for (int step = 0; step < 100; step++) {
            var _ = catchThrowableOfType(IOException.class, () -> pass(STEP_MS));
        }

        assertThat(states.values()).containsOnly(State.WITHDRAWN);
        assertThat(cluster.titles).isEmpty();
    }

    @Test
    void andAStandbyThatWaitsBesideARecording() throws Exception {
        start(encoder, "top.m3u8", false);
        encode(0, HIGH, LOW);
        encoder.end(HIGH, LOW);
        pass(10_000);
        LiveChannel waiting = start(encoder, "top.m3u8", true);
        pass(10_000);

        cluster.titles.clear();
        cluster.removed.add("tv");
        pass(STEP_MS);

        assertThat(states).containsEntry(waiting, State.WITHDRAWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPausedStandbyWaitsForTheNamesNextChannelUnlessItsOwnWasUnpublished(boolean isUnpublished) throws Exception {
        start(encoder, "top.m3u8", false);
        LiveChannel paused = start(encoder, "top.m3u8", true);
        encode(0, HIGH, LOW);
        running.clear();
        cluster.titles.clear();
        if (isUnpublished) {
            cluster.editions.clear();
        }
        start(encoder, "top.m3u8", false);
        encode(1, HIGH, LOW);
        running.add(paused);
        pass(STEP_MS);

        assertThat(states.get(paused)).isEqualTo(isUnpublished ? State.WITHDRAWN : State.STANDING_BY);
    }
}
