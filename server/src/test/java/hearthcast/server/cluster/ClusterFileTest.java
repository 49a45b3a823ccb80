package hearthcast.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Region;
import hearthcast.protocol.Address;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String SAMPLE = """
            control = [{ port = 7000 }, { port = 7010 }, { port = 7020 }]
            ledger = [{ port = 7100 }, { port = 7110 }, { port = 7120 }]

            [central]
            cap_mbps = 400.5

            [[origin]]
            port = 7200

            [[region]]
            name = "north"
            shards_per_scheduler = 2
            [[region.scheduler]]
            port = 7300
            [[region.scheduler]]
            port = 7310

            [[region]]
            name = "south"
            inbound_mbps = 8
            [[region.scheduler]]
            host = "127.0.0.2"
            port = 7400
            metrics_port = 9100
            """;

    @Test
    void hostsDefaultToLoopbackAndOtherPortsFollowTheFirst() {
        ClusterSpec spec = ClusterFile.parse("c.toml", SAMPLE);

        assertThat(spec.capBytesPerS()).isEqualTo(50_062_500);
        assertThat(spec.controls().get(1))
                .isEqualTo(new Server(Role.CONTROL, "", 1, "127.0.0.1", 7010, 7011, 7012, 7013));
        assertThat(spec.server(Role.SCHEDULER, "north", 0).adminPort()).isEqualTo(7302);
        assertThat(spec.server(Role.SCHEDULER, "south", 0).metricsPort()).isEqualTo(9100);
        assertThat(spec.regions())
                .extracting(RegionSpec::inboundBytesPerS)
                .containsExactly(Region.UNLIMITED, 1_000_000L);
    }

    @Test
    void neighboursInTheRingAreOnDifferentSchedulers() {
        List<Long> ring = ClusterFile.parse("c.toml", SAMPLE)
                .topology(true)
                .regions()
                .getFirst()
                .shards();

        assertThat(ring).map(Address::port).containsExactly(7300, 7310, 7301, 7311);
    }

    @Test
    void theDocumentedExampleIsValid() throws IOException {
        String page = Files.readString(Path.of("docs/deployment.md"));
        String example = page.split("```toml\n", 2)[1].split("```", 2)[0];

        assertThat(ClusterFile.parse("example", example).servers()).hasSize(9);
    }

    @Test
    void aFileSavedOnWindowsMeansTheSame() {
        assertThat(ClusterFile.parse("c.toml", "\uFEFF" + SAMPLE.replace("\n", "\r\n") + "\r\n\r\n"))
                .isEqualTo(ClusterFile.parse("c.toml", SAMPLE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cap_mbps = 400.5    | cap_mbps = -1        | line 5: central.cap_mbps must be a number from 0
            cap_mbps = 400.5    | cap_mbps = nan       | line 5: central.cap_mbps must be a number from 0
            cap_mbps = 400.5    | cap_mpbs = 400       | line 5: unknown key central.cap_mpbs
            cap_mbps = 400.5    | cap_mbps =           | not valid TOML at line 5
            cap_mbps = 400.5    | cap_mbps\u00a0= 1    | the line has a NO-BREAK SPACE
            port = 7200         | host = "127.0.0.1"   | line 7: origin[0].port is missing
            port = 7310         | port = 7301          | line 16: region[0].scheduler[1].port needs 127.0.0.1:7301, which is already the port of scheduler-north-0
            port = 7400         | port = 65535         | line 21: region[1].scheduler[0].admin_port needs port 65536
            port = 7110         | port = "7110"        | line 2: ledger[1].port must be a whole number
            , { port = 7020 }   | ''                   | line 1: control must have 3 entries, not 2
            "south"             | "north"              | line 19: region[1].name repeats
            "south"             | "../south"           | line 19: region[1].name must be
            "127.0.0.2"         | "0.0.0.0"            | line 22: region[1].scheduler[0].host must be the name or address
            """)
    void anErrorNamesItsLineAndKey(String good, String bad, String message) {
        assertThatThrownBy(() -> ClusterFile.parse("c.toml", SAMPLE.replace(good, bad)))
                .isInstanceOf(BadInput.class)
                .hasMessageStartingWith("c.toml")
                .hasMessageContaining(message);
    }

    @Property(seed = "1", tries = 100)
    void whatIsWrittenReadsBackTheSame(
            @ForAll @LongRange(max = 100_000_000_000L) long cap,
            @ForAll @LongRange(max = 100_000_000_000L) long inbound,
            @ForAll @IntRange(min = 1, max = 5) int count,
            @ForAll @IntRange(min = 1, max = 8) int shards) {
        ClusterSpec spec = new ClusterBuilder(ClusterBuilder.portsFrom(9000))
                .hosts((_, _, index) -> "127.0.0." + (1 + index % 2))
                .capBytesPerS(cap)
                .region("Île de France", count, shards, inbound)
                .region("b", 1, 1, Region.UNLIMITED)
                .origins(count)
                .ledgerGroups(count)
                .build();

        assertThat(ClusterFile.parse("c.toml", ClusterFile.write(spec))).isEqualTo(spec);
    }

    @Property(seed = "2", tries = 2_000)
    void aDamagedFileIsReadOrRefusedInOneLine(
            @ForAll @IntRange(max = 380) int at,
            @ForAll @IntRange(max = 12) int cut,
            @ForAll @StringLength(max = 4) String noise,
            @ForAll @IntRange(max = 9) int token) {
        String[] tokens = {"[", "]]", "\n", "=", ".", "\"", "{", "9e999", "\\n", "-"};
        String damaged =
                SAMPLE.substring(0, at) + noise + tokens[token] + SAMPLE.substring(Math.min(SAMPLE.length(), at + cut));
        try {
            assertThat(ClusterFile.parse("c.toml", damaged).controls()).hasSize(3);
        } catch (BadInput e) {
            assertThat(e.getMessage()).startsWith("c.toml").hasLineCount(1);
        }
    }
}
