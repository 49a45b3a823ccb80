package hearthcast.client.admin;

import hearthcast.client.admin.HttpCaller.Call;
import hearthcast.client.admin.HttpCaller.Site;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.netty.handler.stream.ChunkedStream;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** One of a {@link HttpCaller}'s connections, which carries one call at a time. Its channel's thread owns it. */
final class HttpLine extends SimpleChannelInboundHandler<HttpObject> {
    static final int CHUNK_BYTES = 64 << 10;

    /** As long as a server keeps one. */
    private static final int IDLE_S = 30;

    private static final class Exchange {
        final Call call;
        final ReplyReader<?> reader;
        final boolean mayRepeat;
        boolean isSent;

        @Nullable
        HttpResponse head;

        Exchange(Call call, ReplyReader<?> reader, boolean mayRepeat) {
            this.call = call;
            this.reader = reader;
            this.mayRepeat = mayRepeat;
        }
    }

    private final HttpCaller client;
    private final Site site;
    private final Channel channel;
    private final boolean isToProxy;
    private @Nullable Exchange present;
    private @Nullable Future<?> expiry;

    HttpLine(HttpCaller client, Site site, Channel channel, boolean isToProxy) {
        this.client = client;
        this.site = site;
        this.channel = channel;
        this.isToProxy = isToProxy;
    }

    /** From any thread. */
    void sendOnceOpen(ChannelFuture connected, Call call, ReplyReader<?> reader, boolean mayRepeat) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        reader.onAbandoned(this::close);
        connected.addListener(_ -> {
            if (!connected.isSuccess()) {
                reader.onFailure(notConnected(connected.cause()));
            } else if (tls == null) {
                send(call, reader, mayRepeat);
            } else {
                tls.handshakeFuture().addListener(shaken -> {
                    if (shaken.isSuccess()) {
                        send(call, reader, mayRepeat);
                    } else {
                        reader.onFailure(noHandshake(shaken.cause()));
                    }
                });
            }
        });
    }

    /** From any thread. A call that may be repeated is, once, if the connection ends before any of its reply. */
    void send(Call call, ReplyReader<?> reader, boolean mayRepeat) {
        reader.onAbandoned(this::close);
        channel.eventLoop().execute(() -> {
            stopExpiry();
            try {
                if (channel.isActive()) {
                    write(new Exchange(call, reader, mayRepeat));
                } else {
                    onUnsent(call, reader, mayRepeat);
                }
            } catch (RuntimeException badCall) {
                fail(badCall);
            }
        });
    }

    /** From any thread. */
    void close() {
        var _ = channel.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        Exchange exchange = present;
        if (exchange == null || part.decoderResult().isFailure()) {
            throw new IOException(
                    "the reply is cut short, or is not HTTP",
                    part.decoderResult().cause());
        }
        if (part instanceof HttpResponse head && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            exchange.head = head;
            exchange.reader.onHead(head, channel);
        }
        if (part instanceof HttpContent content && exchange.head != null) {
            exchange.reader.onContent(content.content());
            if (part instanceof LastHttpContent) {
                end(exchange, HttpUtil.isKeepAlive(exchange.head));
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stopExpiry();
        fail(new IOException("the connection was closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        fail(problem instanceof DecoderException ? Objects.requireNonNullElse(problem.getCause(), problem) : problem);
    }

    private void write(Exchange exchange) {
        present = exchange;
        Call call = exchange.call;
        URI uri = URI.create(call.uri().toASCIIString());
        String host = uri.getHost() + (uri.getPort() < 0 ? "" : ":" + uri.getPort());
        String target = (isToProxy ? "http://" + host : "")
                + (uri.getRawPath().isEmpty() ? "/" : uri.getRawPath())
                + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(call.method()), target);
        head.headers().set(HttpHeaderNames.HOST, host).set(HttpHeaderNames.USER_AGENT, "Hearthcast");
        call.headers().forEach(head.headers()::set);
        if (call.body().length > 0 || !call.method().equals("GET")) {
            HttpUtil.setContentLength(head, call.body().length);
        }
        var _ = channel.write(head);
        // In chunks, since an origin sends one large body to every other. A failure shows as the connection's end.
        channel.writeAndFlush(
                        new HttpChunkedInput(new ChunkedStream(new ByteArrayInputStream(call.body()), CHUNK_BYTES)))
                .addListener(written -> exchange.isSent = written.isSuccess());
    }

    /** The connection ended while it was idle, so the server has seen nothing of the call. */
    private void onUnsent(Call call, ReplyReader<?> reader, boolean mayRepeat) {
        if (expiry == null) {
            reader.onFailure(new IOException("the connection was closed"));
        } else {
            client.connect(site, call, reader, mayRepeat);
        }
    }

    private void end(Exchange exchange, boolean isKeptAlive) {
        present = null;
        channel.config().setAutoRead(true);
        if (exchange.reader.letGo()
                && isKeptAlive
                && exchange.isSent
                && channel.isActive()
                && client.keep(site, this)) {
            expiry = channel.eventLoop().schedule(this::expire, IDLE_S, TimeUnit.SECONDS);
        } else {
            close();
        }
        exchange.reader.onEnd();
    }

    private void expire() {
        if (client.forget(site, this)) {
            close();
        }
    }

    private void stopExpiry() {
        if (expiry != null) {
            expiry.cancel(false);
        }
    }

    private void fail(Throwable problem) {
        Exchange exchange = present;
        present = null;
        client.forget(site, this);
        close();
        if (exchange == null) {
            return;
        }
        boolean isWorthRepeating = exchange.head == null && !(problem instanceof SSLHandshakeException);
        if (exchange.mayRepeat && isWorthRepeating && !exchange.reader.outcome.isDone()) {
            client.connect(site, exchange.call, exchange.reader, false);
        } else {
            exchange.reader.onFailure(problem);
        }
    }

    /** The caller knows the address, which Netty's own words repeat. */
    private static Throwable notConnected(Throwable problem) {
        return new ConnectException(problem instanceof ConnectTimeoutException ? "connecting timed out" : null)
                .initCause(problem);
    }

    /** Only a handshake that was refused says anything of certificates. */
    private static Throwable noHandshake(Throwable problem) {
        return switch (problem) {
            case SslHandshakeTimeoutException _ -> new ConnectException("connecting timed out");
            case ClosedChannelException _ -> new SSLHandshakeException("the server ended the handshake");
            default -> problem;
        };
    }
}
