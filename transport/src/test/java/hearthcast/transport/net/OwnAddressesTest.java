package hearthcast.transport.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnAddressesTest {
    /** Java settles at its start whether it has IPv6, so this takes a process. */
    @ParameterizedTest
    @CsvSource({"127.0.0.1, [/127.0.0.1:0]", "::1, []"})
    void aHostWithoutIpv6HasOnlyItsIpv4Address(String server, String own) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.net.preferIPv4Stack=true",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OwnAddressesTest.class.getName(),
                        server)
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).endsWith(own);
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void aHostThatHadNoAddressSeesItsFirstAtOnce() {
        List<InetAddress> present = new ArrayList<>();
        AtomicLong nowUs = new AtomicLong();
        OwnAddresses own = new OwnAddresses(Addresses.ANY, present::stream, nowUs::get);
        assertThat(own.get()).isEmpty();

        present.add(InetAddress.ofLiteral("192.168.1.77"));
        nowUs.addAndGet(250_000);
        assertThat(own.get()).hasSize(1);

        present.clear();
        nowUs.addAndGet(OwnAddresses.FRESH_US / 2);
        assertThat(own.get()).as("one that has an address looks seldom").hasSize(1);
    }

    static void main(String[] args) {
        long server = Addresses.of(new InetSocketAddress(args[0], 7300));
        System.out.print(new OwnAddresses(Addresses.ANY, () -> server)
                .get().stream().map(Addresses::toSocket).toList());
    }
}
