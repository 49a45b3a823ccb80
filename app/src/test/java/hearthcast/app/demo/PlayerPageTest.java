package hearthcast.app.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hearthcast.client.index.Tab;
import hearthcast.common.io.Json;
import hearthcast.common.process.Bundled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The demo's player, before a stand-in for the gateway that the test turns from one state to the next. */
class PlayerPageTest {
    private static final String REFUSE = "refuse";
    private static final List<String> ASSETS = List.of(
            "/hearthcast/app/demo", "/hearthcast/server/dashboard", "/META-INF/resources/webjars/hls.js/1.4.12/dist");

    private static final String MPD = """
            <MPD type="static" mediaPresentationDuration="PT60S"><Period><AdaptationSet mimeType="video/mp4" codecs="avc1.4d401e">
              <SegmentTemplate duration="2" startNumber="0" media="$RepresentationID$/$Number%02d$.m4s?hearthcast-edition=EDITION"/>
              <Representation id="144p" bandwidth="50000"><SegmentTemplate initialization="144p/init_2.mp4?hearthcast-edition=EDITION"/></Representation>
              <Representation id="360p" bandwidth="200000"><SegmentTemplate initialization="360p/init_0.mp4?hearthcast-edition=EDITION"/></Representation>
            </AdaptationSet></Period></MPD>""";

    private final Map<String, byte[]> sample = new ConcurrentHashMap<>();
    private volatile String source = REFUSE;
    private volatile String filmsTop = "360p/index.m3u8";
    private volatile int edition = 1;
    private volatile int oldestEdition = 1;

    /** The first that was fetched of each edition. */
    private final Map<Integer, String> firstSegments = new ConcurrentHashMap<>();

    private HttpServer site;
    private String origin;

    @TempDir
    Path scratch;

    @BeforeEach
    void serve() throws IOException {
        try (var zip = new ZipInputStream(new ByteArrayInputStream(Bundled.bytes("/hearthcast/app/demo/sample.zip")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                sample.put(entry.getName(), zip.readAllBytes());
            }
        }
        site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        origin = "http://127.0.0.1:" + site.getAddress().getPort();
        byte[] link = Json.MAPPER.writeValueAsBytes(Map.of("url", origin + "/sample/master.m3u8"));
        site.createContext("/sample.json", exchange -> send(exchange, 200, link));
        site.createContext("/sample/", this::gateway);
        site.createContext("/ep#1/", this::gateway);
        site.createContext("/film/", this::film);
        site.createContext("/film/360p/init", this::gateway);
        site.createContext("/dashboard.json", this::figures);
        site.createContext("/", PlayerPageTest::asset);
        site.start();
    }

    @AfterEach
    void stop() {
        site.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"360p/index.m3u8", "360p/other.m3u8"})
    void aReplacedTitleIsFinishedAndItsSuccessorPlayedFromItsStart(String successorsTop) throws Exception {
        source = "peer";
        try (Tab tab = new Tab(scratch)) {
            tab.open(origin + "/index.html?play=film/360p/index.m3u8");
            tab.awaitText("#arrivals", "peer");

            sample.put(successorsTop, sample.remove("360p/index.m3u8"));
            filmsTop = successorsTop;
            edition = 2;
            tab.awaitText("#trouble", "The new one plays after the end");
            assertThat(firstSegments).containsOnlyKeys(1);
            tab.evaluate("document.querySelector('video').currentTime = 59");
            tab.awaitText("#trouble", "this is the new one");
            tab.awaitText("#arrivals tbody", "^(360p/)?0\\d\\.m4s");
            assertThat(firstSegments).containsEntry(2, "360p/00.m4s");
        }
    }

