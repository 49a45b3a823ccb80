package hearthcast.transport.net;

import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells the home's router from a neighbour's by its hardware address, which Linux lists in /proc/net. A whole one can be
 * looked up on a map, so only 16 bits of its hash leave this class. Thread-safe.
 */
final class OwnRouter {
    private static final long FRESH_US = 10_000_000;
    private static final int TAGS = 0xffff;

    private static int tag;
    private static long staleAtUs;

    private OwnRouter() {}

    /** 0 if it is not known. */
    static synchronized int tag() {
        if (Loop.nowUs() >= staleAtUs) {
            staleAtUs = Loop.nowUs() + FRESH_US;
            try {
                tag = tag(Files.readAllLines(Path.of("/proc/net/route")), Files.readAllLines(Path.of("/proc/net/arp")));
            } catch (IOException notLinux) {
                tag = 0;
            }
        }
        return tag;
    }

    /** From the kernel's two tables. Of several default routes, the one with the least metric is in use. */
    static int tag(List<String> routes, List<String> neighbours) {
        return rows(routes, 8)
                .filter(route -> route[1].equals("00000000") && route[7].equals("00000000"))
                .min(Comparator.comparingLong(route -> Long.parseLong(route[6])))
                .flatMap(route -> hardwareAddress(dotted(route[2]), neighbours))
                .map(hardware -> 1 + Math.floorMod(Scatter.mix(hardware.hashCode()), TAGS))
                .orElse(0);
    }

    private static Optional<String> hardwareAddress(String host, List<String> neighbours) {
        return rows(neighbours, 4)
                .filter(neighbour -> neighbour[0].equals(host) && !neighbour[3].equals("00:00:00:00:00:00"))
                .map(neighbour -> neighbour[3])
                .findFirst();
    }

    /** The routing table prints an address's bytes as one number in the processor's order. */
    private static String dotted(String hex) {
        int printed = Integer.parseUnsignedInt(hex, 16);
        int ip = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? Integer.reverseBytes(printed) : printed;
        return Addresses.toSocket(Address.of(ip, 0)).getAddress().getHostAddress();
    }

    private static Stream<String[]> rows(List<String> table, int columns) {
        return table.stream().skip(1).map(line -> line.split("\\s+")).filter(row -> row.length >= columns);
    }
}
