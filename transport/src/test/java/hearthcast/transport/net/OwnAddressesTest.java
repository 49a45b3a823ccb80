package hearthcast.transport.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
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

    static void main(String[] args) {
        long server = Addresses.of(new InetSocketAddress(args[0], 7300));
        System.out.print(new OwnAddresses(Addresses.ANY, () -> server)
                .get().stream().map(Addresses::toSocket).toList());
    }
}
