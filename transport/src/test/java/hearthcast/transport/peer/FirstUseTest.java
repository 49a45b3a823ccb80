package hearthcast.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a process does once shows only in a new one. */
class FirstUseTest {
    public static void main(String[] unused) {
        try (Loop loop = new Loop("test")) {
            DatagramSocket socket = DatagramSocket.bind(loop, Addresses.LOOPBACK);
            loop.call(() -> new HomeTransport(loop, socket));
        }
    }

    @Test
    void aHomeHasSetUpCiphersSignaturesAndConnectionsBeforeItsFirstRequest() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@common/src/main/resources/hearthcast/jvm/required.options",
                        "-verbose:class",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FirstUseTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String loaded = process.inputReader().readAllAsString();

        assertThat(process.waitFor()).isZero();
        assertThat(List.of("GaloisCounterMode", "rfc8032.Ed25519", "DefaultChannelId", "LengthFieldBasedFrameDecoder"))
                .allMatch(loaded::contains);
    }
}
