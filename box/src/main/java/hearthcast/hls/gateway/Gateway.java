package hearthcast.hls.gateway;

import hearthcast.BadInput;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.Counters;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A home's HLS server. One event loop parses HTTP; each connection's requests are answered in order on a virtual thread.
 * The JDK's own server would do, except that it rejects characters that browsers leave unescaped in query tokens.
 */
public final class Gateway implements AutoCloseable {
    /** Says where a segment came from: peer, central, mixed or cache. */
    public static final String SOURCE_HEADER = "Hearthcast-Source";

    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    private static final int MAX_CONNECTIONS = 256;
    private static final int MAX_PIPELINED = 32;
    private static final int MAX_HEAD_BYTES = 16 << 10;
    private static final int IDLE_S = 120;

    private final EventLoopGroup loop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("gateway", true), NioIoHandler.newFactory());
    private final ChannelGroup connections = new DefaultChannelGroup(loop.next());
    private final Responder responder;
    private final Channel listener;

    private Gateway(InetSocketAddress listen, SegmentFetcher fetcher) {
        responder = new Responder(fetcher);
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(listen)
                .awaitUninterruptibly();
        listener = bound.channel();
        if (!bound.isSuccess()) {
            close();
            throw new BadInput(
                    "the gateway cannot listen on " + listen.getHostString() + ":" + listen.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    /** Starts listening. Port 0 takes any free port. */
    public static Gateway start(InetSocketAddress listen, SegmentFetcher fetcher) {
        return new Gateway(listen, fetcher);
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    public Counters<GatewayCounter> counters() {
        return responder.counters();
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void accept(Channel channel) {
        if (connections.size() >= MAX_CONNECTIONS) {
            drop(channel);
            return;
        }
        connections.add(channel);
        HttpDecoderConfig limits =
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_HEAD_BYTES).setMaxHeaderSize(MAX_HEAD_BYTES);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_S),
                        new HttpServerCodec(limits),
                        new HttpServerKeepAliveHandler(),
                        new Connection());
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static void drop(Channel channel) {
        channel.close();
    }

    private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
        private final ThreadPoolExecutor worker = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_PIPELINED),
                Thread.ofVirtual().factory());

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof HttpRequest request) {
                worker.execute(() -> answer(request, context.channel()));
            }
        }

        private void answer(HttpRequest request, Channel channel) {
            Reply reply = new Reply(channel);
            try {
                if (request.decoderResult().isFailure()) {
                    reply.text(HttpResponseStatus.BAD_REQUEST, "malformed or overlong request");
                    drop(channel);
                } else {
                    responder.respond(request, reply);
                }
            } catch (IOException | InterruptedException _) {
                drop(channel);
            } catch (RuntimeException e) {
                LOG.error("Could not answer a player", e);
                drop(channel);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent && worker.getActiveCount() == 0) {
                drop(context.channel());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            worker.shutdownNow();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException || cause instanceof RejectedExecutionException)) {
                LOG.warn("Dropping a player's connection", cause);
            }
            drop(context.channel());
        }
    }
}
