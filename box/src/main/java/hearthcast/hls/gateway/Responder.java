package hearthcast.hls.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.Fetched;
import hearthcast.client.Fetched.From;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.Counters;
import hearthcast.hls.Layout;
import hearthcast.hls.Piece;
import hearthcast.hls.TitleIndex;
import hearthcast.hls.TitleIndex.Rung;
import hearthcast.hls.Uris;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Answers requests for {@code /TITLE/path}. Each runs on a thread of its own, and blocks. */
final class Responder {
    private static final String METHODS = "GET, HEAD, OPTIONS";

    /** How much of a range that spans segments is verified before the answer starts. The rest follows one by one. */
    private static final int LEAD_BYTES = 4 << 20;

    private final Titles titles;
    private final Counters<GatewayCounter> counters = new Counters<>(GatewayCounter.class);

    Responder(SegmentFetcher fetcher) {
        titles = new Titles(fetcher);
    }

    Counters<GatewayCounter> counters() {
        return counters;
    }

    /** Throws {@link IOException} if the connection has to be dropped. */
    void respond(HttpRequest request, Reply reply) throws IOException, InterruptedException {
        HttpMethod method = request.method();
        if (method.equals(HttpMethod.OPTIONS)) {
            reply.headers()
                    .set("Access-Control-Allow-Methods", METHODS)
                    .set(
                            "Access-Control-Allow-Headers",
                            request.headers().get("Access-Control-Request-Headers", "Range"))
                    .set("Access-Control-Allow-Private-Network", "true")
                    .set("Access-Control-Max-Age", 7200);
            reply.empty(HttpResponseStatus.NO_CONTENT);
        } else if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            try {
                get(request, reply);
            } catch (Unavailable e) {
                boolean stepDown = e.kind() == Unavailable.Kind.STEP_DOWN;
                count(stepDown ? GatewayCounter.STEERED_DOWN : GatewayCounter.UNAVAILABLE, 1);
                if (reply.isStarted()) {
                    throw new IOException(e);
                }
                reply.headers().set("Retry-After", Math.max(1, Math.ceilDiv(e.retryAfterMs(), 1000)));
                // hls.js retries a 503 on the same rung for half a minute, but changes rung at once after a 4xx.
                reply.text(
                        stepDown ? HttpResponseStatus.TOO_MANY_REQUESTS : HttpResponseStatus.SERVICE_UNAVAILABLE,
                        "not available now: " + e.getMessage());
            }
        } else {
            reply.headers().set("Allow", METHODS);
            reply.text(HttpResponseStatus.METHOD_NOT_ALLOWED, "use " + METHODS);
        }
    }

    private void get(HttpRequest request, Reply reply) throws IOException, InterruptedException, Unavailable {
        Patience patience = new Patience();
        // Netty reads the request line as Latin-1, and some players send UTF-8 unescaped.
        Target target = Target.parse(new String(request.uri().getBytes(ISO_8859_1), UTF_8));
        OpenTitle title = target.title().isEmpty() ? null : titles.open(target.title());
        if (title == null) {
            notFound(reply, "no such title; titles play at /NAME/PLAYLIST");
            return;
        }
        TitleIndex index = title.knownIndex();
        if (index == null || !holds(index.files().get(target.file()), request)) {
            index = title.currentIndex(patience);
        }
        String playlist = index.playlists().get(target.path());
        List<Piece> pieces = index.files().get(target.file());
        if (playlist != null) {
            sendPlaylist(request, reply, target.withToken(playlist).getBytes(UTF_8));
        } else if (pieces != null) {
            sendFile(request, reply, target, title, index, pieces, patience);
        } else if (target.path().isEmpty()) {
            String entry = "/" + Uris.encodePath(target.title() + "/" + index.entry());
            reply.headers().set("Location", target.token().isEmpty() ? entry : Uris.withQuery(entry, target.token()));
            reply.empty(HttpResponseStatus.FOUND);
        } else {
            notFound(reply, "the title has no such file");
        }
    }

    /** Whether a known file, which may be growing, already has the first byte that is asked for. */
    private static boolean holds(@Nullable List<Piece> pieces, HttpRequest request) {
        if (pieces == null) {
            return false;
        }
        ByteRange range = ByteRange.parse(request.headers().get("Range"), size(pieces));
        return range == null || range.length() > 0;
    }

    private void sendPlaylist(HttpRequest request, Reply reply, byte[] text) throws IOException, InterruptedException {
        ByteRange range = request.headers().contains("If-Range")
                ? null
                : ByteRange.parse(request.headers().get("Range"), text.length);
        if (range != null && range.length() == 0) {
            unsatisfiable(reply, text.length);
            return;
        }
        count(GatewayCounter.PLAYLISTS, 1);
        reply.headers().set("Content-Type", ContentTypes.PLAYLIST).set("Cache-Control", "no-cache");
        ByteRange sent = start(reply, range, text.length);
        reply.write(text, (int) sent.from(), (int) sent.length());
        reply.finish();
    }

    private void sendFile(
            HttpRequest request,
            Reply reply,
            Target target,
            OpenTitle title,
            TitleIndex index,
            List<Piece> pieces,
            Patience patience)
            throws IOException, InterruptedException, Unavailable {
        long size = size(pieces);
        String tag = entityTag(title, pieces);
        if (tag.equals(request.headers().get("If-None-Match"))) {
            reply.headers().set("ETag", tag).set("Cache-Control", "no-cache").set(Gateway.SOURCE_HEADER, "cache");
            reply.empty(HttpResponseStatus.NOT_MODIFIED);
            return;
        }
        boolean sameFile = tag.equals(request.headers().get("If-Range", tag));
        ByteRange range = sameFile ? ByteRange.parse(request.headers().get("Range"), size) : null;
        if (range != null && range.length() == 0) {
            unsatisfiable(reply, size);
            return;
        }
        ByteRange wanted = range == null ? new ByteRange(0, size) : range;
        List<Piece> needed = pieces.stream()
                .filter(piece -> piece.end() > wanted.from() && piece.offset() < wanted.to())
                .toList();
        if (needed.stream().mapToLong(piece -> overlap(piece, wanted)).sum() != wanted.length()) {
            notFound(reply, "part of this range has left the live window");
            return;
        }

        // Other players step down after a 503, or cannot at all, so they are better served by patience.
        List<Rung> rungs = request.headers().contains("Origin") ? index.rungs() : List.of();
        Deque<Fetched> lead = new ArrayDeque<>();
        while (lead.size() < needed.size() && needed.get(lead.size()).offset() - wanted.from() < LEAD_BYTES) {
            lead.add(title.fetch(needed.get(lead.size()), lead.isEmpty() ? rungs : List.of(), patience));
        }
        From from = lead.stream().map(Fetched::from).reduce(Responder::both).orElse(From.CACHE);
        count(GatewayCounter.valueOf("FROM_" + from), 1);
        boolean secret = needed.stream().anyMatch(piece -> piece.track() == Layout.KEY_TRACK);
        reply.headers()
                .set("Content-Type", ContentTypes.of(target.path()))
                .set("Cache-Control", secret ? "no-store" : "no-cache")
                .set("ETag", tag)
                .set(Gateway.SOURCE_HEADER, from.name().toLowerCase(Locale.ROOT));
        start(reply, range, size);
        for (Piece piece : request.method().equals(HttpMethod.HEAD) ? List.<Piece>of() : needed) {
            byte[] content = (lead.isEmpty() ? title.fetch(piece, List.of(), new Patience()) : lead.remove()).content();
            int length = overlap(piece, wanted);
            reply.write(content, (int) Math.max(0, wanted.from() - piece.offset()), length);
            count(GatewayCounter.BYTES_SENT, length);
        }
        reply.finish();
    }

    private static ByteRange start(Reply reply, @Nullable ByteRange range, long size)
            throws IOException, InterruptedException {
        reply.headers().set("Accept-Ranges", "bytes");
        if (range == null) {
            reply.start(HttpResponseStatus.OK, size);
            return new ByteRange(0, size);
        }
        reply.headers().set("Content-Range", "bytes " + range.from() + "-" + (range.to() - 1) + "/" + size);
        reply.start(HttpResponseStatus.PARTIAL_CONTENT, range.length());
        return range;
    }

    /** Title ids are never reused and a segment never changes, so the last segment's key names the content. */
    private static String entityTag(OpenTitle title, List<Piece> pieces) {
        Piece last = pieces.isEmpty() ? new Piece(0, 0, 0, 0) : pieces.getLast();
        return "\"" + title.id() + "-" + last.track() + "-" + last.sequence() + "-" + last.end() + "\"";
    }

    private static long size(List<Piece> pieces) {
        return pieces.isEmpty() ? 0 : pieces.getLast().end();
    }

    private static int overlap(Piece piece, ByteRange range) {
        return (int) (Math.min(piece.end(), range.to()) - Math.max(piece.offset(), range.from()));
    }

    private static From both(From a, From b) {
        return a == b || b == From.CACHE ? a : a == From.CACHE ? b : From.MIXED;
    }

    private static void unsatisfiable(Reply reply, long size) throws IOException, InterruptedException {
        reply.headers().set("Content-Range", "bytes */" + size);
        reply.text(HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE, "the file has " + size + " bytes");
    }

    private void notFound(Reply reply, String message) throws IOException, InterruptedException {
        count(GatewayCounter.NOT_FOUND, 1);
        reply.text(HttpResponseStatus.NOT_FOUND, message);
    }

    private synchronized void count(GatewayCounter counter, long amount) {
        counters.add(counter, amount);
    }
}
