package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names, IPv6, and servers that bind one address and advertise another. */
@Timeout(120)
class AddressesTest {
    @TempDir
    Path temp;

    @Test
    void homesLearnBothAddressesOfEachServerAndReachThemOnEither() throws Exception {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "this machine has no IPv6");
        ClusterSpec spec = withHosts(
                "\"[::1]\"\nbind = \"0.0.0.0\"",
                "\"LocalHost\"",
                "\"::1\"",
                "[\"127.0.0.2\", \"::1\"]\nbind = \"0.0.0.0\"");
        Server scheduler = spec.regions().getFirst().schedulers().getFirst();
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp.resolve("cluster"), spec));
            cluster.followAll(running);
            JoinFile join = cluster.dir().join();
            assertThat(Enrolment.credentials(join, null, temp.resolve("home")).id())
                    .isPositive();
            HomeDirectory home = running.add(HomeDirectory.start(join, 0, temp.resolve("home")));

            InetSocketAddress origin = at("127.0.0.1", spec.origins().getFirst());
            eventually("the origin's name is looked up", () -> {
                ServerLayout layout = home.listing().layout();
                return layout.addresses(layout.origins().getFirst()).contains(origin);
            });
            ServerLayout layout = home.listing().layout();
            assertThat(layout.addresses(layout.regions().getFirst().shards().getFirst()))
                    .containsExactly(at("127.0.0.2", scheduler), at("::1", scheduler));
            assertThat(layout.addresses(layout.ledgerGroups().getFirst().getLast()))
                    .containsExactly(at("::1", spec.ledgers().getLast()));
            for (InetSocketAddress address : List.of(at("127.0.0.2", scheduler), at("::1", scheduler))) {
                new Socket(address.getAddress(), address.getPort()).close();
            }
            assertThat(cluster.control()
                            .awaitServers(cluster.control().listing().version(), Duration.ofSeconds(60)))
                    .isEmpty();
        }
    }

    @Test
    void aServerListensWhereBindSaysAndIsListedWhereHostSays() {
        ClusterSpec spec =
                withHosts("\"127.0.0.1\"", "\"203.0.113.9\"\nbind = \"127.0.0.3\"", "\"127.0.0.1\"", "\"127.0.0.1\"");
        Server origin = spec.origins().getFirst();
        ServerLayout layout = ServerLayout.of(spec, Map.of(), true);

        assertThat(origin.listenAt(origin.port())).isEqualTo(at("127.0.0.3", origin));
        assertThat(layout.addresses(layout.origins().getFirst())).containsExactly(at("203.0.113.9", origin));
        assertThat(ClusterFile.parse("again", ClusterFile.write(spec))).isEqualTo(spec);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"::\"",
                "\"fe80::1\"",
                "\"10.0.0.256\"",
                "\"10.1\"",
                "\"a b\"",
                "\"host:80\"",
                "\":::1\"",
                "[]",
                "7",
                "[\"::1\", \"::2\"]"
            })
    void aHostThatNobodyCouldReachIsRefused(String host) {
        assertThatThrownBy(() -> withHosts("\"::1\"", host, "\"::1\"", "\"::1\""))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("origin[0].host");
    }

    @Test
    void aNameKeepsItsAddressThroughRoundRobinAndOutagesAndFollowsAMove() {
        Map<String, List<String>> known = Map.of("a", List.of("10.0.0.2"));

        assertThat(lookUp(known, "10.0.0.1", "10.0.0.2", "10.0.0.3")).isEqualTo(known);
        assertThat(lookUp(known)).isEqualTo(known);
        assertThat(lookUp(known, "fd00::1", "10.0.0.9")).containsEntry("a", List.of("10.0.0.9", "fd00:0:0:0:0:0:0:1"));
        assertThat(lookUp(Map.of())).isEmpty();
    }

    @Test
    void flagsTakeNamesAndBracketedAddresses() {
        assertThat(Hosts.parse("[::1]:7700")).isEqualTo(InetSocketAddress.createUnresolved("::1", 7700));
        assertThat(Hosts.parse("Box.example.:1")).isEqualTo(InetSocketAddress.createUnresolved("box.example", 1));
        assertThat(Hosts.url(InetAddress.ofLiteral("::1"), 80))
                .hasHost("[0:0:0:0:0:0:0:1]")
                .hasPort(80);
        assertThatThrownBy(() -> Hosts.parse("::1:7700")).hasMessageContaining("brackets");
    }

    private static Map<String, List<String>> lookUp(Map<String, List<String>> known, String... answers) {
        return Lookups.find(
                Set.of("a"),
                known,
                _ -> Stream.of(answers).map(InetAddress::ofLiteral).toList());
    }

    private static InetSocketAddress at(String host, Server server) {
        return new InetSocketAddress(InetAddress.ofLiteral(host), server.port());
    }

    /** Each is the TOML that follows {@code host =}. */
    private static ClusterSpec withHosts(String control, String origin, String ledger, String scheduler) {
        String toml = ClusterFile.write(
                TestCluster.builder().hosts((role, _, _) -> role.label()).build());
        return ClusterFile.parse(
                "cluster.toml",
                toml.replace("\"control\"", control)
                        .replace("\"origin\"", origin)
                        .replace("\"ledger\"", ledger)
                        .replace("\"scheduler\"", scheduler));
    }
}
