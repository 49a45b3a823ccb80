package hearthcast.lab.drill;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ServerProxyTest {
    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final AtomicBoolean cut = new AtomicBoolean();
    private final ServerProxy.Target target =
            new ServerProxy.Target((InetSocketAddress) server.getLocalSocketAddress(), cut::get);

    ServerProxyTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        server.close();
    }

    @Test
    void bytesTakeAtLeastTheDelay() throws IOException {
        try (ServerProxy relay = ServerProxy.to(target, 50_000);
                Socket caller = dial(relay);
                Socket callee = server.accept()) {
            long sentNs = System.nanoTime();
            caller.getOutputStream().write(7);
            assertThat(callee.getInputStream().read()).isEqualTo(7);
            assertThat(System.nanoTime() - sentNs).isGreaterThanOrEqualTo(50_000_000);
        }
    }

    @Test
    void aCutIsSilentBothWaysAndLosesNothingOnceHealed() throws IOException {
        try (ServerProxy relay = ServerProxy.to(target, 0);
                Socket caller = dial(relay);
                Socket callee = server.accept()) {
            cut.set(true);
            caller.getOutputStream().write(1);
            callee.getOutputStream().write(2);
            assertSilent(caller);
            assertSilent(callee);

            cut.set(false);
            assertThat(callee.getInputStream().read()).isEqualTo(1);
            assertThat(caller.getInputStream().read()).isEqualTo(2);
        }
    }

    @Test
    void aCloseDoesNotCrossACut() throws IOException {
        try (ServerProxy relay = ServerProxy.to(target, 0);
                Socket caller = dial(relay)) {
            Socket callee = server.accept();
            cut.set(true);
            callee.close();
            assertSilent(caller);

            cut.set(false);
            assertThat(caller.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void theProxyTunnelsOnlyToItsTargets() throws IOException {
        try (ServerProxy relay = ServerProxy.proxy(Map.of("ledger:1", target), 0);
                Socket known = dial(relay);
                Socket unknown = dial(relay)) {
            known.getOutputStream().write("CONNECT ledger:1 HTTP/1.1\r\n\r\nx".getBytes(US_ASCII));
            unknown.getOutputStream().write("CONNECT ledger:2 HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
            try (Socket callee = server.accept()) {
                assertThat(callee.getInputStream().read()).isEqualTo('x');
            }
            assertThat(new String(known.getInputStream().readAllBytes(), US_ASCII))
                    .startsWith("HTTP/1.1 200");
            assertThat(unknown.getInputStream().readAllBytes()).isEmpty();
        }
    }

    private static Socket dial(ServerProxy relay) throws IOException {
        return new Socket(relay.address().getAddress(), relay.address().getPort());
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(200);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }
}
