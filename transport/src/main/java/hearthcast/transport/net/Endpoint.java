package hearthcast.transport.net;

import hearthcast.BadInput;
import hearthcast.protocol.Address;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** An origin's UDP socket and TCP listener, on one address and port. */
public final class Endpoint implements AutoCloseable {
    /** A port that is free for UDP may be taken for TCP. */
    private static final int FREE_PORT_ATTEMPTS = 50;

    private static final int BACKLOG = 4_096;
    private static final int ACCEPTS_PER_TURN = 64;

    /** The kernel hands over the oldest first, so a long backlog that is taken slowly holds only homes that have given up. */
    private static final int SWAMPED_BACKLOG = 32;

    private static final long SWAMPED_PAUSE_US = 5_000;
    private static final long SWAMPED_FOR_US = 1_000_000;
    private static final long ACCEPT_AGAIN_US = 100_000;

    /** Where the kernel cannot be asked what is unsent, a small buffer bounds it. */
    private static final int PORTABLE_SEND_BUFFER_BYTES = 64 << 10;

    private final Loop loop;
    private final DatagramSocket socket;
    private final ServerSocketChannel listener;
    private volatile @Nullable Uploaders uploaders;

    private Endpoint(Loop loop, DatagramSocket socket) {
        this.loop = loop;
        this.socket = socket;
        listener = loop.newListener();
        // A loop that is running late must take many in a turn, or it falls further behind, and yet get to its timers.
        // Netty's epoll guesses from the last descriptor's number that no more are waiting, and takes one.
        listener.config()
                .setBacklog(BACKLOG)
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(ACCEPTS_PER_TURN));
        listener.pipeline().addLast(new Acceptor());
        loop.netty().register(listener).syncUninterruptibly();
        ChannelFuture bound = listener.bind(Addresses.toSocket(address())).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new BadInput(
                    "cannot listen on TCP " + Address.format(address()) + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    /** Call off the loop. Port 0 takes a free one. */
    public static Endpoint bind(Loop loop, long address) {
        for (int attempt = 1; ; attempt++) {
            DatagramSocket socket = DatagramSocket.bind(loop, address);
            try {
                return new Endpoint(loop, socket);
            } catch (BadInput taken) {
                if (Address.port(address) != 0 || attempt == FREE_PORT_ATTEMPTS) {
                    throw taken;
                }
            }
        }
    }

    /** Until this is called, connections are reset. Those that it has handed over end with their loops. */
    public void serve(Uploaders by) {
        uploaders = by;
    }

    public DatagramSocket socket() {
        return socket;
    }

    public long address() {
        return socket.address();
    }

    @Override
    public void close() {
        if (listener.isOpen()) {
            listener.close().awaitUninterruptibly();
        }
        socket.close();
    }

    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private Loop.Timer relief = Loop.Timer.NONE;

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            SocketChannel channel = (SocketChannel) accepted;
            channel.config().setSoLinger(0);
            if (!loop.isEpoll()) {
                channel.config().setSendBufferSize(PORTABLE_SEND_BUFFER_BYTES);
            }
            Uploaders by = uploaders;
            if (by == null) {
                channel.unsafe().closeForcibly();
            } else {
                by.accept(channel);
                if (listener.config().isAutoRead() && by.isSwamped()) {
                    setBacklog(SWAMPED_BACKLOG);
                    pauseWhileSwamped(by);
                }
            }
        }

        private void pauseWhileSwamped(Uploaders by) {
            boolean isSwamped = by.isSwamped();
            listener.config().setAutoRead(!isSwamped);
            relief.cancel();
            relief = isSwamped
                    ? loop.after(SWAMPED_PAUSE_US, () -> pauseWhileSwamped(by))
                    : loop.after(SWAMPED_FOR_US, () -> setBacklog(BACKLOG));
        }

        private void setBacklog(int connections) {
            if (listener.isOpen() && listener instanceof UnixChannel unix) {
                try {
                    new Socket(unix.fd().intValue()).listen(connections);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }

        /** Out of descriptors, most likely. Trying again at once would spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable problem) {
            listener.config().setAutoRead(false);
            loop.after(ACCEPT_AGAIN_US, () -> listener.config().setAutoRead(true));
        }
    }
}
