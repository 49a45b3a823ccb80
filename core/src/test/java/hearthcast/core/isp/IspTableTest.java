package hearthcast.core.isp;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class IspTableTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anAddressGetsTheLongestPrefixOfItsOwnFamily() {
        for (int round = 0; round < 300; round++) {
            NavigableMap<Prefix, Locality> rows = new TreeMap<>();
            for (int row = random.nextInt(40); row > 0; row--) {
                Prefix host = host();
                rows.put(cut(host, random.nextInt(host.length() + 1)), new Locality("isp-" + row, 0, true, true));
            }
            IspTable table = IspTable.of(rows);

            for (int nth = 0; nth < 100; nth++) {
                Prefix host = host();
                long address = host.isIpv6()
                        ? Address.ofSender(host.high(), host.low(), 9)
                        : Address.of((int) (host.high() >>> Integer.SIZE), 9);
                assertThat(table.place(address))
                        .isEqualTo(table.place(host))
                        .isEqualTo(rows.keySet().stream()
                                .filter(prefix -> prefix.isIpv6() == host.isIpv6()
                                        && cut(host, prefix.length()).equals(prefix))
                                .max(Comparator.comparingInt(Prefix::length))
                                .map(rows::get)
                                .orElse(Locality.UNLISTED));
            }
        }
    }

    /** Few of its bits vary, so that prefixes often nest. */
    private Prefix host() {
        long high = random.nextLong() & 0x8006_0101_0000_0001L;
        return random.nextBoolean()
                ? new Prefix(true, high, (random.nextLong() & 0x8000_0000_0000_0001L) | 2, 128)
                : Prefix.ofIpv4((int) (high >>> Integer.SIZE), 32);
    }

    private static Prefix cut(Prefix host, int length) {
        return new Prefix(
                host.isIpv6(), host.high() & Prefix.mask(length), host.low() & Prefix.mask(length - Long.SIZE), length);
    }
}
