package hearthcast.daemon.admin;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** A caller's connection to a {@link Listener}, as the one thread that serves it sees it. Nothing is read until that thread asks. */
final class Connection {
    private static final int MOST_HEAD_BYTES = 16_384;
    private static final int MOST_PIECE_BYTES = 64 << 10;

    /** What has come from the caller. */
    sealed interface Arrival {}

    /** It may have failed to decode. */
    record Head(HttpRequest request) implements Arrival {}

    record Piece(byte[] bytes, boolean isLast) implements Arrival {}

    /** Nothing more will come, or nothing came in time. */
    record End() implements Arrival {}

    private final SocketChannel channel;
    private final InetSocketAddress caller;
    private final SocketEnd end;
    private final ChannelHandlerContext atEnd;
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile long aheadBytes;
    private @Nullable SSLEngine engine;

    /** On the channel's thread. */
    Connection(SocketChannel channel, SocketEnd end) {
        this.channel = channel;
        this.end = end;
        caller = channel.remoteAddress();
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setStrictLineParsing(false)
                .setMaxInitialLineLength(MOST_HEAD_BYTES)
                .setMaxHeaderSize(MOST_HEAD_BYTES)
                .setMaxChunkSize(MOST_PIECE_BYTES);
        channel.pipeline().addLast(end, new HttpServerCodec(limits), new Reader());
        atEnd = channel.pipeline().context(end);
    }

    /** Before anything is read. Nothing is sent until the handshake has had its turn. */
    void secure(SSLEngine server, Handshakes handshakes) {
        engine = server;
        Turn turn = new Turn(handshakes);
        SslHandler handler = new SslHandler(server, turn::run);
        handler.setHandshakeTimeoutMillis(0); // The wait for a head covers it.
        channel.pipeline().addAfter(atEnd.name(), null, handler);
        channel.closeFuture().addListener(_ -> turn.giveUp());
    }

    InetSocketAddress caller() {
        return caller;
    }

    /** Null without TLS. */
    @Nullable
    SSLSession session() {
        return engine == null ? null : engine.getSession();
    }

    /** @param ahead how much of a body may be read before it is taken, so that the two threads need not take turns */
    Arrival take(Duration patience, long ahead) throws InterruptedException {
        aheadBytes = ahead;
        if (arrivals.isEmpty()) {
            channel.read();
        }
        Arrival next = Objects.requireNonNullElseGet(arrivals.poll(patience.toNanos(), TimeUnit.NANOSECONDS), End::new);
        if (next instanceof Piece piece) {
            queuedBytes.addAndGet(-piece.bytes.length);
            aheadBytes = piece.isLast ? 0 : ahead;
        }
        return next;
    }

    /** @param waits until the kernel has them, and all before them */
    void send(boolean waits, HttpObject... objects) throws IOException, InterruptedException {
        for (int at = 0; at < objects.length - 1; at++) {
            var _ = channel.write(objects[at]);
        }
        ChannelFuture sent = channel.writeAndFlush(objects[objects.length - 1]);
        if (waits && !sent.await().isSuccess()) {
            throw new IOException("the caller has gone", sent.cause());
        }
    }

    /** Without TLS's closing record, which a caller that reads nothing would hold up. A reply states its length, or is chunked. */
    void finish() {
        onItsThread(() -> end.finish(atEnd));
    }

    void hangUp() {
        onItsThread(() -> end.close(atEnd, atEnd.newPromise()));
    }

    private void onItsThread(Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException _) {
            // The port has closed, and this with it.
        }
    }

    /** A handshake's first step computes and signs the reply, and waits for its turn. The later ones are for a caller that has had it. */
    private final class Turn implements Handshakes.Caller {
        private final Handshakes handshakes;
        private volatile @Nullable Runnable first;
        private volatile boolean isWaiting;

        Turn(Handshakes handshakes) {
            this.handshakes = handshakes;
        }

        void run(Runnable step) {
            if (first == null) {
                first = step;
                isWaiting = true;
                handshakes.add(this);
            } else {
                Thread.startVirtualThread(step);
            }
        }

        void giveUp() {
            if (isWaiting) {
                handshakes.remove(this);
            }
        }

        @Override
        public void shakeHands() {
            isWaiting = false;
            if (channel.isOpen()) {
                end.open();
                Objects.requireNonNull(first).run();
            }
        }

        @Override
        public void hangUp() {
            Connection.this.hangUp();
        }
    }

    private final class Reader extends SimpleChannelInboundHandler<HttpObject> {
        private boolean isInBody;

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (isInBody && queuedBytes.get() < aheadBytes) {
                context.read();
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject object) {
            if (object instanceof HttpRequest request) {
                arrivals.add(new Head(request));
            } else if (object.decoderResult().isFailure()) {
                arrivals.add(new End());
            } else if (object instanceof HttpContent piece) {
                queuedBytes.addAndGet(piece.content().readableBytes());
                isInBody = !(piece instanceof LastHttpContent);
                arrivals.add(new Piece(ByteBufUtil.getBytes(piece.content()), piece instanceof LastHttpContent));
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                arrivals.add(new End());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            arrivals.add(new End());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            hangUp();
        }
    }
}
