package hearthcast.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hearthcast.client.hls.Tab;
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
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The demo's player, before a stand-in for the gateway that the test turns from one state to the next. */
class PlayerPageTest {
    private static final String REFUSE = "refuse";
    private static final List<String> ASSETS = List.of(
            "/hearthcast/lab/demo", "/hearthcast/server/dashboard", "/META-INF/resources/webjars/hls.js/1.4.12/dist");

    private final Map<String, byte[]> sample = new ConcurrentHashMap<>();
    private volatile String source = REFUSE;

    @TempDir
    Path scratch;

    @Test
    void itGivesTheReasonForAShortageRecoversAndPlaysWhatIsTyped() throws Exception {
        try (var zip = new ZipInputStream(new ByteArrayInputStream(Bundled.bytes("/hearthcast/lab/demo/sample.zip")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                sample.put(entry.getName(), zip.readAllBytes());
            }
        }
        HttpServer site = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        String origin = "http://127.0.0.1:" + site.getAddress().getPort();
        byte[] link = Json.MAPPER.writeValueAsBytes(Map.of("url", origin + "/sample/master.m3u8"));
        site.createContext("/sample.json", exchange -> send(exchange, 200, link));
        site.createContext("/sample/", this::gateway);
        site.createContext("/ep#1/", this::gateway);
        site.createContext("/", PlayerPageTest::asset);
        site.start();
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
        } finally {
            site.stop(0);
        }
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
