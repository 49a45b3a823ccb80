package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.box.gateway.GatewayCounter;
import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.index.FallbackUrl;
import hearthcast.core.viewer.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Where a gateway sends players, what it writes into manifests, and what it counts. */
class FallbackTest {
    private static final String KEEP_ALIVE = "Connection: keep-alive\r\n";
    private static final String MASTER = """
            #EXTM3U
            #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="en",URI="en.m3u8"
            #EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="en",INSTREAM-ID="CC1"
            #EXT-X-STREAM-INF:BANDWIDTH=8000,AUDIO="sound",CLOSED-CAPTIONS="cc"
            v 1/index.m3u8
            """;

    private final MemoryCluster cluster = new MemoryCluster();

    @TempDir
    Path folder;

    private int film;

    @BeforeEach
    void publish() throws Exception {
        Files.createDirectory(folder.resolve("v 1"));
        for (String playlist : List.of("en.m3u8", "v 1/index.m3u8")) {
            Files.writeString(
                    folder.resolve(playlist), "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n");
            Files.write(folder.resolve(playlist).resolveSibling("0.ts"), new byte[4_000]);
        }
        film = cluster.publish(Files.writeString(folder.resolve("master.m3u8"), MASTER), "film")
                .id();
        cluster.fallbacks.put(film, FallbackUrl.parse("https://cdn.example/f/master.m3u8?site=1"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aHomeThatIsCutOffSendsItsPlayersAwayAndTakesThemBack() throws Exception {
        cluster.isCutOff = true;
        assertThat(location("film/")).isEqualTo("https://cdn.example/f/master.m3u8?site=1");
        assertThat(location("film/master.m3u8?token=a%22"))
                .isEqualTo("https://cdn.example/f/master.m3u8?site=1&token=a%22");
        assertThat(cluster.get("other/master.m3u8").statusCode()).isEqualTo(404);

        cluster.isCutOff = false;
        assertThat(cluster.get("film/master.m3u8").statusCode()).isEqualTo(200);
        cluster.isCutOff = true;
        assertThat(cluster.get("film/v%201/index.m3u8").statusCode()).isEqualTo(200);
        assertThat(location("film/v%201/0.ts?hearthcast-edition=" + film))
                .isEqualTo("https://cdn.example/f/v%201/0.ts?site=1");
        location("film/0.ts", "Range", "bytes=0-99");

        cluster.isCutOff = false;
        assertThat(cluster.get("film/0.ts").body()).hasSize(4_000);
        assertThat(cluster.get("film/0.ts", "Range", "bytes=0-9").body()).hasSize(10);
        cluster.get("film/master.m3u8");
        Metrics metrics = new Metrics();
        cluster.played.reportTo(metrics, "bytes", "handovers");
        ServerStatus counted = new ServerStatus(List.of(), metrics.samples());
        assertThat(List.of(counted.sum("bytes", "fallback"), counted.sum("handovers"), counted.sum("bytes", "cache")))
                .containsExactly(4_100.0, 2.0, 10.0);
    }

    @Test
    void aNameThatHasHadOtherContentsIsNeverSentAway() throws Exception {
        cluster.isLeftOut = true;
        assertThat(cluster.get("film/0.ts?hearthcast-version=1").headers().firstValue("Location"))
                .isEmpty();
    }

    @Test
    void aPathwayIsWithdrawnOnceItsEditionHasNoFallback() throws Exception {
        cluster.fallbacks.clear();
        assertThat(cluster.text("film/hearthcast-steering.json?hearthcast-edition=" + film))
                .contains("[\"hearthcast\"]");
    }

    @Test
    void aRevokedHomePlaysNeitherFromMemoryNorFromTheFallback() throws Exception {
        assertThat(cluster.get("film/0.ts").statusCode()).isEqualTo(200);
        cluster.isRevoked = true;

        assertThat(cluster.text("film/0.ts")).contains("REVOKED");
        assertThat(cluster.get("film/master.m3u8").statusCode()).isEqualTo(503);
        assertThat(cluster.text("film/hearthcast-steering.json")).contains("[\"hearthcast\"]");
        assertThat(cluster.count(GatewayCounter.REVOKED)).isEqualTo(2);
    }

    @Test
    void noRefusalLeadsToTheFallback() throws Exception {
        assertThat(cluster.text("film/hearthcast-steering.json")).contains("[\"hearthcast\",\"fallback\"]");
        cluster.refuses = _ -> true;
        cluster.retryAfterMs = 60_000;
        for (Refusal reason : List.of(Refusal.NO_CAPACITY, Refusal.TOO_SLOW, Refusal.OVER_LIMIT)) {
            cluster.refusal = reason;
            assertThat(cluster.get("film/0.ts").statusCode()).isEqualTo(503);
        }
        assertThat(cluster.text("film/hearthcast-steering.json?_HLS_pathway=hearthcast"))
                .isEqualToIgnoringWhitespace("""
                        {"VERSION": 1, "TTL": 2, "PATHWAY-PRIORITY": ["hearthcast"]}""");
    }

    @Test
    void aHomeThatIsLeftOutAsksForNothingUnlessTheTitleHasNoFallback() throws Exception {
        cluster.isLeftOut = true;
        cluster.fallbacks.put(film, FallbackUrl.parse("http://cdn.example/f"));
        assertThat(location("film/master.m3u8")).isEqualTo("http://cdn.example/f/master.m3u8");
        assertThat(cluster.asked).isEmpty();
        assertThat(cluster.get("film/%2E%2E/secret").statusCode()).isEqualTo(404);

        cluster.fallbacks.clear();
        assertThat(cluster.text("film/master.m3u8")).isEqualTo(MASTER.replace("v 1", "v%201"));
    }

    @Test
    void aBrowsersScriptIsToldOfTheFallbackAsAPathwayThatTheGatewayCanWithdraw() throws Exception {
        assertThat(cluster.get("film/master.m3u8?token=a", "User-Agent", "Mozilla/5.0")
                        .body())
                .asString()
                .endsWith("""
                CLOSED-CAPTIONS="cc",PATHWAY-ID="hearthcast"
                v%%201/index.m3u8?token=a&hearthcast-edition=%d
                #EXT-X-CONTENT-STEERING:SERVER-URI="hearthcast-steering.json?token=a&hearthcast-edition=%<d",PATHWAY-ID="hearthcast"
                #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound-fallback",NAME="en",URI="https://cdn.example/f/en.m3u8?site=1&token=a"
                #EXT-X-STREAM-INF:BANDWIDTH=8000,AUDIO="sound-fallback",CLOSED-CAPTIONS="cc",PATHWAY-ID="fallback"
                https://cdn.example/f/v%%201/index.m3u8?site=1&token=a
                """.formatted(film));
    }

    @Test
    void aScriptThatSortsAMapsUrlsFindsOnlyTheGatewaysUnlessThatComesFirstAnyway() throws Exception {
        Path rung = folder.resolve("v 1/index.m3u8");
        Files.writeString(rung, Files.readString(rung).replace("#EXTINF", "#EXT-X-MAP:URI=\"i.mp4\"\n#EXTINF"));
        Files.writeString(rung.resolveSibling("i.mp4"), "init");
        int id = cluster.publish(folder.resolve("master.m3u8"), "film").id();
        String playlist = "film/v%201/index.m3u8?token=a";
        String map = "i.mp4?token=a&hearthcast-edition=" + id + "\"\n";

        cluster.fallbacks.put(id, FallbackUrl.parse("http://10.0.0.1/f/"));
        String own = "Host: 127.0.0.1:" + cluster.port() + "\r\n";
        String direct = own + KEEP_ALIVE;
        assertThat(askAsScript(playlist, direct))
                .contains("URI=\"" + cluster.url("film/v%201/") + map, "\n0.ts?token=a");
        assertThat(List.of(
                        "Host: localhost\r\n" + KEEP_ALIVE,
                        "Host: tv.home:" + (cluster.port() - 1) + "\r\n" + KEEP_ALIVE,
                        own,
                        own + "Connection: close\r\n",
                        direct + "X-Forwarded-Host: tv.example\r\n",
                        direct + "x-forwarded-for: 10.0.0.2\r\n",
                        direct + "X-Forwarded-Proto: https\r\n",
                        direct + "X-Real-IP: 10.0.0.2\r\n",
                        direct + "Forwarded: for=10.0.0.2\r\n",
                        direct + "Via: 1.1 proxy\r\n"))
                .allSatisfy(proxied ->
                        assertThat(askAsScript(playlist, proxied)).as(proxied).contains("URI=\"" + map));

        cluster.fallbacks.put(id, FallbackUrl.parse("https://cdn.example/f/"));
        assertThat(askAsScript(playlist, direct)).contains("URI=\"" + map);
    }

    /** The JDK's client lets nobody set {@code Host} or {@code Connection}. */
    private String askAsScript(String path, String headers) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port())) {
            String head = "GET /" + path + " HTTP/1.1\r\nUser-Agent: Mozilla/5.0\r\n" + headers + "\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void playersThatMightUseItInAShortageAreNotTold() throws Exception {
        for (String agent : List.of("Lavf/59", "ExoPlayerLib/2.19", "Mozilla/5.0")) {
            assertThat(cluster.get("film/master.m3u8", "User-Agent", agent, "Sec-Fetch-Dest", "video")
                            .body())
                    .asString()
                    .startsWith("#EXTM3U")
                    .doesNotContain("cdn");
        }
        Path mpd = Files.writeString(folder.resolve("film.mpd"), """
                <MPD xmlns="urn:mpeg:dash:schema:mpd:2011" mediaPresentationDuration="PT4S">
                <Period><AdaptationSet><Representation id="v" bandwidth="8000">
                <SegmentTemplate media="$Number$.ts" startNumber="0" duration="4"/>
                </Representation></AdaptationSet></Period></MPD>""");
        cluster.fallbacks.put(cluster.publish(mpd, "dash").id(), FallbackUrl.parse("https://cdn.example/f/"));

        assertThat(cluster.get("dash/film.mpd", "User-Agent", "Mozilla/5.0").body())
                .asString()
                .contains("<Period")
                .doesNotContain("cdn");
    }

    @Test
    void aFallbackIsAPlainPublicUrl() {
        for (String bad : List.of(
                "",
                "cdn.example/f",
                "ftp://cdn.example/",
                "https://u:p@cdn.example/",
                "https://cdn.example/a\"b",
                "https://cdn.example/a\r\nb",
                "https://cdn.example/#a",
                "https://cdn.example/" + "a".repeat(1_000))) {
            assertThatThrownBy(() -> FallbackUrl.parse(bad)).as(bad).isInstanceOf(BadInput.class);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_CAPACITY", "TOO_SLOW", "OVER_LIMIT", "NO_SCHEDULER"})
    void anyRefusalOfAStormWithdrawsThePathway(Refusal reason) throws Exception {
        cluster.refuses = _ -> true;
        cluster.retryAfterMs = 60_000;
        cluster.refusal = reason;

        assertThat(cluster.get("film/0.ts").statusCode()).isEqualTo(503);
        assertThat(cluster.text("film/hearthcast-steering.json")).contains("[\"hearthcast\"]");
    }

    private String location(String path, String... headers) throws Exception {
        HttpResponse<byte[]> answer = cluster.get(path, headers);
        assertThat(answer.statusCode()).isEqualTo(302);
        assertThat(answer.headers().firstValue("Hearthcast-Source")).hasValue("fallback");
        return answer.headers().firstValue("Location").orElseThrow();
    }
}
