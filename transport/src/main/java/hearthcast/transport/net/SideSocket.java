package hearthcast.transport.net;

import hearthcast.protocol.Address;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A second port beside a socket's own, opened when it is first used. Nothing sent to it is heard. */
final class SideSocket implements AutoCloseable {
    private final Loop loop;
    private final long beside;
    private final List<InetAddress> sources = new ArrayList<>();
    private @Nullable DatagramSocket socket;

    SideSocket(Loop loop, long beside) {
        this.loop = loop;
        this.beside = beside;
    }

    void sendFrom(InetAddress source) {
        sources.add(source);
    }

    void send(long to, DirectBuffer datagram, int length) {
        if (socket == null) {
            socket = DatagramSocket.bind(loop, Address.withPort(beside, 0));
            sources.forEach(socket::sendFrom);
        }
        socket.send(to, datagram, length);
    }

    @Override
    public void close() {
        if (socket != null) {
            socket.close();
        }
    }
}
