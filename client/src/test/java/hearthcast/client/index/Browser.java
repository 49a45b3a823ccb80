package hearthcast.client.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hearthcast.common.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** hls.js or dash.js in headless Chromium, on a page of another origin than the gateway's. The page reports ten times a second. */
public final class Browser implements AutoCloseable {
    /** The page's origin, whatever port serves it. */
    public static final String ORIGIN = "http://player.test";

    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final String HLS_JS = "/META-INF/resources/webjars/hls.js/1.4.12/dist/hls.min.js";

    /**
     * What the player has done so far.
     *
     * @param rung the one on screen, where 0 is the lowest
     * @param height of the decoded picture, which shows the rung within an automatic stream
     * @param stalls how often the buffer ran dry in mid-play
     * @param sources the Hearthcast-Source of each segment
     * @param log errors and changes of rung, for failure messages
     */
    public record State(
            double timeS,
            int frames,
            int rung,
            int height,
            int timeline,
            int stalls,
            boolean ended,
            boolean failed,
            List<String> sources,
            List<String> log) {}

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final AtomicReference<String> seekTo = new AtomicReference<>("");
    private final Chromium chromium;
    private volatile State state = new State(0, 0, -1, 0, 0, 0, false, false, List.of(), List.of());

    /** {@code config} is JSON for the Hls constructor. The system property {@code hlsjs} names another build of hls.js. */
    public Browser(Path scratch, String playlistUrl, String config) throws IOException {
        this(scratch, playlistUrl, config, hlsJs());
    }

    /** The page plays an MPD with dash.js, so {@code player} has to be that. */
    public Browser(Path scratch, String playlistUrl, String config, byte[] player) throws IOException {
        server.createContext("/", exchange -> reply(exchange, "text/html", resource("player.html")));
        server.createContext("/player.js", exchange -> reply(exchange, "text/javascript", player));
        server.createContext("/state", exchange -> {
            state = Json.MAPPER.readValue(exchange.getRequestBody(), State.class);
            reply(exchange, "text/plain", seekTo.getAndSet("").getBytes(UTF_8));
        });
        server.start();
        chromium = new Chromium(
                scratch,
                "--host-resolver-rules=MAP player.test 127.0.0.1:"
                        + server.getAddress().getPort() + ", " + Chromium.LOOPBACK_ONLY,
                "%s/?url=%s&config=%s"
                        .formatted(ORIGIN, URLEncoder.encode(playlistUrl, UTF_8), URLEncoder.encode(config, UTF_8)));
    }

    public State await(String what, Predicate<State> condition) throws InterruptedException {
        long startNs = System.nanoTime();
        while (true) {
            State now = state;
            assertThat(now.failed).as("a fatal error before %s: %s", what, now).isFalse();
            if (condition.test(now)) {
                return now;
            }
            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .as("%s: %s", what, now)
                    .isLessThan(PATIENCE);
            Thread.sleep(50);
        }
    }

    public void seek(double timeS) {
        seekTo.set(Double.toString(timeS));
    }

    @Override
    public void close() {
        chromium.close();
        server.stop(0);
    }

    private static byte[] hlsJs() throws IOException {
        String otherBuild = System.getProperty("hlsjs");
        return otherBuild == null ? resource(HLS_JS) : Files.readAllBytes(Path.of(otherBuild));
    }

    private static byte[] resource(String name) throws IOException {
        try (InputStream in = Browser.class.getResourceAsStream(name)) {
            return in.readAllBytes();
        }
    }

    private static void reply(HttpExchange exchange, String type, byte[] body) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", type);
            exchange.sendResponseHeaders(200, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
