package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An event has run for minutes when its publisher starts, and all of it comes to be played. */
class LongPastTest extends ChannelStage {
    @AutoClose
    private final Cdn cdn = new Cdn();

    private final LiveEnv env = new LiveEnv(() -> Instant.ofEpochMilli(1_000_000 + nowMs), Runnable::run);
    private Input.Flag[] flags = {Input.Flag.PUBLIC_URLS};
    private volatile int from;
    private volatile int made = 100;
    private volatile String run = "s";
    private volatile String end = "";

    LongPastTest() throws IOException {
        cdn.script = ask -> Cdn.ok(
                ask.name().endsWith(".ts")
                        ? Cdn.media(ask.name())
                        : IntStream.range(from, made)
                                .mapToObj(n -> "#EXTINF:2,\n" + run + n + ".ts\n")
                                .collect(Collectors.joining(
                                        "",
                                        "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n"
                                                + (from == 0 ? "" : "#EXT-X-MEDIA-SEQUENCE:" + from + "\n"),
                                        end)));
    }

    @Test
    void aSegmentThatIsYetToBeReadIsNoGapAndIsNotDenied() throws Exception {
        beginToRead();

        assertThat(text("v.m3u8")).contains("\ns0.ts", "\ns40.ts").doesNotContain("GAP");
        assertThat(cluster.get("tv/s40.ts").statusCode()).isEqualTo(503);
        grow(5);
        assertThat(cluster.text("tv/s40.ts")).endsWith("s40.ts");
    }

