package hearthcast.net;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpObject;
import java.io.IOException;

/**
 * What both ends of a peer connection share: a bad peer costs its connection, and a bug stops the loop.
 *
 * <p>Both ends close with a reset. A connection serves one lease, and orderly closes would fill the kernel's table of
 * TIME_WAIT entries at a few thousand leases a second.
 */
abstract class PeerConnection extends SimpleChannelInboundHandler<HttpObject> {
    final Loop loop;
    final Channel channel;
    private Loop.Timer deadline = Loop.Timer.NONE;

    PeerConnection(Loop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    abstract void onMessage(HttpObject message);

    /** The connection has ended, for any reason. Called once, and never from within {@link #drop}. */
    abstract void onGone();

    final void watch() {
        channel.closeFuture().addListener(_ -> {
            deadline.cancel();
            loop.execute(this::onGone);
        });
    }

    final void write(byte[] bytes, int offset, int length) {
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(bytes, offset, length), channel.voidPromise());
    }

    final void dropAfter(long delayUs) {
        deadline.cancel();
        deadline = channel.isOpen() ? loop.after(delayUs, this::drop) : Loop.Timer.NONE;
    }

    final void drop() {
        if (channel.isRegistered()) {
            var _ = channel.close();
        }
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            drop();
        } else if (channel.isOpen()) {
            loop.guard(() -> onMessage(message));
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
        drop();
        if (!(problem instanceof IOException || problem instanceof DecoderException)) {
            loop.fail(problem);
        }
    }
}
