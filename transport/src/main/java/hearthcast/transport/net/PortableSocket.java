package hearthcast.transport.net;

import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.concurrent.atomic.AtomicLong;
import jdk.net.ExtendedSocketOptions;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** UDP where there is no epoll: one system call for each datagram. */
final class PortableSocket implements DatagramSocket {
    private static final Logger LOG = LoggerFactory.getLogger(PortableSocket.class);
    private static final int DATAGRAMS_PER_TURN = 512;

    /** macOS refuses a larger buffer instead of granting less. */
    private static final int PORTABLE_BUFFER_BYTES = 4 << 20;

    private final Loop loop;
    private final DatagramChannel channel;
    private final long address;
    private final SideSocket side;
    private final IoRegistration registration;
    private final ByteBuffer in = ByteBuffer.allocateDirect(DatagramSocket.MAX_BYTES + 1);
    private final ByteBuffer out = ByteBuffer.allocateDirect(DatagramSocket.MAX_BYTES);
    private final UnsafeBuffer view = new UnsafeBuffer(0, 0);
    private final AtomicLong unsent = new AtomicLong();

    private Receiver receiver = (_, _, _) -> {};

    /** Call on the loop. */
    PortableSocket(Loop loop, long wanted, boolean shared) throws IOException {
        this.loop = loop;
        channel = DatagramChannel.open();
        try {
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.SO_RCVBUF, PORTABLE_BUFFER_BYTES);
            channel.setOption(StandardSocketOptions.SO_SNDBUF, PORTABLE_BUFFER_BYTES);
            if (channel.supportedOptions().contains(ExtendedSocketOptions.IP_DONTFRAGMENT)) {
                channel.setOption(ExtendedSocketOptions.IP_DONTFRAGMENT, true);
            }
            if (shared) {
                channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
            }
            channel.bind(Addresses.toSocket(wanted));
        } catch (IOException e) {
            channel.close();
            throw e;
        }
        address = Addresses.of((InetSocketAddress) channel.getLocalAddress());
        side = new SideSocket(loop, address);
        var readiness = new NioSelectableChannelIoHandle<>(channel) {
            @Override
            protected void handle(DatagramChannel ready, SelectionKey key) {
                loop.guard(PortableSocket.this::read);
            }
        };
        registration = loop.netty().register(readiness).syncUninterruptibly().getNow();
        registration.submit(NioIoOps.READ);
    }

    @Override
    public long address() {
        return address;
    }

    @Override
    public void receive(Receiver next) {
        receiver = next;
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        if (Addresses.isNone(to)) {
            return;
        }
        datagram.getBytes(0, out.clear(), length);
        try {
            unsent.addAndGet(channel.send(out.flip(), Addresses.toSocket(to)) < length ? 1 : 0);
        } catch (IOException | UnsupportedAddressTypeException e) {
            unsent.incrementAndGet();
            LOG.debug("a datagram was not sent", e);
        }
    }

    @Override
    public long unsent() {
        return unsent.get();
    }

    @Override
    public void sendAside(long to, DirectBuffer datagram, int length) {
        side.send(to, datagram, length);
    }

    @Override
    public void close() {
        if (channel.isOpen()) {
            loop.run(() -> {
                registration.cancel();
                side.close();
            });
            try {
                channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void read() {
        try {
            for (int i = 0;
                    i < DATAGRAMS_PER_TURN && channel.receive(in.clear()) instanceof InetSocketAddress from;
                    i++) {
                if (in.position() <= DatagramSocket.MAX_BYTES) {
                    view.wrap(in, 0, in.position());
                    receiver.onDatagram(view, in.position(), Addresses.ofSender(from));
                }
            }
        } catch (IOException e) {
            LOG.debug("a datagram was not received", e);
        }
    }
}
