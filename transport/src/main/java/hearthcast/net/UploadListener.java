package hearthcast.net;

import static java.util.Objects.requireNonNull;

import hearthcast.BadInput;
import hearthcast.core.Address;
import hearthcast.core.transfer.Source;
import hearthcast.net.seal.Kind;
import hearthcast.net.seal.Packet;
import hearthcast.net.seal.Proof;
import hearthcast.net.seal.SourceEnd;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.unix.UnixChannel;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Accepts an origin's connections and turns each into an {@link Exchange}. The loop's thread owns it.
 *
 * <p>When the table is full, the connection that has been silent longest makes room, so idle connections cannot keep
 * holders out.
 */
final class UploadListener implements AutoCloseable {
    private static final long REQUEST_PATIENCE_US = 5_000_000;

    /** A backstop. The source cuts an upload off much sooner, when its lease expires. */
    private static final long MAX_LIFE_US = 60_000_000;

    private static final int LONGEST_REQUEST_BYTES = 256;
    private static final int BACKLOG = 4_096;

    /** Where the kernel cannot be asked what is unsent, a small buffer bounds it. */
    private static final int PORTABLE_SEND_BUFFER_BYTES = 64 << 10;

    private final Loop loop;
    private final int maxConnections;
    private final Consumer<Exchange> uploads;
    private final Set<Served> connections = new HashSet<>();
    private final SequencedSet<Served> silent = new LinkedHashSet<>();
    private final Channel listener;

    /** Call off the loop. */
    UploadListener(Loop loop, long address, int maxConnections, Consumer<Exchange> uploads) {
        this.loop = loop;
        this.maxConnections = maxConnections;
        this.uploads = uploads;
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loop.netty())
                .channelFactory((ChannelFactory<ServerChannel>) loop::newListener)
                .option(ChannelOption.SO_BACKLOG, BACKLOG)
                // A loop that is running late must take its whole backlog in a turn, or it falls further behind.
                // Netty's epoll guesses from the last descriptor's number that no more are waiting, and takes one.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(BACKLOG))
                .childOption(ChannelOption.SO_LINGER, 0)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        loop.guard(() -> accept(channel));
                    }
                });
        if (!loop.isEpoll()) {
            bootstrap.childOption(ChannelOption.SO_SNDBUF, PORTABLE_SEND_BUFFER_BYTES);
        }
        ChannelFuture bound = bootstrap.bind(Addresses.toSocket(address)).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new BadInput(
                    "cannot listen on TCP " + Address.format(address) + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        listener = bound.channel();
    }

    @Override
    public void close() {
        if (listener.isOpen()) {
            loop.run(() -> {
                var _ = listener.close();
                List.copyOf(connections).forEach(Served::drop);
            });
        }
    }

    private void accept(Channel channel) {
        if (connections.size() >= maxConnections && !silent.isEmpty()) {
            silent.getFirst().reset();
        }
        if (connections.size() >= maxConnections) {
            var _ = channel.close();
            return;
        }
        Served served = new Served(channel);
        connections.add(served);
        silent.add(served);
        served.watch(LONGEST_REQUEST_BYTES);
        served.dropAfter(REQUEST_PATIENCE_US);
    }

    private final class Served extends PacketConnection implements Exchange {
        private @Nullable DirectBuffer opening;
        private @Nullable SourceEnd keys;
        private @Nullable Proof outcome;
        private @Nullable Consumer<Proof> listening;

        /** Spares a system call for each connection that has nothing new to send. */
        private boolean drained = true;

        Served(Channel channel) {
            super(UploadListener.this.loop, channel);
        }

        @Override
        void onFrame(DirectBuffer frame) {
            if (opening == null) {
                byte[] copy = new byte[frame.capacity()];
                frame.getBytes(0, copy);
                opening = new UnsafeBuffer(copy);
                silent.remove(this);
                dropAfter(MAX_LIFE_US);
                uploads.accept(this);
                return;
            }
            Packet packet = Packet.read(frame, frame.capacity());
            ByteBuffer body = keys != null && packet != null && packet.kind() == Kind.CLOSE ? keys.read(packet) : null;
            finish(body == null ? Proof.NONE : Proof.read(body));
        }

        @Override
        void onGone() {
            finish(Proof.NONE);
        }

        private void finish(Proof proof) {
            if (outcome == null) {
                outcome = proof;
                Consumer<Proof> told = listening;
                reset();
                if (told != null) {
                    told.accept(proof);
                }
            }
        }

        @Override
        public @Nullable SourceEnd authenticate(Source source) {
            DirectBuffer first = requireNonNull(opening);
            Packet packet = Packet.read(first, first.capacity());
            keys = packet == null ? null : SourceEnd.accept(packet, source);
            return keys;
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            if (channel.isActive()) {
                drained = false;
                write(bytes, offset, length);
            }
        }

        @Override
        public long unsentBytes() {
            ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
            if (drained || queued == null || !channel.isOpen()) {
                return 0;
            }
            long unsent = queued.totalPendingWriteBytes()
                    + (channel instanceof UnixChannel unix
                            ? Libc.unsentBytes(unix.fd().intValue())
                            : 0);
            drained = unsent == 0;
            return unsent;
        }

        @Override
        public void reset() {
            listening = null;
            connections.remove(this);
            silent.remove(this);
            drop();
        }

        @Override
        public void onClosed(Consumer<Proof> listener) {
            if (outcome == null) {
                listening = listener;
            } else {
                listener.accept(outcome);
            }
        }
    }
}
