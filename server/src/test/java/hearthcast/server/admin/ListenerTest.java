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
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(
            strings = {"hello", "GET /a|b HTTP/1.1", "POST / HTTP/1.1\r\nContent-Length: many", "GET /none HTTP/1.1"})
    void noErrorPassesItsLimiter(String head) throws IOException {
        try (Listener listener = echo()) {
            assertThat(call(listener, head + "\r\n\r\n")).startsWith("HTTP/1.1 40");

            listener.limitErrors(_ -> AdminReply.HANG_UP);
            assertThat(call(listener, head + "\r\n\r\n")).isEmpty();
        }
    }

    @Test
    void aCallerThatExpectsAnInterimReplyGetsOnlyTheLast() throws IOException {
        try (Listener listener = echo()) {
            assertThat(call(listener, "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nab"))
                    .startsWith("HTTP/1.1 200")
                    .endsWith("ab");
        }
    }

    @Test
    void callsThatComeTogetherAreAnsweredInOrderWhateverTheirFraming() throws IOException {
        try (Listener listener = echo()) {
            String replies = call(
                    listener,
                    "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n"
                            + "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\ntoo long!"
                            + "POST / HTTP/1.0\r\nContent-Length: 2\r\n\r\nde");

            assertThat(replies).containsSubsequence("200 OK", "\r\n\r\nabc", "413", "200 OK", "\r\n\r\nde");
        }
    }

    @Test
    void aProbeMayEndItsLinesWithoutCarriageReturns() throws IOException {
        try (Listener listener = echo()) {
            assertThat(call(listener, "POST / HTTP/1.1\r\nContent-Length: 2\n\nab"))
                    .startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void aBodyOfManyBuffersComesAndGoesWhole() throws IOException {
        String body = new Random(1)
                .ints(3_000_000, 'a', 'z')
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        try (Listener listener = echo()) {
            listener.route("POST", "/", Access.ANYONE, body.length(), request -> AdminReply.bytes(request.body()));

            String reply = call(listener, "POST / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);

            assertThat(reply.endsWith("\r\n\r\n" + body)).isTrue();
        }
    }

    @Test
    void aBodyThatIsCutShortReachesNoHandler() throws IOException {
        try (Listener listener = echo()) {
            assertThat(call(listener, "POST / HTTP/1.1\r\nContent-Length: 3\r\n\r\nab"))
                    .doesNotContain("200 OK");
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

    private static Listener echo() throws IOException {
        Listener listener = Listener.plain(new InetSocketAddress(LOOPBACK, 0));
        listener.route("POST", "/", Access.ANYONE, 8, request -> AdminReply.bytes(request.body()));
        return listener;
    }

    /** All that comes back. */
    private static String call(Listener listener, String text) throws IOException {
        try (Socket client = new Socket(LOOPBACK, listener.port())) {
            client.getOutputStream().write(text.getBytes(UTF_8));
            client.shutdownOutput();
            return new String(client.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
