package hearthcast.client.index;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A page in Chromium, read and clicked through the DevTools protocol. */
public final class Tab implements AutoCloseable, WebSocket.Listener {
    private static final long PATIENCE_S = 240;

    private final Chromium chromium;
    private final Path log;
    private final HttpClient http = HttpClient.newHttpClient();
    private final BlockingQueue<String> answers = new LinkedBlockingQueue<>();
    private final StringBuilder partial = new StringBuilder();
    private WebSocket socket;
    private String session;

    public Tab(Path scratch) throws IOException {
        chromium = new Chromium(scratch, "--remote-debugging-port=0", "about:blank");
        log = scratch.resolve("chromium.log");
    }

    /** Once only. */
    public void open(String url) throws Exception {
        Matcher address = Pattern.compile("(ws://\\S+)\\n").matcher("");
        long startNs = System.nanoTime();
        while (!address.reset(Files.readString(log)).find()) {
            assertThat(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs))
                    .as("seconds until Chromium listens")
                    .isLessThan(PATIENCE_S);
            Thread.sleep(20);
        }
        socket = http.newWebSocketBuilder()
                .buildAsync(URI.create(address.group(1)), this)
                .get(PATIENCE_S, TimeUnit.SECONDS);
        String target =
                call("Target.createTarget", Map.of("url", url)).path("targetId").asString();
        session = call("Target.attachToTarget", Map.of("targetId", target, "flatten", true))
                .path("sessionId")
                .asString();
    }

    public void visit(String url) throws InterruptedException {
        call("Page.navigate", Map.of("url", url));
    }

    public void setWidth(int pixels) throws InterruptedException {
        call(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", pixels, "height", 844, "deviceScaleFactor", 1, "mobile", false));
    }

    /** Waits until the element's visible text has a match for the pattern. */
    public void awaitText(String selector, String pattern) throws InterruptedException {
        long startNs = System.nanoTime();
        for (String text = text(selector);
                !Pattern.compile(pattern).matcher(text).find();
                text = text(selector)) {
            assertThat(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs))
                    .as("seconds until %s has %s; it has: %s", selector, pattern, text)
                    .isLessThan(PATIENCE_S);
            Thread.sleep(100);
        }
    }

    public void click(String selector) throws InterruptedException {
        evaluate("document.querySelector('" + selector + "').click()");
    }

    public String text(String selector) throws InterruptedException {
        return evaluate("document.querySelector('" + selector + "')?.innerText ?? ''");
    }

    public String evaluate(String script) throws InterruptedException {
        return call("Runtime.evaluate", Map.of("expression", script))
                .at("/result/value")
                .asString("");
    }

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
        partial.append(part);
        if (last) {
            answers.add(partial.toString());
            partial.setLength(0);
        }
        from.request(1);
        return null;
    }

    @Override
    public void close() {
        http.shutdownNow();
        chromium.close();
    }

    /** Skips events, which have no id. */
    private JsonNode call(String method, Map<String, Object> params) throws InterruptedException {
        var message = Json.MAPPER
                .createObjectNode()
                .put("id", 1)
                .put("method", method)
                .putPOJO("params", params);
        if (session != null) {
            message.put("sessionId", session);
        }
        socket.sendText(Json.MAPPER.writeValueAsString(message), true).join();
        while (true) {
            String answer = answers.poll(PATIENCE_S, TimeUnit.SECONDS);
            assertThat(answer).as("an answer to %s", method).isNotNull();
            JsonNode json = Json.MAPPER.readTree(answer);
            if (json.has("id")) {
                return json.path("result");
            }
        }
    }
}
