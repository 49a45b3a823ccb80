package hearthcast.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerLayoutTest {
    private static final long FIRST = 0x0a000001L << 16 | 7_000;
    private static final long SECOND = 0x0a000002L << 16 | 7_000;

    @ParameterizedTest
    @CsvSource({
        "a.example b.example, 0 1",
        "10.0.0.1 [fd00::1] 10.0.0.2 [fd00::2], 0 0 1 1",
        "10.0.0.1 [fd00::1] 10.0.0.2, 0 0 1",
        "10.0.0.1 10.0.0.2 [fd00::2], 0 1 1",
        "a.example a6.example b.example b6.example, 0 0 1 1",
        "a.known a6.known b.known, 0 0 1",
        "a.example a6.example b.example, -1 -1 -1"
    })
    void eachOfASchedulersHostsLeadsToThatSchedulerOrToNone(String hosts, String places) {
        ServerLayout layout = new ServerLayout(
                List.of(new ServerLayout.Ring("east", List.of(FIRST, SECOND, FIRST + 1, SECOND + 1), 0)),
                List.of(),
                List.of(),
                true,
                Map.of(FIRST, "fd00:0:0:0:0:0:0:1", SECOND, "fd00:0:0:0:0:0:0:2"));
        List<URI> sources = Stream.of(hosts.split(" "))
                .map(host -> URI.create("http://" + host + ":7000"))
                .toList();

        assertThat(sources)
                .map(source -> String.valueOf(layout.schedulerAt(0, sources, source, ServerLayoutTest::lookUp)))
                .containsExactly(places.split(" "));
    }

    /** A number in 0.0.0.0/8 stands for a server without IPv4. */
    @ParameterizedTest
    @CsvSource({
        "false, true, true, false, true",
        "true, false, false, true, true",
        "true, true, true, false, false",
        "false, true, true, true, false",
        "false, false, true, false, false"
    })
    void aShardIsApartFromOriginsWithWhichItHasNoFamilyInCommon(
            boolean shard4, boolean shard6, boolean origin4, boolean origin6, boolean isApart) {
        long shard = shard4 ? FIRST : 1L << 16 | 7_000;
        long origin = origin4 ? SECOND : 2L << 16 | 7_000;
        Map<Long, String> ipv6 = new HashMap<>();
        ipv6.compute(shard, (_, _) -> shard6 ? "fd00::1" : null);
        ipv6.compute(origin, (_, _) -> origin6 ? "fd00::2" : null);

        assertThat(new ServerLayout(List.of(), List.of(origin), List.of(), true, ipv6).isApartFromOrigins(shard))
                .isEqualTo(isApart);
    }

    /** The ring alone is the same for two schedulers on one host's consecutive ports as for one with two shards. */
    @ParameterizedTest
    @CsvSource({
        "10.0.0.1:7000 10.0.0.1:7001, 0 1, 2",
        "10.0.0.1:7000 [fd00::1]:7000 10.0.0.1:7001, 0 0 1, 2",
        "10.0.0.1:7000 [fd00::1]:7000, 0 0, 1",
        "10.0.0.1:7000, 0, 1"
    })
    void consecutivePortsAreOfOneSchedulerUnlessEachServesTheDirectory(String urls, String places, int schedulers) {
        ServerLayout layout = new ServerLayout(
                List.of(new ServerLayout.Ring("east", List.of(FIRST, FIRST + 1), 0)),
                List.of(),
                List.of(),
                true,
                Map.of());
        List<URI> sources = Stream.of(urls.split(" "))
                .map(url -> URI.create("http://" + url))
                .toList();

        assertThat(sources)
                .map(source -> String.valueOf(layout.schedulerAt(0, sources, source, ServerLayoutTest::lookUp)))
                .containsExactly(places.split(" "));
        assertThat(layout.schedulers(0, sources)).isEqualTo(schedulers);
    }

    /** Only the names in "known" resolve. */
    private static List<InetAddress> lookUp(String host) {
        String literal = Map.of("a.known", "10.0.0.1", "a6.known", "fd00::1", "b.known", "10.0.0.2")
                .getOrDefault(host, host);
        return literal.endsWith(".example") ? List.of() : List.of(InetAddress.ofLiteral(literal));
    }
}
