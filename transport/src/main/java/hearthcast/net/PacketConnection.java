package hearthcast.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What both ends of a connection to an origin share: packets, each after its length. A bad peer costs its connection,
 * and a bug stops the loop.
 *
 * <p>Both ends close with a reset. A connection serves one lease, and orderly closes would fill the kernel's table of
 * TIME_WAIT entries at a few thousand leases a second.
 */
abstract class PacketConnection extends SimpleChannelInboundHandler<ByteBuf> {
    final Loop loop;
    final Channel channel;
    private Loop.Timer deadline = Loop.Timer.NONE;

    PacketConnection(Loop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    /** Frames are made here, not in the pipeline, because the pacer has to count every byte before it goes out. */
    static byte[] frame(DirectBuffer packet) {
        byte[] frame = new byte[Short.BYTES + packet.capacity()];
        ByteBuffer.wrap(frame).putShort((short) packet.capacity());
        packet.getBytes(0, frame, Short.BYTES, packet.capacity());
        return frame;
    }

    /** The whole buffer should be a packet. It is valid only during the call. */
    abstract void onFrame(DirectBuffer frame);

    /** The connection has ended, for any reason. Called once, and never from within {@link #drop}. */
    abstract void onGone();

    final void watch(int longestPacket) {
        channel.pipeline()
                .addLast(
                        new LengthFieldBasedFrameDecoder(Short.BYTES + longestPacket, 0, Short.BYTES, 0, Short.BYTES),
                        this);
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
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (channel.isOpen()) {
            ByteBuffer bytes = frame.nioBuffer();
            loop.guard(() -> onFrame(new UnsafeBuffer(bytes, bytes.position(), bytes.remaining())));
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
