package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.TimeUnit;

/**
 * Tells a client that has hung up from one that has closed only its sending side. They look alike until something is written, so
 * the bytes with which every answer begins are sent early, one at a time. A host that has no reader resets the connection at
 * one, and the write of the next fails. The event loop owns it.
 */
final class HangUpProbe extends ChannelDuplexHandler {
    private static final byte[] START = "HTTP/1.1".getBytes(US_ASCII);

    /** It doubles, so that the last two bytes are further apart than a round trip on any home's network. */
    private static final long FIRST_PAUSE_MS = 10;

    private final Early early = new Early();
    private int unanswered;
    private boolean isAnswering;

    /** The probe itself goes above the HTTP codec. */
    ChannelHandler belowCodec() {
        return early;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        unanswered += message instanceof HttpRequest ? 1 : 0;
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof HttpResponse head && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            unanswered--;
            isAnswering = true;
        }
        isAnswering &= !(message instanceof LastHttpContent);
        var _ = context.write(message, promise);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            probe(context, 0);
        }
        context.fireUserEventTriggered(event);
    }

    private void probe(ChannelHandlerContext context, int nth) {
        if (nth == START.length || !context.channel().isActive()) {
            return;
        }
        if (unanswered > 0 && !isAnswering) {
            var _ = context.pipeline()
                    .context(early)
                    .writeAndFlush(Unpooled.wrappedBuffer(START, early.sent++, 1))
                    .addListener(written -> {
                        if (!written.isSuccess()) {
                            var _ = context.close();
                        }
                    });
        }
        var _ = context.executor()
                .schedule(() -> probe(context, nth + 1), FIRST_PAUSE_MS << nth, TimeUnit.MILLISECONDS);
    }

    /** Leaves out of the next answer what has gone before it. */
    private static final class Early extends ChannelOutboundHandlerAdapter {
        int sent;

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (sent > 0 && message instanceof ByteBuf head) {
                head.skipBytes(sent);
                sent = 0;
            }
            var _ = context.write(message, promise);
        }
    }
}
