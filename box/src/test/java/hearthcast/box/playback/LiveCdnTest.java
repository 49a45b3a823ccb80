package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.Piece;
import hearthcast.origin.format.Samples;
import hearthcast.origin.source.Cdn.Reply;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Live sources behind the habits of CDNs and ad servers. */
class LiveCdnTest extends CdnStage {
    private final AtomicInteger serial = new AtomicInteger();

    LiveCdnTest() throws IOException {}

    /** Each token is new, and good for seven seconds. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            R.m3u8         | R-N.ts
            R.m3u8?TOKEN   | R-N.ts
            /TOKEN/R.m3u8  | R-N.ts
            R-TOKEN.m3u8   | R-N.ts?TOKEN
            v.m3u8?R&TOKEN | /TOKEN/R-N.ts
            R.m3u8         | TOKEN-R-N.ts
            R.m3u8;s=TOKEN | R-N.ts;s=TOKEN
            """)
    void aLadderIsFollowedCheaplyWhereverItsTokensAre(String playlistUri, String segmentUri) throws Exception {
        cdn.script = ask -> {
            String url = ask.path() + "?" + ask.query();
            if (url.matches(".*exp\\d+.*") && Long.parseLong(url.replaceAll(".*exp(\\d+).*", "$1")) < nowMs) {
                return status(403);
            }
            String token = "exp" + (nowMs + 7000) + "x" + serial.incrementAndGet();
            if (ask.name().equals("top.m3u8")) {
                return ok(LongStream.range(1, 4)
                        .mapToObj(n -> "#EXT-X-STREAM-INF:BANDWIDTH=%d000\n%s\n"
                                .formatted(
                                        n, playlistUri.replace("TOKEN", token).replace("R", "rung" + n)))
                        .collect(Collectors.joining("", "#EXTM3U\n", "")));
            }
            String uri = segmentUri.replace("TOKEN", token).replace("R", url.replaceAll(".*(rung\\d).*", "$1"));
            String map = "#EXT-X-MAP:URI=\"" + uri.replace("N", "0").replaceFirst("exp\\d+x\\d+-", "") + "\"\n";
            return url.contains(".ts") ? segment(ask) : ok(window(0, WINDOW, map, n -> uri.replace("N", "" + n)));
        };
        startPrivately("/top.m3u8");
        String top = playlist("top.m3u8");
        run(20);
        int before = cdn.asked.size();
        run(40);

        assertThat(index().playlists()).hasSize(4).containsEntry("top.m3u8", top);
        assertThat(index().playlists().values())
                .noneMatch(text -> text.contains("DISCONTINUITY") || text.contains("GAP"));
        for (int rung = 0; rung < 3; rung++) {
            assertEachOnceToTheEdge(rung, START_MS / 2000 - WINDOW + 1);
        }
        assertThat(cdn.asked).filteredOn(ask -> ask.path().contains("-520.ts")).hasSizeBetween(3, 6);
        assertThat(cdn.asked.size() - before)
                .as("requests in 40 s, and one look at the size of each segment")
                .isLessThan(40 * 6 + 3 * 20);
    }

    @Test
    void aCookieThatExpiresIsRenewed() throws Exception {
        cdn.script = ask -> {
            String pass = "pass=" + nowMs / 7000;
            if (ask.name().equals("top.m3u8")) {
                return ok("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n", "Set-Cookie: " + pass);
            }
            return ask.header("Cookie").equals(pass) ? plain(ask, 0) : status(403);
        };
        startPrivately("/top.m3u8");
        run(30);

        assertEachOnceToTheEdge(0, START_MS / 2000 - WINDOW + 1);
        assertThat(notices).isEmpty();
    }

    /** Each session numbers its segments from 0, and after 15 s it is refused or stands still. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSessionIsKeptWhileItLastsAndTheNextCarriesOnFromIt(boolean refused) throws Exception {
        cdn.script = ask -> {
            if (ask.path().equals("/v.m3u8")) {
                return status(302, "Location: /" + nowMs + "/v.m3u8");
            }
            long openedMs = Long.parseLong(ask.path().split("/", -1)[1]);
            if (ask.name().endsWith(".ts") || nowMs - openedMs < 15_000) {
                return plain(ask, openedMs / 2000 - WINDOW + 1);
            }
            return refused ? status(410) : ok("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        };
        startPrivately("/v.m3u8");
        run(44);

        assertEachOnceToTheEdge(0, START_MS / 2000 - WINDOW + 1);
        assertThat(cdn.asked).filteredOn(ask -> ask.path().equals("/v.m3u8")).hasSize(3);
    }

    @Test
    void anEncoderThatRestartsBehindACdnIsSplicedOn() throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(nowMs < START_MS + 4000 ? "old" : "new " + ask.name()))
                : ok("#EXTM3U\n#EXTINF:2,\n0.ts\n" + (nowMs < START_MS + 5000 ? "" : "#EXTINF:2,\n1.ts\n"));
        startPrivately("/v.m3u8");
        run(8);

        assertThat(track(0)).containsExactly("old", "new 0.ts", "new 1.ts");
    }

    /** As ffmpeg does with {@code append_list}, with and without a mark. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMapThatIsRewrittenUnderOneTagGoesWithTheSegmentsAfterTheRestart(boolean marked) throws Exception {
        long restartMs = 1_006_000;
        cdn.script = ask -> {
            boolean isSilent = !marked && nowMs >= restartMs && nowMs < restartMs + 4000;
            String list = window(
                    0,
                    WINDOW,
                    "#EXT-X-MAP:URI=\"init.mp4\"\n",
                    n -> "s-" + n + ".ts" + (marked && n == 502 ? "\n#EXT-X-DISCONTINUITY" : ""));
            return switch (ask.name()) {
                case "v.m3u8" -> isSilent ? status(404) : ok(list);
                case "init.mp4" -> ok(media(nowMs < restartMs ? "old" : "new"));
                default -> segment(ask);
            };
        };
        start("/v.m3u8");
        run(12);
        assertThat(playlist("v.m3u8"))
                .containsSubsequence("init.mp4\"", "s-502.ts", "init.mp4?hearthcast-version=1", "s-503.ts");

        run(20);
        assertThat(playlist("v.m3u8")).containsOnlyOnce("#EXT-X-MAP").contains("init.mp4?hearthcast-version=1");
        assertThat(cluster.text("tv/init.mp4?hearthcast-version=1")).isEqualTo(media("new"));
        assertThat(cdn.count("init.mp4")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"v.m3u8", "m.mpd"})
    void anySegmentThatWasListedUnfinishedIsMended(String manifest) throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "m.mpd" -> mpd(0, "", "id=\"p\"", 0, WINDOW);
            case "v.m3u8" -> plain(ask, 0);
            default -> ask.name().startsWith("s-505.") && nowMs < 1_011_500 ? ok(media("vid")) : segment(ask);
        };
        start("/" + manifest);
        run(14);

        assertThat(cluster.text("tv/s-505." + (manifest.endsWith("mpd") ? "m4s" : "ts")))
                .isEqualTo(media("video 505"));
    }

    @Test
    void theTrackThatTheLibraryReadsHasAllOfASegmentThatWasListedUnfinished() throws Exception {
        cdn.script = ask -> ask.name().equals("s-505.ts") && nowMs < 1_011_500 ? ok(media("vid")) : plain(ask, 0);
        startPrivately("/v.m3u8");
        run(14);

        assertThat(String.join("", track(0))).contains("video 505");
    }

    @Test
    void soHasThatOfAnOnlyRung() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nv.m3u8\n");
            case "s-505.ts" -> ok(media(nowMs < 1_011_500 ? "vid" : "video 505"));
            default -> plain(ask, 0);
        };
        startPrivately("/top.m3u8");
        run(14);

        assertThat(String.join("", track(0))).contains("video 505video 506");
    }

    @Test
    void soHasTheTrackOfARungThatViewersStepTo() throws Exception {
        runLadder(media("vid"), media("video 505"));

        assertThat(String.join("", track(0))).contains("video 505");
        assertThat(track(0)).as("in step").hasSameSizeAs(track(1)).hasSize(12);
        assertThat(cluster.text("tv/a/s-506.ts")).isEqualTo(media("video 506"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSegmentThatIsPlainlyUnfinishedIsWaitedFor(boolean isMp4) throws Exception {
        String whole = isMp4 ? "\0\0\0\tmoof.\0\0\0\rmdatvideo" : ("G" + "\0".repeat(187)).repeat(4);
        runLadder(whole.substring(0, whole.length() - 2), whole);

        assertThat(cluster.stored.values())
                .map(bytes -> new String(bytes, UTF_8))
                .contains(whole);
    }

    private void runLadder(String atFirst, String whole) throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" ->
                ok("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na/v.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2000\nb/v.m3u8\n");
            case "s-505.ts" -> ok(nowMs < 1_011_500 ? atFirst : whole);
            default -> plain(ask, 0);
        };
        start("/top.m3u8");
        run(14);
        assertThat(cluster.text("tv/a/s-505.ts")).isEqualTo(whole);
    }

    @Test
    void aPromptEndWaitsForALastSegmentThatFailsAtFirst() throws Exception {
        endAfterMs = 0;
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                ok("#EXTM3U\n#EXTINF:2,\ns-0.ts\n" + (nowMs == START_MS ? "" : "#EXTINF:2,\ns-1.ts\n#EXT-X-ENDLIST\n"));
            case "s-1.ts" -> nowMs < START_MS + 3000 ? status(404) : segment(ask);
            default -> segment(ask);
        };
        startPrivately("/v.m3u8");
        run(6);

        assertThat(track(0)).containsExactly("video 0", "video 1");
        assertThat(index().hasEnded()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500, 2000, 2050})
    void aFinishedLadderGetsNoGapsFromASourceThatFailsForASecond(int afterMs) throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" ->
                ok("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=2000\nhi.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1000\nlo.m3u8\n");
            case String name when nowMs > START_MS + afterMs && nowMs <= START_MS + afterMs + 1000 -> status(503);
            case "hi.m3u8", "lo.m3u8" -> {
                boolean isOver = nowMs >= START_MS + afterMs;
                yield ok(IntStream.range(0, isOver ? 12 : 2)
                        .mapToObj(n -> "#EXTINF:2,\n" + ask.name().substring(0, 2) + "-" + n + ".ts\n")
                        .collect(Collectors.joining(
                                "", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n", isOver ? "#EXT-X-ENDLIST\n" : "")));
            }
            default -> segment(ask);
        };
        start("/top.m3u8");
        run(30);

        assertThat(index().hasEnded()).isTrue();
        assertThat(List.of(track(0), track(1)))
                .allSatisfy(rung -> assertThat(rung).hasSize(12).doesNotContain("\0"));
    }

    @Test
    void anEndedStreamEndsThoughItsTokensGoOnChanging() throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media("video"))
                : ok("#EXTM3U\n#EXTINF:2,\n/" + serial.incrementAndGet() + "/0.ts\n#EXT-X-ENDLIST\n");
        startPrivately("/v.m3u8");
        run(8);

        assertThat(index().hasEnded()).isTrue();
        assertThat(cdn.count("0.ts")).isLessThan(3);
    }

    @Test
    void aLongWindowIsJoinedAtItsEdgeWithWhatItsStartSaid() throws Exception {
        keys = Input.Keys.ALL;
        String head = """
                #EXT-X-PROGRAM-DATE-TIME:2026-01-01T01:00:00.000+0100
                #EXT-X-KEY:METHOD=AES-128,URI="old-1.key"
                #EXT-X-DISCONTINUITY
                """;
        String key = "\n#EXT-X-KEY:METHOD=AES-128,URI=\"k-2.key\"";
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(window(0, (int) (nowMs / 2000) + 1, head, n -> "s-" + n + ".ts" + (n == 9 ? key : "")))
                : segment(ask);
        start("/v.m3u8");
        assertEachOnceToTheEdge(0, 481);
        assertThat(playlist("v.m3u8"))
                .contains("MEDIA-SEQUENCE:0\n", "s-480.ts\n#EXTINF:2,\ns-481.ts")
                .doesNotContain("#EXT-X-GAP");
        assertThat(index().files()).doesNotContainKey("s-480.ts");
        run(20);

        assertEachOnceToTheEdge(0, 0);
        assertThat(playlist("v.m3u8"))
                .containsSubsequence("MEDIA-SEQUENCE:0\n", "2026-01-01T01:00:00", "s-0.ts")
                .containsSubsequence("MEDIA-SEQUENCE:0\n", "old-1.key", "s-0.ts", "k-2.key", "s-10.ts")
                .doesNotContain("#EXT-X-GAP");
        for (int number : List.of(0, 9, 480)) {
            Piece piece = index().files().get("s-" + number + ".ts").getFirst();
            assertThat(cluster.stored.get(piece.key(0))).asString().endsWith("video " + number);
        }
        assertThat(cdn.count("k-2.key")).isOne();
    }

    @Test
    void rungsWhoseNamesAndMeasurementsChangeWithEachSessionStayTheSame() throws Exception {
        cdn.script = ask -> ask.name().equals("top.m3u8")
                ? ok("""
                        #EXTM3U
                        #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="g@",NAME="en",URI="a@.m3u8"
                        #EXT-X-STREAM-INF:BANDWIDTH=900@,AVERAGE-BANDWIDTH=800@,FRAME-RATE=25.@,AUDIO="g@"
                        v@.m3u8
                        #EXT-X-STREAM-INF:BANDWIDTH=300@,AUDIO="g@"
                        w@.m3u8
                        """.replace("@", Long.toString(nowMs / 1000)))
                : ask.name().endsWith(".m3u8")
                        ? ok(window(0, WINDOW, "", n -> ask.name().charAt(0) + "-" + n + ".ts"))
                        : segment(ask);
        start("/top.m3u8");
        run(60);

        assertThat(index().playlists()).containsOnlyKeys("top.m3u8", "a1000.m3u8", "v1000.m3u8", "w1000.m3u8");
        assertThat(playlist("w1000.m3u8")).contains("w-530.ts");
        assertThat(cdn.count("v-530.ts")).isOne();
    }

    @Test
    void anOutageWhileThePastIsFilledInLeavesNoHoles() throws Exception {
        cdn.script = ask -> nowMs > START_MS + 500 && nowMs < START_MS + 20_000
                ? status(503)
                : ask.name().equals("v.m3u8")
                        ? ok(window(0, (int) (nowMs / 2000) - 399, "", n -> "s-" + n + ".ts"))
                        : segment(ask);
        start("/v.m3u8");
        run(40);

        assertThat(track(0)).startsWith("video 400").doesNotContain("\0");
    }

    @Test
    void oneKeyWhoseTagIsRepeatedCutsNothingOffALongWindow() throws Exception {
        keys = Input.Keys.ALL;
        String key = "\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"k-2.key\",IV=0x";
        cdn.script = ask ->
                ask.name().equals("v.m3u8") ? ok(window(0, 101, "", n -> "s-" + n + ".ts" + key + n)) : segment(ask);
        start("/v.m3u8");

        assertThat(playlist("v.m3u8")).contains("MEDIA-SEQUENCE:400\n");
    }

    @Test
    void aLongWindowBeginsAfterAKeyThatIsGoneAndKeepsAGapForASegmentThatIs() throws Exception {
        keys = Input.Keys.ALL;
        String head = """
                #EXT-X-PROGRAM-DATE-TIME:2026-01-01T01:00:00.000+0100
                #EXT-X-KEY:METHOD=AES-128,URI="old-1.key"
                #EXT-X-DISCONTINUITY
                """;
        String key = "\n#EXT-X-KEY:METHOD=AES-128,URI=\"k-2.key\"";
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                ok(window(0, (int) (nowMs / 2000) + 1, head, n -> "s-" + n + ".ts" + (n == 399 ? key : "")));
            case "old-1.key", "s-450.ts" -> status(404);
            default -> segment(ask);
        };
        start("/v.m3u8");
        run(12);

        assertThat(track(0)).startsWith("video 400").containsSequence("video 449", "\0", "video 451");
        assertThat(playlist("v.m3u8"))
                .contains(
                        "MEDIA-SEQUENCE:400\n",
                        "DISCONTINUITY-SEQUENCE:1\n",
                        "k-2.key",
                        "2026-01-01T00:13:20Z",
                        "GAP\ns-450.ts")
                .containsOnlyOnce("#EXT-X-GAP");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>Later</html>", "Try again later"})
    void anErrorPageLeavesAGapAndOneThatPassesDoesNot(String page) throws Exception {
        cdn.script =
                ask -> ask.name().equals("s-503.ts") || (ask.name().equals("s-502.ts") && cdn.count(ask.name()) == 1)
                        ? ok(page)
                        : plain(ask, 0);
        startPrivately("/v.m3u8");
        run(12);

        assertThat(track(0)).containsSequence("video 502", "\0", "video 504");
    }

    @Test
    void anErrorTextIsNoSegmentOfALonePlaylistWhoseNamesHaveNoExtension() throws Exception {
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(window(0, WINDOW, "", n -> "" + n))
                : ok(Long.parseLong(ask.name()) > 501 ? "Try again later" : media("video"));
        startPrivately("/v.m3u8");
        run(12);

        assertThat(track(0)).noneMatch(segment -> segment.contains("Try again later"));
    }

    @Test
    void aMessageThatIsNoTextLeavesAGap() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(window(0, WINDOW, "", n -> n + ".ts"));
            case "503.ts" -> ok("Try again in a minute\0");
            default -> ok(Samples.packets(2000 * Long.parseLong(ask.name().replace(".ts", ""))));
        };
        start("/v.m3u8");
        run(12);

        assertThat(playlist("v.m3u8")).containsSubsequence("502", "#EXT-X-GAP", "504");
    }

    @Test
    void aMessageThatIsNoTextIsNotTheFirstSegmentEither() throws Exception {
        var first = new AtomicReference<String>();
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(window(0, WINDOW, "", n -> n + ".ts"))
                : first.updateAndGet(name -> name == null ? ask.name() : name).equals(ask.name())
                        ? ok("Try again in a minute\0")
                        : ok(Samples.packets(2000 * Long.parseLong(ask.name().replace(".ts", ""))));
        start("/v.m3u8");

        assertThat(playlist("v.m3u8")).containsOnlyOnce("#EXT-X-GAP").contains("#EXT-X-GAP\n" + first.get());
    }

    @Test
    void norIsItWhileNoOtherSegmentIsListed() throws Exception {
        long first = nowMs / 2000;
        cdn.script = ask -> ask.name().equals("v.m3u8")
                ? ok(window(0, 1, "", n -> n + ".ts"))
                : nowMs / 2000 < first + 2 ? ok("Try again in a minute\0") : ok(Samples.packets(nowMs));
        startWhenReady("/v.m3u8");
        run(12);

        assertThat(track(0)).isNotEmpty().noneMatch(segment -> segment.contains("Try again"));
    }

    @Test
    void anUnknownFormatPassesInAWindowOfOneSegment() throws Exception {
        cdn.script =
                ask -> ok(ask.name().equals("v.m3u8") ? window(0, 1, "", n -> n + ".x") : "Raw frames\0" + ask.name());
        startWhenReady("/v.m3u8");
        run(12);

        assertThat(track(0)).containsSequence("Raw frames\0" + "501.x", "Raw frames\0" + "502.x");
    }

    @Test
    void segmentsOfAnUnknownFormatVouchForEachOther() throws Exception {
        cdn.script =
                ask -> ok(ask.name().equals("v.m3u8") ? window(0, WINDOW, "", n -> n + ".x") : "Frames\0" + ask.name());
        start("/v.m3u8");

        assertThat(playlist("v.m3u8")).contains(".x").doesNotContain("#EXT-X-GAP");
    }

    @Test
    void oneBadReadOfATopPlaylistDelaysTheStartOnlyUntilTheNext() throws Exception {
        cdn.script = ask -> !ask.name().equals("top.m3u8")
                ? plain(ask, 0)
                : ok(cdn.count("top.m3u8") == 1 ? "#EXTM3U\n" : "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n");
        startWhenReady("/top.m3u8");

        assertThat(nowMs - START_MS).isLessThan(2000);
    }

    @Test
    void anErrorTextIsNoInitialization() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(window(0, WINDOW, "#EXT-X-MAP:URI=\"init\"\n", n -> "s-" + n + ".m4s"));
            case "init" -> ok(nowMs < START_MS + 6000 ? "Try again later" : media("head"));
            default -> segment(ask);
        };
        assertThatThrownBy(() -> start("/v.m3u8")).isInstanceOf(BadInput.class);
        nowMs = START_MS + 6000;
        stream.start(cluster, "tv", nowMs);
        run(30);

        assertThat(playlist("v.m3u8")).contains("URI=\"init");
        assertThat(index().files().values().stream().flatMap(List::stream))
                .map(piece -> piece.inline() != null ? piece.inline() : cluster.stored.get(piece.key(0)))
                .noneMatch(bytes -> bytes != null && new String(bytes, UTF_8).contains("Try again later"));
    }

    @Test
    void anErrorTextIsNoInitializationOfAnMpd() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "m.mpd" -> ok("""
                    <MPD type="dynamic" availabilityStartTime="1970-01-01T00:00:00Z" minimumUpdatePeriod="PT2S">
                    <Period id="p"><AdaptationSet contentType="video"><Representation id="v">
                    <SegmentTemplate initialization="init" media="s-$Number$.m4s">
                    <SegmentTimeline><S t="996" d="2" r="1"/></SegmentTimeline></SegmentTemplate>
                    </Representation></AdaptationSet></Period></MPD>""");
            case "init" -> ok("Try again later");
            default -> segment(ask);
        };

        assertThatThrownBy(() -> start("/m.mpd")).isInstanceOf(BadInput.class);
        assertThat(notices).anyMatch(notice -> notice.contains("not an initialisation segment"));
    }

    @Test
    void anErrorTextOfAKeysLengthIsWaitedOut() throws Exception {
        keys = Input.Keys.ALL;
        byte[] key = "sixteen byte key".getBytes(UTF_8);
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> ok(window(0, WINDOW, "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\"\n", n -> n + ".ts"));
            case "k.key" -> nowMs == START_MS ? ok("Try again later\n") : ok(key);
            default ->
                ok(Samples.encrypted(
                        Samples.packets(0), key, Long.parseLong(ask.name().replace(".ts", ""))));
        };
        assertThatThrownBy(() -> start("/v.m3u8")).isInstanceOf(BadInput.class);
        assertThat(notices).anyMatch(notice -> notice.contains("does not decrypt"));
        nowMs = START_MS + 2000;
        stream.start(cluster, "tv", nowMs);

        assertThat(cluster.text("tv/k.key")).isEqualTo("sixteen byte key");
    }

    @Test
    void anErrorTextIsNoSegmentOfAnotherCamera() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok("""
                    #EXTM3U
                    #EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="v",NAME="side",URI="w.m3u8"
                    #EXT-X-STREAM-INF:BANDWIDTH=900000,VIDEO="v"
                    v.m3u8
                    """);
            case "v.m3u8", "w.m3u8" -> ok(window(0, WINDOW, "", n -> ask.name().charAt(0) + "" + n));
            case "w503" -> ok("Try again later");
            default -> ok(media(ask.name()));
        };
        start("/top.m3u8");
        run(12);

        assertThat(playlist("w.m3u8")).containsSubsequence("w502", "#EXT-X-GAP", "w504");
    }

    @Test
    void aLonePlaylistOfSubtitlesWhoseNamesHaveNoExtensionIsTaken() throws Exception {
        cdn.script = ask -> ok(ask.name().equals("v.m3u8") ? window(0, WINDOW, "", n -> "" + n) : "WEBVTT\n");
        start("/v.m3u8");
        run(12);

        assertThat(playlist("v.m3u8")).contains("504").doesNotContain("GAP");
    }

    @Test
    void anMpdIsReadAtItsLocationAndItsSegmentsFromAMirrorThatWorks() throws Exception {
        String head = "<Location>session.mpd</Location><BaseURL>a/</BaseURL><BaseURL>b/</BaseURL>";
        cdn.script = ask -> {
            if (ask.name().endsWith(".mpd")) {
                return ask.name().equals("m.mpd") && cdn.count("m.mpd") > 1
                        ? status(403)
                        : mpd(0, head, "id=\"p\"", 0, 500);
            }
            return ask.path().startsWith(nowMs < START_MS + 9000 ? "/a/" : "/b/") ? segment(ask) : status(503);
        };
        startPrivately("/m.mpd");
        run(30);

        assertEachOnceToTheEdge(0, 1);
        assertThat(playlist("m.mpd")).containsOnlyOnce("<Period").doesNotContain("session", "BaseURL");
        assertThat(notices).singleElement().asString().contains("without its Location");
        assertThat(cdn.asked).hasSizeLessThan(500 + 30 * 2 + 15 * 7 / 8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drifts", "jumps", "slides", "period slides"})
    void aStartTimeThatIsRewrittenMakesNoNewPeriod(String how) throws Exception {
        cdn.script = ask -> {
            long firstS = 2 * (nowMs / 2000 - WINDOW + 1);
            return !ask.name().equals("m.mpd")
                    ? segment(ask)
                    : switch (how) {
                        case "drifts" -> mpd(nowMs / 2000 % 3 * 1500, "", "id=\"p\"", 0, WINDOW);
                        case "jumps" -> mpd(nowMs / 9000 * 3_600_000, "", "id=\"p\"", 0, WINDOW);
                        case "slides" -> mpd(1000 * firstS, "", "id=\"p\"", firstS, WINDOW);
                        default -> mpd(0, "", "start=\"PT" + firstS + "S\"", firstS, WINDOW);
                    };
        };
        startPrivately("/m.mpd");
        run(20);

        assertEachOnceToTheEdge(0, START_MS / 2000 - WINDOW + 1);
        assertThat(playlist("m.mpd")).containsOnlyOnce("<Period").containsOnlyOnce("<S ");
        assertThat(notices).isEmpty();
    }

    @Test
    void aLiveLinkIsFollowedOnceAndOneThatFailsStopsNothing() throws Exception {
        String links =
                "<Period id=\"ad\" xlink:href=\"ad.xml\"/><Period id=\"lost\" start=\"PT1S\" xlink:href=\"lost.xml\"/>";
        cdn.script = ask -> switch (ask.name()) {
            case "m.mpd" -> mpd(0, links, "id=\"p\" start=\"PT990S\"", 990, WINDOW);
            case "ad.xml" -> ok("<Period start=\"PT988S\">" + timeline(988, 494, 1) + "</Period>");
            case "lost.xml" -> status(500);
            default -> segment(ask);
        };
        startPrivately("/m.mpd");
        run(10);

        assertEachOnceToTheEdge(0, 494);
        assertThat(cdn.count("ad.xml") + cdn.count("lost.xml")).isEqualTo(2);
        assertThat(notices).singleElement().asString().contains("lost.xml");
    }

    @Test
    void representationsThatBeginWithTheSameBytesAtOnePathKeepTheirOwn() throws Exception {
        cdn.script = ask -> {
            String set = timeline(0, nowMs / 2000 - WINDOW + 1, WINDOW);
            String both = Stream.of("en", "fr")
                    .map(id -> set.replace("id=\"v\"", "id=\"" + id + "\"")
                            .replace("s-$Number$.m4s", "s.m4s?" + id + "$Number$"))
                    .collect(Collectors.joining());
            return ask.name().equals("m.mpd")
                    ? ok("<MPD type=\"dynamic\" availabilityStartTime=\"" + Instant.EPOCH + "\"><Period id=\"p\">"
                            + both + "</Period></MPD>")
                    : ok(media(nowMs == START_MS ? "silence" : ask.query()));
        };
        startPrivately("/m.mpd");
        run(4);

        assertThat(track(0)).endsWith("en501", "en502");
        assertThat(track(1)).endsWith("fr501", "fr502");
    }

    @Test
    void anEncoderWhoseClockIsBehindTheLastOnesIsFollowed() throws Exception {
        cdn.script = ask -> {
            boolean second = nowMs >= 1_004_000;
            long slowMs = second ? 600_000 : 0;
            Reply mpd = mpd(-slowMs, "", "id=\"" + second + "\"", 0, WINDOW);
            return ask.name().equals("m.mpd")
                    ? ok(mpd.body()
                            .replace("<MPD ", "<MPD publishTime=\"" + Instant.ofEpochMilli(nowMs - slowMs) + "\" "))
                    : segment(ask);
        };
        startPrivately("/m.mpd");
        run(20);

        assertThat(track(0)).endsWith("video 509", "video 510");
    }

    private Reply mpd(long startMs, String head, String period, long offsetS, int length) {
        return ok("<MPD type=\"dynamic\" availabilityStartTime=\"%s\">%s<Period %s>%s</Period></MPD>"
                .formatted(
                        Instant.ofEpochMilli(startMs),
                        head,
                        period,
                        timeline(offsetS, nowMs / 2000 - length + 1, length)));
    }

    private static String timeline(long offsetS, long first, int length) {
        return """
                <AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="9000">
                  <SegmentTemplate presentationTimeOffset="%d" startNumber="%d" media="s-$Number$.m4s">
                    <SegmentTimeline><S t="%d" d="2" r="%d"/></SegmentTimeline>
                  </SegmentTemplate>
                </Representation></AdaptationSet>""".formatted(offsetS, first, 2 * first, length - 1);
    }
}
