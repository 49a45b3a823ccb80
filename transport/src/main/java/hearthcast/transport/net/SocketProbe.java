package hearthcast.transport.net;

import hearthcast.transport.net.RouterCount.Fate;
import hearthcast.transport.net.RouterCount.Probe;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A probe on Linux. The socket's pending error is the ICMP answer, which takes no privilege to read. Reading clears it. */
final class SocketProbe implements Probe {
    /** Traceroute's, on which nothing listens. */
    private static final int UNUSED_PORT = 33_434;

    private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(1);

    // From linux/in.h and errno.h.
    private static final int IP_RECVERR = 11;
    private static final int ECONNREFUSED = 111;
    private static final int EHOSTUNREACH = 113;

    private final Socket socket;
    private int error;

    private SocketProbe(Socket socket) {
        this.socket = socket;
    }

    /** A host that is out of descriptors, or has no route, learns nothing. */
    static Probe send(long to, int hops) {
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
