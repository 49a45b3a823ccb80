package hearthcast.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Listener;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ListenerTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final int MORE_THAN_A_PORT_TAKES = 2_200;

    @Test
    void aClientThatResetsBeforeTheReplyKeepsNoPlace() throws Exception {
        Semaphore asked = new Semaphore(0);
        Semaphore reset = new Semaphore(0);
        try (Listener listener = Listener.plain(new InetSocketAddress(LOOPBACK, 0))) {
            listener.route("GET", "/", Access.ANYONE, 0, _ -> {
                asked.release();
                reset.acquire();
                return AdminReply.text("a short reply");
            });

            for (int call = 0; call < MORE_THAN_A_PORT_TAKES; call++) {
                try (Socket client = new Socket(LOOPBACK, listener.port())) {
                    client.setSoLinger(true, 0);
                    client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
                    assertThat(asked.tryAcquire(20, TimeUnit.SECONDS))
                            .as("call %d is taken", call)
                            .isTrue();
                }
                reset.release();
            }
        }
    }

    @Test
    void allOfIpv4IsNoneOfIpv6ButAllOfIpv6IsBoth() throws IOException {
        InetAddress ipv6 = InetAddress.ofLiteral("::1");
        assumeTrue(NetworkInterface.getByInetAddress(ipv6) != null, "this machine has no IPv6");
        try (Listener narrow = Listener.plain(new InetSocketAddress("0.0.0.0", 0));
                Listener wide = Listener.plain(new InetSocketAddress("::", 0))) {
            new Socket(LOOPBACK, narrow.port()).close();
            new Socket(LOOPBACK, wide.port()).close();
            new Socket(ipv6, wide.port()).close();
            assertThatThrownBy(() -> new Socket(ipv6, narrow.port()).close()).isInstanceOf(ConnectException.class);
        }
    }

    @Test
    void aProcessIsUnwellUntilItSaysThatItIsReady() throws IOException {
        try (AdminServer admin = AdminServer.plain(new InetSocketAddress(LOOPBACK, 0))) {
            assertThat(health(admin)).isEqualTo(503);
            assertThat(admin.status().sum("healthy")).isZero();

            admin.ready();

            assertThat(health(admin)).isEqualTo(200);
        }
    }

    @Test
    void aCheckerMayAskWithHead() throws IOException {
        try (AdminServer admin = AdminServer.plain(new InetSocketAddress(LOOPBACK, 0))) {
            admin.ready();
            URI uri = URI.create("http://127.0.0.1:" + admin.metricsPort() + "/health");
            HttpURLConnection call = (HttpURLConnection) uri.toURL().openConnection();
            call.setRequestMethod("HEAD");

            assertThat(call.getResponseCode()).isEqualTo(200);
        }
    }

    private static int health(AdminServer admin) throws IOException {
        URI uri = URI.create("http://127.0.0.1:" + admin.metricsPort() + "/health");
        return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
    }
}
