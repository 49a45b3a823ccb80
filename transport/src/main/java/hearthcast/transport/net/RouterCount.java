package hearthcast.transport.net;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Counts a home's routers, up to the one that has its public address, as traceroute would. The probes go to that very
 * address, so none leaves the home's own side of it. Linux only.
 */
final class RouterCount implements AutoCloseable {
    /** A carrier's NAT may lie several hops into its network. */
    static final int MOST = 16;

    /** Traceroute's, on which nothing listens. */
    private static final int UNUSED_PORT = 33_434;

    private static final int USUAL_HOPS = 64;
    private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(1);

    // From linux/in.h and errno.h.
    private static final int IP_RECVERR = 11;
    private static final int ECONNREFUSED = 111;
    private static final int EHOSTUNREACH = 113;

    enum Fate {
        UNKNOWN,
        DIED_ON_THE_WAY,
        ARRIVED
    }

    /** One datagram with so many hops to live. */
    interface Probe {
        Fate fate();

        default void close() {}
    }

    private final Probe unlimited;
    private final List<Probe> byHops = new ArrayList<>();

    /** The unlimited probe leaves first, since a router answers only the first few. */
    RouterCount(IntFunction<Probe> send) {
        unlimited = send.apply(USUAL_HOPS);
        for (int hops = 1; hops <= MOST; hops++) {
            byHops.add(send.apply(hops));
        }
    }

    static RouterCount towards(long publicAddress) {
        return new RouterCount(hops -> send(publicAddress, hops));
    }

    /** Where no probe can be sent. */
    static RouterCount unanswered() {
        return new RouterCount(_ -> () -> Fate.UNKNOWN);
    }

    /** By the answers so far. Any router may keep silent, and one that rejects everything says nothing of distance. */
    int routers() {
        int routers = 1;
        for (int hops = 1; hops <= MOST; hops++) {
            Fate fate = byHops.get(hops - 1).fate();
            if (fate == Fate.ARRIVED) {
                return hops;
            } else if (fate == Fate.DIED_ON_THE_WAY) {
                routers = hops + 1;
            }
        }
        return unlimited.fate() == Fate.DIED_ON_THE_WAY ? 1 : routers;
    }

    @Override
    public void close() {
        unlimited.close();
        byHops.forEach(Probe::close);
    }

    /** A host that is out of descriptors, or has no route, learns nothing. */
    private static Probe send(long to, int hops) {
        int descriptor = Libc.udpSocket(false);
        if (descriptor < 0) {
            return () -> Fate.UNKNOWN;
        }
        SocketProbe probe = new SocketProbe(new Socket(descriptor));
        try {
            probe.socket.setIntOpt(NativeUdp.IPPROTO_IP, IP_RECVERR, 1);
            probe.socket.setIntOpt(NativeUdp.IPPROTO_IP, NativeUdp.IP_TTL, hops);
            probe.socket.sendTo(NOTHING, 0, 1, Addresses.toSocket(to).getAddress(), UNUSED_PORT);
        } catch (IOException | ChannelException noRouteOrOption) {
            // Its fate stays unknown.
        }
        return probe;
    }

    /** The socket's pending error is the ICMP answer, which takes no privilege to read. Reading clears it. */
    private static final class SocketProbe implements Probe {
        private final Socket socket;
        private int error;

        SocketProbe(Socket socket) {
            this.socket = socket;
        }

        @Override
        public Fate fate() {
            try {
                error = error == 0 ? socket.getSoError() : error;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return switch (error) {
                case ECONNREFUSED -> Fate.ARRIVED;
                case EHOSTUNREACH -> Fate.DIED_ON_THE_WAY;
                default -> Fate.UNKNOWN;
            };
        }

        @Override
        public void close() {
            try {
                socket.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
