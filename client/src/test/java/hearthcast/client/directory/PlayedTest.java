package hearthcast.client.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Hosts;
import hearthcast.common.io.Json;
import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlayedTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final Credentials ME = new Credentials(1, 0, new Key(1, 2));
    private static final Keyring KEYS = new Keyring(Map.of(0, new Key(3, 4)), 0, Set.of());

    @Test
    void aReportThatAPausedSchedulerMayYetReadIsNotSentAgain() throws Exception {
        assertThat(reportAfterOneThatTimedOut(false).counts()).containsEntry(Played.Count.PEER, 5L);
    }

    @Test
    @ExpectedToFail(
            value = "to its home, the dead scheduler may have counted it",
            withExceptions = AssertionError.class)
    void aReportThatItsSchedulerNeverReadIsCountedByAnother() throws Exception {
        assertThat(reportAfterOneThatTimedOut(true).counts()).containsEntry(Played.Count.PEER, 1_005L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReportCountsOnceWhetherItOrItsAnswerWasLost(boolean wasRead) throws Exception {
        Played counted = new Played();
        HttpServer scheduler = leavingOneUnanswered(counted, wasRead);
        Played played = new Played();
        URI url = Hosts.url(LOOPBACK, scheduler.getAddress().getPort());
        try (AdminClient client = client()) {
            played.add(Played.Count.PEER, 1_000);
            assertThat(played.tell(client, url, KEYS.credentials(1), null)).isFalse();
            played.add(Played.Count.PEER, 5);
            // On a busy machine any may time out, which must change nothing either.
            for (int tries = 0; !played.tell(client, url, KEYS.credentials(1), null); tries++) {
                assertThat(tries).isLessThan(30);
            }
        } finally {
            scheduler.stop(0);
        }
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 1_005L);
    }

    @Test
    void aLostReportIsRepeatedThoughItsHomeHasNoMoreToTellThatScheduler() throws Exception {
        Played counted = new Played();
        HttpServer scheduler = leavingOneUnanswered(counted, false);
        Played played = new Played();
        try (AdminClient client = client()) {
            played.add(Played.Count.PEER, 1_000);
            played.tell(client, Hosts.url(LOOPBACK, scheduler.getAddress().getPort()), KEYS.credentials(1), null);
            for (int polls = 0; counted.counts().get(Played.Count.PEER) == 0; polls++) {
                assertThat(polls).isLessThan(30);
                played.repeatAll(client, KEYS.credentials(1), Runnable::run);
            }
        } finally {
            scheduler.stop(0);
        }
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 1_000L);
    }

    @Test
    void aRestartedSchedulerCountsNoRepeatOfWhatItsLastStartMayHaveCounted() {
        Played counted = new Played();
        var repeat = new Played.Report(1, 0, 1L << 40, 1_200_000L, Map.of(Played.Count.PEER, 7L), List.of(), List.of());
        collect(counted, Json.MAPPER.writeValueAsBytes(repeat));
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 0L);
    }

    @Test
    void reportsWithoutANumberAllCount() {
        Played counted = new Played();
        byte[] body = "{\"home\":1,\"epoch\":0,\"counts\":{\"PEER\":7},\"editions\":[]}".getBytes(UTF_8);
        collect(counted, body);
        collect(counted, body);
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 14L);
    }

    private static HttpServer leavingOneUnanswered(Played counted, boolean wasRead) throws IOException {
        Queue<HttpExchange> lost = new ConcurrentLinkedQueue<>();
        HttpServer scheduler = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", exchange -> {
            if (wasRead || !lost.isEmpty()) {
                collect(counted, exchange.getRequestBody().readAllBytes());
            }
            if (lost.isEmpty()) {
                lost.add(exchange);
            } else {
                exchange.sendResponseHeaders(200, -1);
            }
        });
        scheduler.start();
        return scheduler;
    }

    private static void collect(Played counted, byte[] body) {
        long seal = Played.seal(new Mac().use(KEYS.credentials(1).key()), body);
        counted.collect(Json.MAPPER.readValue(body, Played.Report.class), body, seal, KEYS);
    }

    private static AdminClient client() throws Exception {
        return AdminClient.of(Tls.anonymous(List.of(new Authority("unused", new byte[] {1}).certificate())), null);
    }

    /** The first is of 1,000 bytes, and 5 more are played before the second. */
    private static Played.Report reportAfterOneThatTimedOut(boolean isKilled) throws Exception {
        Played played = new Played();
        List<Played.Report> heard = new CopyOnWriteArrayList<>();
        HttpServer well = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", exchange -> {
            heard.add(Json.MAPPER.readValue(exchange.getRequestBody(), Played.Report.class));
            exchange.sendResponseHeaders(200, -1);
        });
        well.start();
        ServerSocket paused = new ServerSocket(0, 4, LOOPBACK);
        try (AdminClient client = client()) {
            played.add(Played.Count.PEER, 1_000);
            played.tell(
                    client.withTimeout(Duration.ofMillis(100)), Hosts.url(LOOPBACK, paused.getLocalPort()), ME, null);
            played.add(Played.Count.PEER, 5);

            if (isKilled) {
                paused.close();
            }
            played.repeatAll(client, ME, Runnable::run);
            played.tell(
                    client.withTimeout(Duration.ofMinutes(1)),
                    Hosts.url(LOOPBACK, well.getAddress().getPort()),
                    ME,
                    null);
        } finally {
            paused.close();
            well.stop(0);
        }
        return heard.getFirst();
    }
}
