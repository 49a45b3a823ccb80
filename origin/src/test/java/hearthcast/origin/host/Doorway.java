package hearthcast.origin.host;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** Passes TCP connections on to another address, unless it is shut. */
final class Doorway implements AutoCloseable {
    private static final int PIECE_BYTES = 16 << 10;

    private final ServerSocket listener = new ServerSocket();
    private final Set<Socket> sockets = new HashSet<>();
    private final InetSocketAddress to;
    private final LongAdder passed = new LongAdder();
    private boolean isShut;
    private volatile Duration pause = Duration.ZERO;

    Doorway(InetSocketAddress at, InetSocketAddress to) throws IOException {
        this.to = to;
        listener.bind(at);
        Thread.startVirtualThread(this::accept);
    }

    synchronized void shut(boolean shut) throws IOException {
        isShut = shut;
        if (shut) {
            for (Socket socket : sockets) {
                socket.close();
            }
            sockets.clear();
        }
    }

    long passedBytes() {
        return passed.sum();
    }

    /** For each connection. */
    void slowTo(long bytesPerS) {
        pause = Duration.ofSeconds(PIECE_BYTES).dividedBy(bytesPerS);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        shut(true);
    }

    private void accept() {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> serve(caller));
            }
        } catch (IOException _) {
            // It has been closed.
        }
    }

    private synchronized boolean admits(Socket caller) {
        return !isShut && sockets.add(caller);
    }

    private void serve(Socket caller) {
        try (caller;
                Socket callee = new Socket(to.getAddress(), to.getPort())) {
            if (admits(caller)) {
                Thread.startVirtualThread(() -> pass(caller, callee));
                pass(callee, caller);
            }
        } catch (IOException _) {
            // Nobody listens there, and the caller is hung up on.
        }
    }

    private void pass(Socket from, Socket onTo) {
        try (onTo) {
            onTo.setTcpNoDelay(true);
            byte[] piece = new byte[PIECE_BYTES];
            for (int size = 0; size >= 0; size = from.getInputStream().read(piece)) {
                onTo.getOutputStream().write(piece, 0, size);
                passed.add(size);
                Thread.sleep(pause.multipliedBy(size).dividedBy(PIECE_BYTES));
            }
        } catch (IOException | InterruptedException _) {
            // One side has hung up.
        }
    }
}
