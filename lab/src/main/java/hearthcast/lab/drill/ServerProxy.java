package hearthcast.lab.drill;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The TCP link from one server to another. It delays bytes, and while it is cut it passes nothing either way, not even
 * a close, so both ends see silence and find out by their own timeouts.
 */
final class ServerProxy implements AutoCloseable {
    private static final int PIECE_BYTES = 64 * 1024;
    private static final int PIECES_IN_FLIGHT = 256;
    private static final int MAX_REQUEST_BYTES = 1_024;
    private static final int CUT_POLL_MS = 20;
    private static final int CONNECT_TIMEOUT_MS = 10_000;

    private final ServerSocket listener;
    private final Route route;
    private final long oneWayNs;

    /** Where a connection leads, and whether the way there is cut just now. */
    record Target(InetSocketAddress address, BooleanSupplier isCut) {}

    private interface Route {
        Target of(Socket caller) throws IOException;
    }

    /** No bytes stand for the end of the stream. */
    private record Piece(byte[] bytes, long dueNs) {}

    private ServerProxy(Route route, long oneWayUs) {
        this.route = route;
        this.oneWayNs = TimeUnit.MICROSECONDS.toNanos(oneWayUs);
        try {
            this.listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.startVirtualThread(this::accept);
    }

    static ServerProxy to(Target target, long oneWayUs) {
        return new ServerProxy(_ -> target, oneWayUs);
    }

    /** An HTTP proxy that tunnels to these targets and no others. They are keyed by {@code host:port}. */
    static ServerProxy proxy(Map<String, Target> targets, long oneWayUs) {
        return new ServerProxy(
                caller -> {
                    String[] words = readRequest(caller.getInputStream()).split(" ", 3);
                    Target target = words.length == 3 && words[0].equals("CONNECT") ? targets.get(words[1]) : null;
                    if (target == null) {
                        throw new IOException("not a tunnel to one of the drill's servers");
                    }
                    caller.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                    return target;
                },
                oneWayUs);
    }

    /** What to dial in place of the target. */
    InetSocketAddress address() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    @Override
    public void close() {
        try {
            listener.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void accept() {
        while (true) {
            try {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> connect(caller));
            } catch (IOException closed) {
                return;
            }
        }
    }

    private void connect(Socket caller) {
        try (caller;
                Socket callee = new Socket()) {
            Target target = route.of(caller);
            awaitLink(target);
            callee.connect(target.address(), CONNECT_TIMEOUT_MS);
            caller.setTcpNoDelay(true);
            callee.setTcpNoDelay(true);
            Thread.startVirtualThread(() -> carry(callee, caller, target));
            carry(caller, callee, target);
        } catch (IOException | InterruptedException unreachable) {
            // The caller sees its connection close, as it would if it had dialled the target itself.
        }
    }

    /** Ends by closing the receiver, which in turn ends the opposite direction. */
    private void carry(Socket from, Socket to, Target target) {
        BlockingQueue<Piece> inFlight = new ArrayBlockingQueue<>(PIECES_IN_FLIGHT);
        Thread reader = Thread.startVirtualThread(() -> read(from, inFlight));
        try (to) {
            OutputStream out = to.getOutputStream();
            Piece piece;
            do {
                piece = inFlight.take();
                TimeUnit.NANOSECONDS.sleep(piece.dueNs() - System.nanoTime());
                awaitLink(target);
                out.write(piece.bytes());
            } while (piece.bytes().length > 0);
        } catch (IOException | InterruptedException receiverGone) {
            reader.interrupt();
        }
    }

    private void read(Socket from, BlockingQueue<Piece> inFlight) {
        byte[] buffer = new byte[PIECE_BYTES];
        try {
            int length;
            do {
                length = readOrEnd(from, buffer);
                inFlight.put(new Piece(Arrays.copyOf(buffer, length), System.nanoTime() + oneWayNs));
            } while (length > 0);
        } catch (InterruptedException receiverGone) {
            inFlight.clear();
        }
    }

    private static int readOrEnd(Socket from, byte[] buffer) {
        try {
            InputStream in = from.getInputStream();
            return Math.max(0, in.read(buffer));
        } catch (IOException reset) {
            return 0;
        }
    }

    private static String readRequest(InputStream in) throws IOException {
        StringBuilder request = new StringBuilder();
        while (request.indexOf("\r\n\r\n") < 0) {
            int next = in.read();
            if (next < 0 || request.length() == MAX_REQUEST_BYTES) {
                throw new IOException("not a whole request");
            }
            request.append((char) next);
        }
        return request.toString();
    }

    private static void awaitLink(Target target) throws InterruptedException {
        while (target.isCut().getAsBoolean()) {
            Thread.sleep(CUT_POLL_MS);
        }
    }
}