    @Test
    void theLibraryListsItUnderTheKeyThatItWillGet() throws Exception {
        beginToRead();
        List<Long> promised = cluster.liveOrder("tv", List.of());
        grow(5);

        assertThat(promised).hasSize(100);
        for (int n = 0; n < promised.size(); n++) {
            assertThat(new String(cluster.stored.get(promised.get(n)), UTF_8)).endsWith("s" + n + ".ts");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andLeavesNoPlaceOutWhileASuccessorReadsOn(boolean standby) throws Exception {
        beginToRead();
        replacePublisher(standby);
        for (int turn = 0; turn < 80; turn++) {
            made = 101 + turn / 10;
            pass(2 * STEP_MS);
            assertThat(cluster.liveOrder("tv", List.of()))
                    .hasSizeBetween(100, made)
                    .doesNotHaveDuplicates();
        }
        assertThat(cluster.liveOrder("tv", List.of())).hasSize(made).allMatch(cluster.stored::containsKey);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void segmentsThatOnlyAQueryTellsApartKeepUrisOfTheirOwn(boolean isReplaced, boolean standby) throws Exception {
        chooseByQuery(-1);
        beginToRead();
        List<String> promised = uris();

        assertThat(promised).hasSize(made).doesNotHaveDuplicates();
        assertThat(cluster.get("tv/" + promised.get(40)).statusCode()).isEqualTo(503);
        if (isReplaced) {
            replacePublisher(standby);
        }
        grow(10);
        assertThat(uris()).startsWith(promised.toArray(String[]::new));
        for (int n = 0; n < promised.size(); n++) {
            assertThat(cluster.text("tv/" + promised.get(n))).endsWith("n=" + n);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.ts?n=$1&r=", "s$1.ts?r="})
    void soDoThoseOfRungsThatOnlyAQueryTellsApart(String uri) throws Exception {
        var named = cdn.script;
        cdn.script = ask -> Cdn.ok(
                switch (ask.name()) {
                    case "v.m3u8" ->
                        "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000\nb.m3u8\n";
                    case "a.m3u8", "b.m3u8" ->
                        named.apply(ask)
                                .body()
                                .replaceAll("s([0-9]+)\\.ts", uri + ask.name().charAt(0));
                    default -> Cdn.media(ask.name() + ask.query());
                });
        replacePublisher(false);
        pass(5 * STEP_MS);
        List<String> promised = List.of(uris("a.m3u8").get(40), uris("b.m3u8").get(40));
        grow(10);

        assertThat(cluster.text("tv/" + promised.getFirst())).contains("40").endsWith("r=a");
        assertThat(cluster.text("tv/" + promised.getLast())).contains("40").endsWith("r=b");
    }

    /** The source turns a request without the query away, which does not show that the query chooses the file. */
    @ParameterizedTest
    @CsvSource({"404, ?r=a, PUBLIC_URLS", "403, ?r=a, PUBLIC_URLS", "404, '',"})
    void andThoseOfRungsWhoseQueriesAreNotSeenToChoose(int bare, String firstsQuery, Input.Flag flag) throws Exception {
        flags = Stream.ofNullable(flag).toArray(Input.Flag[]::new);
        var named = cdn.script;
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                Cdn.ok("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000\nb.m3u8\n");
            case "a.m3u8" -> Cdn.ok(named.apply(ask).body().replace(".ts", ".ts" + firstsQuery));
            // Its edge has the names of the other's past.
            case "b.m3u8" ->
                Cdn.ok(named.apply(ask)
                        .body()
                        .replaceAll("(?s)#EXTINF:2,\ns50\\.ts.*", "")
                        .replace(".ts", ".ts?r=b"));
            default ->
                ask.query().isEmpty() && !firstsQuery.isEmpty()
                        ? Cdn.status(bare)
                        : Cdn.ok(Cdn.media(ask.name() + (ask.query().equals("r=b") ? " of b" : " of a")));
        };
        replacePublisher(false);
        pass(5 * STEP_MS);
        String rung = uris().getFirst();
        String promised = URI.create("tv/" + rung).resolve(uris(rung).get(40)).toString();
        grow(10);

        assertThat(cluster.text(promised)).endsWith("s40.ts of a");
        assertThat(TrackLayout.hasOwnNames(promised))
                .as("no fallback is asked for it")
                .isTrue();
    }

    @Test
    void soDoThoseThatAParameterInThePathMayChoose() throws Exception {
        var named = cdn.script;
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? Cdn.ok(named.apply(ask).body().replace(".ts", ".ts;r=a"))
                : Cdn.ok(Cdn.media(ask.name()));
        beginToRead();

        assertThat(uris().get(40)).isEqualTo("hearthcast-2-40-s40.ts");
    }

    /** RFC 8216, 4.3.2.2: a range without an offset has to follow one of the same URI. */
    @Test
    void aRangeStatesItsOffsetWhereThePastOfItsFileHasAnotherName() throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? Cdn.ok(IntStream.range(0, made)
                        .mapToObj(n -> "#EXTINF:2,\n#EXT-X-BYTERANGE:8%s\nall.ts?t=1\n".formatted(n == 0 ? "@0" : ""))
                        .collect(Collectors.joining("", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n", "")))
                : Cdn.ok("\0picture".repeat(made));
        beginToRead();

        assertThat(uris().getFirst()).isNotEqualTo(uris().getLast());
        assertThat(text("v.m3u8")).contains("BYTERANGE:8@640\nall.ts\n");
    }

    @Test
    void soDoesAGapAmongThem() throws Exception {
        made = 5;
        chooseByQuery(7);
        replacePublisher(false);
        grow(8);

        assertThat(text("v.m3u8")).contains("#EXT-X-GAP\n" + uris().get(7) + "\n");
        assertThat(cluster.get("tv/" + uris().get(7)).statusCode()).isEqualTo(404);
    }

    private void chooseByQuery(int missing) {
        var named = cdn.script;
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? Cdn.ok(named.apply(ask).body().replaceAll("s([0-9]+)\\.ts", "s.ts?n=$1"))
                : ask.query().equals("n=" + missing) ? Cdn.status(404) : Cdn.ok(Cdn.media(ask.query()));
    }

    private List<String> uris() throws Exception {
        return uris("v.m3u8");
    }

    private List<String> uris(String playlist) throws Exception {
        return text(playlist).lines().filter(line -> !line.startsWith("#")).toList();
    }

    @Test
    void whoeverStartsOverNeedNotWaitForTheRest() throws Exception {
        made = 1000;
        replacePublisher(false);
        grow(3);

        assertThat(index().files()).containsKeys("s0.ts", "s970.ts").doesNotContainKey("s500.ts");
    }

    @Test
    void aRangeOfAFileThatIsPartlyReadIsNotDenied() throws Exception {
        encoder.write("all.m4s", "pictures".repeat(400));
        encoder.write(
                "v.m3u8",
                IntStream.range(0, 400)
                        .mapToObj(n -> "#EXTINF:2,\n#EXT-X-BYTERANGE:8@" + 8 * n + "\nall.m4s\n")
                        .collect(Collectors.joining("", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n", "")));
        start(encoder, "v.m3u8", false);
        pass(STEP_MS);

        assertThat(cluster.get("tv/all.m4s", "Range", "bytes=1600-1607").statusCode())
                .isEqualTo(503);
        pass(SEGMENT_MS);
        assertThat(cluster.get("tv/all.m4s", "Range", "bytes=1600-1607").body())
                .asString()
                .isEqualTo("pictures");
    }

    @ParameterizedTest
    @CsvSource({"bytes=1600-1607, 8", "bytes=0-1607, 1608", "none, 2400"})
    void norIsAFileOfWhichOnlyTheStartIsReadTakenForAllOfIt(String range, int length) throws Exception {
        encoder.write("0.m4s", "pictures".repeat(300));
        encoder.write("1.m4s", "pictures".repeat(300));
        encoder.write(
                "v.m3u8",
                IntStream.range(0, 600)
                        .mapToObj(n -> "#EXTINF:2,\n#EXT-X-BYTERANGE:8%s\n%d.m4s\n"
                                .formatted(n % 300 == 0 ? "@0" : "", n / 300))
                        .collect(Collectors.joining("", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n", "")));
        start(encoder, "v.m3u8", false);
        pass(2 * STEP_MS);
        encoder.write("next.m4s", "pictures");
        encoder.write("v.m3u8", Files.readString(encoder.folder.resolve("v.m3u8")) + "#EXTINF:2,\nnext.m4s\n");
        pass(STEP_MS);

        assertThat(cluster.get("tv/0.m4s", "Range", "bytes=0-7").statusCode()).isEqualTo(206);
        assertThat(cluster.get("tv/0.m4s", "Range", range).statusCode()).isEqualTo(503);
        pass(SEGMENT_MS);
        assertThat(cluster.get("tv/0.m4s", "Range", range).body()).hasSize(length);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void aSuccessorReadsWhatWasStillOwed(boolean standby, boolean hasEnded) throws Exception {
        beginToRead();
        end = hasEnded ? "#EXT-X-ENDLIST\n" : "";

        LiveChannel successor = replacePublisher(standby);
        grow(hasEnded ? 0 : 10);
        pass(hasEnded ? 40_000 : 0);

        assertThat(states).containsEntry(successor, hasEnded ? State.ENDED : State.PUBLISHING);
        assertAllPlays();
        assertThat(cluster.text("tv/s40.ts?hearthcast-edition=0")).endsWith("s40.ts");
    }

    @Test
    void aStandbyLeavesAloneTheKeysThatWereUsedAndNeverListed() throws Exception {
        beginToRead();
        cluster.stored.put(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK, 40), new byte[1]);

        replacePublisher(true);
        grow(10);

        assertAllPlays();
    }

    @Test
    void whatAnotherEncoderCannotGiveBecomesGaps() throws Exception {
        beginToRead();
        run = "t";
        from = 90;

        replacePublisher(false);
        grow(3);

        assertThat(cluster.text("tv/v.m3u8")).contains("#EXT-X-GAP\ns40.ts", ",\ns99.ts", ",\nt101.ts");
        assertThat(cluster.get("tv/s40.ts").statusCode()).isEqualTo(404);
    }

    /** What was read of the first encoder's opening stays, if the other began later. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 2", "true, 2"})
    void butItsOwnPastTakesThePlaceOfOneThatWasLeftUnread(boolean standby, int first) throws Exception {
        beginToRead();
        grow(1);
        assertThat(cdn.count("s40.ts")).isZero();
        long programme = cluster.current("tv").programme();
        run = "t";
        from = first;

        replacePublisher(standby);
        grow(20);

        String text = cluster.text("tv/v.m3u8");
        List<String> played = new ArrayList<>();
        for (String uri : text.lines().filter(line -> !line.startsWith("#")).toList()) {
            played.add(cluster.text("tv/" + uri).replaceFirst("(?s).*?([st][0-9]+)\\.ts$", "$1"));
        }
        played.remove("s" + first); // Two encoders may both have the moment of a seam.
        assertThat(text).doesNotContain("GAP");
        assertThat(played)
                .isEqualTo(IntStream.range(0, made)
                        .mapToObj(n -> (n < first ? "s" : "t") + n)
                        .toList());
        assertThat(cluster.current("tv").programme()).isEqualTo(programme);
    }

    @Test
    void whatIsStillUnreadAtTheEndBecomesGaps() throws Exception {
        beginToRead();
        made = 101;
        end = "#EXT-X-ENDLIST\n";
        pass(5 * STEP_MS);

        cdn.script = _ -> Cdn.status(503);
        pass(30_000);

        assertThat(text("v.m3u8")).contains("#EXT-X-GAP\ns40.ts", "ENDLIST");
    }

    @Test
    void aPromisedNameNeverGivesTheNextRunsBytes() throws Exception {
        encoder.window = 200;
        for (int n = 170; n < 200; n++) {
            encoder.segment(n, HIGH);
        }
        start(encoder, "900.m3u8", false);
        pass(STEP_MS);

        encoder.restart("b", 400);
        encode(0, HIGH);

        assertThat(cluster.get("tv/900-0.m4s").statusCode()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({"40, true, false", "40, true, true", "400, true, false", "400, false, false"})
    void nothingOfAnEventIsLeftOutAfterAnOutage(int missed, boolean encoderRestarts, boolean publisherRestarts)
            throws Exception {
        made = 4;
        replacePublisher(false);
        pass(STEP_MS);

        run = encoderRestarts ? "t" : "s";
        made = missed;
        nowMs += (missed + 1L) * SEGMENT_MS;
        if (publisherRestarts) {
            replacePublisher(false);
        }
        pass(SEGMENT_MS);

        assertThat(cluster.text("tv/v.m3u8").lines())
                .contains("s0.ts")
                .containsAll(IntStream.range(0, missed)
                        .mapToObj(n -> run + n + ".ts")
                        .toList());
    }

    @Test
    void norOfAnMpdWhoseEncoderRestartedMeanwhile() throws Exception {
        encoder.window = 100;
        start(encoder, "top.mpd", false);
        encode(0, HIGH);

        encoder.restart("b", 4);
        for (int n = 0; n < 40; n++) {
            encoder.segment(n, HIGH);
        }
        nowMs += 41L * SEGMENT_MS;
        pass(SEGMENT_MS);

        assertThat(track(2)).containsValues("b 900 0", "b 900 39");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anMpdsRecordingHasWhatCameBeforeItsPublisher(boolean isRestarted) throws Exception {
        LiveChannel channel = joinADeepMpd(1000);
        if (isRestarted) {
            running.clear();
            channel = start(encoder, "top.mpd", false);
            pass(SEGMENT_MS);
        }

        encoder.end(HIGH, LOW);
        pass(10_000);

        assertThat(states).containsEntry(channel, State.ENDED);
        assertThat(cluster.text("tv/top.mpd")).contains("\"static\"", "r=\"99\" t=\"0\"");
        assertThat(cluster.text("tv/hearthcast-live/0/2/0.m4s")).isEqualTo("a 900 0");
    }

    @Test
    void itIsNotSentAgainOnceThatHasLeftTheWindow() throws Exception {
        joinADeepMpd(30);

        encoder.end(HIGH, LOW);
        pass(10_000);

        assertThat(cluster.current("tv").id()).isZero();
    }

    @Test
    void aRunningMpdHasWhatCameBeforeItsPublisher() throws Exception {
        joinADeepMpd(1000);

        assertThat(timeline(2)).hasSize(100).startsWith("0 s: a 900 0");
        assertThat(track(2)).hasSize(100);
        assertInStep();
    }

    private LiveChannel joinADeepMpd(int depthS) throws IOException {
        encoder.window = 100;
        for (int n = 0; n < 100; n++) {
            encoder.segment(n, HIGH, LOW);
        }
        encoder.write(
                "top.mpd", Files.readString(encoder.folder.resolve("top.mpd")).replace("PT8S", "PT" + depthS + "S"));
        LiveChannel channel = start(encoder, "top.mpd", false);
        pass(5 * SEGMENT_MS);
        return channel;
    }

    /** The MPD lists only the newest four. */
    @ParameterizedTest
    @ValueSource(ints = {20, 100})
    void anMpdThatIsNamedFirstCutsNothingOff(int segments) throws Exception {
        for (int n = 0; n < segments; n++) {
            encoder.segment(n, HIGH, LOW);
        }
        String mpd = Files.readString(encoder.folder.resolve("top.mpd"));
        encoder.window = segments;
        encoder.segment(segments - 1, HIGH, LOW);
        encoder.write("top.mpd", mpd);

        start(encoder, "top.mpd top.m3u8", false);
        pass(5 * SEGMENT_MS);

        assertThat(text("300.m3u8")).contains("\n300-0.m4s").doesNotContain("GAP");
        assertThat(track(2)).hasSize(segments);
        assertInStep();
    }

    @Test
    void norDoesARungWithAShorterWindow() throws Exception {
        for (int n = 0; n < 100; n++) {
            encoder.window = 4;
            encoder.segment(n, HIGH);
            encoder.window = 100;
            encoder.segment(n, LOW);
        }

        start(encoder, "top.m3u8", false);
        pass(5 * SEGMENT_MS);

        assertThat(cluster.text("tv/300-0.m4s")).isEqualTo("a 300 0");
    }

    private void beginToRead() throws IOException {
        replacePublisher(false);
        pass(5 * STEP_MS);
        assertThat(cdn.count("s40.ts")).isZero();
    }

    private LiveChannel replacePublisher(boolean standby) {
        Input input = new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access(), flags);
        running.clear();
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
        return running.getFirst();
    }

    private void grow(int segments) throws IOException {
        for (int count : IntStream.rangeClosed(made + 1, made + segments).toArray()) {
            made = count;
            pass(SEGMENT_MS);
        }
    }

    private void assertAllPlays() throws Exception {
        assertThat(cluster.text("tv/v.m3u8")).contains("\ns0.ts").doesNotContain("GAP", "DISCONTINUITY\n");
        for (int n = 0; n < 100; n++) {
            assertThat(cluster.text("tv/s" + n + ".ts")).endsWith("s" + n + ".ts");
        }
    }
}
