package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.TermUnknown;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One publisher carries on another's programme, and alone keeps its numbers right. Encoders are called a, b and so on. */
class HandoverTest extends ChannelStage {
    private static final Instant START = Instant.parse("2026-01-01T00:00:02Z");

    private static final String[] BEFORE_THE_LEAP = {"a 900 0", "a 900 1", "a 900 2", "a 900 3", "a 900 4", "a 900 5"};

    private LiveEnv env = new LiveEnv(() -> START.plusMillis(nowMs), Runnable::run);

    /** A segment's count of discontinuities, and its bytes. */
    private record Seen(long discontinuities, String content) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartOnTheSameEncoderChangesNoPlaylist(boolean anOriginIsAway) throws Exception {
        onAir(encoder, "top.m3u8", 6);
        Title first = current();
        running.clear();
        encoder.segment(6, HIGH, LOW);
        cluster.isOutOfSight = anOriginIsAway ? _ -> false : null;

        publisher(encoder, "top.m3u8", false);
        encode(7, HIGH, LOW);

        assertThat(current().id()).isGreaterThan(first.id());
        assertThat(current().programme()).isEqualTo(first.programme()).isNotZero();
        assertThat(window(current(), HIGH))
                .isEqualTo(Map.of(4L, seen("a", 4), 5L, seen("a", 5), 6L, seen("a", 6), 7L, seen("a", 7)));
    }

    @Test
    void aRestartOnAnotherEncoderNumbersOnWithWhatPlayersMissed() throws Exception {
        onAir(encoder, "top.m3u8", 6);
        running.clear();
        pass(SEGMENT_MS + 500);

        publisher(encoder("b", 4), "top.m3u8", false);
        pass(STEP_MS);

        assertThat(window(current(), HIGH).tailMap(5L))
                .isEqualTo(Map.of(5L, seen("a", 5), 6L, new Seen(1, "b 900 2"), 7L, new Seen(1, "b 900 3")));
    }

    @Test
    void aRestartKeepsAnMpdsTimelineThroughABoxsRestart() throws Exception {
        onAir(encoder, "top.mpd", 6);
        running.clear();
        pass(4 * SEGMENT_MS);
        encoder.restart("b", 20);
        encoder.segment(0, HIGH, LOW);

        publisher(encoder, "top.mpd", false);
        pass(SEGMENT_MS);
        cluster.restartGateway();

        assertThat(cluster.text("tv/top.mpd"))
                .containsSubsequence(
                        "availabilityStartTime=\"2026-01-01T00:00:00Z\"",
                        "<Period id=\"0\" start=\"PT0S\"",
                        "<Period id=\"1\" start=\"PT20S\"");
    }

    @Test
    void anMpdsFirstTemplateGoesOnLeadingToItsProgrammesSegmentsAndToNoOthers() throws Exception {
        onAir(encoder, "top.mpd", 3);
        cluster.list(current().withNonce(new Nonce(1, 1)));
        String segment =
                "tv/hearthcast-live/0/2/%d.m4s?hearthcast-edition=" + current().id();
        running.clear();
        publisher(encoder, "top.mpd", false);
        encode(3, HIGH, LOW);
        cluster.list(current().withNonce(new Nonce(1, 2)));

        assertThat(cluster.text(segment.formatted(6))).isEqualTo("a 900 3");

        running.clear();
        nowMs += 3_600_000;
        ScriptedEncoder next = encoder("b", 4);
        publisher(next, "top.mpd", false);
        pass(STEP_MS);
        next.segment(4, HIGH, LOW);
        pass(SEGMENT_MS);
        cluster.list(current().withNonce(new Nonce(1, 3)));

        assertThat(cluster.text("tv/hearthcast-live/0/2/8.m4s")).isEqualTo("b 900 4");
        assertThat(cluster.get(segment.formatted(8)).statusCode()).isEqualTo(404);
    }

    @Test
    void itDoesSoThoughALaterEditionHasALowerId() throws Exception {
        cluster.nextTitle.set(10);
        onAir(encoder, "top.mpd", 3);
        cluster.list(current().withNonce(new Nonce(1, 1)));
        running.clear();
        cluster.nextTitle.set(0);
        publisher(encoder, "top.mpd", false);
        encode(3, HIGH, LOW);
        cluster.list(current().withNonce(new Nonce(1, 2)));

        assertThat(current().id()).isZero();
        assertThat(cluster.text("tv/hearthcast-live/0/2/6.m4s?hearthcast-edition=10"))
                .isEqualTo("a 900 3");
    }

