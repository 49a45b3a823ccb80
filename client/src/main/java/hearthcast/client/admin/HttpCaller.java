package hearthcast.client.admin;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.resolver.NoopAddressResolverGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Calls by HTTP/1.1, with or without TLS, on connections that it keeps, and through the JVM's proxy if one is set. It is on Netty
 * because Android lacks the JDK's client. Cancelling a call closes its connection. Thread-safe.
 */
public final class HttpCaller implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MS = 5_000;
    private static final int MOST_THREADS = 4;
    private static final int MOST_HEADER_BYTES = 64 << 10;

    /** For all clients of the process. */
    private static final EventLoopGroup LOOPS = new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_THREADS),
            new DefaultThreadFactory("web", true),
            NioIoHandler.newFactory());

    /** A look-up of a name blocks its thread, even a virtual one's carrier. */
    private static final Executor LOOK_UPS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("web-connect").factory());

    /** What is asked. */
    public record Call(String method, URI uri, Map<String, String> headers, byte[] body) {
        public static Call get(URI uri) {
            return new Call("GET", uri, Map.of(), new byte[0]);
        }
    }

    /** What is answered. {@code location} is where a redirect leads. */
    public record Outcome<T>(int status, @Nullable String location, T body) {}

    /** What one connection serves. */
    record Site(boolean isSecure, String host, int port) {
        static Site of(URI uri) {
            boolean isSecure = "https".equalsIgnoreCase(uri.getScheme());
            if (uri.getHost() == null || !(isSecure || "http".equalsIgnoreCase(uri.getScheme()))) {
                throw new IllegalArgumentException("not an HTTP URL: " + uri);
            }
            int usualPort = isSecure ? 443 : 80;
            return new Site(
                    isSecure, uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort() < 0 ? usualPort : uri.getPort());
        }
    }

    private final SSLContext tls;
    private final Map<Site, Deque<HttpLine>> idle = new HashMap<>();
    private final Set<Channel> open = new HashSet<>();
    private boolean isRetired;
    private volatile boolean isClosed;

    /** A host's name is compared with its certificate, unless the context's trust manager leaves that out. */
    public HttpCaller(SSLContext tls) {
        this.tls = tls;
    }

    /** Fails if the body is longer than that. The listener runs whenever some of the reply arrives, and must not block. */
    public CompletableFuture<Outcome<byte[]>> fetch(Call call, int mostBytes, Runnable onArrival) {
        return start(call, new WholeReply(mostBytes, onArrival));
    }

    /** Completes once the head has come. */
    CompletableFuture<Outcome<InputStream>> stream(Call call) {
        return start(call, new StreamedReply());
    }

    /** Lets the calls that are under way end, and keeps no connection after them. */
    synchronized void retire() {
        isRetired = true;
        idle.values().stream().flatMap(Deque::stream).toList().forEach(HttpLine::close);
    }

    /** Fails the calls that are under way. */
    @Override
    public synchronized void close() {
        isClosed = true;
        for (Channel channel : List.copyOf(open)) {
            var _ = channel.close();
        }
    }

    /** Whether it is kept for another call. */
    synchronized boolean keep(Site site, HttpLine connection) {
        return !isRetired && idle.computeIfAbsent(site, _ -> new ArrayDeque<>()).offerFirst(connection);
    }

    /** Whether it was idle. No call gets it after this. */
    synchronized boolean forget(Site site, HttpLine connection) {
        Deque<HttpLine> its = idle.get(site);
        boolean wasIdle = its != null && its.remove(connection);
        idle.remove(site, its != null && its.isEmpty() ? its : null);
        return wasIdle;
    }

    /** On a new connection. */
    void connect(Site site, Call call, ReplyReader<?> reader, boolean mayRepeat) {
        if (isClosed) {
            reader.onFailure(new IOException("closed"));
            return;
        }
        LOOK_UPS.execute(() -> {
            try {
                dial(site, call, reader, mayRepeat);
            } catch (IOException | RuntimeException e) {
                reader.onFailure(e);
            }
        });
    }

    private <T> CompletableFuture<Outcome<T>> start(Call call, ReplyReader<T> reader) {
        Site site = Site.of(call.uri());
        boolean mayRepeat = call.method().equals("GET");
        HttpLine kept = take(site);
        if (kept == null) {
            connect(site, call, reader, mayRepeat);
        } else {
            kept.send(call, reader, mayRepeat);
        }
        return reader.outcome;
    }

    private synchronized @Nullable HttpLine take(Site site) {
        Deque<HttpLine> its = idle.get(site);
        return its == null ? null : its.pollFirst();
    }

    private void dial(Site site, Call call, ReplyReader<?> reader, boolean mayRepeat) throws IOException {
        InetSocketAddress proxy = proxyFor(call.uri());
        boolean tunnels = proxy != null && site.isSecure;
        InetSocketAddress first = proxy == null
                ? new InetSocketAddress(site.host, site.port)
                : new InetSocketAddress(proxy.getHostString(), proxy.getPort());
        if (first.isUnresolved()) {
            throw new ConnectException();
        }
        NioSocketChannel channel = new NioSocketChannel();
        HttpLine connection = new HttpLine(this, site, channel, proxy != null && !tunnels);
        if (tunnels) {
            HttpProxyHandler tunnel = new HttpProxyHandler(first);
            tunnel.setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
            channel.pipeline().addLast(tunnel);
        }
        if (site.isSecure) {
            channel.pipeline().addLast(secure(site));
        }
        HttpDecoderConfig limits =
                new HttpDecoderConfig().setMaxHeaderSize(MOST_HEADER_BYTES).setMaxChunkSize(HttpLine.CHUNK_BYTES);
        ChannelFuture connected = new Bootstrap()
                .group(LOOPS)
                .channelFactory((ChannelFactory<Channel>) () -> channel)
                .resolver(NoopAddressResolverGroup.INSTANCE)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel own) {
                        own.pipeline()
                                .addLast(
                                        new HttpClientCodec(limits, false, false),
                                        new ChunkedWriteHandler(),
                                        connection);
                    }
                })
                .connect(tunnels ? InetSocketAddress.createUnresolved(site.host, site.port) : first);
        connection.sendOnceOpen(connected, call, reader, mayRepeat);
        track(channel);
    }

    private SslHandler secure(Site site) {
        SSLEngine engine = tls.createSSLEngine(site.host, site.port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        SslHandler handler = new SslHandler(engine);
        handler.setHandshakeTimeoutMillis(CONNECT_TIMEOUT_MS);
        return handler;
    }

    private synchronized void track(Channel channel) {
        open.add(channel);
        channel.closeFuture().addListener(_ -> untrack(channel));
        if (isClosed) {
            var _ = channel.close();
        }
    }

    private synchronized void untrack(Channel channel) {
        open.remove(channel);
    }

    private static @Nullable InetSocketAddress proxyFor(URI uri) {
        return Stream.ofNullable(ProxySelector.getDefault())
                .flatMap(selector -> selector.select(uri).stream().limit(1))
                .filter(proxy -> proxy.type() == Proxy.Type.HTTP)
                .map(proxy -> (InetSocketAddress) proxy.address())
                .findFirst()
                .orElse(null);
    }
}
