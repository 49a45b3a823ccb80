package hearthcast.hls.gateway;

import hearthcast.client.SegmentFetcher;
import hearthcast.core.Counters;
import hearthcast.hls.gateway.Titles.Found;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** Answers requests for {@code /TITLE/path}. Each runs on a thread of its own, and blocks. */
final class Responder {
    private static final String METHODS = "GET, HEAD, OPTIONS";
    private static final int PREFLIGHT_LASTS_S = 7200;

    // The heap's parts. With one more index being unpacked, and full connections, the gateway takes about two thirds.
    private static final int SEGMENT_PARTS = 6;
    private static final int INDEX_PARTS = 8;
    private static final int DOCUMENT_PARTS = 16;
    private static final long MOST_SEGMENT_BYTES = 64 << 20;

    private final Admission admission;
    private final Memory forSegments;
    private final Memory forDocuments;
    private final Titles titles;
    private final Counters<GatewayCounter> counters = new Counters<>(GatewayCounter.class);

    Responder(SegmentFetcher fetcher, GatewaySettings settings) {
        admission = new Admission(settings.origins(), settings.hosts());
        forSegments = new Memory(Math.min(MOST_SEGMENT_BYTES, settings.heapBytes() / SEGMENT_PARTS));
        forDocuments = new Memory(settings.heapBytes() / DOCUMENT_PARTS);
        titles = new Titles(fetcher, forSegments, settings.heapBytes() / INDEX_PARTS);
    }

    Counters<GatewayCounter> counters() {
        return counters;
    }

    /** Throws {@link IOException} if the connection has to be dropped. */
    void respond(Request request, Reply reply) throws IOException, InterruptedException {
        String refusal = admission.check(request, reply.headers());
        HttpMethod method = request.method();
        if (refusal != null) {
            count(GatewayCounter.FORBIDDEN, 1);
            reply.text(HttpResponseStatus.FORBIDDEN, refusal);
        } else if (method.equals(HttpMethod.OPTIONS)) {
            reply.headers()
                    .set("Access-Control-Allow-Methods", METHODS)
                    .set(
                            "Access-Control-Allow-Headers",
                            Objects.requireNonNullElse(request.header("Access-Control-Request-Headers"), "Range"))
                    .set("Access-Control-Allow-Private-Network", "true")
                    .set("Access-Control-Max-Age", PREFLIGHT_LASTS_S);
            reply.noContent();
        } else if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            try {
                get(request, reply);
            } catch (Unavailable e) {
                refuse(e, request, reply);
            }
        } else {
            reply.headers().set("Allow", METHODS);
            reply.text(HttpResponseStatus.METHOD_NOT_ALLOWED, "use " + METHODS);
        }
    }

    private void get(Request request, Reply reply) throws IOException, InterruptedException, Unavailable {
        switch (titles.find(request)) {
            case Found.Text(Document document, String query) -> {
                // Waiting for room would itself keep the text in memory.
                try (var _ = forDocuments.take(document, document.heapBytes(), Duration.ZERO)) {
                    count(GatewayCounter.PLAYLISTS, 1);
                    DocumentSender.send(document, query, request, reply);
                }
            }
            case Found.File file -> new FileSender(file, request, reply, forSegments, this::count).send();
            case Found.Redirect(String location) -> reply.redirect(HttpResponseStatus.FOUND, location);
            case Found.Nothing(String why) -> {
                count(GatewayCounter.NOT_FOUND, 1);
                reply.text(HttpResponseStatus.NOT_FOUND, why);
            }
        }
    }

    private void refuse(Unavailable cause, Request request, Reply reply) throws IOException, InterruptedException {
        Duration waited = reply.isStarted() ? null : request.patience().awaitNextRound();
        if (waited != null) {
            reply.redirect(
                    HttpResponseStatus.TEMPORARY_REDIRECT, request.target().again(waited));
            return;
        }
        count(GatewayCounter.UNAVAILABLE, 1);
        if (reply.isStarted()) {
            throw new IOException(cause);
        }
        reply.headers().set("Retry-After", Math.max(1, Math.ceilDiv(cause.retryAfterMs(), 1000)));
        reply.text(HttpResponseStatus.SERVICE_UNAVAILABLE, "not available now: " + cause.getMessage());
    }

    private synchronized void count(GatewayCounter counter, long amount) {
        counters.add(counter, amount);
    }
}
