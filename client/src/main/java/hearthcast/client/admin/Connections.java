package hearthcast.client.admin;

import hearthcast.client.admin.HttpCaller.Call;
import hearthcast.client.cluster.AdminToken;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import javax.net.ssl.SSLContext;

/** The connections of an {@link AdminClient}, which are given up whenever its TLS has new keys. Thread-safe. */
final class Connections implements AutoCloseable {
    private final Tls tls;

    /** By the token whose key they prove, which is empty for those that show only what {@link #tls} has. */
    private final Map<String, HttpCaller> clients = new HashMap<>();

    private SSLContext openedWith;
    private boolean closed;

    Connections(Tls tls) {
        this.tls = tls;
        openedWith = tls.presentContext();
    }

    /** Proves the admin token or shows it, unless it is empty. */
    synchronized <T> Future<T> send(Call call, String token, BiFunction<HttpCaller, Call, Future<T>> how) {
        if (closed) {
            return CompletableFuture.failedFuture(new IOException("closed"));
        }
        if (!openedWith.equals(tls.presentContext())) {
            clients.values().forEach(HttpCaller::retire);
            clients.clear();
            openedWith = tls.presentContext();
        }
        String key = AdminToken.isKey(token) ? token : "";
        Map<String, String> headers = token.equals(key) ? Map.of() : Map.of("Authorization", "Bearer " + token);
        return how.apply(
                clients.computeIfAbsent(key, this::open), new Call(call.method(), call.uri(), headers, call.body()));
    }

    @Override
    public synchronized void close() {
        closed = true;
        clients.values().forEach(HttpCaller::close);
    }

    private HttpCaller open(String key) {
        Tls own = key.isEmpty() ? tls : new Tls(AdminToken.keyManager(key), tls.trustManager());
        return new HttpCaller(own.presentContext());
    }
}
