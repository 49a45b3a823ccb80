package hearthcast.common.process;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports that are free for both TCP and UDP. They lie below every common ephemeral range, so no outgoing
 * connection takes one while its owner is starting or restarting. For the same reason one process goes round the whole
 * range before it offers a port again, and test runs side by side each have a part of it:
 * {@code HEARTHCAST_PORT_SHARE=2/4} is the second quarter.
 */
public final class FreePorts {
    private static final int LOWEST = 4_096;
    private static final int EPHEMERAL = 16_384;

    private static final String[] SHARE =
            System.getenv().getOrDefault("HEARTHCAST_PORT_SHARE", "1/1").split("/", 2);
    private static final int SIZE = (EPHEMERAL - LOWEST) / Integer.parseInt(SHARE[1]);
    private static final int START = LOWEST + SIZE * (Integer.parseInt(SHARE[0]) - 1);

    private static int next = ThreadLocalRandom.current().nextInt(SIZE);

    private FreePorts() {}

    /** Consecutive ports, in rising order. */
    public static synchronized List<Integer> take(int count) {
        for (int attempt = 0; attempt < SIZE / count; attempt++) {
            if (next + count > SIZE) {
                next = 0;
            }
            List<Integer> ports =
                    IntStream.range(START + next, START + next + count).boxed().toList();
            next += count;
            if (ports.stream().allMatch(FreePorts::isFree)) {
                return ports;
            }
        }
        throw new IllegalStateException("found no " + count + " consecutive free ports");
    }

    private static boolean isFree(int port) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket _ = new ServerSocket(port, 1, loopback);
                DatagramSocket _ = new DatagramSocket(port, loopback)) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
