package hearthcast.box.gateway;

import hearthcast.common.process.Ambient;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One player's connection. The event loop parses its requests, and a virtual thread answers them in order. */
final class PlayerConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(PlayerConnection.class);
    private static final int MAX_HEAD_BYTES = 16 << 10;
    private static final int MAX_HEADERS = 100;
    private static final int IDLE_S = 120;

    /** For all the requests that wait for an answer. Any one head fits. The one that does not is refused, and is the last. */
    private static final int MAX_WAITING_BYTES = 3 * MAX_HEAD_BYTES;

    private static final int OBJECT_BYTES = 128;

    private static final HttpHeadersFactory FEW_HEADERS = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new DefaultHttpHeaders() {
                @Override
                public HttpHeaders add(CharSequence name, Object value) {
                    if (size() >= MAX_HEADERS) {
                        throw new IllegalArgumentException("too many headers");
                    }
                    return super.add(name, value);
                }
            };
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return newHeaders();
        }
    };

    private final Channel channel;
    private final String address;
    private final int ownPort;
    private final Responder responder;
    private final ExecutorService worker =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    private final AtomicInteger waitingBytes = new AtomicInteger();

    // The event loop's own.
    private boolean isFull;
    private final HangUpProbe probe = new HangUpProbe();

    private volatile @Nullable Reply reply;
    private volatile long answeredNs = Ambient.here().nanoTime();

    PlayerConnection(Channel channel, Responder responder) {
        this.channel = channel;
        address = channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "";
        ownPort = channel.localAddress() instanceof InetSocketAddress local ? local.getPort() : 0;
        this.responder = responder;
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_HEAD_BYTES)
                .setMaxHeaderSize(MAX_HEAD_BYTES)
                .setHeadersFactory(FEW_HEADERS)
                .setTrailersFactory(FEW_HEADERS);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(0, 0, IDLE_S),
                        new Overflow(),
                        probe.belowCodec(),
                        new HttpServerCodec(limits),
                        probe,
                        new HttpServerKeepAliveHandler(),
                        this);
    }

    /** How long the player has neither asked nor read, or less than 0 if it is waiting for the gateway. */
    long idleNs(long nowNs) {
        Reply current = reply;
        return current != null ? current.unreadNs(nowNs) : waitingBytes.get() > 0 ? -1 : nowNs - answeredNs;
    }

    void drop() {
        var _ = channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest head && channel.isOpen() && !isFull) {
            int bytes = heapBytes(head);
            boolean isTooMany = waitingBytes.addAndGet(bytes) > MAX_WAITING_BYTES;
            isFull = isTooMany;
            long arrivedNs = Ambient.here().nanoTime();
            worker.execute(() -> {
                answer(head, arrivedNs - answeredNs > 0 ? arrivedNs : answeredNs, isTooMany);
                waitingBytes.addAndGet(-bytes);
            });
        }
    }

    /** A client that has closed only its sending side still wants its answers. The {@link HangUpProbe} finds one that has gone. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && channel.isOpen()) {
            worker.execute(this::drop);
        } else if (event instanceof IdleStateEvent && waitingBytes.get() == 0) {
            drop();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        worker.shutdownNow();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Dropping a player's connection", cause);
        }
        drop();
    }

    private void answer(HttpRequest head, long sinceNs, boolean isTooMany) {
        Reply current = new Reply(channel);
        reply = current;
        try {
            if (head.decoderResult().isFailure()) {
                current.text(HttpResponseStatus.BAD_REQUEST, "malformed request, or one with a head over 16 KiB");
                drop();
            } else if (isTooMany) {
                current.headers().set("Connection", "close").set("Retry-After", 1);
                current.text(HttpResponseStatus.SERVICE_UNAVAILABLE, "too many requests wait on this connection");
            } else {
                responder.respond(Request.of(head, address, ownPort, sinceNs), current);
            }
        } catch (IOException | InterruptedException _) {
            drop();
        } catch (RuntimeException e) {
            LOG.error("Could not answer a player", e);
            drop();
        }
        answeredNs = Ambient.here().nanoTime();
        reply = null;
    }

    private static int heapBytes(HttpRequest head) {
        int bytes = OBJECT_BYTES + head.uri().length();
        for (var header : head.headers()) {
            bytes += OBJECT_BYTES + header.getKey().length() + header.getValue().length();
        }
        return bytes;
    }

    /** Discards what follows the last request. Were it left unread, closing would reset the answers on their way. */
    private final class Overflow extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            if (isFull) {
                ReferenceCountUtil.release(bytes);
            } else {
                context.fireChannelRead(bytes);
            }
        }
    }
}
