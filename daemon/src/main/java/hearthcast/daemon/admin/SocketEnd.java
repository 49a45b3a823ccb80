package hearthcast.daemon.admin;

import hearthcast.transport.net.TcpCounts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The socket's end of a connection, where no byte leaves that nobody pays for. It sends nothing until it is opened, not even TLS's
 * alerts. It reports what Linux sends again, and so it never leaves a closed socket with anything to send again. All of it runs on
 * the channel's thread.
 */
final class SocketEnd extends ChannelOutboundHandlerAdapter {
    /** Half of Linux's shortest wait before it sends again. */
    private static final long LOOK_EVERY_MS = 100;

    /** For a last reply to be acknowledged. */
    private static final int MOST_LOOKS_AT_END = 100;

    private final @Nullable LongConsumer meter;
    private final Function<Channel, TcpCounts> kernel;
    private volatile boolean isOpen;
    private boolean isWatching;
    private int looksLeft = Integer.MAX_VALUE;
    private long resentBytes;

    /** @param meter null on a port whose bytes are not capped */
    SocketEnd(@Nullable LongConsumer meter, Function<Channel, TcpCounts> kernel) {
        this.kernel = kernel;
        this.meter = meter;
    }

    /** From any thread. */
    void open() {
        isOpen = true;
    }

    /** Closes once all has arrived. */
    void finish(ChannelHandlerContext context) {
        looksLeft = Math.min(looksLeft, MOST_LOOKS_AT_END);
        if (!isWatching) {
            look(context);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise written) {
        if (isOpen) {
            var _ = context.write(bytes, written);
        } else {
            ReferenceCountUtil.release(bytes);
            written.tryFailure(new IOException("no handshake has been paid for"));
        }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        if (meter != null && isOpen) {
            watch(context);
        }
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise closed) {
        if (!isSettled(context)) {
            context.channel().config().setOption(ChannelOption.SO_LINGER, 0);
        }
        var _ = context.close(closed);
    }

    private void watch(ChannelHandlerContext context) {
        if (!isWatching) {
            isWatching = true;
            var _ = context.executor().schedule(() -> look(context), LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    private void look(ChannelHandlerContext context) {
        isWatching = false;
        boolean isEnding = looksLeft <= MOST_LOOKS_AT_END;
        if (!isSettled(context) && (!isEnding || looksLeft-- > 0)) {
            watch(context);
        } else if (isEnding) {
            close(context, context.newPromise());
        }
    }

    private boolean isSettled(ChannelHandlerContext context) {
        if (meter == null) {
            return true;
        }
        TcpCounts counts = kernel.apply(context.channel());
        if (counts.resentBytes() > resentBytes) {
            meter.accept(counts.resentBytes() - resentBytes);
            resentBytes = counts.resentBytes();
        }
        return counts.isSettled();
    }
}
