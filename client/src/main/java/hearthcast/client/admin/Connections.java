package hearthcast.client.admin;

import hearthcast.client.cluster.AdminToken;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;

/** The connections of an {@link AdminClient}, which are given up whenever its TLS has new keys. Thread-safe. */
final class Connections implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private final Tls tls;

    /** By the token whose key they prove, which is empty for those that show only what {@link #tls} has. */
    private final Map<String, HttpClient> clients = new HashMap<>();

    private SSLContext openedWith;
    private boolean closed;

    Connections(Tls tls) {
        this.tls = tls;
        openedWith = tls.presentContext();
    }

    /** Proves the admin token or shows it, unless it is empty. */
    synchronized <T> Future<HttpResponse<T>> send(
            HttpRequest.Builder request, String token, HttpResponse.BodyHandler<T> reader) {
        if (closed) {
            return CompletableFuture.failedFuture(new IOException("closed"));
        }
        if (!openedWith.equals(tls.presentContext())) {
            clients.values().forEach(HttpClient::shutdown);
            clients.clear();
            openedWith = tls.presentContext();
        }
        String key = AdminToken.isKey(token) ? token : "";
        if (!token.equals(key)) {
            request.header("Authorization", "Bearer " + token);
        }
        return clients.computeIfAbsent(key, this::open).sendAsync(request.build(), reader);
    }

    @Override
    public synchronized void close() {
        closed = true;
        clients.values().forEach(HttpClient::shutdownNow);
    }

    private HttpClient open(String key) {
        Tls own = key.isEmpty() ? tls : new Tls(AdminToken.keyManager(key), tls.trustManager());
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .sslContext(own.presentContext())
                .build();
    }
}
