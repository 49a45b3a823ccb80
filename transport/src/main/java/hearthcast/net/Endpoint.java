package hearthcast.net;

import hearthcast.BadInput;
import hearthcast.core.Address;
import java.util.function.Consumer;

/** An origin's UDP socket and TCP listener, on one address and port. */
public final class Endpoint implements AutoCloseable {
    /** A port that is free for UDP may be taken for TCP. */
    private static final int FREE_PORT_ATTEMPTS = 50;

    private final DatagramSocket socket;
    private final UploadListener listener;

    private Endpoint(DatagramSocket socket, UploadListener listener) {
        this.socket = socket;
        this.listener = listener;
    }

    /**
     * Call off the loop. Port 0 takes a free one.
     *
     * @param uploads given each request, on the loop
     */
    public static Endpoint bind(Loop loop, long address, int maxConnections, Consumer<Exchange> uploads) {
        for (int attempt = 1; ; attempt++) {
            DatagramSocket socket = DatagramSocket.bind(loop, address);
            try {
                return new Endpoint(socket, new UploadListener(loop, socket.address(), maxConnections, uploads));
            } catch (BadInput taken) {
                socket.close();
                if (Address.port(address) != 0 || attempt == FREE_PORT_ATTEMPTS) {
                    throw taken;
                }
            }
        }
    }

    public DatagramSocket socket() {
        return socket;
    }

    public long address() {
        return socket.address();
    }

    @Override
    public void close() {
        listener.close();
        socket.close();
    }
}
