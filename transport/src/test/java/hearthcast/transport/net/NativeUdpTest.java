package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class NativeUdpTest {
    // From linux/in.h and in6.h.
    private static final int IP_MTU_DISCOVER = 10;
    private static final int IPV6_MTU_DISCOVER = 23;
    private static final int PMTUDISC_DO = 2;

    @Test
    void theKernelSplitsNoDatagramInEitherFamily() throws IOException {
        assumeTrue(Epoll.isAvailable());
        NativeUdp udp = NativeUdp.bind(Addresses.of(new InetSocketAddress("0.0.0.0", 0)), false);
        try {
            assertThat(udp.socket().getIntOpt(NativeUdp.IPPROTO_IP, IP_MTU_DISCOVER))
                    .isEqualTo(PMTUDISC_DO);
            assumeTrue(udp.ipv6());
            assertThat(udp.socket().getIntOpt(NativeUdp.IPPROTO_IPV6, IPV6_MTU_DISCOVER))
                    .isEqualTo(PMTUDISC_DO);
        } finally {
            udp.socket().close();
        }
    }
}
