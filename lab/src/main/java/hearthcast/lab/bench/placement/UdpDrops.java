package hearthcast.lab.bench.placement;

import hearthcast.protocol.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.stream.Stream;

/** Linux's count of the datagrams that each socket had no room for. */
final class UdpDrops {
    private static final Path TABLE = Path.of("/proc/net/udp");

    private UdpDrops() {}

    /** The sum for the open sockets at these addresses. */
    static long at(Set<Long> addresses) {
        try (Stream<String> lines = Files.lines(TABLE)) {
            return lines.skip(1)
                    .map(String::strip)
                    .filter(line -> addresses.contains(address(line)))
                    .mapToLong(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A line starts with its number, the address as the processor reads it, and the port. */
    private static long address(String line) {
        StringTokenizer fields = new StringTokenizer(line, ": ");
        fields.nextToken();
        int word = Integer.parseUnsignedInt(fields.nextToken(), 16);
        int ipv4 = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN ? Integer.reverseBytes(word) : word;
        return Address.of(ipv4, Integer.parseInt(fields.nextToken(), 16));
    }
}
