package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.Track;
import hearthcast.origin.format.Samples;
import hearthcast.origin.source.Cdn.Ask;
import hearthcast.origin.source.Cdn.Reply;
import hearthcast.publisher.read.Input;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Live HLS as packagers, mirrors and backup streams really write it. */
class LiveFieldTest extends CdnStage {
    private static final long FIRST = START_MS / 2000 - WINDOW + 1;

    LiveFieldTest() throws Exception {}

    @Test
    void aBackupWhoseSegmentsHangHoldsUpNoRoundOfThePrimary() throws Exception {
        Semaphore never = new Semaphore(0);
        AtomicInteger hung = new AtomicInteger();
        cdn.script = ask -> {
            if (nowMs > START_MS && ask.path().startsWith("/b/s-")) {
                hung.incrementAndGet();
                never.acquireUninterruptibly();
            }
            return ladder(ask, "a", "b");
        };
        start("/top.m3u8");
        try {
            run(20);
        } finally {
            never.release(Integer.MAX_VALUE);
        }

        assertEachOnceToTheEdge(0, FIRST);
        assertThat(hung.get()).as("timeouts that passed, each of 3 s").isLessThan(20);
    }

    @Test
    @Tag("real-time")
    void aRepresentationWhoseSegmentHangsHoldsUpNoOther() throws Exception {
        LongFunction<String> mpd = last -> """
                <MPD type="dynamic" availabilityStartTime="1970-01-01T00:00:00Z"><Period id="p">
                  <AdaptationSet mimeType="video/mp4">
                    <SegmentTemplate startNumber="495" media="$RepresentationID$-$Number$.m4s">
                      <SegmentTimeline><S t="990" d="2" r="%d"/></SegmentTimeline>
                    </SegmentTemplate>
                    <Representation id="a" bandwidth="9000"/><Representation id="b" bandwidth="3000"/>
                  </AdaptationSet>
                </Period></MPD>""".formatted(last - FIRST);
        AtomicReference<String> hung = new AtomicReference<>();
        CompletableFuture<Boolean> otherWasAsked = new CompletableFuture<>();
        cdn.script = ask -> {
            if (ask.name().endsWith("-501.m4s")) {
                if (hung.compareAndSet(null, ask.name())) {
                    // Well within the publisher's own timeout, after which it would go on anyway.
                    otherWasAsked
                            .completeOnTimeout(false, 300, TimeUnit.MILLISECONDS)
                            .join();
                } else if (!ask.name().equals(hung.get())) {
                    otherWasAsked.complete(true);
                }
            }
            return ask.name().equals("m.mpd") ? ok(mpd.apply(nowMs / 2000)) : segment(ask);
        };
        start("/m.mpd");
        run(4);

        assertThat(otherWasAsked.get(10, TimeUnit.SECONDS))
                .as("the other is fetched while one hangs")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theEndIsThatOfTheStreamWhichRanLast(boolean endsLast) throws Exception {
        cdn.script = ask -> {
            boolean ends = ask.path().equals("/a/v.m3u8");
            long stopMs = START_MS + (ends == endsLast ? 14_000 : 4000);
            if (!ask.name().equals("v.m3u8") || nowMs < stopMs) {
                return ladder(ask, "a", "b");
            }
            return ends ? ok(list(stopMs / 2000, 0, "") + "#EXT-X-ENDLIST\n") : status(404);
        };
        start("/top.m3u8");
        run(40);

        assertThat(index().hasEnded()).isEqualTo(endsLast);
    }

    @Test
    void aMediaSequenceOfNineteenDigitsIsFollowed() throws Exception {
        cdn.script = ask -> plain(ask, -1_799_217_600_000_000_000L);
        start("/v.m3u8");
        run(30);

        assertEachOnceToTheEdge(0, FIRST);
        assertThat(notices).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-2000000000", "18446744073709551000"})
    void aMediaSequenceThatCannotBeCountedOnIsRefused(String number) {
        cdn.script = _ -> ok("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:" + number + "\n#EXTINF:2,\ns-0.ts\n");

        assertThatThrownBy(() -> start("/v.m3u8"))
                .isInstanceOf(BadInput.class)
                .hasMessageStartingWith("v.m3u8 line 2: the media sequence");
    }

    @Test
    void oneWildDurationDelaysNothing() throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? segment(ask)
                : ok(list(nowMs / 2000, 0, "").replace("2,\ns-503.ts", "3000,\ns-503.ts"));
        start("/v.m3u8");
        run(12);

        assertEachOnceToTheEdge(0, FIRST);
    }

    @Test
    void aMirrorThatLagsWithItsOwnEntityTagsReplaysNothing() throws Exception {
        cdn.script = ask -> {
            boolean lags = nowMs >= START_MS + 7000 && nowMs < START_MS + 9000;
            return ask.name().endsWith(".ts")
                    ? ok(segment(ask).body(), "ETag: \"" + lags + "\"")
                    : ok(list(nowMs / 2000 - (lags ? 2 : 0), 0, ""));
        };
        start("/v.m3u8");
        run(16);

        assertEachOnceToTheEdge(0, FIRST);
    }

    @Test
    void aPlaylistWhoseHeadGoesBackKeepsEachSegmentsNumber() throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? segment(ask)
                : ok(window(0, nowMs < START_MS + 5000 ? WINDOW : 12, "", n -> "s-" + n + ".ts"));
        start("/v.m3u8");
        run(6);

        String text = playlist("v.m3u8");
        assertThat(text).contains("MEDIA-SEQUENCE:" + text.replaceAll("(?s).*?s-(\\d+).*", "$1") + "\n");
        assertThat(text).doesNotContain("#EXTINF:2,\n#EXTINF");
    }

