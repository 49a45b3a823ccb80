package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.io.Json;
import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlayedTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final Credentials ME = new Credentials(1, 0, new Key(1, 2));

    @Test
    void aReportThatAPausedSchedulerMayYetReadIsNotSentAgain() throws Exception {
        assertThat(reportAfterOneThatTimedOut().counts()).containsEntry(Played.Count.PEER, 5L);
    }

    @Test
    @ExpectedToFail(
            value = "reports have no number, so none can be repeated safely",
            withExceptions = AssertionError.class)
    void aReportThatItsSchedulerNeverReadIsCountedByAnother() throws Exception {
        assertThat(reportAfterOneThatTimedOut().counts()).containsEntry(Played.Count.PEER, 1_005L);
    }

    /** The first is of 1,000 bytes, and 5 more are played before the second. */
    private static Played.Report reportAfterOneThatTimedOut() throws Exception {
        Played played = new Played();
        List<Played.Report> heard = new CopyOnWriteArrayList<>();
        HttpServer well = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", exchange -> {
            heard.add(Json.MAPPER.readValue(exchange.getRequestBody(), Played.Report.class));
            exchange.sendResponseHeaders(200, -1);
        });
        well.start();
        Tls tls = Tls.anonymous(List.of(new Authority("unused", new byte[] {1}).certificate()));
        try (ServerSocket paused = new ServerSocket(0, 1, LOOPBACK);
                AdminClient client = AdminClient.of(tls, null)) {
            played.add(Played.Count.PEER, 1_000);
            played.tell(
                    client.withTimeout(Duration.ofMillis(100)), Hosts.url(LOOPBACK, paused.getLocalPort()), ME, null);
            played.add(Played.Count.PEER, 5);

            played.tell(
                    client.withTimeout(Duration.ofMinutes(1)),
                    Hosts.url(LOOPBACK, well.getAddress().getPort()),
                    ME,
                    null);
        } finally {
            well.stop(0);
        }
        return heard.getFirst();
    }
}
