package hearthcast.transport.net;

import hearthcast.BadInput;
import hearthcast.protocol.Address;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A second port beside a socket's own, opened when it is first used. Nothing sent to it is heard. */
final class SideSocket implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SideSocket.class);

    private final Supplier<DatagramSocket> opener;
    private Consumer<DatagramSocket> preparer = _ -> {};
    private @Nullable DatagramSocket socket;

    SideSocket(Loop loop, long beside) {
        this(() -> DatagramSocket.bind(loop, Address.withPort(beside, 0)));
    }

    SideSocket(Supplier<DatagramSocket> opener) {
        this.opener = opener;
    }

    void onOpened(Consumer<DatagramSocket> task) {
        preparer = task;
    }

    void send(long to, DirectBuffer datagram, int length) {
        if (socket == null) {
            try {
                socket = opener.get();
            } catch (BadInput e) {
                // As when the process is out of descriptors for a while. The next datagram tries again.
                LOG.debug("a datagram was not sent", e);
                return;
            }
            preparer.accept(socket);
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
