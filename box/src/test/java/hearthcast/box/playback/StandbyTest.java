package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.index.LiveOrder;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.TermUnknown;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a waiting publisher may take from its encoder, and which faults a publisher outlasts. */
class StandbyTest extends ChannelStage {
    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aSpareEncoderThatDiedEarlierGivesPlayersNothing(String manifest) throws Exception {
        ScriptedEncoder spare = runBoth(manifest);
        encodeFrom(3, 9);
        pass(10_000);
        assertThat(track(2).values()).allMatch(text -> text.startsWith("a "));

        spare.restart("c", 28);
        spare.segment(0, HIGH, LOW);
        pass(SEGMENT_MS);
        assertThat(track(2).values()).endsWith("a 900 8", "c 900 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aSpareEncoderThatWasStoppedEarlierEndsNothing(String manifest) throws Exception {
        runBoth(manifest).end(HIGH, LOW);
        encodeFrom(3, 9);
        pass(25_000);
        encoder.restart("c", 43);
        encodeFrom(0, 2);

        assertThat(index().hasEnded()).isFalse();
        assertThat(track(2).values()).endsWith("a 900 8", "c 900 0", "c 900 1");
    }

    @Test
    void twoEncodersThatEndTogetherShowTheirLastMomentOnce() throws Exception {
        ScriptedEncoder spare = runBoth("top.m3u8");
        encoder.segment(3, HIGH, LOW);
        pass(5 * STEP_MS);
        spare.segment(3, HIGH, LOW);
        encoder.end(HIGH, LOW);
        spare.end(HIGH, LOW);
        pass(20_000);

        assertThat(track(2).values()).containsExactly("a 900 0", "a 900 1", "a 900 2", "a 900 3");
        assertThat(states.values()).containsOnly(State.ENDED);
    }

    @Test
    void aSpareEncoderThatRanToTheEndEndsAChannelWhosePublisherDied() throws Exception {
        ScriptedEncoder spare = runBoth("top.m3u8");
        running.removeFirst();
        spare.end(HIGH, LOW);
        pass(20_000);

        assertThat(index().hasEnded()).isTrue();
    }

    @Test
    void aPublisherWhoseEncoderRunsOnStartsAgainAfterAnothersEnd() throws Exception {
        ScriptedEncoder spare = runBoth("top.m3u8");
        LiveChannel standby = running.removeLast();
        encoder.end(HIGH, LOW);
        pass(5000);
        running.add(standby);
        for (int segment = 3; segment < 9; segment++) {
            spare.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }

        assertThat(states).containsEntry(standby, State.PUBLISHING);
        assertThat(cluster.text("tv/900-8.m4s")).isEqualTo("b 900 8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aStandbyBesideAFinishedEventReadsNoneOfItAndAirsOnlyTheNext(String manifest) throws Exception {
        encodeFrom(0, 4);
        encoder.end(HIGH, LOW);
        try (Cdn cdn = new Cdn()) {
            cdn.script = ask -> {
                String text = read(encoder.folder.resolve(ask.name()));
                return Cdn.ok(ask.name().matches(".*[.](m3u8|mpd)") ? text : Cdn.media(text));
            };
            Input input = new Input(List.of(cdn.url("/" + manifest).toString()), cdn.access());
            running.add(new LiveChannel(cluster, "tv", input, 3000, true, notices::add));
            pass(20_000);
            assertThat(cdn.asked).isNotEmpty().noneMatch(ask -> ask.name().endsWith(".m4s"));

            encoder.restart("b", 28);
            encodeFrom(0, 6);
        }
        assertThat(track(2).values())
                .contains(Cdn.media("b 900 0"), Cdn.media("b 900 5"))
                .allMatch(text -> text.startsWith(Cdn.media("b ")));
    }

    @Test
    void aRungThatStoodStillIsStillWatchedAfterATakeover() throws Exception {
        LiveChannel first = start(encoder, "top.m3u8", false);
        start(encoder, "top.m3u8", true);
        encodeFrom(0, 2);
        running.remove(first);
        encode(2, HIGH);
        encode(3, HIGH);

        assertThat(track(2)).containsEntry(3, "a 900 3");
        assertThat(index().rungs()).extracting(TitleIndex.Rung::kbps).containsExactly(LOW, HIGH);
    }

    @Test
    void aStandbyWhoseLookAtTheCatalogueIsOutOfDateReplacesNothing() throws Exception {
        LiveChannel late = start(encoder, "top.m3u8", true);
        running.remove(late);
        late.check(() -> null);
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 4; segment++) {
            encode(segment, HIGH, LOW);
            states.put(late, late.poll(nowMs));
        }

        assertThat(cluster.editions).hasSize(1);
        assertThat(states).containsEntry(late, State.STANDING_BY);
    }

    @Test
    void aTakeoverKeepsAllThatTheEncoderStillLists() throws Exception {
        encoder.window = Integer.MAX_VALUE;
        LiveChannel first = start(encoder, "top.m3u8", false);
        start(encoder, "top.m3u8", true);
        encodeFrom(0, 3);
        running.remove(first);
        encodeFrom(3, 9);

        assertThat(text("900.m3u8")).contains("MEDIA-SEQUENCE:0\n", "900-0.m4s", "900-8.m4s");
    }

    @Test
    void aPublisherWhoseEncodersFolderHasGoneStandsByWhenItIsOvertaken() throws Exception {
        cluster.isOutOfSight = _ -> false;
        ScriptedEncoder spare = runBoth("top.m3u8");
        Files.move(encoder.folder, folder.resolve("gone"));
        for (int segment = 3; segment < 7; segment++) {
            spare.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }

        assertThat(states).containsEntry(running.getFirst(), State.STANDING_BY);
    }

    @Test
    void aStandbyThatLosesTheRaceToStartStandsBy() throws Exception {
        LiveChannel loser = start(encoder, "top.m3u8", true);
        cluster.guard = edition -> {
            if (edition == 0) {
                throw new BadInput("title id 0 has been purged");
            }
        };
        encodeFrom(0, 1);
        start(encoder, "top.m3u8", true);
        encodeFrom(1, 2);
        assertThatThrownBy(() -> pass(SEGMENT_MS)).isInstanceOf(IOException.class);
        encodeFrom(2, 4);

        assertThat(states).containsEntry(loser, State.STANDING_BY).containsValue(State.PUBLISHING);
    }

    @Test
    void soDoesOneWhoseEditionIsReplacedBeforeItHasSeenThatListed() throws Exception {
        cluster.drawsNonces = true;
        encoder.segment(0, HIGH, LOW);
        LiveChannel first = start(encoder, "top.m3u8", true);
        for (int step = 0; step < 100 && states.get(first) != State.PUBLISHING; step++) {
            pass(STEP_MS);
        }
        assertThat(states).containsEntry(first, State.PUBLISHING);

        new LiveStream(encoder.folder.resolve("top.m3u8"), 0, notices::add).start(cluster, "tv", nowMs);
        pass(STEP_MS);

        assertThat(states).containsEntry(first, State.STANDING_BY);
    }

    @Test
    void aStandbyReplacesNoChannelThatStartedWhileItSentItsFirstWindow() throws Exception {
        encoder.segment(0, HIGH, LOW);
        Title first = new LiveStream(encoder.folder.resolve("top.m3u8"), 0, notices::add).start(cluster, "tv", nowMs);
        cluster.titles.remove("tv");
        cluster.guard = _ -> cluster.list(first);

        start(encoder, "top.m3u8", true);
        pass(6_000);

        assertThat(cluster.current("tv").programme()).isEqualTo(first.programme());
        assertThat(states.values()).containsExactly(State.STANDING_BY);
        assertThat(cluster.stored.keySet()).allMatch(key -> SegmentKey.title(key) == first.id());
    }

    @Test
    void aStandbyOutwaitsOriginsThatAreDownAtItsStartWithOneEdition() throws Exception {
        LiveChannel standby = start(encoder, "top.m3u8", true);
        cluster.failsToStore = _ -> true;
        encoder.segment(0, HIGH, LOW);
        passFailing(standby, 20_000);
        cluster.failsToStore = _ -> false;
        encodeFrom(1, 2);

        assertThat(track(2).values()).containsExactly("a 900 0", "a 900 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest.1.key is missing", "the server does not accept this token"})
    void aRunningPublisherOutwaitsARefusal(String refusal) throws Exception {
        LiveChannel channel = start(encoder, "top.m3u8", false);
        encodeFrom(0, 1);
        cluster.guard = _ -> {
            throw new BadInput(refusal);
        };
        encoder.segment(1, HIGH, LOW);
        passFailing(channel, 12_000);
        cluster.guard = _ -> {};
        encodeFrom(2, 3);

        assertThat(track(2).values()).containsExactly("a 900 0", "a 900 1", "a 900 2");
    }

    @Test
    void aPublisherThatWakesToAPurgedEditionStandsBy() throws Exception {
        cluster.isOutOfSight = _ -> false;
        LiveChannel first = start(encoder, "top.m3u8", false);
        start(encoder, "top.m3u8", true);
        encodeFrom(0, 3);
        running.remove(first);
        encodeFrom(3, 6);
        cluster.discard(0);
        cluster.guard = edition -> {
            if (edition == 0) {
                throw new BadInput("title id 0 has been purged");
            }
        };

        assertThatThrownBy(() -> first.poll(nowMs)).isInstanceOf(IOException.class);
        running.add(first);
        pass(STEP_MS);
        assertThat(states).containsEntry(first, State.STANDING_BY);
    }

    @Test
    void aTokenThatControlRefusesIsBadInputOnlyAtTheFirstStart() throws Exception {
        LiveChannel.Catalogue refusing = () -> {
            throw new Unauthorized("no");
        };
        LiveChannel accepted = start(encoder, "top.m3u8", true);
        pass(STEP_MS);
        LiveChannel refused = start(encoder, "top.m3u8", true);
        running.forEach(one -> assertThatThrownBy(() -> one.check(refusing)).isInstanceOf(IOException.class));

        assertThat(accepted.poll(nowMs)).isEqualTo(State.STARTING);
        assertThatThrownBy(() -> refused.poll(nowMs)).isInstanceOf(Unauthorized.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aPublisherWhoseTermNoOriginKnowsGoesOnWithItsWindowInANewEdition(String manifest) throws Exception {
        LiveChannel channel = start(encoder, manifest, false);
        encodeFrom(0, 2);
        cluster.guard = edition -> {
            if (edition == 0) {
                throw new TermUnknown("the origin has restarted");
            }
        };
        encoder.segment(2, HIGH, LOW);
        passFailing(channel, SEGMENT_MS);
        encodeFrom(3, 4);

        assertThat(cluster.titles.get("tv").id()).isOne();
        assertThat(track(2)).hasSize(2);
        for (int segment = 0; segment < 4; segment++) {
            assertThat(cluster.text("tv/900-" + segment + ".m4s")).isEqualTo("a 900 " + segment);
        }
    }

    @Test
    void aSegmentThatIsTooLargeToStoreWholeLiesOnItsTrackInOrderAndSurvivesATakeover() throws Exception {
        LiveChannel first = start(encoder, "top.m3u8", false);
        start(encoder, "top.m3u8", true);
        encodeFrom(0, 1);
        List<String> large = List.of("1".repeat(18_000_000), "2".repeat(35_000_000));
        for (int segment = 1; segment <= 2; segment++) {
            encoder.segment(segment, HIGH, LOW);
            Files.writeString(encoder.folder.resolve("900-" + segment + ".m4s"), large.get(segment - 1));
            pass(SEGMENT_MS);
        }
        running.remove(first);
        encodeFrom(3, 5);

        assertThat(track(2).values())
                .extracting(String::length)
                .containsExactly(7, 18_000_000, 32 << 20, 35_000_000 - (32 << 20), 7, 7);
        assertThat(text("900.m3u8")).doesNotContain("#EXT-X-DISCONTINUITY\n");
        assertThat(cluster.get("tv/900-2.m4s").body().length).isEqualTo(35_000_000);
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, 3", "top.m3u8, 4", "top.mpd, 3", "top.mpd, 4", "top.m3u8 top.mpd, 3", "top.m3u8 top.mpd, 4"})
    void whatARungsFileGainedLeadsItsNextSegmentAndSurvivesATakeover(String manifests, int diesAt) throws Exception {
        LiveChannel first = start(encoder, manifests, false);
        start(encoder, manifests, true);
        encodeFrom(0, 2);
        grow("900-1.m4s");
        encodeFrom(2, diesAt);
        running.remove(first);
        encodeFrom(diesAt, 7);
        pass(SEGMENT_MS);

        assertThat(track(2).values())
                .containsExactly("a 900 0", "a 900 1", "+a 900 2", "a 900 3", "a 900 4", "a 900 5", "a 900 6");
        assertThat(track(3).keySet()).isEqualTo(track(2).keySet());
        assertThat(index().playlists().values()).noneMatch(text -> text.contains("#EXT-X-DISCONTINUITY\n"));
        if (manifests.contains("m3u8")) {
            assertThat(cluster.text("tv/900-1.m4s")).isEqualTo("a 900 1+");
            assertThat(cluster.text("tv/900-2.m4s")).isEqualTo("a 900 2");
        } else {
            assertThat(timeline(2)).contains("2 s: a 900 1+", "4 s: a 900 2", "6 s: a 900 3");
        }
    }

    @Test
    void whatARungsLastFileGainedEndsItsTrack() throws Exception {
        start(encoder, "top.m3u8", false);
        encodeFrom(0, 2);
        grow("900-1.m4s");
        encoder.end(HIGH, LOW);
        pass(10_000);

        assertThat(track(2).values()).containsExactly("a 900 0", "a 900 1", "+");
    }

    @Test
    void aFileThatGrowsAfterTheNextWasTakenIsNamedAndTheNextSuchIsWholeOnItsTrack() throws Exception {
        start(encoder, "top.m3u8", false);
        encodeFrom(0, 3);
        grow("900-1.m4s");
        encodeFrom(3, 5);
        grow("900-4.m4s");
        encodeFrom(5, 7);

        assertThat(notices)
                .anyMatch(notice -> notice.startsWith("900-1.m4s grew after it was listed, so some homes may lack"));
        assertThat(cluster.text("tv/900-1.m4s")).isEqualTo("a 900 1+");
        assertThat(track(2).values()).contains("a 900 4+");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aPackagerWhoseFilesAlwaysGrowLateSoonLosesNoEnd(int segmentsLate) throws Exception {
        encoder.window = 6;
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 24; segment++) {
            encoder.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS / 2);
            if (segment >= segmentsLate) {
                grow("900-" + (segment - segmentsLate) + ".m4s");
            }
            pass(SEGMENT_MS / 2);
        }

        assertThat(track(2).values())
                .containsAll(IntStream.range(14, 21)
                        .mapToObj(n -> "a 900 " + n + "+")
                        .toList());
    }

    /** A plain start may follow the packager's repair, and so gets back to the edge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAStandbyKnowsFromItsPredecessorThatFilesGrowLate(boolean standby) throws Exception {
        start(encoder, "top.m3u8", false);
        encodeFrom(0, 3);
        grow("900-1.m4s");
        encodeFrom(3, 5);
        running.clear();
        start(encoder, "top.m3u8", standby);
        encodeFrom(5, 12);

        grow("900-11.m4s");
        encodeFrom(12, 14);

        assertThat(cluster.stored.values())
                .map(bytes -> new String(bytes, UTF_8))
                .contains(standby ? "a 900 11+" : "a 900 11", "a 300 12");
    }

    @Test
    void whatAFileGainsAfterTheNextWasTakenNeverLandsAmongLaterSegments() throws Exception {
        start(encoder, "top.m3u8", false);
        encodeFrom(0, 3);
        grow("900-1.m4s");
        encodeFrom(3, 7);

        assertThat(track(2).values()).startsWith("a 900 0", "a 900 1", "a 900 2", "a 900 3", "a 900 4", "a 900 5");
        assertThat(cluster.text("tv/900-1.m4s")).isEqualTo("a 900 1+");
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, false", "top.m3u8, true", "top.mpd, false"})
    void butTheLibraryListsItAfterItsFileAndOnlyOnce(String manifest, boolean growsSoonToo) throws Exception {
        start(encoder, manifest, false);
        encodeFrom(0, 2);
        if (growsSoonToo) {
            grow("900-1.m4s");
            pass(SEGMENT_MS);
        }
        encodeFrom(2, growsSoonToo ? 4 : 3);
        grow("900-1.m4s");
        encodeFrom(growsSoonToo ? 4 : 3, 8);

        assertThat(LiveOrder.of(index(), 0, 2, List.of(0), page -> cluster.stored.get(page.key(0))).stream()
                        .map(key -> new String(cluster.stored.get(key), UTF_8))
                        .collect(Collectors.joining()))
                .startsWith("a 900 0a 900 1+" + (growsSoonToo ? "+" : "") + "a 900 2a 900 3");
    }

    private void grow(String file) throws IOException {
        Files.writeString(encoder.folder.resolve(file), "+", StandardOpenOption.APPEND);
    }

    /** Starts a publisher, and a standby on the encoder that it returns. Both encoders make three segments. */
    private ScriptedEncoder runBoth(String manifest) throws IOException {
        ScriptedEncoder spare = new ScriptedEncoder(folder.resolve("b"), "b");
        spare.ladder(HIGH, LOW);
        start(encoder, manifest, false);
        start(spare, manifest, true);
        for (int segment = 0; segment < 3; segment++) {
            spare.segment(segment, HIGH, LOW);
            encode(segment, HIGH, LOW);
        }
        return spare;
    }

    private void encodeFrom(int first, int until) throws IOException {
        for (int segment = first; segment < until; segment++) {
            encode(segment, HIGH, LOW);
        }
    }

    private void passFailing(LiveChannel channel, long ms) throws IOException {
        int failures = 0;
        for (long untilMs = nowMs + ms; nowMs < untilMs; nowMs += STEP_MS) {
            channel.check(() -> cluster.current("tv"));
            try {
                channel.poll(nowMs);
            } catch (IOException _) {
                failures++;
            }
        }
        assertThat(failures).isPositive();
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
