package hearthcast.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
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
                .map(source -> String.valueOf(layout.schedulerAt(0, sources, source)))
                .containsExactly(places.split(" "));
    }
}
