package hearthcast.client.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.admin.HttpCaller.Call;
import hearthcast.client.admin.HttpCaller.Outcome;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.cluster.TrustStore;
import hearthcast.common.io.Json;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Calls a server's HTTP port, from any thread. A refusal of the request itself is thrown as {@link BadInput}, and one of
 * the caller as {@link Unauthorized}. Anything else that another try or another server might cure is an {@link IOException}.
 */
public final class AdminClient implements AutoCloseable {
    public static final int DEFAULT_MAX_BODY_BYTES = 1 << 20;

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** For silence, since the answer is paced by the cap. */
    private static final Duration ROTATIONS_TIMEOUT = Duration.ofSeconds(3);

    private static final int ROTATION_SOURCES = 3;
    private static final int MAX_REPLY_BYTES = 64 << 20;
    private static final int MAX_MESSAGE_BYTES = 1_000;

    /** A reply that keeps coming is given up after so many timeouts all the same. */
    private static final int MOST_EXTENSIONS = 30;

    /** Starts a call, and tells the listener whenever some of its reply arrives. */
    private interface Reading<T> {
        Future<Outcome<T>> start(HttpCaller client, Call call, Runnable listener);
    }

    private final Connections http;
    private final @Nullable TrustStore trust;
    private final @Nullable AdminTokens tokens;
    private final Duration timeout;

    /** Unless this is null, the timeout is for silence. */
    private final @Nullable Runnable onArrival;

    private AdminClient(Connections http, @Nullable TrustStore trust, @Nullable AdminTokens tokens, Duration timeout) {
        this(http, trust, tokens, timeout, null);
    }

    private AdminClient(
            Connections http,
            @Nullable TrustStore trust,
            @Nullable AdminTokens tokens,
            Duration timeout,
            @Nullable Runnable onArrival) {
        this.onArrival = onArrival;
        this.http = http;
        this.trust = trust;
        this.tokens = tokens;
        this.timeout = timeout;
    }

    /** Proves that it holds the admin token. */
    public static AdminClient operator(ClusterDir cluster) {
        return new AdminClient(
                new Connections(cluster.trust().tls()),
                cluster.trust(),
                new AdminTokens(cluster::adminToken),
                DEFAULT_TIMEOUT);
    }

    /** Shows the server certificate. */
    public static AdminClient server(ClusterDir cluster) {
        return new AdminClient(new Connections(cluster.tls()), cluster.trust(), null, DEFAULT_TIMEOUT);
    }

    /** Either of those, for a command that only asks how servers are, and may run on one of their hosts. */
    public static AdminClient onlooker(ClusterDir cluster) {
        return cluster.hasAdminToken() ? operator(cluster) : server(cluster);
    }

    /** Shows nothing. */
    public static AdminClient home(TrustStore trust) {
        return new AdminClient(new Connections(trust.tls()), trust, null, DEFAULT_TIMEOUT);
    }

    public static AdminClient of(Tls tls, @Nullable String token) {
        return new AdminClient(
                new Connections(tls), null, token == null ? null : new AdminTokens(() -> token), DEFAULT_TIMEOUT);
    }

    public static String encode(String queryValue) {
        return URLEncoder.encode(queryValue, UTF_8);
    }

    /** The result shares this client's connections. */
    public AdminClient withTimeout(Duration limit) {
        return new AdminClient(http, trust, tokens, limit);
    }

    /** The same, but {@link #send} waits on for as long as more of the reply arrives within each such time. */
    public AdminClient withTimeoutForSilence(Duration limit) {
        return withTimeoutForSilence(limit, () -> {});
    }

    /** The listener runs whenever some does. */
    public AdminClient withTimeoutForSilence(Duration limit, Runnable listener) {
        return new AdminClient(http, trust, tokens, limit, listener);
    }

    public <T> T get(Server server, String path, Class<T> type) throws IOException {
        return parse(send(server, "GET", path, new byte[0]), type);
    }

    public <T> T get(URI uri, int maxReplyBytes, Class<T> type) throws IOException {
        return parse(send(uri, "GET", new byte[0], maxReplyBytes), type);
    }

    public <T> T post(Server server, String path, Object body, Class<T> type) throws IOException {
        return post(server.adminUri().resolve(path), body, type);
    }

    public <T> T post(URI uri, Object body, Class<T> type) throws IOException {
        return parse(send(uri, "POST", Json.MAPPER.writeValueAsBytes(body), MAX_REPLY_BYTES), type);
    }

    public byte[] send(Server server, String method, String path, byte[] body) throws IOException {
        return send(server.adminUri().resolve(path), method, body, MAX_REPLY_BYTES);
    }

    /** The timeout covers the whole exchange. */
    public byte[] send(URI uri, String method, byte[] body, int maxReplyBytes) throws IOException {
        Outcome<byte[]> response = exchange(
                new Call(method, uri, Map.of(), body),
                (client, call, listener) -> client.fetch(call, maxReplyBytes, listener));
        if (response.status() >= 300) {
            throw failure(uri, response.status(), response.body());
        }
        return response.body();
    }

