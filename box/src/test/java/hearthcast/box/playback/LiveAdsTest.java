package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.FallbackUrl;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.channel.LiveStream;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Live HLS whose keys, maps and top playlist change or fail while it runs. */
class LiveAdsTest extends CdnStage {
    private static final String MAP = "#EXT-X-MAP:URI=\"init.mp4\"\n";
    private static final String CLEAR = "#EXT-X-KEY:METHOD=NONE\n";

    @AutoClose
    final Cdn notAllowed = new Cdn();

    LiveAdsTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#EXT-X-MAP:URI=\"lost.mp4\"",
                "#EXT-X-KEY:METHOD=AES-128,URI=\"lost.key\"",
                "#EXT-X-MAP:URI=\"ELSEWHERE/lost.mp4\"",
                "#EXT-X-KEY:METHOD=AES-128,URI=\"ELSEWHERE/lost.key?token=s3cr3t0123456789\""
            })
    void anAdWhoseMapOrKeyCannotBePublishedIsAGap(String written) throws Exception {
        String tag = written.replace("ELSEWHERE", notAllowed.url("").toString());
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                ok(window(
                        0,
                        18,
                        MAP,
                        n -> "s-" + n + ".ts" + (n == 502 ? "\n" + tag : n == 504 ? "\n" + CLEAR + MAP.strip() : "")));
            case "lost.mp4", "lost.key" -> status(404);
            default -> segment(ask);
        };
        if (tag.contains("token")) {
            startPrivately("/v.m3u8?token=s3cr3t0123456789");
        } else {
            start("/v.m3u8");
        }
        run(20);

        assertThat(track(0))
                .containsSequence("video 502", "\0", "\0", "video 505")
                .endsWith("video 510");
        assertThat(playlist("v.m3u8")).contains("#EXT-X-GAP").doesNotContain("lost");
        assertThat(notices).anyMatch(notice -> notice.startsWith("Waiting: "));
        assertThat(notAllowed.asked).isEmpty();
    }

    @Test
    void aKeyThatFailsOnceIsWaitedForThoughAnotherWasLost() throws Exception {
        keys = Input.Keys.ALL;
        AtomicBoolean hasFailed = new AtomicBoolean();
        Map<Long, String> after = Map.of(502L, key(1), 503L, key(2), 506L, key(3), 507L, key(4));
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> {
                String text = window(0, 18, "", n -> ("s-" + n + ".ts\n" + after.getOrDefault(n, "")).strip());
                // The key comes with its segment, and with the key that replaces it.
                yield ok(nowMs / 2000 < 507 ? text.replace(key(3), "") : text);
            }
            case "k1.key" -> status(404);
            case "k3.key" -> hasFailed.getAndSet(true) ? ok(media("fifteen bytes..")) : status(503);
            default -> ask.name().endsWith(".key") ? ok(media("fifteen bytes..")) : segment(ask);
        };
        start("/v.m3u8");
        run(20);

        assertThat(track(0)).containsSequence("video 502", "\0", "video 504", "video 505", "video 506", "video 507");
        assertThat(hasFailed).isTrue();
    }

    /** ffmpeg and nginx-rtmp write no EXT-X-DISCONTINUITY-SEQUENCE. */
    @Test
    void aSegmentKeepsItsDiscontinuityNumberWhenATagSlidesOutAndWhenTheEncoderRestarts() throws Exception {
        cdn.script = ask -> !ask.name().equals("v.m3u8")
                ? segment(ask)
                : ok(
                        nowMs < 1_020_000
                                ? window(0, WINDOW, "", n -> "s-" + n + ".ts")
                                        .replace("#EXTINF:2,\ns-497", "#EXT-X-DISCONTINUITY\n#EXTINF:2,\ns-497")
                                : window(510, (int) (nowMs / 2000 - 509), "", n -> "t-" + n + ".ts"));
        start("/v.m3u8");
        Map<Long, Long> counts = new HashMap<>();
        for (int second = 0; second < 24; second++) {
            run(1);
            long number = 0;
            long count = 0;
            for (String line : playlist("v.m3u8").lines().toList()) {
                String value = line.substring(line.indexOf(':') + 1);
                number = line.startsWith("#EXT-X-MEDIA-SEQUENCE") ? Long.parseLong(value) : number;
                count = line.startsWith("#EXT-X-DISCONTINUITY-SEQUENCE") ? Long.parseLong(value) : count;
                count += line.equals("#EXT-X-DISCONTINUITY") ? 1 : 0;
                if (!line.startsWith("#")) {
                    counts.putIfAbsent(number, count);
                    assertThat(counts).containsEntry(number++, count);
                }
            }
        }
        assertThat(counts).containsEntry(509L, 1L).containsEntry(510L, 2L);
    }

    @Test
    @ExpectedToFail(value = "the source forgets its count, and players must not", withExceptions = AssertionError.class)
    void aDiscontinuityThatHasSlidOutIsCountedAsTheFallbackCountsIt() throws Exception {
        cdn.script = ask -> !ask.name().equals("v.m3u8")
                ? segment(ask)
                : ok(window(0, WINDOW, "", n -> "s-" + n + ".ts")
                        .replace("#EXTINF:2,\ns-497", "#EXT-X-DISCONTINUITY\n#EXTINF:2,\ns-497"));
        start("/v.m3u8");
        run(16);

        assertThat(playlist("v.m3u8")).doesNotContain("DISCONTINUITY-SEQUENCE:1");
    }

    @Test
    void anUndatedPlaylistKeepsASegmentInCommonThroughAnOutage() throws Exception {
        cdn.script = ask -> plain(ask, 0);
        start("/v.m3u8");
        run(4);
        String newest = playlist("v.m3u8").lines().toList().getLast();
        nowMs = START_MS + 49_000;
        run(3);

        assertThat(playlist("v.m3u8")).containsAnyOf(newest, "PROGRAM-DATE-TIME");
    }

    @Test
    void anUndatedPlaylistKeepsASegmentInCommonThroughAStallOfOneWindow() throws Exception {
        cdn.script = ask -> plain(ask, 0);
        start("/v.m3u8");
        run(4);
        String newest = playlist("v.m3u8").lines().toList().getLast();
        nowMs = START_MS + 3000 + 2000L * WINDOW;
        run(2);

        assertThat(playlist("v.m3u8")).containsAnyOf(newest, "PROGRAM-DATE-TIME");
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 45, 200})
    void picturesAndSoundKeepTheirNumbersThroughAnOutageAndThenSlideAgain(int outageS) throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" ->
                ok("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=9000\nv.m3u8\n");
            case "a.m3u8", "v.m3u8" -> ok(window(0, WINDOW, "", n -> ask.name().charAt(0) + "-" + n + ".ts"));
            default -> segment(ask);
        };
        start("/top.m3u8");
        run(4);
        nowMs = START_MS + 1000L * (4 + outageS);
        Map<String, String> named = new HashMap<>();
        for (int second = 1; second <= 40; second++) {
            run(1);
            for (String rung : List.of("a", "v")) {
                String text = playlist(rung + ".m3u8");
                long number = Long.parseLong(text.replaceAll("(?s).*MEDIA-SEQUENCE:(\\d+).*", "$1"));
                for (String uri :
                        text.lines().filter(line -> !line.startsWith("#")).toList()) {
                    assertThat(named.computeIfAbsent(rung + number++, _ -> uri)).isEqualTo(uri);
                }
                if (second < 28) {
                    assertThat(text).containsSubsequence(rung + "-502.ts", "#EXT-X-DISCONTINUITY\n");
                    assertThat(index().files()).containsKey(rung + "-502.ts");
                }
            }
        }

        for (String rung : List.of("a.m3u8", "v.m3u8")) {
            assertThat(playlist(rung).lines()).filteredOn("#EXTINF:2,"::equals).hasSize(WINDOW);
            assertThat(playlist(rung)).contains("DISCONTINUITY-SEQUENCE:1\n");
        }
    }

    @Test
    void anEncoderThatSkipsAFewNumbersKeepsItsOwnInEveryRung() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" -> ok(PackageStage.master("v.m3u8", "w.m3u8"));
            case "v.m3u8", "w.m3u8" -> {
                int length = nowMs < 1_004_000 ? WINDOW : Math.clamp(nowMs / 2000 - 503, 0, WINDOW);
                yield length == 0
                        ? status(404)
                        : ok(window(0, length, "", n -> ask.name().charAt(0) + "-" + n + ".ts"));
            }
            default -> segment(ask);
        };
        start("/top.m3u8");
        run(10);
        for (String rung : List.of("v", "w")) {
            assertThat(playlist(rung + ".m3u8"))
                    .containsSubsequence(
                            "-501.ts",
                            "#EXT-X-GAP",
                            "gap.ts",
                            "#EXT-X-GAP",
                            "gap.ts",
                            "#EXT-X-DISCONTINUITY\n",
                            "-504.ts");
        }
        assertThat(cluster.get("tv/hearthcast-files/gap.ts", "User-Agent", "VLC/3.0.21")
                        .statusCode())
                .isEqualTo(204);
        assertThat(cluster.get("tv/v-502.ts", "User-Agent", "VLC/3.0.21").statusCode())
                .isEqualTo(404);
        run(20);
        for (String rung : List.of("v", "w")) {
            assertThat(playlist(rung + ".m3u8"))
                    .contains("MEDIA-SEQUENCE:510\n", "-510.ts")
                    .doesNotContain("-509.ts", "GAP");
        }
    }

    @Test
    void anEncoderThatGoesBackAFewNumbersSharesNoneWithItsFallbackForAnotherFile() throws Exception {
        cluster.fallbacks.put(0, FallbackUrl.parse("https://cdn.example/tv/"));
        LongFunction<String> again = n -> "t-" + n + ".ts";
        cdn.script = ask -> !ask.name().equals("v.m3u8")
                ? segment(ask)
                : nowMs < 1_004_000
                        ? plain(ask, 498 - WINDOW)
                        : ok(window(494, Math.clamp(nowMs / 2000 - 501, 1, WINDOW), "", again));
        start("/v.m3u8");
        run(30);

        long source = nowMs / 2000 - WINDOW + 1 - 494;
        long shown = Long.parseLong(playlist("v.m3u8").replaceAll("(?s).*MEDIA-SEQUENCE:(\\d+).*", "$1"));
        assertThat(Math.abs(shown - source)).matches(apart -> apart == 0 || apart > WINDOW);
    }

    @Test
    @ExpectedToFail(
            value = "only gaps could part the numbers, and Video.js does not know gaps",
            withExceptions = AssertionError.class)
    void norDoesATwinEncoderThatTakesOver() throws Exception {
        cluster.fallbacks.put(0, FallbackUrl.parse("https://cdn.example/tv/"));
        cdn.script = ask -> !ask.name().equals("v.m3u8") || nowMs < 1_004_000
                ? plain(ask, 0)
                : nowMs < 1_006_000 ? status(503) : ok(window(2, WINDOW, "", n -> "t-1" + n + ".ts"));
        start("/v.m3u8");
        run(60);

        long source = Long.parseLong(playlist("v.m3u8").replaceAll("(?s).*?t-1(\\d+).*", "$1"));

        long shown = Long.parseLong(playlist("v.m3u8").replaceAll("(?s).*MEDIA-SEQUENCE:(\\d+).*", "$1"));
        assertThat(Math.abs(shown - source)).matches(apart -> apart == 0 || apart > WINDOW);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "-1, true"})
    void aTwinEncoderWithAFullWindowGetsNoGaps(int behind, boolean hasFallback) throws Exception {
        if (hasFallback) {
            cluster.fallbacks.put(0, FallbackUrl.parse("https://cdn.example/tv/"));
        }
        cdn.script = ask -> !ask.name().equals("v.m3u8") || nowMs < 1_004_000
                ? plain(ask, 0)
                : nowMs < 1_006_000 ? status(503) : ok(window(behind, WINDOW, "", n -> "t-1" + n + ".ts"));
        start("/v.m3u8");
        run(8);

        assertThat(playlist("v.m3u8")).contains("DISCONTINUITY", "t-1504.ts").doesNotContain("GAP");
    }

    @Test
    void keysThatAreAllOutOfReachAreWaitedFor() throws Exception {
        keys = Input.Keys.ALL;
        cdn.script = ask -> {
            if (ask.name().endsWith(".key")) {
                return nowMs > START_MS && nowMs < START_MS + 9000 ? status(503) : ok(media("fifteen bytes.."));
            }
            return ask.name().equals("v.m3u8") ? ok(keyed(0)) : segment(ask);
        };
        start("/v.m3u8");
        run(12);

        assertEachOnceToTheEdge(0, 495);
    }

    @Test
    void aMapKeepsItsOwnKeyAfterARestart() throws Exception {
        keys = Input.Keys.ALL;
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" -> {
                long zero = nowMs < 1_004_000 ? 0 : 490;
                yield ok(keyed(zero).replaceFirst("#EXT-X-KEY", key(0) + MAP + "#EXT-X-KEY"));
            }
            default -> ask.name().endsWith(".key") ? ok(media("fifteen bytes..")) : segment(ask);
        };
        start("/v.m3u8");
        run(40);

        assertThat(playlist("v.m3u8")).contains("DISCONTINUITY-SEQUENCE:1\n", key(0) + MAP + key(515));
    }

    @Test
    void aSplicedWindowEndsTheKeysOfAFormatThatIsNoLongerUsed() throws Exception {
        keys = Input.Keys.ALL;
        String drm = "#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://k\",KEYFORMAT=\"com.apple.streamingkeydelivery\"\n";
        cdn.script = ask -> switch (ask.name()) {
            case "v.m3u8" ->
                ok(
                        nowMs < 1_004_000
                                ? window(0, WINDOW, drm, n -> "s-" + n + ".ts")
                                : window(502, 1, key(1), n -> "s-" + n + ".ts"));
            default -> ask.name().endsWith(".key") ? ok(media("fifteen bytes..")) : segment(ask);
        };
        start("/v.m3u8");
        run(4);

        assertThat(playlist("v.m3u8")).containsSubsequence(drm, "s-501.ts", CLEAR, key(1), "s-502.ts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSourceThatDatesEachAnswerAnewReplaysNothingWhenItsPlaylistLags(boolean hasTags) throws Exception {
        cdn.script = ask -> {
            if (ask.name().equals("v.m3u8")) {
                String text = window(0, 20, "", n -> "s-" + n + ".ts");
                boolean lags = nowMs >= START_MS + 4000 && nowMs < START_MS + 20_000;
                return ok(lags ? text.substring(0, text.indexOf("#EXTINF:2,\ns-500.ts")) : text);
            }
            String date = "Last-Modified: Thu, 01 Jan 1970 00:00:%02d GMT".formatted(nowMs / 1000 - 1000);
            return hasTags
                    ? ok(segment(ask).body(), "ETag: \"" + ask.name() + "\"", date)
                    : ok(segment(ask).body(), date);
        };
        start("/v.m3u8");
        run(24);

        assertEachOnceToTheEdge(0, 481);
    }

    @Test
    void anEncoderThatWritesTheSamePicturesAgainHasRestarted() throws Exception {
        long restartMs = START_MS + 4000;
        cdn.script = ask -> {
            long rewritten = nowMs < restartMs ? 0 : 482 + (nowMs - restartMs) / 2000;
            if (ask.name().equals("v.m3u8")) {
                return ok(
                        rewritten == 0
                                ? window(0, 20, "", n -> "s-" + n + ".ts")
                                : "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:482\n"
                                        + LongStream.rangeClosed(482, rewritten)
                                                .mapToObj(n -> "#EXTINF:2,\ns-" + n + ".ts\n")
                                                .collect(Collectors.joining()));
            }
            boolean isNew = Long.parseLong(ask.name().replaceAll("\\D", "")) <= rewritten;
            return ok(segment(ask).body(), "Last-Modified: Thu, 01 Jan 1970 00:00:0" + (isNew ? 9 : 1) + " GMT");
        };
        start("/v.m3u8");
        run(20);

        assertThat(playlist("v.m3u8")).containsSubsequence("s-501.ts", "#EXT-X-DISCONTINUITY\n", "s-488.ts");
    }

    @Test
    void aRestartThatOneEncoderMarksItselfIsCountedOnce() throws Exception {
        cdn.script = ask -> switch (ask.name()) {
            case "top.m3u8" ->
                ok("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=9000\nv.m3u8\n");
            case "a.m3u8" ->
                ok(window(0, WINDOW, "", n -> "a-" + n + ".ts" + (n == 501 ? "\n#EXT-X-DISCONTINUITY" : "")));
            case "v.m3u8" ->
                nowMs < 1_004_000
                        ? plain(ask, 0)
                        : ok(window(502, (int) (nowMs / 2000 - 501), "", n -> "s-" + n + ".ts"));
            default -> segment(ask);
        };
        start("/top.m3u8");
        run(9);

        assertThat(playlist("v.m3u8")).containsOnlyOnce("#EXT-X-DISCONTINUITY\n");
        assertThat(playlist("a.m3u8")).containsOnlyOnce("#EXT-X-DISCONTINUITY\n");
    }

    @Test
    void aTopPlaylistThatHangsHoldsUpNoRung() throws Exception {
        Semaphore never = new Semaphore(0);
        AtomicInteger hung = new AtomicInteger();
        cdn.script = ask -> {
            if (ask.name().equals("top.m3u8") && nowMs > START_MS) {
                hung.incrementAndGet();
                never.acquireUninterruptibly();
            }
            return ask.name().equals("top.m3u8")
                    ? ok("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=9000\nv.m3u8\n")
                    : plain(ask, 0);
        };
        start("/top.m3u8");
        try {
            run(400);
        } finally {
            never.release(Integer.MAX_VALUE);
        }

        assertThat(track(0)).endsWith("video 699", "video 700");
        assertThat(hung.get()).as("timeouts that passed, each of 3 s").isLessThan(38);
    }

    @Test
    void anEventOfAnyLengthHasItsStartWhileItRuns(@TempDir Path folder) throws Exception {
        overfillAnEvent(folder);

        assertThat(cluster.text("tv/v.m3u8")).contains("EVENT", "\n0.ts", "\n150.ts", "\n299.ts");
        assertThat(cluster.text("tv/150.ts")).isEqualTo("video 150");
        assertThat(notices).isEmpty();
    }

    private void overfillAnEvent(Path folder) throws Exception {
        String idle = IntStream.range(0, 249)
                .mapToObj(n -> "#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"idle" + n + ".m3u8\"\n")
                .collect(Collectors.joining());
        Path top = Files.writeString(
                folder.resolve("top.m3u8"), "#EXTM3U\n" + idle + "#EXT-X-STREAM-INF:BANDWIDTH=9000\nv.m3u8\n");
        stream = new LiveStream(top, 0, notices::add);
        for (int n = 0; n < 249; n++) {
            Files.writeString(folder.resolve("idle" + n + ".m3u8"), "#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        }
        StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-TARGETDURATION:2\n");
        for (int n = 0; n < 300; n++) {
            Files.writeString(folder.resolve(n + ".ts"), "video " + n);
            Files.writeString(folder.resolve("v.m3u8"), text.append("#EXTINF:2,\n" + n + ".ts\n"));
            if (n == 0) {
                stream.start(cluster, "tv", 0);
            }
            if (n % 50 == 49) {
                stream.poll(cluster, 2000L * n);
            }
        }
    }

    /** A window whose every segment has a key. */
    private String keyed(long zero) {
        return window(
                zero,
                WINDOW,
                key(nowMs / 2000 - WINDOW + 1),
                n -> "s-" + n + ".ts" + (n < nowMs / 2000 ? "\n" + key(n + 1).strip() : ""));
    }

    private static String key(long number) {
        return "#EXT-X-KEY:METHOD=AES-128,URI=\"k" + number + ".key\",IV=0x1\n";
    }
}
