package hearthcast.client.admin;

import hearthcast.common.tls.Tls;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.Future;

/** The connections of an {@link AdminClient}, which are given up whenever its TLS has new keys. Thread-safe. */
final class Connections implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private final Tls tls;
    private HttpClient http;
    private boolean closed;

    Connections(Tls tls) {
        this.tls = tls;
        http = open(tls);
    }

    synchronized <T> Future<HttpResponse<T>> send(HttpRequest request, HttpResponse.BodyHandler<T> reader) {
        if (!closed && !http.sslContext().equals(tls.presentContext())) {
            http.shutdown();
            http = open(tls);
        }
        return http.sendAsync(request, reader);
    }

    @Override
    public synchronized void close() {
        closed = true;
        http.shutdownNow();
    }

    private static HttpClient open(Tls tls) {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(CONNECT_TIMEOUT)
                .sslContext(tls.presentContext())
                .build();
    }
}