    /** For long replies: the timeout covers only the wait for the first byte. */
    public InputStream open(Server server, String path) throws IOException {
        URI uri = server.adminUri().resolve(path);
        Outcome<InputStream> response = exchange(Call.get(uri), (client, call, _) -> client.stream(call));
        if (response.status() >= 300) {
            try (InputStream message = response.body()) {
                throw failure(uri, response.status(), message.readNBytes(MAX_MESSAGE_BYTES));
            }
        }
        return response.body();
    }

    @Override
    public void close() {
        http.close();
    }

    /** If either side distrusts the other's certificate, this node may have missed a rotation. A token, too, may have been replaced. */
    private <T> Outcome<T> exchange(Call call, Reading<T> reader) throws IOException {
        URI uri = call.uri();
        int known = trust == null ? 0 : trust.now().rotations().size();
        Set<String> shown = new HashSet<>();
        try {
            Outcome<T> response;
            do {
                String token = tokens == null ? "" : tokens.of(uri);
                shown.add(token);
                response = attempt(call, token, reader);
            } while (response.status() == 401 && tokens != null && tokens.onRefused(uri, shown));
            boolean isOutdated =
                    response.status() == 401 && tokens == null && trust != null && learnsMoreThan(known, trust, uri);
            return isOutdated ? exchange(call, reader) : response;
        } catch (IOException e) {
            if (trust != null && e.getCause() instanceof SSLHandshakeException && learnsMoreThan(known, trust, uri)) {
                return exchange(call, reader);
            }
            throw e;
        }
    }

    /** Rotations prove themselves, so the server that was called may give them too. The join file's schedulers may all have moved. */
    private static boolean learnsMoreThan(int known, TrustStore store, URI called) {
        List<URI> sources = new ArrayList<>(store.sources());
        Collections.shuffle(sources);
        try (AdminClient anonymous =
                new AdminClient(new Connections(Tls.unchecked()), null, null, ROTATIONS_TIMEOUT, () -> {})) {
            for (URI source : Hosts.everyAddress(
                    Stream.concat(sources.stream().limit(ROTATION_SOURCES), Stream.of(called.resolve(TrustStore.ROUTE)))
                            .toList())) {
                if (store.now().rotations().size() > known) {
                    break;
                }
                try {
                    Trust asking = store.now();
                    URI uri = source.resolve(TrustStore.ROUTE + "?" + TrustStore.KNOWN + "="
                            + asking.rotations().size());
                    Rotation[] sent = anonymous.get(uri, DEFAULT_MAX_BODY_BYTES, Rotation[].class);
                    store.learn(
                            asking, Stream.ofNullable(sent).flatMap(Stream::of).toList());
                } catch (IOException | BadInput | IllegalArgumentException unusable) {
                    // The next may do, and the caller hears of the first failure.
                }
            }
        }
        return store.now().rotations().size() > known;
    }

    private <T> Outcome<T> attempt(Call call, String token, Reading<T> reader) throws IOException {
        URI uri = call.uri();
        AtomicBoolean hasNews = new AtomicBoolean();
        Runnable listener = () -> {
            if (onArrival != null) {
                hasNews.set(true);
                onArrival.run();
            }
        };
        Future<Outcome<T>> response = http.send(call, token, (client, own) -> reader.start(client, own, listener));
        try {
            for (int left = MOST_EXTENSIONS; ; left--) {
                try {
                    return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    if (left == 0 || !hasNews.getAndSet(false)) {
                        throw e;
                    }
                }
            }
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            String reason = Objects.requireNonNullElse(cause.getMessage(), "cannot connect");
            throw new IOException(uri.getAuthority() + ": " + reason, cause);
        } catch (TimeoutException e) {
            response.cancel(true);
            throw new HttpTimeoutException(uri.getAuthority() + ": no answer in " + timeout.toMillis() + " ms");
        } catch (InterruptedException e) {
            response.cancel(true);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static IOException failure(URI uri, int status, byte[] body) {
        String message = new String(body, 0, Math.min(body.length, MAX_MESSAGE_BYTES), UTF_8).strip();
        if (status == 400) {
            throw new BadInput(message);
        }
        if (status == 401) {
            throw new Unauthorized(uri.getAuthority() + ": " + message);
        }
        if (status < 500) {
            throw new BadInput(uri.getAuthority() + ": " + message);
        }
        return new IOException(uri.getAuthority() + ": " + message);
    }

    private static <T> T parse(byte[] body, Class<T> type) throws IOException {
        try {
            return Json.MAPPER.readValue(body, type);
        } catch (JacksonException e) {
            throw new IOException("the answer is not a valid " + type.getSimpleName(), e);
        }
    }
}
