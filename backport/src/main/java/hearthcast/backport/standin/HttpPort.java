package hearthcast.backport.standin;

import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's server of plain HTTP, for a box's health and metrics: one handler, and one short request on each connection. It
 * takes its limits from the same system properties. It cannot be set up for TLS.
 */
@Replaces({HttpServer.class, HttpsServer.class, HttpContext.class})
public final class HttpPort {
    private static final int MOST_BODY_BYTES = 8_192;

    private final int mostConnections = Integer.getInteger("jdk.httpserver.maxConnections", Integer.MAX_VALUE);
    private final int mostHeaderBytes = Integer.getInteger("sun.net.httpserver.maxReqHeaderSize", Integer.MAX_VALUE);
    private final int mostS = Integer.getInteger("sun.net.httpserver.maxReqTime", Integer.MAX_VALUE);
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(
            1, ThreadMaker.ofPlatform().daemon().name("http-port").factory(), NioIoHandler.newFactory());
    private final AtomicInteger connections = new AtomicInteger();

    private volatile Executor executor = Runnable::run;
    private volatile @Nullable ExchangeHandler handler;
    private volatile @Nullable Channel listener;

    /** Answers one request. If it throws, the connection is dropped. */
    @Replaces(HttpHandler.class)
    public interface ExchangeHandler {
        void handle(PortExchange exchange) throws IOException;
    }

    public static HttpPort create() {
        return new HttpPort();
    }

    public void bind(InetSocketAddress address, int backlog) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, backlog)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel connection) {
                        accept(connection);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(bound.cause().getMessage(), bound.cause());
        }
        listener = bound.channel();
    }

    public void setExecutor(Executor threads) {
        executor = threads;
    }

    public HttpPort createContext(String path, ExchangeHandler only) {
        if (!path.equals("/")) {
            throw new UnsupportedOperationException(path);
        }
        handler = only;
        return this;
    }

    public void start() {
        Objects.requireNonNull(listener).config().setAutoRead(true);
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) Objects.requireNonNull(listener).localAddress();
    }

    public void stop(int delayS) {
        loop.shutdownGracefully(0, delayS, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void accept(Channel connection) {
        long patienceS = connections.incrementAndGet() > mostConnections ? 0 : mostS;
        Runnable hangUp = () -> {
            var _ = connection.close();
        };
        var limit = connection.eventLoop().schedule(hangUp, patienceS, TimeUnit.SECONDS);
        connection.closeFuture().addListener(_ -> {
            limit.cancel(false);
            connections.decrementAndGet();
        });
        connection
                .pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(mostHeaderBytes)),
                        new HttpObjectAggregator(MOST_BODY_BYTES),
                        new FirstRequest());
    }

    private final class FirstRequest extends SimpleChannelInboundHandler<FullHttpRequest> {
        private boolean isTaken;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (request.decoderResult().isFailure()) {
                var _ = context.close();
            } else if (!isTaken) {
                isTaken = true;
                PortExchange exchange = new PortExchange(context.channel(), request);
                executor.execute(() -> exchange.serve(Objects.requireNonNull(handler)));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            var _ = context.close();
        }
    }
}
