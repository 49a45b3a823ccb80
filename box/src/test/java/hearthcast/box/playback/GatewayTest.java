package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.gateway.GatewayCounter;
import hearthcast.client.index.Browser;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayTest {
    private static final String PLAYLIST = """
            #EXTM3U
            #EXT-X-KEY:METHOD=AES-128,URI="https://keys.invalid/1"
            #EXT-X-MAP:URI="all.mp4",BYTERANGE="2@0"
            #EXTINF:4,
            #EXT-X-BYTERANGE:4@2
            all.mp4?v=1
            #EXTINF:4,
            #EXT-X-BYTERANGE:4
            all.mp4?v=1
            #EXTINF:4,
            one.ts
            #EXT-X-ENDLIST
            """;

    @TempDir
    Path folder;

    @AutoClose
    final MemoryCluster cluster = new MemoryCluster();

    @BeforeEach
    void publish() throws Exception {
        Files.writeString(folder.resolve("index.m3u8"), PLAYLIST);
        Files.writeString(folder.resolve("all.mp4"), "0123456789ab");
        Files.writeString(folder.resolve("one.ts"), "first");
        Files.writeString(folder.resolve("unlisted.txt"), "private");
        cluster.publish(folder.resolve("index.m3u8"), "show");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bytes=2-5      | 206 | bytes 2-5/12   | 2345
            bytes=1-10     | 206 | bytes 1-10/12  | 123456789a
            bytes=7-       | 206 | bytes 7-11/12  | 789ab
            bytes=-3       | 206 | bytes 9-11/12  | 9ab
            bytes=-99      | 206 | bytes 0-11/12  | 0123456789ab
            bytes=10-999   | 206 | bytes 10-11/12 | ab
            bytes=12-      | 416 | bytes */12     | the file has 12 bytes
            bytes=-0       | 416 | bytes */12     | the file has 12 bytes
            bytes=5-2      | 200 |                | 0123456789ab
            bytes=0-1,4-5  | 200 |                | 0123456789ab
            """)
    void answersRanges(String range, int status, String contentRange, String body) throws Exception {
        HttpResponse<byte[]> response = cluster.get("show/all.mp4", "Range", range);

        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(header(response, "Content-Range")).isEqualTo(contentRange);
        assertThat(new String(response.body(), UTF_8).strip()).isEqualTo(body);
    }

    @Test
    void headHasTheHeadersOfGetAndNoBody() throws Exception {
        HttpResponse<byte[]> head = cluster.send("HEAD", "show/one.ts");

        assertThat(head.body()).isEmpty();
        assertThat(header(head, "Content-Length")).isEqualTo("5");
        assertThat(header(head, "Content-Type")).isEqualTo("video/mp2t");
        assertThat(cluster.send("HEAD", "show/index.m3u8").body()).isEmpty();
        assertThat(cluster.text("show/one.ts")).isEqualTo("first");
    }

    @Test
    void listedPagesMayPlayWithCredentialsAndReadTheSource() throws Exception {
        HttpResponse<byte[]> preflight = cluster.send(
                "OPTIONS",
                "show/one.ts",
                "Origin",
                Browser.ORIGIN,
                "Access-Control-Request-Headers",
                "range, authorization");

        assertThat(preflight.statusCode()).isEqualTo(204);
        assertThat(header(preflight, "Content-Length")).isNull();
        assertThat(header(preflight, "Access-Control-Allow-Headers")).isEqualTo("range, authorization");
        for (String path : List.of("show/one.ts", "show/none.ts")) {
            HttpResponse<byte[]> response = cluster.get(path, "Origin", Browser.ORIGIN);
            assertThat(header(response, "Access-Control-Allow-Origin")).isEqualTo(Browser.ORIGIN);
            assertThat(header(response, "Access-Control-Allow-Credentials")).isEqualTo("true");
            assertThat(header(response, "Access-Control-Expose-Headers")).contains("Hearthcast-Source");
        }
        assertThat(header(cluster.get("show/one.ts", "Referer", Browser.ORIGIN + "/"), "Cross-Origin-Resource-Policy"))
                .isEqualTo("cross-origin");
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://other.test", "null", "http://player.test.other.test", "http://player.test:81"})
    void otherPagesMayNeitherReadNorEmbed(String origin) throws Exception {
        for (String method : List.of("GET", "OPTIONS")) {
            HttpResponse<byte[]> response = cluster.send(method, "show/one.ts", "Origin", origin);
            assertThat(response.statusCode()).isEqualTo(403);
            assertThat(header(response, "Access-Control-Allow-Origin")).isNull();
        }
        assertThat(cluster.asked).isEmpty();
        assertThat(header(cluster.get("show/one.ts", "Referer", origin + "/"), "Cross-Origin-Resource-Policy"))
                .isEqualTo("same-origin");
    }

    @ParameterizedTest
    @CsvSource({
        "localhost:8080, 200",
        "192.168.1.9, 200",
        "[::1]:80, 200",
        "TV.home.:8080, 200",
        "other.test, 403",
        "127.0.0.1.other.test, 403",
        "tv.home@other.test, 403"
    })
    void answersOnlyToItsOwnNames(String host, int status) throws Exception {
        assertThat(raw("GET /show/one.ts HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 " + status);
    }

    @Test
    void aTokenGoesToNoHostThatAVariableNames() throws Exception {
        Files.writeString(folder.resolve("keyed.m3u8"), """
                #EXTM3U
                #EXT-X-DEFINE:NAME="ks",VALUE="https://keys.invalid"
                #EXT-X-DEFINE:NAME="here",VALUE="one"
                #EXT-X-KEY:METHOD=AES-128,URI="{$ks}/k1"
                #EXTINF:4,
                {$here}.ts
                #EXT-X-ENDLIST
                """);
        cluster.publish(folder.resolve("keyed.m3u8"), "keyed");

        assertThat(cluster.text("keyed/keyed.m3u8?session=SECRET").lines().filter(line -> line.contains("SECRET")))
                .containsExactly("one.ts?session=SECRET");
    }

    @Test
    void aPlayerFinishesOnTheEditionWhosePlaylistItHas() throws Exception {
        String uri = new String(cluster.get("show/index.m3u8").body(), UTF_8)
                .lines()
                .filter(line -> line.startsWith("one.ts"))
                .findFirst()
                .orElseThrow();
        int old = cluster.titles.get("show").id();
        Files.writeString(folder.resolve("one.ts"), "later");
        cluster.publish(folder.resolve("index.m3u8"), "show");
        cluster.publish(folder.resolve("index.m3u8"), "other");

        assertThat(cluster.text("show/" + uri)).isEqualTo("first");
        assertThat(cluster.text("show/one.ts")).isEqualTo("later");
        assertThat(cluster.get("other/" + uri).statusCode()).isEqualTo(404);
        cluster.editions.remove(old);
        assertThat(cluster.get("show/" + uri).statusCode()).isEqualTo(404);
    }

    @Test
    void aTitleNamedLikeAFragmentPlays() throws Exception {
        cluster.publish(folder.resolve("index.m3u8"), "ep#1");

        assertThat(header(cluster.get("ep%231/"), "Location")).isEqualTo("/ep%231/index.m3u8");
        assertThat(cluster.text("ep%231/one.ts")).isEqualTo("first");
    }

    @Test
    void aRangeOfAPlaylistIsCutFromItWithItsToken() throws Exception {
        byte[] whole = cluster.get("show/index.m3u8?t=1").body();

        assertThat(cluster.get("show/index.m3u8?t=1", "Range", "bytes=90-189").body())
                .isEqualTo(Arrays.copyOfRange(whole, 90, 190));
    }

    @Test
    void saysWhereTheBytesCameFromAndFetchesThemOnce() throws Exception {
        cluster.isCentral = key -> SegmentKey.track(key) == TrackLayout.ASSET_TRACK;

        assertThat(header(cluster.get("show/one.ts"), "Hearthcast-Source")).isEqualTo("peer");
        assertThat(header(cluster.get("show/one.ts?token=other"), "Hearthcast-Source"))
                .isEqualTo("cache");
        assertThat(header(cluster.get("show/all.mp4", "Range", "bytes=10-"), "Hearthcast-Source"))
                .isEqualTo("central");
        assertThat(header(cluster.get("show/all.mp4"), "Hearthcast-Source")).isEqualTo("mixed");
        assertThat(cluster.asked).doesNotHaveDuplicates();
    }

    @Test
    void aViewersTokenFollowsEveryLocalUriAndNoOther() throws Exception {
        assertThat(cluster.text("show/index.m3u8")).isEqualTo(PLAYLIST);
        assertThat(cluster.text("show/index.m3u8?token=a%2Fb&_HLS_msn=3"))
                .isEqualTo(PLAYLIST.replace("\"all.mp4\"", "\"all.mp4?token=a%2Fb\"")
                        .replace("v=1", "v=1&token=a%2Fb")
                        .replace("one.ts", "one.ts?token=a%2Fb"));
    }

    @Test
    void aTokenThatBrowsersLeaveUnescapedStaysInsideItsQuotes() throws Exception {
        assertThat(raw("GET /show/index.m3u8?t=a|b\"{$x} HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .contains("URI=\"all.mp4?t=a|b%22%7B$x%7D&hearthcast-edition=0\",");
    }

    @ParameterizedTest
    @CsvSource({
        "Mozilla/5.0, http://other.test/, , , 403",
        "Mozilla/5.0, http://other.test/, cross-site, iframe, 403",
        "Mozilla/5.0, , cross-site, video, 403",
        "Mozilla/5.0, http://localhost:81/, same-site, image, 403",
        "Mozilla/5.0, http://player.test/, cross-site, iframe, 200",
        "Mozilla/5.0, http://other.test/, cross-site, document, 200",
        "Mozilla/5.0, http://localhost/show/one.ts, , , 200",
        "Mozilla/5.0, , cross-site, iframe, 200",
        "Mozilla/5.0, , none, document, 200",
        "Lavf/59, http://other.test/, , , 200"
    })
    void onlyListedPagesMayEmbed(String agent, String page, String site, String destination, int status)
            throws Exception {
        String head = """
                GET /show/one.ts HTTP/1.1
                Host: localhost
                Connection: close
                User-Agent: %s
                Referer: %s
                Sec-Fetch-Site: %s
                Sec-Fetch-Dest: %s

                """.formatted(agent, page, site, destination);

        assertThat(raw(head.replaceAll(".*: null\n", "").replace("\n", "\r\n")))
                .startsWith("HTTP/1.1 " + status)
                .contains("frame-ancestors 'self' " + Browser.ORIGIN + "\r\n");
    }

    @Test
    void aLinkFromAnyPageMayBeFollowedOnALan() throws Exception {
        String head = """
                GET /show/one.ts HTTP/1.1
                Host: 192.168.1.9
                Connection: close
                User-Agent: Mozilla/5.0
                Referer: http://other.test/
                Upgrade-Insecure-Requests: 1

                """;

        assertThat(raw(head.replace("\n", "\r\n")))
                .startsWith("HTTP/1.1 200")
                .contains("frame-ancestors 'self' " + Browser.ORIGIN + "\r\n");
    }

    @Test
    void aTitleIsNotFoundOnlyIfAServerHasSaidSo() throws Exception {
        cluster.unansweredLookUps.set(Integer.MAX_VALUE);
        assertThat(cluster.get("new/index.m3u8").statusCode()).isEqualTo(503);

        cluster.unansweredLookUps.set(1);
        assertThat(cluster.get("show/index.m3u8").statusCode()).isEqualTo(200);
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        assertThat(
                        raw(
                                "HEAD /show/one.ts HTTP/1.1\r\n\r\nGET /show/all.mp4 HTTP/1.1\r\n\r\nGET /show/one.ts HTTP/1.1\r\nConnection: close\r\n\r\n"))
                .containsSubsequence("video/mp2t", "0123456789ab")
                .endsWith("first");
    }

    @Test
    void servesOnlyWhatThePlaylistsName() throws Exception {
        for (String path : new String[] {"", "other/index.m3u8", "show/unlisted.txt", "show/%2e%2e/show/one.ts"}) {
            assertThat(cluster.get(path).statusCode()).as(path).isEqualTo(404);
        }
        assertThat(cluster.send("DELETE", "show/one.ts").statusCode()).isEqualTo(405);
        assertThat(header(cluster.get("show/?t=1"), "Location")).isEqualTo("/show/index.m3u8?t=1");
    }

    @Test
    void aPassingRefusalIsHiddenFromThePlayer() throws Exception {
        AtomicInteger refusals = new AtomicInteger(2);
        cluster.retryAfterMs = 10;
        cluster.refuses =
                key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK && refusals.getAndDecrement() > 0;

        assertThat(cluster.text("show/one.ts")).isEqualTo("first");
    }

    @Test
    void inAShortageOneRequestGetsAllTheTimeSoThatItsChunksAreKept() throws Exception {
        cluster.get("show/index.m3u8");
        cluster.needs = Duration.ofSeconds(6);
        cluster.retryAfterMs = 10;

        assertThat(cluster.text("show/one.ts")).isEqualTo("first");
    }

    @Test
    void aSegmentThatNobodyHasIsAskedForOnlyTwiceAndTheRefusalSaysWhy() throws Exception {
        AtomicInteger tries = new AtomicInteger();
        cluster.refusal = Refusal.UNAVAILABLE;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK && tries.incrementAndGet() > 0;
        HttpResponse<byte[]> response = cluster.get("show/all.mp4");

        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(response.body()).asString().contains("no box or origin can supply it");
        assertThat(tries).hasValue(2);
    }

    @Test
    void aRequestThatIsOpenWhenItsTitleIsUnpublishedEndsWithA404() throws Exception {
        cluster.get("show/index.m3u8");
        cluster.refusal = Refusal.UNKNOWN_TITLE;
        cluster.refuses = key -> cluster.editions.remove(SegmentKey.title(key)) != null;

        assertThat(cluster.get("show/one.ts").statusCode()).isEqualTo(404);
    }

    @Test
    void aSegmentThatNobodyHasIsAskedForOnlyTwiceInAShortageToo() throws Exception {
        AtomicInteger tries = new AtomicInteger();
        cluster.retryAfterMs = 10;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK && tries.incrementAndGet() == 1;
        assertThat(cluster.text("show/one.ts")).isEqualTo("first");

        tries.set(0);
        cluster.refusal = Refusal.UNAVAILABLE;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK && tries.incrementAndGet() > 0;
        assertThat(cluster.get("show/all.mp4").statusCode()).isEqualTo(503);
        assertThat(tries).hasValue(2);
    }

    @Test
    void aLastingRefusalIsA503WithItsTimeToRetry() throws Exception {
        cluster.retryAfterMs = 11_500;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK;
        HttpResponse<byte[]> response = cluster.get("show/all.mp4");

        assertThat(response.statusCode()).isEqualTo(503);
        assertThat(header(response, "Retry-After")).isEqualTo("12");
    }

    @Test
    @Tag("real-time")
    void waitingForTheIndexComesOutOfTheSameSevenSeconds() throws Exception {
        List<Long> askedNs = new CopyOnWriteArrayList<>();
        cluster.refuses = key -> {
            askedNs.add(System.nanoTime());
            return SegmentKey.track(key) != TrackLayout.INDEX_TRACK
                    || askedNs.getLast() - askedNs.getFirst() < 3_000_000_000L;
        };

        assertThat(cluster.get("show/one.ts").statusCode()).isEqualTo(503);
        assertThat(cluster.asked).anyMatch(key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK);
        assertThat(askedNs.getLast() - askedNs.getFirst()).isLessThan(7_500_000_000L);
    }

    @Test
    void aShortageSlowsTheHandOverButNeverSwapsTheBytesOrRefusesARungThatCanBeHad() throws Exception {
        for (String rung : new String[] {"high", "low"}) {
            for (int sequence = 0; sequence < 3; sequence++) {
                Files.writeString(folder.resolve(rung + sequence + ".ts"), rung.repeat(300));
            }
            Files.writeString(
                    folder.resolve(rung + ".m3u8"),
                    "#EXTM3U\n#EXTINF:1,\n%s0.ts\n#EXTINF:1,\n%<s1.ts\n#EXTINF:1,\n%<s2.ts\n".formatted(rung));
        }
        Files.writeString(folder.resolve("master.m3u8"), """
                #EXTM3U
                #EXT-X-STREAM-INF:BANDWIDTH=12000,RESOLUTION=8x8
                high.m3u8
                #EXT-X-STREAM-INF:BANDWIDTH=7000,RESOLUTION=4x4
                low.m3u8
                """);
        cluster.publish(folder.resolve("master.m3u8"), "ladder");
        cluster.get("ladder/high0.ts");
        cluster.get("ladder/high1.ts");
        cluster.rungsDown = 1;

        long startNs = System.nanoTime();
        HttpResponse<byte[]> paced = cluster.get("ladder/high2.ts", "Origin", Browser.ORIGIN);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThanOrEqualTo(Duration.ofMillis(790));
        assertThat(paced.body()).asString(UTF_8).isEqualTo("high".repeat(300));

        cluster.rungsDown = 0;
        assertThat(cluster.text("ladder/low2.ts")).isEqualTo("low".repeat(300));
        assertThat(cluster.count(GatewayCounter.STEERED_DOWN)).isLessThanOrEqualTo(1);
    }

    @Test
    void noPlayerIsRefusedASegmentBeforeItsPlayingTimeHasPassed() throws Exception {
        Files.writeString(folder.resolve("long.m3u8"), "#EXTM3U\n#EXTINF:10,\none.ts\n#EXT-X-ENDLIST\n");
        cluster.publish(folder.resolve("long.m3u8"), "long");
        cluster.retryAfterMs = 20_000;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK;

        // Late in the round, so that the test need not wait for all of it.
        assertThat(cluster.get("long/one.ts?hearthcast-waited-ms=7000").statusCode())
                .isEqualTo(307);
        assertThat(cluster.get("long/one.ts?hearthcast-waited-ms=14000").statusCode())
                .isEqualTo(503);
    }

    @Test
    void aPlayerThatCannotRetryIsSentRoundAgainUntilItsTimeIsUp() throws Exception {
        cluster.retryAfterMs = 20_000;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK;
        HttpResponse<byte[]> first = cluster.get("show/one.ts?t=1&hearthcast-edition=0", "User-Agent", "Lavf/59");

        assertThat(first.statusCode()).isEqualTo(307);
        assertThat(header(first, "Location"))
                .isEqualTo("/show/one.ts?t=1&hearthcast-edition=0&hearthcast-waited-ms=7000");
        assertThat(cluster.get("show/one.ts?hearthcast-waited-ms=42000", "User-Agent", "Lavf/59")
                        .statusCode())
                .isEqualTo(503);
        cluster.refuses = _ -> false;
        assertThat(cluster.text(header(first, "Location").substring(1))).isEqualTo("first");
    }

    @Test
    void vlcWaitsOnInItsThirdRequestSinceItFollowsNoMoreRedirects() throws Exception {
        cluster.retryAfterMs = 20_000;
        cluster.refuses = key -> SegmentKey.track(key) == TrackLayout.FIRST_MEDIA_TRACK;
        try (Socket vlc = new Socket(InetAddress.getLoopbackAddress(), cluster.port())) {
            vlc.getOutputStream()
                    .write(
                            "GET /show/one.ts?hearthcast-waited-ms=14000 HTTP/1.1\r\nUser-Agent: VLC/3.0.21\r\nConnection: close\r\n\r\n"
                                    .getBytes(UTF_8));
            assertThat(vlc.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            cluster.refuses = _ -> false;

            assertThat(vlc.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .contains("HTTP/1.1 200")
                    .endsWith("first");
        }
    }

    @Test
    void aNewEditionUnderTheSameNamesReplacesCachedBytes() throws Exception {
        String tag = header(cluster.get("show/one.ts"), "ETag");
        HttpResponse<byte[]> unchanged = cluster.get("show/one.ts", "If-None-Match", "\"x\", W/" + tag);
        assertThat(unchanged.statusCode()).isEqualTo(304);
        assertThat(header(unchanged, "Content-Length")).isEqualTo("5");

        Files.writeString(folder.resolve("one.ts"), "later");
        cluster.publish(folder.resolve("index.m3u8"), "show");

        assertThat(cluster.get("show/one.ts", "If-None-Match", tag).body())
                .asString(UTF_8)
                .isEqualTo("later");
        assertThat(cluster.get("show/one.ts", "Range", "bytes=2-", "If-Range", tag)
                        .statusCode())
                .isEqualTo(200);
        cluster.titles.clear();
        assertThat(cluster.get("show/one.ts").statusCode()).isEqualTo(404);
    }

    @Test
    void anEmptyFileIsSentToAPlayerThatAsksForARangeOfEverything() throws Exception {
        Files.writeString(folder.resolve("one.ts"), "");
        cluster.publish(folder.resolve("index.m3u8"), "show");

        assertThat(cluster.get("show/one.ts", "Range", "bytes=0-").statusCode()).isEqualTo(200);
    }

    @Test
    void anEditionThatHasTakenAnothersIdSharesNothingWithIt() throws Exception {
        Title old = cluster.titles.get("show").withNonce(new Nonce(1, 1));
        cluster.list(old);
        String pinned = "show/"
                + new String(cluster.get("show/index.m3u8").body(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("one.ts"))
                        .findFirst()
                        .orElseThrow();
        String tag = header(cluster.get(pinned), "ETag");

        Files.writeString(folder.resolve("one.ts"), "later");
        Files.writeString(folder.resolve("index.m3u8"), PLAYLIST.replace("#EXTINF:4,\none", "#EXTINF:3,\none"));
        Title next = cluster.publish(folder.resolve("index.m3u8"), "other");
        cluster.stored
                .tailMap(SegmentKey.of(next.id(), 0, 0))
                .forEach((key, content) -> cluster.stored.put(
                        SegmentKey.of(old.id(), SegmentKey.track(key), SegmentKey.sequence(key)), content));
        cluster.list(old.withNonce(new Nonce(1, 2)));

        assertThat(cluster.get(pinned).statusCode()).isEqualTo(404);
        assertThat(cluster.text("show/index.m3u8")).contains("#EXTINF:3,");
        assertThat(cluster.get("show/one.ts?hearthcast-edition=" + old.id(), "If-None-Match", tag)
                        .body())
                .asString(UTF_8)
                .isEqualTo("later");
    }

    @Test
    void aDownloadThatResumesGetsNothingOfAnotherEdition() throws Exception {
        String tag = header(cluster.get("show/all.mp4"), "ETag");
        assertThat(cluster.get("show/all.mp4", "Range", "bytes=4-", "If-Match", tag)
                        .statusCode())
                .isEqualTo(206);
        cluster.publish(Files.writeString(folder.resolve("index.m3u8"), PLAYLIST + "# Cut again.\n"), "show");

        assertThat(cluster.get("show/all.mp4", "Range", "bytes=4-", "If-Match", tag)
                        .statusCode())
                .isEqualTo(412);
    }

    @Test
    void theWayToTheTopPlaylistKeepsItsEdition() throws Exception {
        assertThat(header(cluster.get("show/?t=1&hearthcast-edition=0"), "Location"))
                .isEqualTo("/show/index.m3u8?t=1&hearthcast-edition=0");
    }

    @Test
    void anEditionThatThisHomeHasNotHeardOfIsGoneOnlyOnAServersWord() throws Exception {
        cluster.unansweredLookUps.set(Integer.MAX_VALUE);
        assertThat(cluster.get("show/one.ts?hearthcast-edition=1").statusCode()).isEqualTo(503);
        assertThat(cluster.get("show/one.ts?hearthcast-edition=0").statusCode()).isEqualTo(200);

        cluster.unansweredLookUps.set(0);
        assertThat(cluster.get("show/one.ts?hearthcast-edition=1").statusCode()).isEqualTo(404);
    }

    @Test
    void aRequestMayNameItsWholeUrl() throws Exception {
        assertThat(
                        raw(
                                "GET http://localhost:80/show/one.ts?a=/b HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith("first");
    }

    private String raw(String request) throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port())) {
            socket.setSoTimeout(20_000);
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String header(HttpResponse<?> response, String name) {
        return response.headers().firstValue(name).orElse(null);
    }
}
