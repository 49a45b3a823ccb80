package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origins lose some of an event's past while it runs, as it ends, or as its publisher dies. */
class LostPastTest extends ChannelStage {
    private static final Instant START = Instant.parse("2026-01-01T00:00:02Z");

    private LiveEnv env = new LiveEnv(() -> START.plusMillis(nowMs), Runnable::run);
    private String manifest = "top.m3u8";
    private int endAfterMs = 3000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditionThatBeginsWithTheEndIsMendedFirst(boolean standby) throws Exception {
        LiveChannel channel = onAir(3);
        Set<Long> oldDisks = Set.copyOf(cluster.stored.keySet());
        air(3, 10);
        encoder.end(HIGH, LOW);
        pass(1_000);
        cluster.stored.keySet().retainAll(oldDisks);
        if (standby) {
            cluster.stored.remove(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK, 1));
            cluster.stored.remove(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK + 1, 1));
            running.clear();
            channel = publisher(encoder, true);
        }
        cluster.crashedUnder = 0;

        outlast(60_000);

        assertThat(states).containsEntry(channel, State.ENDED);
        assertRecorded(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void aStandbyThatKeepsTheEditionFinishesTheMending(int more) throws Exception {
        onAir(10);
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) >= TrackLayout.FIRST_MEDIA_TRACK);
        cluster.crashedUnder = 0;
        encoder.segment(10, HIGH, LOW);
        for (int step = 0; step < 600 && cluster.current("tv").id() == 0; step++) {
            outlast(STEP_MS);
        }
        int edition = cluster.current("tv").id();
        running.clear();

        LiveChannel standby = publisher(encoder, true);
        air(11, 11 + more);
        encoder.end(HIGH, LOW);
        pass(30_000);

        assertThat(states).containsEntry(standby, State.ENDED);
        assertThat(cluster.current("tv").id()).isEqualTo(edition).isPositive();
        assertRecorded(11 + more);
    }

    @Test
    void aRecordingThatLacksAPageGivesWayToTheNextEventOnceThatRuns() throws Exception {
        recordAndLoseThePages();
        ScriptedEncoder next = new ScriptedEncoder(folder.resolve("b"), "b");
        next.ladder(HIGH, LOW);
        next.segment(0, HIGH, LOW);

        publisher(next, false);
        pass(SEGMENT_MS);
        assertThat(cluster.current("tv").id()).isZero();
        next.segment(1, HIGH, LOW);
        pass(SEGMENT_MS);

        assertThat(contents()).containsExactly("b 900 0", "b 900 1");
    }

    /** The page may only be out of reach, and the encoder may list less than the recording has. */
    @Test
    void butNotToAnEncoderThatHasFinished() throws Exception {
        recordAndLoseThePages();
        cluster.isOutOfSight = _ -> false;

        publisher(encoder, false);

        assertThatThrownBy(() -> pass(30_000)).hasMessageContaining("is on no origin in reach");
        assertThat(cluster.current("tv").id()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8, 20", "top.m3u8, 0", "top.mpd, 20", "top.mpd, 0"})
    void whatIsLostWithNoOtherSignIsSentAgainAtTheLatestBeforeTheEnd(String entry, int more) throws Exception {
        manifest = entry;
        onAir(10);
        cluster.stored.keySet().removeIf(key -> isMedia(key) && SegmentKey.sequence(key) % 3 == 1);

        air(10, 10 + more);
        if (more == 0) {
            encoder.end(HIGH, LOW);
            pass(5_000);
        }

        assertThat(played()).isEqualTo(moments("a", 0, 10 + more));
        assertThat(cluster.current("tv").id()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "top.m3u8, 20, false",
        "top.m3u8, 0, false",
        "top.m3u8, 20, true",
        "top.mpd, 20, false",
        "top.mpd, 0, false",
        "top.mpd, 20, true"
    })
    void whatTheEncoderNoLongerHasComesBackFromBoxes(String entry, int more, boolean inNewEdition) throws Exception {
        manifest = entry;
        Map<Long, byte[]> held = loseWhatTheEncoderHasDeleted();
        cluster.boxes = key -> CompletableFuture.completedFuture(held.get(key));
        if (inNewEdition) {
            cluster.crashedUnder = 0;
        }

        for (int segment = 10; segment < 10 + more; segment++) {
            encoder.segment(segment, HIGH, LOW);
            outlast(SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        pass(5_000);

        assertThat(states.values()).containsOnly(State.ENDED);
        assertThat(cluster.current("tv").id()).isEqualTo(inNewEdition ? 1 : 0);
        assertThat(played()).isEqualTo(moments("a", 0, 10 + more));
        assertThat(notices).noneMatch(notice -> notice.contains("on no origin"));
    }

    @Test
    void boxesThatWereBusyAreAskedAgainButLessAndLessOften() throws Exception {
        Map<Long, byte[]> held = loseWhatTheEncoderHasDeleted();
        long gone = SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK, 1);
        Map<Long, Integer> asks = new HashMap<>();
        cluster.boxes = key -> CompletableFuture.completedFuture(
                asks.merge(key, 1, Integer::sum) < 2 || key == gone ? null : held.get(key));

        air(10, 70);

        assertThat(held.keySet())
                .filteredOn(key -> !cluster.stored.containsKey(key))
                .containsExactly(gone);
        assertThat(asks).containsOnlyKeys(held.keySet()).containsEntry(gone, 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {60, 350})
    void boxesThatWereLongOutOfReachAreStillAsked(long awaySegments) throws Exception {
        Map<Long, byte[]> held = loseWhatTheEncoderHasDeleted();
        cluster.boxes = _ -> CompletableFuture.completedFuture(null);
        pass(awaySegments * SEGMENT_MS);
        cluster.boxes = key -> CompletableFuture.completedFuture(held.get(key));

        pass(340_000);

        assertThat(played()).isEqualTo(moments("a", 0, 10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andOnceMoreBeforeTheEndWhichTheyCannotHoldUp(boolean hang) throws Exception {
        Map<Long, byte[]> held = loseWhatTheEncoderHasDeleted();
        cluster.boxes = _ -> CompletableFuture.completedFuture(null);
        air(10, 55);
        cluster.boxes = key -> hang ? new CompletableFuture<>() : CompletableFuture.completedFuture(held.get(key));

        encoder.end(HIGH, LOW);
        pass(20_000);

        assertThat(states.values()).containsOnly(State.ENDED);
        assertThat(held.keySet()).allMatch(key -> cluster.stored.containsKey(key) != hang);
    }

    /** What is guaranteed where no copy is left: nothing takes its place, the rest ends in time, and the operator is told. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boxesThatHangOrHaveOtherBytesCostNothingMore(boolean hang) throws Exception {
        Map<Long, byte[]> held = loseWhatTheEncoderHasDeleted();
        cluster.boxes =
                _ -> hang ? new CompletableFuture<>() : CompletableFuture.completedFuture("b 900 1".getBytes(UTF_8));

        air(10, 25);
        encoder.end(HIGH, LOW);
        pass(20_000);

        assertThat(states.values()).containsOnly(State.ENDED);
        assertThat(cluster.stored).doesNotContainKeys(held.keySet().toArray(Long[]::new));
        assertThat(cluster.get("tv/900-1.m4s").statusCode()).isEqualTo(503);
        assertThat(cluster.text("tv/900-24.m4s")).isEqualTo("a 900 24");
        assertThat(notices).anyMatch(notice -> notice.startsWith("12 listed segments are on no origin"));
    }

    /** Of ten segments, the first six. Returns what the origins had of them. */
    private Map<Long, byte[]> loseWhatTheEncoderHasDeleted() throws IOException {
        onAir(10);
        Map<Long, byte[]> lost = new HashMap<>(cluster.stored);
        lost.keySet().removeIf(key -> !isMedia(key) || SegmentKey.sequence(key) >= 6);
        cluster.stored.keySet().removeAll(lost.keySet());
        for (int segment = 0; segment < 6; segment++) {
            Files.delete(encoder.folder.resolve(HIGH + "-" + segment + ".m4s"));
            Files.delete(encoder.folder.resolve(LOW + "-" + segment + ".m4s"));
        }
        return lost;
    }

    @Test
    void soIsAPageThoughTheEncoderStandsStill() throws Exception {
        encoder.tags = "#EXT-X-VENDOR:" + "x".repeat(9_000) + "\n";
        onAir(50);
        assertThat(index().pages().texts()).isNotEmpty();
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK);

        pass(25_000);

        assertThat(played()).isEqualTo(moments("a", 0, 50));
    }

    /** A map that travels in the index has a number on the index's track, and is not lost with the index of that number. */
    @Test
    void andSoIsTheIndex() throws Exception {
        onAir(1);
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) == TrackLayout.INDEX_TRACK);

        pass(25_000);

        assertThat(track(TrackLayout.INDEX_TRACK)).containsOnlyKeys(1);
        assertThat(played()).isEqualTo(moments("a", 0, 1));
        assertThat(cluster.text("tv/900-init.mp4")).isEqualTo("init a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostPastThatBeganOnAnotherEncoderGivesWayToThisOnes(boolean standby) throws Exception {
        onAir(6);
        running.clear();
        encoder = new ScriptedEncoder(folder.resolve("b"), "b");
        encoder.ladder(HIGH, LOW);
        encoder.window = 100;
        encoder.isEvent = true;
        for (int segment = 0; segment < 6; segment++) {
            encoder.segment(segment, HIGH, LOW);
        }
        publisher(encoder, false);
        air(6, 10);
        if (standby) {
            running.clear();
            publisher(encoder, true);
            pass(2 * STEP_MS);
        }
        cluster.stored.clear();
        cluster.crashedUnder = cluster.current("tv").id();

        for (int segment = 10; segment < 25; segment++) {
            encoder.segment(segment, HIGH, LOW);
            outlast(SEGMENT_MS);
        }

        assertThat(played()).isEqualTo(moments("b", 0, 25));
    }

    @Test
    void aStandbyThatHasReadThePagesNeedsNoOriginForThem() throws Exception {
        encoder.tags = "#EXT-X-VENDOR:" + "x".repeat(9_000) + "\n";
        LiveChannel first = onAir(50);
        publisher(encoder, true);
        air(50, 51);
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK);
        running.remove(first);

        air(51, 55);

        assertThat(played()).isEqualTo(moments("a", 0, 55));
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aStandbyKeepsAPastThatIsOnlyOutOfReach(String entry) throws Exception {
        manifest = entry;
        LiveChannel first = onAir(3);
        ScriptedEncoder late = other();
        publisher(late, true);
        late.window = 2;
        for (int segment = 3; segment < 30; segment++) {
            if (segment == 21) {
                running.remove(first);
                cluster.isOutOfSight = key -> SegmentKey.title(key) == 0;
                late.window = 12;
            }
            late.segment(segment, HIGH, LOW);
            encode(segment, HIGH, LOW);
        }
        cluster.isOutOfSight = null;

        assertThat(played()).startsWith(moments("a", 0, 18).toArray(String[]::new));
        assertThat(played().stream().map(content -> Integer.valueOf(content.split(" ", -1)[2])))
                .containsAll(IntStream.range(0, 30).boxed().toList());
    }

    @Test
    void aSegmentThatWasPromisedUnderAnotherNameIsSentAgain() throws Exception {
        onAir(6);
        running.clear();
        cluster.crashedUnder = 0;
        encoder = other();
        for (int segment = 0; segment < 8; segment++, nowMs += SEGMENT_MS) {
            encoder.segment(segment, HIGH, LOW);
        }
        publisher(encoder, false);
        air(8, 12);
        List<String> before = played();
        assertThat(cluster.text("tv/900.m3u8")).containsPattern("hearthcast-[0-9]+-[0-9]+-900-1.m4s");
        cluster.stored.keySet().removeIf(key -> isMedia(key) && SegmentKey.title(key) == 1);
        cluster.crashedUnder = 1;

        encoder.segment(12, HIGH, LOW);
        outlast(10_000);
        cluster.restartGateway();

        assertThat(played()).startsWith(before.toArray(String[]::new));
    }

    @Test
    void anOutageOfTheSourceCostsNoFile() throws Exception {
        try (Cdn cdn = new Cdn()) {
            AtomicBoolean refuses = loseWhatTheSourceRefuses(cdn);
            outlast(60_000);

            refuses.set(false);
            air(7, 12);

            assertThat(contents()).hasSize(12);
        }
    }

    @Test
    void anEndThatWaitsKeepsOffNoStandbyWhoseEncoderRuns() throws Exception {
        try (Cdn cdn = new Cdn()) {
            loseWhatTheSourceRefuses(cdn);
            outlast(5_000);
            encoder.end(HIGH, LOW);
            pass(SEGMENT_MS);

            encoder = other();
            LiveChannel standby = publisher(encoder, true);
            air(7, 10);

            assertThat(states).containsEntry(standby, State.PUBLISHING);
            assertThat(cluster.text("tv/900.m3u8")).contains("900-0.m4s", "900-9.m4s");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void twoPublishersDoNotFightOverAnEndThatWaitsInVain(int heldMs) throws Exception {
        endAfterMs = heldMs;
        try (Cdn cdn = new Cdn()) {
            loseWhatTheSourceRefuses(cdn);
            outlast(5_000);
            fetcher(cdn, true);
            air(7, 9);

            encoder.end(HIGH, LOW);
            pass(40_000);

            assertThat(states.values()).containsOnly(State.ENDED);
            assertThat(notices).noneMatch(notice -> notice.contains("taking over"));
            assertThat(notices).anyMatch(notice -> notice.startsWith("12 listed segments are on no origin"));
        }
    }

    @Test
    void rangesThatWereSentAgainStayThroughATakeover() throws Exception {
        manifest = "one.m3u8";
        publisher(encoder, false);
        for (int segment = 0; segment < 8; segment++) {
            if (segment == 4) {
                cluster.stored.keySet().removeIf(LostPastTest::isMedia);
                cluster.crashedUnder = 0;
            }
            listRanges(encoder, "a", segment + 1);
            outlast(SEGMENT_MS);
        }
        running.clear();
        ScriptedEncoder next = other();
        publisher(next, true);
        for (int segment = 8; segment < 13; segment++) {
            listRanges(next, "b", segment + 1);
            pass(SEGMENT_MS);
        }

        assertThat(cluster.text("tv/one.m3u8"))
                .contains("DISCONTINUITY\n#EXTINF:2,\n#EXT-X-BYTERANGE:4@32\n")
                .doesNotContain("GAP");
        assertThat(cluster.text("tv/one.ts")).startsWith("a00;a01;a02;a03;a04;a05;a06;a07;");
    }

    /** An index is dated by a publisher whose calendar is right. Its successor's is not, and neither is any origin's. */
    @ParameterizedTest
    @CsvSource({"-30, false", "30, false", "-30, true", "30, true", "3600, false"})
    void noCalendarDecidesHowMuchOfAnotherEncoderIsRecorded(int aheadS, boolean standby) throws Exception {
        cluster.clocks = () -> Map.of(0, nowMs - 777_000, 1, nowMs + 555_000);
        ScriptedEncoder next = other();
        onAir(20);
        running.clear();
        nowMs -= SEGMENT_MS;
        for (int segment = 0; segment < 30; segment++) {
            next.segment(segment, HIGH, LOW);
            nowMs += segment < 20 ? 0 : SEGMENT_MS;
        }
        cluster.crashedUnder = 0;
        cluster.clocks = () -> Map.of(1, nowMs + 555_000);
        encoder = next;
        env = new LiveEnv(() -> START.plusMillis(nowMs).plusSeconds(aheadS), Runnable::run);

        publisher(encoder, standby);
        pass(SEGMENT_MS);
        air(30, 40);

        List<String> played = new ArrayList<>(played());
        played.remove("b 900 19"); // Two encoders may both have the moment of a takeover.
        assertThat(played)
                .isEqualTo(Stream.concat(moments("a", 0, 20).stream(), moments("b", 20, 40).stream())
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 30})
    void norDoesALoneOriginsThatIsSetMeanwhile(int byS) throws Exception {
        cluster.clocks = () -> Map.of(0, nowMs, ~0, nowMs);
        ScriptedEncoder next = other();
        onAir(20);
        running.clear();
        nowMs -= SEGMENT_MS;
        for (int segment = 0; segment < 30; segment++) {
            next.segment(segment, HIGH, LOW);
            nowMs += segment < 20 ? 0 : SEGMENT_MS;
        }
        cluster.clocks = () -> Map.of(0, nowMs + 1000L * byS, ~0, nowMs);
        encoder = next;

        publisher(encoder, false);
        pass(SEGMENT_MS);
        air(30, 32);

        assertThat(played()).containsAll(moments("b", 20, 32)).doesNotContain("b 900 18");
    }

    private static void listRanges(ScriptedEncoder source, String run, int count) throws IOException {
        StringBuilder file = new StringBuilder();
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n");
        for (int n = 0; n < count; n++) {
            file.append("%s%02d;".formatted(run, n));
            text.append("#EXTINF:2,\n#EXT-X-BYTERANGE:4@%d\none.ts\n".formatted(4 * n));
        }
        source.write("one.ts", file.toString());
        source.write("one.m3u8", text.toString());
    }

    /** The encoder's files. While the result is set, it fails the first six segments. */
    private AtomicBoolean serve(Cdn cdn) throws IOException {
        AtomicBoolean refuses = new AtomicBoolean();
        encoder.window = 100;
        encoder.isEvent = true;
        encoder.segment(0, HIGH, LOW);
        Path served = encoder.folder;
        cdn.script = ask -> {
            try {
                return ask.name().endsWith(".m3u8")
                        ? Cdn.ok(Files.readString(served.resolve(ask.name())))
                        : refuses.get() && ask.name().matches(".*-[0-5].m4s")
                                ? Cdn.status(503)
                                : Cdn.ok(Cdn.media(ask.name()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        return refuses;
    }

    private void fetcher(Cdn cdn, boolean standby) throws IOException {
        Input input = new Input(List.of(cdn.url("/top.m3u8").toString()), cdn.access(), Input.Flag.PUBLIC_URLS);
        running.add(new LiveChannel(cluster, "tv", input, endAfterMs, standby, env, notices::add));
        pass(SEGMENT_MS);
    }

    private AtomicBoolean loseWhatTheSourceRefuses(Cdn cdn) throws IOException {
        AtomicBoolean refuses = serve(cdn);
        fetcher(cdn, false);
        air(1, 6);
        refuses.set(true);
        cluster.stored.keySet().removeIf(LostPastTest::isMedia);
        cluster.crashedUnder = 0;
        encoder.segment(6, HIGH, LOW);
        return refuses;
    }

    private static boolean isMedia(long key) {
        return SegmentKey.track(key) >= TrackLayout.FIRST_MEDIA_TRACK
                && SegmentKey.track(key) < TrackLayout.DELTA_TRACK;
    }

    private ScriptedEncoder other() throws IOException {
        ScriptedEncoder other = new ScriptedEncoder(folder.resolve("b"), "b");
        other.ladder(HIGH, LOW);
        other.window = 100;
        other.isEvent = true;
        return other;
    }

    private static List<String> moments(String run, int from, int until) {
        return IntStream.range(from, until).mapToObj(n -> run + " 900 " + n).toList();
    }

    /** What a new player gets of the top rung. */
    private List<String> played() throws Exception {
        List<String> contents = new ArrayList<>();
        for (String url : new FollowingPlayer(cluster, manifest).reload().values()) {
            contents.add(FollowingPlayer.get(cluster, url));
        }
        return contents;
    }

    private void recordAndLoseThePages() throws IOException {
        encoder.tags = "#EXT-X-VENDOR:" + "x".repeat(9_000) + "\n";
        onAir(50);
        encoder.end(HIGH, LOW);
        pass(10_000);
        running.clear();
        assertThat(index().pages().texts()).isNotEmpty();
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK);
    }

    private LiveChannel onAir(int segments) throws IOException {
        encoder.window = 100;
        encoder.isEvent = true;
        LiveChannel channel = publisher(encoder, false);
        air(0, segments);
        return channel;
    }

    private void air(int from, int until) throws IOException {
        for (int segment = from; segment < until; segment++) {
            encode(segment, HIGH, LOW);
        }
    }

    /** Passes time in which the origins may refuse the publisher. */
    private void outlast(long ms) {
        for (long untilMs = nowMs + ms; nowMs < untilMs; ) {
            if (catchThrowableOfType(TermUnknown.class, () -> pass(STEP_MS)) != null) {
                nowMs += STEP_MS;
            }
        }
    }

    private LiveChannel publisher(ScriptedEncoder source, boolean standby) {
        Input input = new Input(source.manifests(manifest), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, endAfterMs, standby, env, notices::add));
        return running.getLast();
    }

    private void assertRecorded(int segments) throws Exception {
        assertThat(cluster.text("tv/900.m3u8")).contains("ENDLIST");
        assertThat(contents())
                .isEqualTo(
                        IntStream.range(0, segments).mapToObj(n -> "a 900 " + n).toList());
    }

    private List<String> contents() throws Exception {
        List<String> contents = new ArrayList<>();
        for (String line : cluster.text("tv/900.m3u8").lines().toList()) {
            if (!line.startsWith("#")) {
                var answer = cluster.get("tv/" + line);
                assertThat(answer.statusCode()).as(line).isEqualTo(200);
                contents.add(new String(answer.body(), UTF_8));
            }
        }
        return contents;
    }
}