    @Test
    void aReplacedDashTitleIsFinishedThoughThePlayerChangesRung() throws Exception {
        source = "peer";
        try (Tab tab = new Tab(scratch)) {
            tab.open(origin + "/index.html?play=film/360p/index.m3u8");
            tab.awaitText("#arrivals", "peer");
            tab.evaluate("""
                    const { loadSource } = Hls.prototype;
                    Hls.prototype.loadSource = function (url) {
                      window.hls = this;
                      this.on(Hls.Events.MANIFEST_PARSED, () => { this.startLevel = this.loadLevel = 0; });
                      return loadSource.call(this, url);
                    };
                    document.querySelector('form input').value = 'film/film.mpd';
                    document.querySelector('form').requestSubmit()""");
            tab.awaitText("#arrivals tbody", "144p/\\d\\d\\.m4s");

            edition = 2;
            tab.awaitText("#trouble", "The new one plays after the end");
            tab.evaluate("hls.currentLevel = 1; document.querySelector('video').currentTime = 40; ''");
            tab.awaitText("#arrivals tbody", "360p/[12]\\d\\.m4s");
            assertThat(firstSegments).containsOnlyKeys(1);

            tab.evaluate("document.querySelector('video').currentTime = 59");
            tab.awaitText("#trouble", "this is the new one");
        }
    }

    @Test
    void aTitleThatGoesUnderThePlayerIsNotContinuedInItsSuccessor() throws Exception {
        source = "peer";
        try (Tab tab = new Tab(scratch)) {
            tab.open(origin + "/index.html?play=film/360p/index.m3u8");
            tab.awaitText("#arrivals tbody", "(?s)peer.*peer");
            tab.evaluate("document.querySelector('video').pause(); document.querySelector('video').currentTime = 20");
            tab.awaitText("#arrivals tbody", "^1\\d\\.m4s");

            edition = 2;
            oldestEdition = 2;
            tab.evaluate("document.querySelector('video').currentTime = 45");
            tab.awaitText("#trouble", "this is the new one");
            tab.awaitText("#arrivals tbody", "^0\\d\\.m4s");
            assertThat(firstSegments).containsEntry(2, "360p/00.m4s");
        }
    }

    @Test
    void itGivesTheReasonForAShortageRecoversAndPlaysWhatIsTyped() throws Exception {
        try (Tab tab = new Tab(scratch)) {
            tab.open(origin + "/index.html");
            tab.awaitText("#arrivals", "refused");
            // Or hls.js would try a segment for half a minute before it gave up.
            tab.evaluate("Hls.DefaultConfig.fragLoadPolicy.default.errorRetry.maxNumRetry = 0");
            // hls.js gives up on a playlist after two tries, so a third is the page's doing.
            tab.awaitText("#arrivals", "(?s)(master.m3u8\\s+refused: no capacity.*){3}");
            assertThat(tab.text("#trouble")).contains("no box or share of central is free");
            assertThat(tab.text("#totals")).containsPattern("From peers\\s+–");

            source = "peer";
            tab.awaitText("#totals", "From peers\\s+100%");
            assertThat(tab.evaluate("String(document.querySelector('#trouble').hidden)"))
                    .isEqualTo("true");

            source = REFUSE;
            tab.evaluate("document.querySelector('video').playbackRate = 8");
            tab.awaitText("#arrivals", "\\.m4s\\s+refused: no capacity");
            tab.awaitText("#arrivals tbody", "^master.m3u8\\s+refused");

            source = "central";
            tab.awaitText("#totals", "(?s)From peers\\s+0%.*Refused\\s+0\\s");

            // In a spell of refusals, hls.js adds up the stalls at which it nudged the picture, and gives up at the
            // third.
            tab.evaluate("""
                    const { trigger } = Hls.prototype;
                    Hls.prototype.trigger = function (...event) {
                      Hls.prototype.trigger = trigger;
                      setTimeout(() => this.trigger(Hls.Events.ERROR,
                        { type: 'mediaError', details: 'bufferStalledError', fatal: true, error: new Error() }));
                      return this.trigger(...event);
                    }""");
            tab.awaitText("#trouble", "bufferStalledError");
            assertThat(tab.text("#trouble")).doesNotContain("cannot play");
            source = "mixed";
            tab.awaitText("#arrivals", "mixed");

            Map<String, String> typed = Map.of("peer", "ep#1/master.m3u8", "mixed", origin + "/ep%231/master.m3u8");
            for (String each : typed.keySet()) {
                tab.visit("about:blank");
                tab.awaitText("body", "^$");
                source = each;
                tab.visit(origin + "/index.html?play=" + URLEncoder.encode(typed.get(each), UTF_8));
                tab.awaitText("#arrivals", each);
            }

            String film = new String(sample.get("360p/index.m3u8"), UTF_8);
            sample.put(
                    "360p/live.m3u8",
                    film.replaceAll("#EXT-X-(ENDLIST|PLAYLIST-TYPE).*", "").getBytes(UTF_8));
            tab.visit(origin + "/index.html?play=sample/360p/live.m3u8");
            tab.awaitText("#trouble", "The stream has stopped");
            sample.put("360p/live.m3u8", film.getBytes(UTF_8));
            tab.awaitText("#trouble", "The stream has ended");
        }
    }