    @Test
    void aReplacedProgrammeEndsWithItsLastEditionThoughThatHasALowerId() throws Exception {
        cluster.nextTitle.set(10);
        onAir(encoder, "top.m3u8", 3);
        FollowingPlayer watcher = new FollowingPlayer(cluster, "top.m3u8");
        running.clear();
        cluster.nextTitle.set(0);
        publisher(encoder, "top.m3u8", false);
        encode(3, HIGH, LOW);
        encoder.end(HIGH, LOW);
        pass(6_000);
        running.clear();

        ScriptedEncoder next = encoder("b", 1);
        publisher(next, "top.m3u8", false);
        pass(SEGMENT_MS);
        next.segment(1, HIGH, LOW);
        pass(SEGMENT_MS);

        assertThat(cluster.text("tv/900-0.m4s")).isEqualTo("b 900 0");
        assertThat(watcher.reload().lastKey()).isEqualTo(3);
    }

    @Test
    void aSegmentAfterALeapKeepsTheIvThatItsNumberImplied() throws Exception {
        onAir(encoder, "top.m3u8", 6);
        running.clear();
        cluster.isOutOfSight = _ -> false;
        ScriptedEncoder next = encoder("b", 3);
        Path rung = next.folder.resolve("900.m3u8");
        Files.writeString(
                rung,
                Files.readString(rung).replaceFirst("#EXTINF", "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://key\"\n$0"));

        publisher(next, "top.m3u8", false);
        pass(STEP_MS);

        assertThat(cluster.text("tv/900.m3u8?hearthcast-programme=" + current().programme()))
                .containsSubsequence("MEDIA-SEQUENCE:100010\n", "IV=0x" + "0".repeat(31) + "2", "900-2.m4s");
    }