    @Test
    void aLongWindowKeepsItsDateAndTheCuesAtItsHead() throws Exception {
        cdn.script = ask -> {
            long last = nowMs / 2000;
            String head = "#EXT-X-IMAGES-ONLY\n#EXT-X-DATERANGE:ID=\"" + last + "\"\n" + date(last - 49);
            return ask.name().endsWith(".ts") ? segment(ask) : ok(window(0, 50, head, n -> "s-" + n + ".ts"));
        };
        start("/v.m3u8");
        run(10);
        assertThat(playlist("v.m3u8"))
                .contains("#EXT-X-IMAGES-ONLY\n", date(456))
                .containsOnlyOnce("DATERANGE")
                .contains("ID=\"505\"");

        run(70);
        assertThat(playlist("v.m3u8")).contains(date(491), "ID=\"540\"");
    }

    @Test
    void afterARestartDatesStayAndOnlyKeysThatImplyAnIvGainOne() throws Exception {
        String keys = """
                #EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://k",KEYFORMAT="com.apple.streamingkeydelivery"
                #EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="https://keys.example/k"
                """;
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? segment(ask)
                : ok(list(
                        nowMs / 2000,
                        nowMs < 1_004_000 ? 0 : 502,
                        keys + date(Math.max(nowMs / 2000 - WINDOW + 1, nowMs < 1_004_000 ? 0 : 502))));
        start("/v.m3u8");
        run(6);
        assertThat(playlist("v.m3u8")).containsSubsequence(date(498), "s-498.ts", "DISCONTINUITY\n", date(502));

        run(20);
        assertThat(playlist("v.m3u8")).contains(date(508)).doesNotContain("IV=");
    }

    @Test
    void aRungThatARestartAddsHasTheOthersDiscontinuityNumber() throws Exception {
        cdn.script = ask -> {
            boolean restarted = nowMs >= 1_010_000;
            return switch (ask.name()) {
                case "top.m3u8" -> restarted ? ladder(ask, "a", "b", "c") : ladder(ask, "a", "b");
                case "v.m3u8" -> ok(list(nowMs / 2000, restarted ? 505 : 0, ""));
                default -> segment(ask);
            };
        };
        start("/top.m3u8");
        run(40);

        assertThat(List.of("a", "b", "c"))
                .allSatisfy(rung -> assertThat(playlist(rung + "/v.m3u8")).contains("DISCONTINUITY-SEQUENCE:1\n"));
    }

