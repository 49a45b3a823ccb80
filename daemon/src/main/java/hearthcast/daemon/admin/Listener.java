package hearthcast.daemon.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.AdminToken;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.io.Listening;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP or HTTPS port and its routes. It checks who is calling before it reads a body, and counts refusals. */
public final class Listener implements AutoCloseable {
    public static final int DEFAULT_MAX_BODY_BYTES = AdminClient.DEFAULT_MAX_BODY_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final int BACKLOG = 1024;
    private static final int SCRAP_BYTES = 8_192;
    private static final String BEARER = "Bearer ";

    static {
        // The JDK's server takes its limits only from system properties, once per process.
        Map.of(
                        "jdk.httpserver.maxConnections", "2048",
                        "sun.net.httpserver.maxIdleConnections", "1024",
                        "sun.net.httpserver.maxReqHeaderSize", "16384",
                        "sun.net.httpserver.maxReqTime", "30",
                        "sun.net.httpserver.nodelay", "true")
                .forEach(System.getProperties()::putIfAbsent);
    }

    private enum Refusal {
        UNAUTHORIZED,
        NO_ROUTE,
        TOO_LARGE,
        BAD_REQUEST
    }

    private record Route(Access access, int maxBodyBytes, Gate gate, Handler handler) {}

    private final HttpServer server;
    private final @Nullable Tls tls;
    private final AdminToken.Hashes operator;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final Map<Refusal, LongAdder> refusals = new EnumMap<>(Refusal.class);
    private volatile boolean starting;
    private volatile UnaryOperator<AdminReply> errorLimiter = UnaryOperator.identity();

