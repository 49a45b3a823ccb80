package hearthcast.transport.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.unix.UnixChannel;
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
 * <p>Both ends close with a reset, which discards what is unsent and leaves nothing in the kernel's table of TIME_WAIT
 * entries.
 */
abstract class PacketConnection extends SimpleChannelInboundHandler<ByteBuf> {
    final Loop loop;
    final Channel channel;
    private long writtenBytes;

    PacketConnection(Loop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
    }

    /** Frames are not made in the pipeline, because the pacer has to count every byte before it goes out. */
    static byte[] frame(DirectBuffer packet) {
        byte[] frame = new byte[Short.BYTES + packet.capacity()];
        ByteBuffer.wrap(frame).putShort((short) packet.capacity());
        packet.getBytes(0, frame, Short.BYTES, packet.capacity());
        return frame;
    }

    static LengthFieldBasedFrameDecoder framing(int longestPacket) {
        return new LengthFieldBasedFrameDecoder(Short.BYTES + longestPacket, 0, Short.BYTES, 0, Short.BYTES);
    }

    /** The whole buffer should be a packet. It is valid only during the call. */
    abstract void onFrame(DirectBuffer frame);

    /** The connection is ending, for any reason. Called once, perhaps from within {@link #drop} or {@link #write}. */
    abstract void onClosing();

    /** Called after that, and never from within another call. */
    abstract void onGone();

    final void watch(int longestPacket) {
        channel.pipeline().addLast(framing(longestPacket), this);
        channel.closeFuture().addListener(_ -> {
            onClosing();
            loop.execute(this::onGone);
        });
    }

    /** Copies the array's first bytes. Ignored once the connection is gone. */
    final void write(byte[] bytes, int length) {
        if (!channel.isActive()) {
            return;
        }
        writtenBytes += length;
        // Straight from the array, which spares a copy. Netty waits for room for the rest, and finds any error.
        int sent = channel instanceof UnixChannel unix && queuedBytes() == 0
                ? NativeCalls.get().send(unix.fd().intValue(), bytes, length)
                : 0;
        if (sent < length) {
            ByteBuf rest = channel.alloc().ioBuffer(length - sent).writeBytes(bytes, sent, length - sent);
            var _ = channel.writeAndFlush(rest, channel.voidPromise());
        }
    }

    /** Bytes that were written and have not left this machine. */
    long unsentBytes() {
        return queuedBytes()
                + (channel.isOpen() && channel instanceof UnixChannel unix
                        ? NativeCalls.get().unsentBytes(unix.fd().intValue())
                        : 0);
    }

    final TcpCounts counts() {
        return TcpCounts.of(channel);
    }

    final long writtenBytes() {
        return writtenBytes;
    }

    /** The last moment at which {@link #counts} can be read. The other end's reset leads here too. */
    void beforeDrop() {}

    final void drop() {
        if (channel.isRegistered()) {
            beforeDrop();
            var _ = channel.close();
        }
    }

    private long queuedBytes() {
        ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
        return queued == null || queued.isEmpty() ? 0 : queued.totalPendingWriteBytes();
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
