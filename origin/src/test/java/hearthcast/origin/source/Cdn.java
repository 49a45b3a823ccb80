package hearthcast.origin.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;

/** A web server on loopback whose answers a test writes. It ignores Range unless the test answers it. */
public final class Cdn implements AutoCloseable {
    public record Ask(String path, String query, Headers headers) {
        public String header(String name) {
            return Objects.toString(headers.getFirst(name), "");
        }

        /** The last step of the path. */
        public String name() {
            return path.substring(path.lastIndexOf('/') + 1);
        }
    }

    /** With {@code dripMs}, it pauses after each byte. */
    public record Reply(int status, String body, List<String> headers, int dripMs, Charset charset) {
        public Reply(int status, String body, List<String> headers, int dripMs) {
            this(status, body, headers, dripMs, UTF_8);
        }
    }

    /** A publisher asks for all its renditions at once, and a connection that finds the queue full waits for seconds. */
    private static final int BACKLOG = 1_024;

    private static final String CHUNKED = "Transfer-Encoding: chunked";

    public final List<Ask> asked = new CopyOnWriteArrayList<>();
    public volatile Function<Ask, Reply> script = _ -> status(404);

    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);

    public Cdn() throws IOException {
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::answer);
        server.start();
    }

    /** Each header is {@code Name: value}. */
    public static Reply ok(String body, String... headers) {
        return new Reply(200, body, List.of(headers), 0);
    }

    public static Reply ok(byte[] body) {
        return new Reply(200, new String(body, ISO_8859_1), List.of(), 0, ISO_8859_1);
    }

    public static Reply chunked(byte[] body) {
        return new Reply(200, new String(body, ISO_8859_1), List.of(CHUNKED), 0, ISO_8859_1);
    }

    /** Bytes that are no text, and so can pass for sound or pictures. */
    public static String media(String label) {
        return "\0" + label;
    }

    /** Answers a Range. */
    public static Reply file(Ask ask, String body, String... headers) {
        if (ask.header("Range").isEmpty()) {
            return ok(body, headers);
        }
        String[] range = ask.header("Range").split("[=-]", -1);
        int from = Integer.parseInt(range[1]);
        int to = Math.min(Integer.parseInt(range[2]) + 1, body.length());
        String sent = "Content-Range: bytes %d-%d/%d".formatted(from, to - 1, body.length());
        return new Reply(
                206,
                body.substring(from, to),
                Stream.concat(Stream.of(sent), Stream.of(headers)).toList(),
                0);
    }

    public static Reply status(int status, String... headers) {
        return new Reply(status, "", List.of(headers), 0);
    }

    public URI url(String path) {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
    }

    public SourceAccess access(String... headers) {
        return SourceAccess.of(url("/"), List.of(), List.of(headers), "");
    }

    /** How many requests there have been for a file of this name. */
    public long count(String name) {
        return asked.stream().filter(ask -> ask.name().equals(name)).count();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange exchange) throws IOException {
        URI uri = exchange.getRequestURI();
        Ask ask = new Ask(uri.getRawPath(), Objects.toString(uri.getQuery(), ""), exchange.getRequestHeaders());
        asked.add(ask);
        Reply reply = script.apply(ask);
        byte[] body = reply.body.getBytes(reply.charset);
        reply.headers.stream()
                .map(header -> header.split(": ", 2))
                .forEach(header -> exchange.getResponseHeaders().add(header[0], header[1]));
        exchange.getResponseHeaders()
                .add("Connection", "close"); // Or else Nagle's algorithm holds each body for 40 ms.
        try (exchange) {
            exchange.sendResponseHeaders(
                    reply.status, reply.headers.contains(CHUNKED) ? 0 : body.length == 0 ? -1 : body.length);
            for (int at = 0, step = reply.dripMs > 0 ? 1 : body.length; at < body.length; at += step) {
                exchange.getResponseBody().write(body, at, step);
                exchange.getResponseBody().flush();
                Thread.sleep(reply.dripMs);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