    private Listener(HttpServer server, InetSocketAddress address, @Nullable Tls tls, AdminToken.Hashes operator) {
        this.server = server;
        this.tls = tls;
        this.operator = operator;
        this.starting = tls != null;
        for (Refusal refusal : Refusal.values()) {
            refusals.put(refusal, new LongAdder());
        }
        try {
            server.bind(Listening.only(address), BACKLOG);
        } catch (IOException e) {
            server.stop(0);
            throw new BadInput(
                    "cannot listen on " + Hosts.join(address.getHostString(), address.getPort()) + ": " + e.getMessage()
                            + (String.valueOf(e.getMessage()).contains("assign requested address")
                                    ? "; a server whose host is not an address of this machine needs `bind` in cluster.toml"
                                    : ""),
                    e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
    }

    /** Only routes open to {@link Access#ANYONE} can be reached here. */
    public static Listener plain(InetSocketAddress address) throws IOException {
        return new Listener(HttpServer.create(), address, null, AdminToken.Hashes.NOBODY);
    }

    /** Without a token's hashes, nobody is an administrator here. Call {@link #ready} once it has all its routes. */
    public static Listener tls(InetSocketAddress address, Tls tls, AdminToken.@Nullable Hashes operator)
            throws IOException {
        return tls(address, tls, operator, () -> {});
    }

    public static Listener tls(
            InetSocketAddress address, Tls tls, AdminToken.@Nullable Hashes operator, Runnable onHandshake)
            throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls.contextForAnyCaller()) {
            @Override
            public void configure(HttpsParameters connection) {
                onHandshake.run();
                SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                parameters.setProtocols(new String[] {"TLSv1.3"});
                parameters.setWantClientAuth(true);
                connection.setSSLParameters(parameters);
            }
        });
        return new Listener(server, address, tls, Objects.requireNonNullElse(operator, AdminToken.Hashes.NOBODY));
    }

    public void route(String method, String path, Access access, int maxBodyBytes, Handler handler) {
        route(method, path, access, maxBodyBytes, Gate.OPEN, handler);
    }

    void route(String method, String path, Access access, int maxBodyBytes, Gate gate, Handler handler) {
        routes.put(method + " " + path, new Route(access, maxBodyBytes, gate, handler));
    }

    /** Passes every error that the listener makes itself, as for an unknown route or a handler's exception, through this. It may block. */
    public void limitErrors(UnaryOperator<AdminReply> limiter) {
        errorLimiter = limiter;
    }

    /** Until this, a route that is missing may yet be added, so its caller is told to try again. */
    public void ready() {
        starting = false;
    }

    public void reportTo(Metrics metrics, String name) {
        refusals.forEach((refusal, count) -> metrics.counter(
                "http_refused",
                "Calls turned away, by listener and reason.",
                count::sum,
                "listener",
                name,
                "reason",
                refusal.name().toLowerCase(Locale.ROOT)));
    }

    public int port() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        List<Runnable> afterwards = new ArrayList<>();
        try {
            send(exchange, answer(exchange, afterwards));
        } finally {
            afterwards.forEach(Runnable::run);
        }
    }

    /**
     * On an exception the JDK drops the connection, so half a reply never passes for whole. The streams are closed here,
     * because {@link HttpExchange#close} swallows their failures, and the connection then keeps its place for good.
     */
    private static void send(HttpExchange exchange, AdminReply reply) throws IOException {
        if (reply.equals(AdminReply.HANG_UP)) {
            throw new IOException("hung up");
        }
        exchange.getRequestBody().close();
        exchange.getResponseHeaders().set("Content-Type", reply.contentType());
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        if (reply.length() == 0 || exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(reply.status(), -1);
        } else {
            exchange.sendResponseHeaders(reply.status(), reply.length() == AdminReply.STREAMED ? 0 : reply.length());
            reply.body().writeTo(exchange.getResponseBody());
            exchange.getResponseBody().close();
        }
    }

    private AdminReply answer(HttpExchange exchange, List<Runnable> afterwards) throws IOException {
        boolean complete = !starting;
        Route route = routes.get(
                exchange.getRequestMethod() + " " + exchange.getRequestURI().getRawPath());
        if (route == null) {
            return complete
                    ? refuse(Refusal.NO_ROUTE, 404, "this server has no such route")
                    : error(503, "this server is still starting");
        }
        if (!isAllowed(exchange, route.access)) {
            discard(exchange.getRequestBody(), route.maxBodyBytes);
            return refuse(Refusal.UNAUTHORIZED, 401, "the server does not accept this token or certificate");
        }
        String query = exchange.getRequestURI().getRawQuery();
        InetSocketAddress caller = exchange.getRemoteAddress();
        try {
            try {
                afterwards.add(
                        route.gate.enter(new AdminRequest(query, new byte[0], caller), bodyBytes(exchange, route)));
            } catch (IOException | BadInput refusal) {
                discard(exchange.getRequestBody(), route.maxBodyBytes);
                throw refusal;
            }
            byte[] body = exchange.getRequestBody().readNBytes(route.maxBodyBytes + 1);
            if (body.length > route.maxBodyBytes) {
                return refuse(Refusal.TOO_LARGE, 413, "the body is over " + route.maxBodyBytes + " bytes");
            }
            return route.handler.handle(new AdminRequest(query, body, caller));
        } catch (BadInput e) {
            return refuse(Refusal.BAD_REQUEST, 400, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            return error(503, String.valueOf(e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return error(503, "the server is stopping");
        } catch (RuntimeException e) {
            LOG.error("{} failed", exchange.getRequestURI().getRawPath(), e);
            return error(500, "internal error; see the server's log");
        }
    }

    /** The most that will be read. The JDK's server has refused a length that is no number. */
    private static long bodyBytes(HttpExchange exchange, Route route) {
        String length = exchange.getRequestHeaders().getFirst("Content-Length");
        return length == null ? route.maxBodyBytes : Math.clamp(Long.parseLong(length), 0, route.maxBodyBytes);
    }

    /** A client that is still sending would see a reset instead of the refusal. */
    private static void discard(InputStream body, int mostBytes) throws IOException {
        byte[] scrap = new byte[SCRAP_BYTES];
        int left = mostBytes;
        while (left > 0 && body.readNBytes(scrap, 0, scrap.length) == scrap.length) {
            left -= scrap.length;
        }
    }

    private boolean isAllowed(HttpExchange exchange, Access access) {
        return switch (access) {
            case ANYONE -> true;
            case SERVER -> isOperator(exchange) || hasCertificate(exchange);
            case ADMIN -> isOperator(exchange);
        };
    }

    private boolean isOperator(HttpExchange exchange) {
        String header = exchange.getRequestHeaders().getFirst("Authorization");
        if (header != null && header.startsWith(BEARER)) {
            return operator.match(header.substring(BEARER.length()));
        }
        try {
            return exchange instanceof HttpsExchange secure
                    && operator.match(
                            secure.getSSLSession().getPeerCertificates()[0].getPublicKey());
        } catch (SSLPeerUnverifiedException anonymous) {
            return false;
        }
    }

    /** Asked at each call, since a connection can outlast the certificate that opened it. */
    private boolean hasCertificate(HttpExchange exchange) {
        return tls != null && exchange instanceof HttpsExchange secure && tls.trustsPeerOf(secure.getSSLSession());
    }

    private AdminReply refuse(Refusal refusal, int status, String message) {
        refusals.computeIfAbsent(refusal, _ -> new LongAdder()).increment();
        return error(status, message);
    }

    private AdminReply error(int status, String message) {
        return errorLimiter.apply(AdminReply.error(status, message));
    }
}
