package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OwnRouterTest {
    /** The gateways read the same in either byte order. */
    private static final List<String> ROUTES = List.of(
            "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT",
            "wlan0\t00000000\t0A02020A\t0003\t0\t0\t600\t00000000\t0\t0\t0",
            "eth0\t00000000\t0A01010A\t0003\t0\t0\t100\t00000000\t0\t0\t0",
            "eth0\t0A00000A\t00000000\t0001\t0\t0\t0\t00FFFFFF\t0\t0\t0");

    @Test
    void neighboursWithTheSamePrivateAddressesHaveDifferentTags() {
        int tag = tag("52:54:00:12:34:56", "52:54:00:00:00:01");
        assertThat(tag).isBetween(1, 0xffff).isEqualTo(tag("52:54:00:12:34:56", "52:54:00:00:00:02"));
        assertThat(tag("52:54:00:12:34:57", "52:54:00:00:00:01")).isNotIn(0, tag);
    }

    @Test
    void aRouterThatHasNotAnsweredOrIsNotThereHasNoTag() {
        assertThat(tag("00:00:00:00:00:00", "52:54:00:00:00:01")).isZero();
        assertThat(OwnRouter.tag(ROUTES.subList(0, 1), List.of())).isZero();
    }

    private static int tag(String inUse, String spare) {
        return OwnRouter.tag(
                ROUTES,
                List.of(
                        "IP address       HW type     Flags       HW address            Mask     Device",
                        "10.2.2.10        0x1         0x2         " + spare + "     *        wlan0",
                        "10.1.1.10        0x1         0x2         " + inUse + "     *        eth0"));
    }
}
