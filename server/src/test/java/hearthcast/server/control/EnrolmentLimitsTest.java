package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EnrolmentLimitsTest {
    private long nowNs;
    private final EnrolmentLimits limits = new EnrolmentLimits(100, () -> nowNs);

    @Test
    void anAddressGetsItsShareEachDayAndLoopbackAnyNumber() throws Exception {
        assertThat(enrolled("192.0.2.1")).isEqualTo(100);
        assertThat(limits.limited()).isEqualTo(900);
        assertThat(enrolled("192.0.2.2")).isEqualTo(100);
        assertThat(enrolled("127.0.0.1")).isEqualTo(1_000);
        nowNs += Duration.ofHours(6).toNanos();
        assertThat(enrolled("192.0.2.1")).isEqualTo(25);
    }

    @Test
    void aHouseholdsWholePrefixIsOneAddress() throws Exception {
        assertThat(enrolled("2001:db8:0:100::1")).isEqualTo(100);
        assertThat(enrolled("2001:db8:0:1ff::2")).isZero();
        assertThat(enrolled("2001:db8:0:200::1")).isEqualTo(100);
    }

    @Test
    void triesWhileControlHasNoLeaderCostNothing() throws Exception {
        for (int nth = 0; nth < 10; nth++) {
            assertThatThrownBy(() -> limits.of(7, () -> {
                        throw new IOException("no leader");
                    }))
                    .hasMessage("no leader");
        }
        assertThat(limits.of(7, () -> Enrolled.FIRST_SERIAL)).isEqualTo(Enrolled.FIRST_SERIAL);
    }

    private int enrolled(String address) throws InterruptedException {
        int count = 0;
        for (int nth = 0; nth < 1_000; nth++) {
            try {
                limits.from(InetAddress.ofLiteral(address), () -> Enrolled.FIRST_SERIAL);
                count++;
            } catch (IOException limited) {
                assertThat(limited).hasMessageContaining("too often");
            }
        }
        return count;
    }
}