    @Test
    void aBackupWhoseEncoderRestartsKeepsThePrimarysDiscontinuityNumber() throws Exception {
        cdn.script = ask -> ask.path().equals("/b/v.m3u8") && nowMs >= 1_010_000
                ? ok(list(nowMs / 2000, 505, ""))
                : ladder(ask, "a", "b");
        start("/top.m3u8");
        run(40);

        assertThat(discontinuitySequence("b/v.m3u8")).isEqualTo(discontinuitySequence("a/v.m3u8"));
    }

    @Test
    void aRungThatWasOutOfReachRejoinsTheOthersWithoutADiscontinuity() throws Exception {
        AtomicBoolean isAway = new AtomicBoolean();
        cdn.script = ask -> isAway.get() && ask.path().equals("/b/v.m3u8") ? status(404) : ladder(ask, "a", "b");
        start("/top.m3u8");
        isAway.set(true);
        run(20);
        isAway.set(false);
        run(4);

        assertThat(playlist("b/v.m3u8"))
                .contains("MEDIA-SEQUENCE:507\n", "DISCONTINUITY-SEQUENCE:0\n", "s-507.ts")
                .doesNotContain("DISCONTINUITY\n", "s-500.ts");
    }

    @Test
    void separateAudioIsWatchedLikeARung() throws Exception {
        cdn.script = ask -> ask.name().equals("top.m3u8")
                ? ok(ladder(ask, "a").body()
                        + "#EXT-X-MEDIA:TYPE=AUDIO,URI=\"en/v.m3u8\"\n#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"cc/v.m3u8\"\n")
                : plain(ask, 0);
        start("/top.m3u8");

        assertThat(index().rungs()).extracting(TitleIndex.Rung::track).containsExactly(3, 2);
    }

    @Test
    void segmentsThatDifferFromTheirPlaylistOnlyInTheQueryGetAnotherPath() throws Exception {
        cdn.script = ask -> ask.query().equals("ch=1")
                ? ok(window(0, WINDOW, "", n -> "live.php?seg=" + n))
                : ok(media(ask.query().replace("seg=", "video ")));
        start("/live.php?ch=1");
        run(2);

        assertThat(cluster.text("tv/" + playlist("live.php").lines().toList().getLast()))
                .isEqualTo(media("video 501"));
    }

    @Test
    void segmentsWaitForTheirNewMapWhenItFailsOnce() throws Exception {
        AtomicBoolean hasFailed = new AtomicBoolean();
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                ok(list(nowMs / 2000, 0, "#EXT-X-MAP:URI=\"init.mp4?v=1\"\n")
                        .replace("#EXTINF:2,\ns-502", "#EXT-X-MAP:URI=\"init.mp4?v=2\"\n#EXTINF:2,\ns-502"));
            case "init.mp4" ->
                ask.query().isEmpty()
                        ? status(404)
                        : ask.query().equals("v=2") && !hasFailed.getAndSet(true)
                                ? status(503)
                                : ok(media(ask.query()));
            default -> segment(ask);
        };
        start("/v.m3u8");
        run(6);

