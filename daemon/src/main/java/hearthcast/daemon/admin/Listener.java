package hearthcast.daemon.admin;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.AdminToken;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.tls.Tls;
import hearthcast.transport.net.TcpCounts;
import hearthcast.transport.net.TcpPort;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP or HTTPS port and its routes. It checks who is calling before it reads a body, and counts refusals. */
public final class Listener implements AutoCloseable {
    public static final int DEFAULT_MAX_BODY_BYTES = AdminClient.DEFAULT_MAX_BODY_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
    private static final String BEARER = "Bearer ";
    private static final int MOST_CONNECTIONS = 2_048;

    /** Beyond so many, a connection ends with its reply, to leave room for new ones. */
    private static final int MOST_KEPT = MOST_CONNECTIONS / 2;

    /** Longer than a client keeps an idle connection, so that no call meets its close. */
    private static final Duration HEAD_WITHIN = Duration.ofSeconds(40);

    /** A caller that is still sending would see a reset instead of its refusal. So this much more than the route takes is read. */
    private static final int DISCARDED_BYTES = 64 << 10;

    /** For handshakes, and as many again for ciphers. A port without TLS needs only one. */
    private static final int TLS_THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 16);

    private enum Refusal {
        UNAUTHORIZED,
        NO_ROUTE,
        TOO_LARGE,
        BAD_REQUEST
    }

    private record Route(Access access, int maxBodyBytes, Gate gate, Handler handler) {}

    private final TcpPort port;
    private final Handshakes handshakes;
    private final AtomicInteger connections = new AtomicInteger();
    private final @Nullable Tls tls;
    private final AdminToken.Hashes operator;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final Map<Refusal, LongAdder> refusals = new EnumMap<>(Refusal.class);
    private volatile boolean starting;
    private volatile UnaryOperator<AdminReply> errorLimiter = UnaryOperator.identity();
    private volatile @Nullable LongConsumer meter;

    private Listener(InetSocketAddress address, @Nullable Tls tls, AdminToken.Hashes operator, Handshakes.Toll toll) {
        this.tls = tls;
        this.operator = operator;
        this.starting = tls != null;
        handshakes = new Handshakes(TLS_THREADS, toll);
        for (Refusal refusal : Refusal.values()) {
            refusals.put(refusal, new LongAdder());
        }
        try {
            port = new TcpPort(address, tls == null ? 1 : TLS_THREADS, this::accept);
        } catch (IOException e) {
            throw new BadInput(
                    "cannot listen on " + Hosts.join(address.getHostString(), address.getPort()) + ": " + e.getMessage()
                            + (String.valueOf(e.getMessage()).contains("assign requested address")
                                    ? "; a server whose host is not an address of this machine needs `bind` in cluster.toml"
                                    : ""),
                    e);
        }
    }

    /** Only routes open to {@link Access#ANYONE} can be reached here. */
    public static Listener plain(InetSocketAddress address) throws IOException {
        return new Listener(address, null, AdminToken.Hashes.NOBODY, Handshakes.Toll.FREE);
    }

    /** Without a token's hashes, nobody is an administrator here. Call {@link #ready} once it has all its routes. */
    public static Listener tls(InetSocketAddress address, Tls tls, AdminToken.@Nullable Hashes operator)
            throws IOException {
        return tls(address, tls, operator, Handshakes.Toll.FREE);
    }

    public static Listener tls(
            InetSocketAddress address, Tls tls, AdminToken.@Nullable Hashes operator, Handshakes.Toll toll)
            throws IOException {
        return new Listener(address, tls, Objects.requireNonNullElse(operator, AdminToken.Hashes.NOBODY), toll);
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

    /** Tells this of the bytes that the kernel sends again, headers and all, within a tenth of a second. It must not block. */
    public void meterResends(LongConsumer charge) {
        meter = charge;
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
        return port.port();
    }

    @Override
    public void close() {
        port.close();
        handshakes.close();
        threads.shutdownNow();
    }

    private void accept(SocketChannel channel) {
        channel.closeFuture().addListener(_ -> connections.decrementAndGet());
        if (connections.incrementAndGet() > MOST_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        SocketEnd end = new SocketEnd(meter, TcpCounts::of);
        Connection connection = new Connection(channel, end);
        if (tls == null) {
            end.open();
        } else {
            SSLEngine engine = tls.contextForAnyCaller().createSSLEngine();
            engine.setUseClientMode(false);
            engine.setEnabledProtocols(new String[] {"TLSv1.3"});
            engine.setWantClientAuth(true);
            connection.secure(engine, handshakes);
        }
        // Once the channel is active, or its first read would be lost.
        channel.eventLoop().execute(() -> threads.execute(() -> serve(connection)));
    }

    private void serve(Connection connection) {
        boolean isWhole = false;
        try {
            while (connection.take(HEAD_WITHIN, 0) instanceof Connection.Head(HttpRequest head)
                    && serve(new Exchange(connection, head))) {}
            isWhole = true;
        } catch (IOException | InterruptedException e) {
            LOG.debug("dropped a connection from {}: {}", connection.caller(), e.toString());
        } catch (RuntimeException e) {
            LOG.warn("a reply failed", e);
        } finally {
            if (isWhole) {
                connection.finish();
            } else {
                connection.hangUp();
            }
        }
    }

    /** Returns whether the connection can take another request. */
    private boolean serve(Exchange exchange) throws IOException, InterruptedException {
        List<Runnable> afterwards = new ArrayList<>();
        try {
            AdminReply reply = answer(exchange, afterwards);
            if (reply.equals(AdminReply.HANG_UP)) {
                throw new IOException("hung up");
            }
            discard(exchange, 0);
            return exchange.reply(reply, connections.get() <= MOST_KEPT);
        } finally {
            afterwards.forEach(Runnable::run);
        }
    }

    private AdminReply answer(Exchange exchange, List<Runnable> afterwards) throws IOException, InterruptedException {
        URI uri = uriOf(exchange.head);
        if (uri == null) {
            return refuse(Refusal.BAD_REQUEST, 400, "this is no HTTP request, or its head is too long");
        }
        boolean complete = !starting;
        Route route = routes.get(exchange.head.method().name() + " " + uri.getRawPath());
        if (route == null) {
            return complete
                    ? refuse(Refusal.NO_ROUTE, 404, "this server has no such route")
                    : error(503, "this server is still starting");
        }
        if (!isAllowed(exchange, route.access)) {
            discard(exchange, route.maxBodyBytes);
            return refuse(Refusal.UNAUTHORIZED, 401, "the server does not accept this token or certificate");
        }
        String query = uri.getRawQuery();
        InetSocketAddress caller = exchange.connection.caller();
        int bodyBytes =
                Math.clamp(HttpUtil.getContentLength(exchange.head, (long) route.maxBodyBytes), 0, route.maxBodyBytes);
        try {
            try {
                afterwards.add(route.gate.enter(new AdminRequest(query, new byte[0], caller), bodyBytes));
            } catch (IOException | BadInput refusal) {
                discard(exchange, route.maxBodyBytes);
                throw refusal;
            }
            List<byte[]> pieces = new ArrayList<>();
            if (!exchange.read(pieces::add, route.maxBodyBytes)) {
                return refuse(Refusal.TOO_LARGE, 413, "the body is over " + route.maxBodyBytes + " bytes");
            }
            byte[] body = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(pieces.toArray(byte[][]::new)));
            pieces.clear();
            return route.handler.handle(new AdminRequest(query, body, caller));
        } catch (BadInput e) {
            return refuse(Refusal.BAD_REQUEST, 400, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            return error(503, String.valueOf(e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return error(503, "the server is stopping");
        } catch (RuntimeException e) {
            LOG.error("{} failed", uri.getRawPath(), e);
            return error(500, "internal error; see the server's log");
        }
    }

    private static @Nullable URI uriOf(HttpRequest head) {
        try {
            return head.decoderResult().isSuccess() ? new URI(head.uri()) : null;
        } catch (URISyntaxException _) {
            return null;
        }
    }

    private static void discard(Exchange exchange, int routesBytes) throws IOException, InterruptedException {
        var _ = exchange.read(_ -> {}, (long) routesBytes + DISCARDED_BYTES);
    }

    private boolean isAllowed(Exchange exchange, Access access) {
        return switch (access) {
            case ANYONE -> true;
            case SERVER -> isOperator(exchange) || hasCertificate(exchange);
            case ADMIN -> isOperator(exchange);
        };
    }

    private boolean isOperator(Exchange exchange) {
        String header = exchange.head.headers().get("Authorization");
        if (header != null && header.startsWith(BEARER)) {
            return operator.match(header.substring(BEARER.length()));
        }
        SSLSession session = exchange.connection.session();
        try {
            return session != null && operator.match(session.getPeerCertificates()[0].getPublicKey());
        } catch (SSLPeerUnverifiedException anonymous) {
            return false;
        }
    }

    /** Asked at each call, since a connection can outlast the certificate that opened it. */
    private boolean hasCertificate(Exchange exchange) {
        SSLSession session = exchange.connection.session();
        return tls != null && session != null && tls.trustsPeerOf(session);
    }

    private AdminReply refuse(Refusal refusal, int status, String message) {
        refusals.computeIfAbsent(refusal, _ -> new LongAdder()).increment();
        return error(status, message);
    }

    private AdminReply error(int status, String message) {
        return errorLimiter.apply(AdminReply.error(status, message));
    }
}
