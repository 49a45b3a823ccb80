package hearthcast.raft;

import hearthcast.common.process.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A relay on each directed pair of three replicas. A replica that is cut off sees silence, not closed sockets. */
final class Wires implements AutoCloseable {
    private final List<InetSocketAddress> listens = new ArrayList<>();
    private final ServerSocket[][] relays = new ServerSocket[3][3];
    final AtomicInteger refusals = new AtomicInteger();
    private final Set<List<Integer>> refused = ConcurrentHashMap.newKeySet();
    private final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();

    private volatile int bytesPerS = Integer.MAX_VALUE;
    private volatile int delayMs;

    Wires() throws IOException {
        for (int from = 0; from < 3; from++) {
            for (int to = 0; to < 3; to++) {
                relays[from][to] = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
            }
        }
        for (int index = 0; index < 3; index++) {
            listens.add(new InetSocketAddress(
                    InetAddress.getLoopbackAddress(), FreePorts.take(1).getFirst()));
        }
        for (int pair = 0; pair < 9; pair++) {
            int from = pair / 3;
            int to = pair % 3;
            Thread.startVirtualThread(() -> relay(from, to));
        }
    }

    InetSocketAddress listen(int index) {
        return listens.get(index);
    }

    List<InetSocketAddress> dials(int from) {
        return List.of(relays[from]).stream()
                .map(relay -> (InetSocketAddress) relay.getLocalSocketAddress())
                .toList();
    }

    void cutOff(int index) {
        cutOff.add(index);
    }

    /** New calls from the one to the other are hung up on. */
    void refuse(int from, int to) {
        refused.add(List.of(from, to));
    }

    /** Each connection carries about this much. */
    void slowTo(int bytesPerS) {
        this.bytesPerS = bytesPerS;
    }

    void delayBy(int ms) {
        delayMs = ms;
    }

    void heal() {
        cutOff.clear();
        refused.clear();
    }

    @Override
    public void close() throws IOException {
        heal();
        for (ServerSocket[] row : relays) {
            for (ServerSocket relay : row) {
                relay.close();
            }
        }
    }

    private void relay(int from, int to) {
        try {
            while (true) {
                Socket near = relays[from][to].accept();
                Thread.startVirtualThread(() -> connect(near, from, to));
            }
        } catch (IOException ignored) {
            // Closed.
        }
    }

    private void connect(Socket near, int from, int to) {
        try (near;
                Socket far = new Socket()) {
            awaitHealed(from, to);
            if (refused.contains(List.of(from, to))) {
                refusals.incrementAndGet();
                return;
            }
            far.connect(listens.get(to));
            Thread.startVirtualThread(() -> pump(far, near, from, to));
            pump(near, far, from, to);
        } catch (IOException | InterruptedException ignored) {
            // The replica is down, which the caller learns from the closed socket.
        }
    }

    private void pump(Socket in, Socket out, int from, int to) {
        byte[] buffer = new byte[1 << 16];
        try (out) {
            out.setTcpNoDelay(true);
            for (int count = in.getInputStream().read(buffer);
                    count >= 0;
                    count = in.getInputStream().read(buffer)) {
                awaitHealed(from, to);
                Thread.sleep(delayMs + 1_000L * count / bytesPerS);
                out.getOutputStream().write(buffer, 0, count);
            }
            awaitHealed(from, to);
        } catch (IOException | InterruptedException ignored) {
            // Closing the other side passes it on.
        }
    }

    private void awaitHealed(int from, int to) throws InterruptedException {
        while (cutOff.contains(from) || cutOff.contains(to)) {
            Thread.sleep(10);
        }
    }
}
