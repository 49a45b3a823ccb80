package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.BadInput;
import hearthcast.box.playback.MemoryCluster;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HomeNetworkTest {
    private final Admission admission = new Admission(
            List.of(),
            List.of(),
            new HomeNetwork(
                    List.of("100.64.0.0/10", "2001:db8:7::/48"),
                    () -> Stream.of("203.0.113.9", "2001:db8:1:2::9").map(InetAddress::ofLiteral)));

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1, true",
        "::1, true",
        "192.168.7.3, true",
        "10.1.2.3, true",
        "172.31.0.1, true",
        "fd12::5, true",
        "fe80::5%gone0, true",
        "203.0.113.9, true",
        "2001:db8:1:2:ffff::1, true",
        "100.100.0.1, true",
        "2001:db8:7:ffff::1, true",
        "203.0.113.10, false",
        "172.32.0.1, false",
        "100.128.0.1, false",
        "2001:db8:1:3::9, false",
        "2001:db8:8::1, false",
        "a00::1, false",
        "::a00:1, false"
    })
    void onlyTheHomeAndListedNetworksMayPlay(String caller, boolean mayPlay) {
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/film/0.ts");

        String refusal = admission.check(Request.of(head, caller, 0, System.nanoTime()), new DefaultHttpHeaders());

        assertThat(refusal == null).isEqualTo(mayPlay);
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0.0.1", "10.0.0.0/33", "::/129", "tv.home/8", ""})
    void aMalformedNetworkIsNamed(String text) {
        assertThatThrownBy(() -> HomeNetwork.parse(text))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("'" + text + "' is not a network");
    }

    @Test
    void aGatewayOnAllOfIpv4TakesNoCallByIpv6() throws Exception {
        InetAddress ipv6 = InetAddress.ofLiteral("::1");
        assumeTrue(NetworkInterface.getByInetAddress(ipv6) != null, "this machine has no IPv6");
        var settings = new GatewaySettings(new InetSocketAddress("0.0.0.0", 0), List.of(), List.of());
        try (MemoryCluster cluster = new MemoryCluster();
                Gateway gateway = Gateway.start(settings, cluster, new Pilot(_ -> null, () -> false, cluster.played))) {
            int port = gateway.address().getPort();

            new Socket("127.0.0.1", port).close();
            assertThatThrownBy(() -> new Socket(ipv6, port).close()).isInstanceOf(ConnectException.class);
            assertThat(gateway.address().getAddress().getHostAddress()).isEqualTo("0.0.0.0");
        }
    }
}
