package hearthcast.transport.net;

import hearthcast.BadInput;
import hearthcast.protocol.Address;
import hearthcast.protocol.Batch;
import java.io.IOException;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** A UDP socket on a loop, whose thread alone may send. A datagram that the kernel will not take is dropped. */
public interface DatagramSocket extends Sender, AutoCloseable {
    /** Asked of the kernel for each direction. Linux grants at most {@code net.core.rmem_max} and {@code wmem_max}. */
    int BUFFER_BYTES = 32 << 20;

    /** The longest datagram that is passed on. It is what IPv4 carries on Ethernet, and leaves room for a tunnel around the longest packet. */
    int MAX_BYTES = 1_472;

    /** Takes datagrams in. */
    @FunctionalInterface
    interface Receiver {
        /** The datagram starts at offset 0 and is valid only during the call. */
        void onDatagram(DirectBuffer datagram, int length, long from);
    }

    /** Binds from any thread. Port 0 takes a free one; see also {@link Addresses#ANY}. Datagrams are dropped until {@link #receive} is called. */
    static DatagramSocket bind(Loop loop, long address) {
        return open(loop, address, false);
    }

    /** The same with {@code SO_REUSEPORT}: Linux spreads senders over all the sockets so bound to one address. */
    static DatagramSocket bindShared(Loop loop, long address) {
        return open(loop, address, true);
    }

    private static DatagramSocket open(Loop loop, long address, boolean shared) {
        return loop.call(() -> {
            try {
                return loop.isEpoll()
                        ? NativeCalls.get().bind(loop, address, shared)
                        : new PortableSocket(loop, address, shared);
            } catch (IOException e) {
                throw new BadInput("cannot listen on UDP " + Address.format(address) + ": " + e.getMessage(), e);
            }
        });
    }

    long address();

    /** Call on the loop. Datagrams longer than {@link #MAX_BYTES} are dropped. */
    void receive(Receiver receiver);

    /** Sends with so many hops to live, where that can be set. */
    default void sendWithin(int hops, long to, DirectBuffer datagram, int length) {
        send(to, datagram, length);
    }

    /** Call on the loop. Where datagrams are read in batches, each batch is shown before the receiver gets it. */
    default void announce(Consumer<Batch> expectant) {}

    /**
     * Call on the loop, for a socket that sends only datagrams small enough for any path. Where datagrams are read in
     * batches, a busy socket is read at this interval rather than whenever it is readable, as a
     * network card moderates its interrupts, and each datagram is timed. The caller must close it, as the loop may not.
     */
    default void dedicate(int readEveryUs, ServiceTimes times) {}

    /**
     * On Linux, makes a socket on all addresses send to each peer from the one at which that peer reached it. Otherwise the kernel
     * picks by route, and a home's router drops an answer that comes from another address than it asked. From any thread.
     */
    default void answerWhereAsked() {}

    /** How many datagrams the kernel has refused, for want of a route or of room, or by its firewall. From any thread. */
    default long unsent() {
        return 0;
    }

    /** From any thread. */
    @Override
    void close();
}