    @Test
    void aPublisherThatIsReplacedGivesPlayersNothingMore() throws Exception {
        LiveChannel old = onAir(encoder, "top.m3u8", 6);
        Title first = current();
        running.clear();
        publisher(encoder("b", 1), "top.m3u8", false);
        pass(STEP_MS);

        State state = State.PUBLISHING;
        for (int step = 0; step < 100 && state != State.WITHDRAWN; step++, nowMs += STEP_MS) {
            encoder.segment(6 + step / 20, HIGH, LOW);
            state = old.poll(nowMs);
        }

        assertThat(state).isEqualTo(State.WITHDRAWN);
        assertThat(window(first, HIGH).lastKey()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"abandoned", "other names", "lone playlist", "index lost"})
    void whatNoPlayerCouldFollowIsAWholeNewProgramme(String why) throws Exception {
        onAir(encoder, "top.m3u8", 6);
        Title first = current();
        running.clear();
        ScriptedEncoder next = encoder("b", 3);
        switch (why) {
            case "abandoned" -> nowMs += 3_600_000;
            case "other names" -> {
                next.ladder(800);
                next.segment(0, 800);
            }
            case "lone playlist" ->
                Files.writeString(next.folder.resolve("top.m3u8"), Files.readString(next.folder.resolve("900.m3u8")));
            default -> cluster.discard(first.id());
        }

        publisher(next, "top.m3u8", false);
        pass(STEP_MS);
        if (why.equals("abandoned")) {
            next.segment(3, HIGH, LOW);
            pass(STEP_MS);
        }

        assertThat(current().programme()).isNotEqualTo(first.programme());
        assertThat(String.join("", index(current()).playlists().values()))
                .contains("MEDIA-SEQUENCE:0\n", "00-0.m4s")
                .doesNotContain("DISCONTINUITY");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeoverThatMayHaveMissedIndexesLeapsAlikeOnEveryRungWithDates(boolean standby) throws Exception {
        onAir(encoder, "top.m3u8", 6);
        Title first = current();
        running.clear();
        cluster.isOutOfSight = _ -> false;
        ScriptedEncoder next = encoder("b", 5);
        next.segment(5, HIGH);

        publisher(next, "top.m3u8", standby);
        pass(SEGMENT_MS);
        for (int segment = 5; segment < 9; segment++) {
            next.segment(segment, LOW);
            next.segment(segment + 1, HIGH);
            pass(SEGMENT_MS);
        }

        assertThat(current().programme()).isEqualTo(first.programme());
        NavigableMap<Long, Seen> high = window(current(), HIGH);
        Map.Entry<Long, Seen> low = window(current(), LOW).lastEntry();
        assertThat(high.firstKey()).isGreaterThan(100_000);
        assertThat(high.get(low.getKey())).isEqualTo(new Seen(low.getValue().discontinuities(), "b 900 8"));
        Map<String, String> texts = index(current()).playlists();
        assertThat(dateOf("900-8.m4s", texts.get("900.m3u8"))).isEqualTo(dateOf("300-8.m4s", texts.get("300.m3u8")));
    }

    @Test
    void aPeriodAfterIndexesThatWereMissedHasNoTimeOrIdThatPlayersHad() throws Exception {
        encoder.window = 20;
        onAir(encoder, "top.mpd", 4);
        hideWhatComes();
        for (int segment = 4; segment < 10; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        ScriptedEncoder next = new ScriptedEncoder(folder.resolve("b"), "b");
        next.window = 20;
        for (int segment = 0; segment < 10; segment++) {
            next.segment(segment, HIGH, LOW);
        }

        publisher(next, "top.mpd", true);
        for (int segment = 10; segment < 14; segment++) {
            next.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }

        assertThat(index(current()).playlists().get("top.mpd"))
                .containsPattern("<Period id=\"1001\" start=\"PT2[0-9]S\"");
    }

    /** The overtaken publisher goes on for a while, and a home may see all of that before it hears of the next edition. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void throughAnyTakeoversAPlaylistNeverGoesBackAndANumberKeepsItsSegment(int seed) throws Exception {
        Random random = new Random(seed);
        LiveChannel channel = onAir(encoder, "top.m3u8", 5);
        int made = 5;
        Map<Long, Seen> had = new HashMap<>();
        NavigableMap<Long, Seen> last = window(current(), HIGH);
        for (int takeover = 0; takeover < 8; takeover++) {
            Title before = current();
            boolean isCut = random.nextBoolean();
            if (isCut) {
                hideWhatComes();
            }
            int nextMade = 1 + random.nextInt(8);
            ScriptedEncoder next = encoder("e" + takeover, nextMade);
            running.clear();
            LiveChannel successor = publisher(next, "top.m3u8", random.nextBoolean());
            for (int left = 4 + random.nextInt(6); left > 0; left--) {
                next.segment(nextMade++, HIGH, LOW);
                if (isCut) {
                    encoder.segment(made++, HIGH, LOW);
                    channel.poll(nowMs);
                }
                pass(SEGMENT_MS);
                for (Title edition : left == 1 ? List.of(before, current()) : List.of(before)) {
                    NavigableMap<Long, Seen> now = window(edition, HIGH);
                    assertThat(now.firstKey()).isGreaterThanOrEqualTo(last.firstKey());
                    assertThat(now.lastKey()).isGreaterThanOrEqualTo(last.lastKey());
                    now.forEach((number, one) ->
                            assertThat(had.computeIfAbsent(number, _ -> one)).isEqualTo(one));
                    last = now;
                }
            }
            assertThat(last.lastEntry().getValue().content()).startsWith("e" + takeover);
            assertThat(current().programme()).isEqualTo(before.programme());
            cluster.isOutOfSight = null;
            channel = successor;
            encoder = next;
            made = nextMade;
        }
    }

    @Test
    void aPublisherLeapsIfTheOriginsHaveLostItsEditionAndWithItAnySignOfATakeover() throws Exception {
        LiveChannel channel = onAir(encoder, "top.m3u8", 6);
        Title first = current();
        cluster.discard(first.id());
        cluster.guard = edition -> {
            if (edition == first.id()) {
                throw new TermUnknown("the origin has restarted");
            }
        };

        encoder.segment(6, HIGH, LOW);
        for (long untilMs = nowMs + SEGMENT_MS; nowMs < untilMs; nowMs += STEP_MS) {
            assertThatThrownBy(() -> channel.poll(nowMs)).isInstanceOf(TermUnknown.class);
        }
        encode(7, HIGH, LOW);
        encode(8, HIGH, LOW);

        assertThat(current().programme()).isEqualTo(first.programme());
        assertThat(window(current(), HIGH).firstKey()).isGreaterThan(100_000);
        assertThat(window(current(), HIGH).lastEntry().getValue().content()).isEqualTo("a 900 8");
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, false", "top.m3u8 top.mpd, false", "top.m3u8 top.mpd, true"})
    void aPublisherThatWasOvertakenLeapsThoughNoOriginRemembersIt(String manifests, boolean areEmpty) throws Exception {
        LiveChannel paused = onAir(encoder, manifests, 6);
        Title first = current();
        Set<Long> oldDisks = areEmpty ? Set.of() : Set.copyOf(cluster.stored.keySet());
        takeOverAndDie(manifests);
        long had = window(first, HIGH).lastKey();
        cluster.stored.keySet().retainAll(oldDisks);
        cluster.guard = edition -> {
            if (edition == first.id()) {
                throw new TermUnknown("the origins have restarted");
            }
        };

        encoder.segment(6, HIGH, LOW);
        for (long untilMs = nowMs + SEGMENT_MS; nowMs < untilMs; nowMs += STEP_MS) {
            assertThatThrownBy(() -> paused.poll(nowMs)).isInstanceOf(TermUnknown.class);
        }
        running.add(paused);
        encode(7, HIGH, LOW);
        encode(8, HIGH, LOW);

        assertThat(current().programme()).isEqualTo(first.programme());
        assertThat(index(current()).playlists().get("900.m3u8")).contains("MEDIA-SEQUENCE:1000");
        assertThat(window(current(), HIGH).firstKey()).isGreaterThan(had);
        if (manifests.contains("mpd")) {
            String mpd = index(current()).playlists().get("top.mpd");
            assertThat(mpd).contains("<Period id=\"1001\"");
            assertThat(mpd.contains("<Period id=\"0\"")).isNotEqualTo(areEmpty);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstEncoderLeapsTooIfOldDisksMayHideAnother(boolean standby) throws Exception {
        encoder.window = 20;
        onAir(encoder, "top.m3u8", 6);
        Set<Long> oldDisks = Set.copyOf(cluster.stored.keySet());
        takeOverAndDie("top.m3u8");
        long had = window(current(), HIGH).lastKey();
        cluster.stored.keySet().retainAll(oldDisks);
        cluster.isOutOfSight = _ -> false;

        publisher(encoder, "top.m3u8", standby);
        for (int segment = 6; segment < 10; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(window(current(), HIGH).firstKey()).isGreaterThan(had);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void earlierStandbysCostNoLeapOnTheLastWritersEncoder(boolean hasTakenOver, boolean standby) throws Exception {
        encoder.window = 100;
        LiveChannel first = onAir(encoder, "top.m3u8", 3);
        publisher(encoder, "top.m3u8", true);
        running.removeIf(one -> hasTakenOver && one == first);
        for (int segment = 3; segment < 7; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        cluster.isOutOfSight = _ -> false;

        publisher(encoder, "top.m3u8", standby);
        for (int segment = 7; segment < 11; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(window(current(), HIGH))
                .hasSize(11)
                .containsEntry(0L, seen("a", 0))
                .containsEntry(10L, seen("a", 10));
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, false", "top.m3u8, true", "top.mpd, false", "top.mpd, true"})
    void aPublisherSendsAgainWhatOldDisksHaveLost(String manifest, boolean leaps) throws Exception {
        encoder.window = 100;
        encoder.isEvent = true;
        LiveChannel channel = onAir(encoder, manifest, 6);
        cluster.stored.keySet().removeIf(key -> SegmentKey.sequence(key) > 2);
        cluster.crashedUnder = 0;
        if (leaps) {
            cluster.standBy(0);
        }
        encoder.segment(6, HIGH, LOW);
        for (long untilMs = nowMs + 7_000; nowMs < untilMs; nowMs += STEP_MS) {
            var _ = catchThrowableOfType(TermUnknown.class, () -> channel.poll(nowMs));
        }
        encode(7, HIGH, LOW);

        assertThat(current().id()).isPositive();
        assertThat(index(current()).keys(current().id())).allMatch(cluster.stored::containsKey);
        List<String> uris =
                List.copyOf(new FollowingPlayer(cluster, manifest).reload().values());
        assertThat(uris).hasSize(8);
        assertThat(cluster.text("tv/" + uris.get(4))).isEqualTo("a 900 4");
    }

    @Test
    void aLeapNamesNoSegmentThatWasNeverStored() throws Exception {
        LiveChannel channel = onAir(encoder, "top.m3u8", 6);
        cluster.standBy(current().id());
        cluster.guard = edition -> {
            if (edition == 0) {
                throw new TermUnknown("the origins have restarted");
            }
        };

        encoder.segment(6, HIGH, LOW);
        for (long untilMs = nowMs + SEGMENT_MS; nowMs < untilMs; nowMs += STEP_MS) {
            assertThatThrownBy(() -> channel.poll(nowMs)).isInstanceOf(TermUnknown.class);
        }
        encode(7, HIGH, LOW);
        encode(8, HIGH, LOW);

        assertThat(current().id()).isPositive();
        assertThat(index(current()).files().values().stream()
                        .flatMap(List::stream)
                        .filter(piece -> piece.inline() == null))
                .isNotEmpty()
                .allMatch(
                        piece -> cluster.stored.containsKey(piece.key(current().id())));
    }

    @Test
    void aRungThatIsAddedAcrossARestartCountsAsTheOthersDo() throws Exception {
        encoder.ladder(LOW);
        onAir(encoder, "top.m3u8", 6);
        encoder.restart("b", 12);
        encode(0, LOW);
        running.clear();

        publisher(encoder("c", 1), "top.m3u8", false);
        pass(SEGMENT_MS);

        assertThat(window(current(), LOW).lastEntry().getValue()).isEqualTo(new Seen(2, "c 300 0"));
        assertThat(window(current(), HIGH).lastEntry().getValue()).isEqualTo(new Seen(2, "c 900 0"));
    }

    @Test
    void aRungThatReturnsLongAfterARestartCountsAsTheOthersDo() throws Exception {
        onAir(encoder, "top.m3u8", 6);
        running.clear();
        encoder.ladder(LOW);
        publisher(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 18; segment++) {
            encoder.restart("run" + segment / 6, 0);
            encode(segment % 6, LOW);
        }

        encoder.ladder(HIGH, LOW);
        encode(6, HIGH, LOW);
        encode(7, HIGH, LOW);

        assertThat(window(current(), LOW).lastEntry().getValue()).isEqualTo(new Seen(3, "run2 300 7"));
        assertThat(window(current(), HIGH).lastEntry().getValue()).isEqualTo(new Seen(3, "run2 900 7"));
    }

    @Test
    void numbersThatAnEncoderSkipsWhileItsPublisherRestartsStayItsOwn() throws Exception {
        onAir(encoder, "top.m3u8", 6);
        running.clear();
        pass(4 * SEGMENT_MS);
        encoder.window = 1;
        encoder.segment(9, HIGH, LOW);

        publisher(encoder, "top.m3u8", false);
        pass(STEP_MS);
        encode(10, HIGH, LOW);

        assertThat(index(current()).playlists().get("900.m3u8"))
                .containsSubsequence("MEDIA-SEQUENCE:10\n", "900-10.m4s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventWithAStandbyKeepsItsPastThroughACrashOfEveryOriginIfItsPublisherLives(boolean lives) throws Exception {
        encoder.window = 100;
        LiveChannel first = onAir(encoder, "top.m3u8", 40);
        ScriptedEncoder other = encoder("b", 3);
        publisher(other, "top.m3u8", true);
        encode(40, HIGH, LOW);
        running.remove(first);

        cluster.crashedUnder = 0;
        for (int step = 0; step < 200; step++) {
            if (step % 20 == 0) {
                encoder.segment(41 + step / 20, HIGH, LOW);
                other.segment(3 + step / 20, HIGH, LOW);
            }
            pass(STEP_MS);
            if (lives) {
                var _ = catchThrowableOfType(TermUnknown.class, () -> first.poll(nowMs));
            }
        }

        NavigableMap<Long, Seen> window = window(current(), HIGH);
        assertThat(window.lastEntry().getValue().content()).isEqualTo(lives ? "a 900 50" : "b 900 12");
        assertThat(window.containsKey(0L)).isEqualTo(lives);
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, false", "top.m3u8, true", "900.m3u8, false"})
    void anEventThatLeaptHasAllThatWasOnAirInItsRecording(String manifest, boolean isRestarted) throws Exception {
        LiveChannel channel = leapInAnEvent(manifest);
        if (isRestarted) {
            running.clear();
            channel = publisher(encoder, manifest, false);
            encode(41, HIGH, LOW);
        }
        Title leapt = current();

        encoder.end(HIGH, LOW);
        pass(10_000);

        assertThat(states).containsEntry(channel, State.ENDED);
        assertThat(index(leapt).hasEnded()).isTrue();
        assertThat(contents()).isEqualTo(bothEncoders(isRestarted ? 41 : 40));
        assertThat(current().id()).as("nothing is sent again").isEqualTo(leapt.id());
    }

    @ParameterizedTest
    @ValueSource(strings = {"origins fail", "a file is gone", "the next event begins"})
    void aRecordingStaysUnlessAllOfItCanBeMadeAgain(String why) throws Exception {
        leaveAGap();
        Title recorded = current();
        encoder.end(HIGH, LOW);
        beginARerun();
        switch (why) {
            case "origins fail" -> cluster.failsToStore = key -> SegmentKey.sequence(key) == 20;
            case "a file is gone" -> Files.delete(encoder.folder.resolve("900-39.m4s"));
            default -> encoder.segment(0, HIGH, LOW);
        }

        assertThatThrownBy(() -> pass(70_000)).isInstanceOf(UncheckedIOException.class);

        assertThat(current().id()).isEqualTo(recorded.id());
        assertThat(SegmentKey.title(cluster.stored.lastKey())).isEqualTo(recorded.id());
    }

    @Test
    void aRerunGivesBackTheStartThatALeapHasOnlyJustDropped() throws Exception {
        encoder.window = 100;
        onAir(encoder, "top.m3u8", 6);
        running.clear();
        cluster.standBy(0);
        cluster.crashedUnder = 0;
        publisher(encoder, "top.m3u8", false);
        encode(6, HIGH, LOW);
        encoder.end(HIGH, LOW);
        while (!index(current()).hasEnded()) {
            pass(STEP_MS);
        }
        running.clear();

        publisher(encoder, "top.m3u8", false);
        pass(20_000);

        assertThat(window(current(), HIGH)).hasSize(7);
    }

    @Test
    void anEventThatLeaptHasItsStartWhileItRuns() throws Exception {
        leapInAnEvent("top.m3u8");

        assertThat(contents()).startsWith(BEFORE_THE_LEAP);
    }

    @Test
    void aPlayerThatReloadsABareUrlIsNotSentBackByALeapAndThenGetsTheRecording() throws Exception {
        encoder.window = 100;
        onAir(encoder, "900.m3u8", 6);
        cluster.get("tv/900.m3u8", "User-Agent", "Lavf/59");
        running.clear();
        cluster.standBy(0);
        cluster.crashedUnder = 0;
        publisher(encoder, "900.m3u8", false);
        encode(6, HIGH, LOW);

        for (int reload = 0; reload < 2; reload++) {
            assertThat(cluster.get("tv/900.m3u8", "User-Agent", "Lavf/59").body())
                    .asString()
                    .contains("900-6.m4s")
                    .doesNotContain("900-5.m4s");
        }
        assertThat(cluster.text("tv/900.m3u8")).contains("900-0.m4s", "900-6.m4s");
        encoder.end(HIGH, LOW);
        pass(10_000);
        assertThat(cluster.get("tv/900.m3u8", "User-Agent", "Lavf/59").body())
                .asString()
                .contains("900-0.m4s", "ENDLIST");
    }

    @ParameterizedTest
    @ValueSource(strings = {"900-init.mp4", "k.key"})
    void aRecordingStaysIfTheEncoderHasWrittenOverOneOfItsKeysOrMaps(String file) throws Exception {
        leaveAGap();
        Path rung = encoder.folder.resolve("900.m3u8");
        String listed = Files.readString(rung) + "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k.key\"\n";
        encoder.write("k.key", "the first key...");
        for (int n = 41; n < 43; n++) {
            encoder.write("900-" + n + ".m4s", "a 900 " + n);
            listed += "#EXT-X-DISCONTINUITY\n#EXTINF:2,\n900-" + n + ".m4s\n";
            encoder.write("900.m3u8", listed);
            pass(SEGMENT_MS);
            encoder.write(file, "the second one..");
        }
        Title recorded = current();
        encoder.end(HIGH, LOW);
        beginARerun();

        assertThatThrownBy(() -> pass(20_000)).hasMessageContaining("stays as it is");
        assertThat(current().id()).isEqualTo(recorded.id());
    }

    @Test
    void aStandbyEndsAnEventThatLeaptWithAllThatWasOnAir() throws Exception {
        leapInAnEvent("top.m3u8");
        running.clear();
        encoder.end(HIGH, LOW);
        publisher(encoder, "top.m3u8", true);
        pass(20_000);

        assertThat(index(current()).hasEnded()).isTrue();
        assertThat(contents()).isEqualTo(bothEncoders(40));
    }

    @Test
    void aRerunFillsAGapThoughAnEarlierOneDiedAtIt() throws Exception {
        leaveAGap();
        Title recorded = current();
        encoder.end(HIGH, LOW);
        beginARerun();
        pass(SEGMENT_MS);
        assertThat(SegmentKey.title(cluster.stored.lastKey())).isGreaterThan(recorded.id());
        assertThat(current().id()).isEqualTo(recorded.id());

        beginARerun();
        pass(10_000);

        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        assertThat(contents())
                .isEqualTo(
                        IntStream.rangeClosed(0, 40).mapToObj(n -> "a 900 " + n).toList());
    }

    /** That release dropped the past at a leap, and kept its files for a while. */
    @Test
    void aRerunGivesItsStartToARecordingThatLeaptUnder060() throws Exception {
        onAir(encoder, "top.m3u8", 2);
        encoder.restart("b", 4);
        for (int segment = 0; segment < 8; segment++) {
            encode(segment, HIGH, LOW);
        }
        encoder.end(HIGH, LOW);
        pass(10_000);
        TitleIndex ended = index(current());
        cluster.stored.put(
                cluster.newest(0).get(TrackLayout.INDEX_TRACK),
                ended.with(ended.playlists(), ended.files(), Map.of("leapt", ""), ended.pages())
                        .toBytes());
        encoder.window = 100;
        encoder.segment(7, HIGH, LOW);
        encoder.end(HIGH, LOW);

        beginARerun();
        pass(10_000);

        assertThat(contents())
                .isEqualTo(IntStream.range(0, 8).mapToObj(n -> "b 900 " + n).toList());
    }

    @Test
    void aRerunOutwaitsADeadRungOfLongSegments() throws Exception {
        leaveAGap();
        encoder.segment(41, HIGH);
        encoder.write(
                "900.m3u8", Files.readString(encoder.folder.resolve("900.m3u8")).replace("2,\n900-41", "8,\n900-41"));
        encoder.end(HIGH);
        beginARerun();
        pass(70_000);

        assertThat(window(current(), HIGH)).containsEntry(2L, seen("a", 2));
    }

    /** In an event of 41 segments, all of which the encoder has by now. */
    private void leaveAGap() throws IOException {
        encoder.window = 100;
        onAir(encoder, "top.m3u8", 2);
        for (int segment = 2; segment <= 40; segment++) {
            encoder.segment(segment, HIGH, LOW);
        }
        Files.delete(encoder.folder.resolve("900-2.m4s"));
        pass(SEGMENT_MS);
        encoder.write("900-2.m4s", "a 900 2");
    }

    /** Once the event has ended. */
    private void beginARerun() throws IOException {
        while (!index(current()).hasEnded()) {
            pass(STEP_MS);
        }
        running.clear();
        notices.clear();
        LiveChannel again = publisher(encoder, "top.m3u8", false);
        while (notices.stream().noneMatch(notice -> notice.contains("recording lacks some"))) {
            assertThat(states.get(again)).isNotEqualTo(State.ENDED);
            pass(STEP_MS);
        }
    }

    /** What a new player gets of the top rung. */
    private List<String> contents() throws Exception {
        List<String> contents = new ArrayList<>();
        for (String uri : cluster.text("tv/900.m3u8")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .toList()) {
            contents.add(cluster.text("tv/" + uri));
        }
        return contents;
    }

    private static List<String> bothEncoders(int last) {
        return Stream.concat(
                        Stream.of(BEFORE_THE_LEAP),
                        IntStream.rangeClosed(0, last).mapToObj(n -> "b 900 " + n))
                .toList();
    }

    /** Onto encoder b, which has made 40 segments meanwhile. The calendar of its publisher is behind by as much. */
    private LiveChannel leapInAnEvent(String manifest) throws IOException {
        cluster.clocks = () -> Map.of(0, nowMs);
        encoder.window = 100;
        onAir(encoder, manifest, 6);
        running.clear();
        cluster.crashedUnder = 0;
        encoder = encoder("b", 0);
        encoder.window = 100;
        for (int segment = 0; segment < 40; segment++) {
            encoder.segment(segment, HIGH, LOW);
        }
        nowMs += 39 * SEGMENT_MS;
        env = new LiveEnv(() -> START.plusMillis(nowMs - 39 * SEGMENT_MS), Runnable::run);
        LiveChannel channel = publisher(encoder, manifest, false);
        encode(39, HIGH, LOW);
        encode(40, HIGH, LOW);
        assertThat(window(current(), HIGH).firstKey()).isGreaterThan(100_000);
        return channel;
    }

    @Test
    void aLongPastIsKeptWhileItMayYetComeBack() throws Exception {
        encoder.window = 100;
        LiveChannel channel = onAir(encoder, "top.m3u8", 40);
        cluster.isOutOfSight = key -> SegmentKey.title(key) == 0;
        cluster.guard = edition -> {
            if (edition == 0) {
                throw new TermUnknown("the only origin in reach has a new disk");
            }
        };

        encoder.segment(40, HIGH, LOW);
        for (long untilMs = nowMs + SEGMENT_MS; nowMs < untilMs; nowMs += STEP_MS) {
            assertThatThrownBy(() -> channel.poll(nowMs)).isInstanceOf(TermUnknown.class);
        }
        encode(41, HIGH, LOW);

        assertThat(window(current(), HIGH)).hasSize(42).containsEntry(0L, seen("a", 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPublisherThatIsCutOffEndsNothingUntilControlOrEveryKeeperAnswers(boolean controlReturns) throws Exception {
        LiveChannel channel = onAir(encoder, "top.m3u8", 3);
        cluster.isOutOfSight = _ -> false;
        cluster.control = () -> {
            throw new IOException("the site is cut off");
        };

        encoder.end(HIGH, LOW);
        pass(60_000);
        assertThat(index(current()).hasEnded()).isFalse();

        if (controlReturns) {
            cluster.control = () -> {};
        } else {
            cluster.isOutOfSight = null;
        }
        while (states.get(channel) != State.ENDED) {
            pass(STEP_MS);
        }
        assertThat(index(current()).hasEnded()).isTrue();
    }

    @Test
    void aLongPastIsWorthAWaitForOriginsThatAreStillStarting() throws Exception {
        encoder.window = 100;
        LiveChannel channel = onAir(encoder, "top.m3u8", 40);
        cluster.standBy(current().id());
        cluster.guard = edition -> {
            if (edition == 0) {
                throw new TermUnknown("one origin is back", true);
            }
        };

        encoder.segment(40, HIGH, LOW);
        for (long untilMs = nowMs + 20_000; nowMs < untilMs; nowMs += STEP_MS) {
            assertThatThrownBy(() -> channel.poll(nowMs)).isInstanceOf(TermUnknown.class);
        }
        cluster.guard = _ -> {};
        encode(41, HIGH, LOW);

        assertThat(window(current(), HIGH)).hasSize(42).containsEntry(0L, seen("a", 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStandbyGivesRestartingOriginsTheSameWait(boolean publisherReturns) throws Exception {
        encoder.window = 100;
        LiveChannel first = onAir(encoder, "top.m3u8", 40);
        running.clear();
        cluster.isRestarting = true;
        cluster.isOutOfSight = _ -> false;
        ScriptedEncoder other = encoder("b", 40);
        publisher(other, "top.m3u8", true);

        for (int segment = 40; segment < 58; segment++) {
            if (publisherReturns && segment == 50) {
                running.add(first);
            }
            other.segment(segment, HIGH, LOW);
            encode(segment, HIGH, LOW);
        }

        NavigableMap<Long, Seen> window = window(current(), HIGH);
        assertThat(window.containsKey(0L)).isEqualTo(publisherReturns);
        assertThat(window.lastEntry().getValue().content()).isEqualTo(publisherReturns ? "a 900 57" : "b 900 57");
    }

    @Test
    void aLeapFromAWeekOldIndexClearsAWeeksNumbers() throws Exception {
        onAir(encoder, "top.m3u8", 6);
        nowMs += 7 * 86_400_000;
        cluster.isOutOfSight = _ -> false;

        takeOverAndDie("top.m3u8");

        assertThat(window(current(), HIGH).firstKey()).isGreaterThan(nowMs / SEGMENT_MS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyTakesOverThoughTheOriginsHaveLostTheIndex(boolean hadReadOne) throws Exception {
        onAir(encoder, "top.m3u8", 6);
        Title first = current();
        running.clear();
        publisher(encoder, "top.m3u8", true);
        pass(hadReadOne ? STEP_MS : 0);
        cluster.discard(first.id());

        for (int segment = 6; segment < 13; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(current().id()).isGreaterThan(first.id());
        assertThat(window(current(), HIGH).lastEntry().getValue().content()).isEqualTo("a 900 12");
        assertThat(current().programme() == first.programme()).isEqualTo(hadReadOne);
        assertThat(window(current(), HIGH).firstKey() > 100_000).isEqualTo(hadReadOne);
    }

    @Test
    void aStartThatAStandbyOvertakesAtTheLastMomentNumbersOnFromTheStandby() throws Exception {
        onAir(encoder, "top.m3u8", 6);
        running.clear();
        LiveChannel slow = publisher(encoder("c", 3), "top.m3u8", false);
        long[] had = {0};
        cluster.guard = _ -> {
            cluster.guard = _ -> {};
            takeOverAndDie("top.m3u8");
            had[0] = window(current(), HIGH).lastKey();
        };

        assertThat(slow.poll(nowMs)).isEqualTo(State.PUBLISHING);

        assertThat(had[0]).isGreaterThan(6);
        assertThat(window(current(), HIGH).firstKey()).isGreaterThan(had[0]);
    }

    /** A standby on another encoder does, while all other publishers are paused. */
    private void takeOverAndDie(String manifests) throws IOException {
        running.clear();
        ScriptedEncoder other = encoder("b", 6);
        publisher(other, manifests, true);
        for (int segment = 6; segment < 14; segment++) {
            other.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }
        running.clear();
    }

    /** From other publishers, all that the present edition gains. */
    private void hideWhatComes() {
        int edition = current().id();
        Set<Long> known = Set.copyOf(cluster.stored.keySet());
        cluster.isOutOfSight = key -> SegmentKey.title(key) == edition && !known.contains(key);
    }

    private LiveChannel publisher(ScriptedEncoder source, String manifest, boolean standby) {
        Input input = new Input(source.manifests(manifest), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
        return running.getLast();
    }

    private LiveChannel onAir(ScriptedEncoder source, String manifest, int segments) throws IOException {
        LiveChannel channel = publisher(source, manifest, false);
        for (int segment = 0; segment < segments; segment++) {
            encode(segment, HIGH, LOW);
        }
        return channel;
    }

    private ScriptedEncoder encoder(String name, int segments) throws IOException {
        ScriptedEncoder made = new ScriptedEncoder(folder.resolve(name), name);
        made.ladder(HIGH, LOW);
        for (int segment = 0; segment < segments; segment++) {
            made.segment(segment, HIGH, LOW);
        }
        return made;
    }

    private Title current() {
        return cluster.current("tv");
    }

    private TitleIndex index(Title edition) throws IOException {
        return TitleIndex.fromBytes(cluster.stored
                .floorEntry(SegmentKey.of(edition.id(), TrackLayout.INDEX_TRACK, Integer.MAX_VALUE))
                .getValue());
    }

    /** By media sequence number. */
    private NavigableMap<Long, Seen> window(Title edition, int rung) throws IOException {
        TitleIndex index = index(edition);
        NavigableMap<Long, Seen> window = new TreeMap<>();
        long number = 0;
        long discontinuities = 0;
        for (String line : index.playlists().get(rung + ".m3u8").lines().toList()) {
            String[] tag = line.split(":", 2);
            switch (tag[0]) {
                case "#EXT-X-MEDIA-SEQUENCE" -> number = Long.parseLong(tag[1]);
                case "#EXT-X-DISCONTINUITY-SEQUENCE" -> discontinuities = Long.parseLong(tag[1]);
                case "#EXT-X-DISCONTINUITY" -> discontinuities++;
                default -> {}
            }
            if (!line.startsWith("#")) {
                long key = index.files()
                        .get(line.replace("?hearthcast-version=", "//"))
                        .getFirst()
                        .key(edition.id());
                window.put(number++, new Seen(discontinuities, new String(cluster.stored.get(key), UTF_8)));
            }
        }
        return window;
    }

    private static Seen seen(String encoder, int segment) {
        return new Seen(0, encoder + " 900 " + segment);
    }

    private static String dateOf(String segment, String playlist) {
        String before = playlist.substring(0, playlist.indexOf(segment));
        return before.substring(before.lastIndexOf("#EXT-X-PROGRAM-DATE-TIME:"))
                .lines()
                .findFirst()
                .orElseThrow();
    }
}