    private void film(HttpExchange exchange) throws IOException {
        String file = exchange.getRequestURI().getPath().split("/", 3)[2];
        Matcher named = Pattern.compile("hearthcast-edition=(\\d)")
                .matcher(exchange.getRequestURI().toString());
        boolean isNamed = named.find();
        if (file.endsWith(".mpd")) {
            send(
                    exchange,
                    200,
                    MPD.replace("EDITION", isNamed ? named.group(1) : "" + edition)
                            .getBytes(UTF_8));
        } else if (file.isEmpty()) {
            exchange.getResponseHeaders().set("Location", "/film/" + filmsTop);
            send(exchange, 302, "moved".getBytes(UTF_8));
        } else if (!sample.containsKey(file)) {
            send(exchange, 404, "no such file".getBytes(UTF_8));
        } else if (!isNamed) {
            String playlist = new String(sample.get(file), UTF_8).replace(".m4s", ".m4s?hearthcast-edition=" + edition);
            send(exchange, 200, playlist.getBytes(UTF_8));
        } else if (Integer.parseInt(named.group(1)) < oldestEdition) {
            send(exchange, 404, "gone".getBytes(UTF_8));
        } else {
            firstSegments.putIfAbsent(Integer.parseInt(named.group(1)), file);
            gateway(exchange);
        }
    }

    private void figures(HttpExchange exchange) throws IOException {
        var frame = Map.of("atMs", 1, "all", Map.of("total_directory_version", edition), "regions", Map.of());
        send(
                exchange,
                200,
                Json.MAPPER.writeValueAsBytes(Map.of(
                        "regions",
                        List.of(),
                        "servers",
                        List.of(),
                        "complaints",
                        List.of(),
                        "viewComplaints",
                        List.of(),
                        "frames",
                        List.of(frame))));
    }

    private void gateway(HttpExchange exchange) throws IOException {
        String now = source;
        if (now.equals(REFUSE)) {
            send(exchange, 503, "not available now: NO_CAPACITY (in words)\n".getBytes(UTF_8));
        } else {
            exchange.getResponseHeaders().set("Hearthcast-Source", now);
            send(
                    exchange,
                    200,
                    Objects.requireNonNull(
                            sample.get(exchange.getRequestURI().getPath().split("/", 3)[2])));
        }
    }

    private static void asset(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        for (String folder : ASSETS) {
            if (PlayerPageTest.class.getResource(folder + path) != null) {
                exchange.getResponseHeaders()
                        .set("Content-Type", path.endsWith(".js") ? "text/javascript" : "text/html");
                send(exchange, 200, Bundled.bytes(folder + path));
                return;
            }
        }
        send(exchange, 404, "none".getBytes(UTF_8));
    }

    private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
