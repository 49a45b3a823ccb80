package hearthcast.transport.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hearthcast.BadInput;
import hearthcast.protocol.Address;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Many UDP sockets that one thread reads without ever waiting on them, so that no sender on this machine pays to wake
 * it. For load generators, on Linux only. Allocates nothing once bound.
 */
public final class PolledSockets implements AutoCloseable {
    private static final int POLLFD_BYTES = 8;
    private static final int EVENTS = 4;
    private static final int REVENTS = 6;
    private static final short POLLIN = 1;
    private static final MethodHandle POLL =
            ForeignCalls.link("poll", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private final List<Socket> sockets = new ArrayList<>();
    private final long[] addresses;
    private final UnsafeBuffer watched;
    private final MessageVector in = new MessageVector();
    private final MessageVector out = new MessageVector();
    private int sending;
    private int queued;

    /** Binds one socket to each address. Port 0 takes a free one. */
    public PolledSockets(long... wanted) {
        if (!Epoll.isAvailable()) {
            throw new BadInput("generating load needs Linux");
        }
        addresses = new long[wanted.length];
        watched = new UnsafeBuffer(ByteBuffer.allocateDirect(wanted.length * POLLFD_BYTES));
        for (int socket = 0; socket < wanted.length; socket++) {
            try {
                bind(socket, wanted[socket]);
            } catch (IOException e) {
                close();
                throw new BadInput("cannot listen on UDP " + Address.format(wanted[socket]) + ": " + e.getMessage(), e);
            }
        }
    }

    public int size() {
        return addresses.length;
    }

    public long address(int socket) {
        return addresses[socket];
    }

    /** Reads one batch from each socket that has any. The receiver may send. */
    public void read(DatagramSocket.Receiver receiver) {
        for (int socket = 0, ready = poll(); ready > 0; socket++) {
            if (watched.getShort(socket * POLLFD_BYTES + REVENTS) == 0) {
                continue;
            }
            ready--;
            in.deliver(in.receive(fd(socket)), receiver);
        }
    }

    /** Copies the datagram. Those that follow each other on one socket leave together, at the latest on {@link #flush}. */
    public void send(int socket, long to, DirectBuffer datagram, int length) {
        if (socket != sending || queued == MessageVector.CAPACITY) {
            flush();
        }
        sending = socket;
        out.put(queued++, to, datagram, length);
    }

    /** A datagram that the kernel will not take is dropped. */
    public void flush() {
        out.send(fd(sending), queued);
        queued = 0;
    }

    @Override
    public void close() {
        try {
            for (Socket socket : sockets) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void bind(int index, long wanted) throws IOException {
        NativeUdp udp = NativeUdp.bind(wanted, false);
        sockets.add(udp.socket());
        addresses[index] = udp.address();
        watched.putInt(index * POLLFD_BYTES, udp.socket().intValue());
        watched.putShort(index * POLLFD_BYTES + EVENTS, POLLIN);
    }

    private int fd(int socket) {
        return watched.getInt(socket * POLLFD_BYTES);
    }

    private int poll() {
        try {
            return (int) POLL.invokeExact(watched.addressOffset(), (long) addresses.length, 0);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