        assertThat(playlist("v.m3u8")).containsSubsequence("s-501.ts", "init.mp4?hearthcast-version=1", "s-502.ts");
        assertThat(cluster.text("tv/init.mp4?hearthcast-version=1")).isEqualTo(media("v=2"));
    }

    @ParameterizedTest
    @CsvSource({"0, true, true", "1, true, false", "3, false, false"})
    void rungsStandInForEachOtherOnlyIfTheyNumberEachMomentAlike(int ahead, boolean dated, boolean linked)
            throws Exception {
        startLadder(ahead, dated);

        assertThat(cluster.titles.get("tv").tracks().get(2).lower()).isEqualTo(linked ? 3 : Track.NONE);
        assertThat(cluster.titles.get("tv").hasProvenRungs(2)).isTrue();
    }

    private void startLadder(int ahead, boolean dated) throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok(ladder(ask, "a", "b").body().replaceFirst("9000", "90000"));
            case "v.m3u8" -> ok(list(500, ask.path().startsWith("/b/") ? -ahead : 0, dated ? date(495) : ""));
            default -> segment(ask);
        };
        start("/top.m3u8");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void undatedRungsWhoseTimestampsCannotBeReadSteerPlayersButDoNotStandIn(int ahead) throws Exception {
        startLadder(ahead, false);
        run(1);

        assertThat(cluster.titles.get("tv").rungsBelow(2)).isEqualTo(1);
        assertThat(cluster.titles.get("tv").hasProvenRungs(2)).isFalse();
        assertThat(notices)
                .filteredOn(one -> one.contains("EXT-X-PROGRAM-DATE-TIME"))
                .hasSize(1);
    }

    /** The lower rung lists its segments up to {@code last}, under numbers that are {@code ahead} of the other's. */
    @ParameterizedTest
    @CsvSource({
        "500, 0, false, true",
        "499, 0, false, true",
        "500, 1, false, false",
        "499, 1, false, false",
        "499, 0, true, true",
        "499, 1, true, false"
    })
    void undatedRungsStandInOnlyIfTheirTimestampsAgree(int last, int ahead, boolean isEncrypted, boolean linked)
            throws Exception {
        byte[] key = media("fifteen bytes..").getBytes(StandardCharsets.UTF_8);
        keys = Input.Keys.ALL;
        String tag = isEncrypted ? "#EXT-X-KEY:METHOD=AES-128,URI=\"k.key\",IV=0x7\n" : "";
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok(ladder(ask, "a", "b").body().replaceFirst("9000", "90000"));
            case "v.m3u8" -> ok(ask.path().startsWith("/b/") ? list(last, -ahead, tag) : list(500, 0, tag));
            case "k.key" -> ok(key);
            default -> {
                byte[] segment =
                        Samples.packets(2000 * Long.parseLong(ask.name().replaceAll("\\D", "")));
                yield ok(isEncrypted ? Samples.encrypted(segment, key, 7) : segment);
            }
        };
        start("/top.m3u8");

        assertThat(cluster.titles.get("tv").tracks().get(2).lower()).isEqualTo(linked ? 3 : Track.NONE);
        assertThat(cluster.titles.get("tv").hasProvenRungs(2)).isTrue();
    }

    private String discontinuitySequence(String path) throws Exception {
        String tag = "#EXT-X-DISCONTINUITY-SEQUENCE:";
        return playlist(path)
                .lines()
                .filter(line -> line.startsWith(tag))
                .findFirst()
                .orElse(tag + 0);
    }

    private Reply ladder(Ask ask, String... rungs) {
        return ask.name().equals("top.m3u8")
                ? ok(Stream.of(rungs)
                        .map(rung -> "#EXT-X-STREAM-INF:BANDWIDTH=9000\n" + rung + "/v.m3u8\n")
                        .collect(Collectors.joining("", "#EXTM3U\n", "")))
                : plain(ask, 0);
    }

    /** The window up to segment {@code last}, of a run that numbers segment {@code zero} 0. */
    private static String list(long last, long zero, String tags) {
        long first = Math.max(zero, last - WINDOW + 1);
        return "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + (first - zero) + "\n" + tags
                + LongStream.rangeClosed(first, last)
                        .mapToObj(n -> "#EXTINF:2,\ns-" + n + ".ts\n")
                        .collect(Collectors.joining());
    }

    private static String date(long segment) {
        return "#EXT-X-PROGRAM-DATE-TIME:" + Instant.ofEpochSecond(2 * segment) + "\n";
    }
}
