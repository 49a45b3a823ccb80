package hearthcast.client.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewSample;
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
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlayedTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final Credentials ME = new Credentials(1, 0, new Key(1, 2));
    private static final Keyring KEYS = new Keyring(Map.of(0, new Key(3, 4)), 0, Set.of());

    @Test
    void aReportThatAPausedSchedulerMayYetReadIsNotSentAgain() throws Exception {
        assertThat(reportAfterOneThatTimedOut(false).counts()).containsEntry(Played.Count.PEER, 5L);
    }

    @Test
    void aReportThatItsSchedulerNeverReadIsUnconfirmedAtAnother() throws Exception {
        Played.Report next = reportAfterOneThatTimedOut(true);
        assertThat(next.counts()).containsEntry(Played.Count.PEER, 5L);
        assertThat(next.unconfirmed()).isEqualTo(Map.of(Played.Count.PEER, 1_000L));
    }

    @Test
    void aDoubtIsToldOnceThoughNothingMoreIsPlayed() throws Exception {
        Played lost = new Played();
        Played counted = new Played();
        HttpServer silent = leavingOneUnanswered(lost, false);
        HttpServer well = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", exchange -> {
            collect(counted, exchange.getRequestBody().readAllBytes());
            exchange.sendResponseHeaders(200, -1);
        });
        well.start();
        Played played = new Played();
        try (AdminClient client = client()) {
            played.add(Played.Count.PEER, 1_000);
            played.tell(client, Hosts.url(LOOPBACK, silent.getAddress().getPort()), KEYS.credentials(1), null);
            assertThat(played.hasNews()).isTrue();
            URI url = Hosts.url(LOOPBACK, well.getAddress().getPort());
            for (int told = 0, tries = 0; told < 3; tries++) {
                assertThat(tries).isLessThan(30);
                told += played.tell(client, url, KEYS.credentials(1), null) ? 1 : 0;
            }
        } finally {
            silent.stop(0);
            well.stop(0);
        }
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 0L);
        assertThat(unconfirmedFromPeers(counted)).isEqualTo(1_000);
        assertThat(played.hasNews()).isFalse();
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
        assertThat(unconfirmedFromPeers(counted)).isZero();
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestartedSchedulerCountsNoRepeatOfWhatItsLastStartMayHaveCounted(boolean isDoubtedElsewhere) {
        Played counted = new Played();
        Map<Played.Count, Long> counts = Map.of(Played.Count.PEER, 7L);
        var repeat = new Played.Report(
                1,
                0,
                1L << 40,
                1_200_000L,
                counts,
                List.of(),
                List.of(),
                Map.of(),
                isDoubtedElsewhere,
                List.of(),
                List.of());
        collect(counted, Json.MAPPER.writeValueAsBytes(repeat));
        collect(counted, Json.MAPPER.writeValueAsBytes(repeat));
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 0L);
        assertThat(unconfirmedFromPeers(counted)).isEqualTo(isDoubtedElsewhere ? 0 : 7);
    }

    @Test
    void aReportOfTheLastReleaseCountsAndAnOlderOneIsRefusedByName() {
        Played counted = new Played();
        String report = "{\"home\":1,\"epoch\":0,\"counts\":{\"PEER\":7},\"editions\":[]%s}";
        collect(
                counted,
                report.formatted(",\"number\":9,\"ageMs\":0,\"tallies\":[]").getBytes(UTF_8));
        assertThatThrownBy(() -> collect(counted, report.formatted("").getBytes(UTF_8)))
                .hasMessageContaining("before 0.6.0");
        assertThat(counted.counts()).containsEntry(Played.Count.PEER, 7L);
    }

    @Test
    void aSampleOfViewingNeverMakesAReportTooLongForTheLastRelease() {
        int[] numbers = new int[12];
        Arrays.fill(numbers, 1 << 20);
        List<Stint> stints = Collections.nCopies(6, new Stint(numbers));
        var bare =
                new Played.Report(1, 0, 1L, 0L, Map.of(), List.of(), List.of(), Map.of(), false, List.of(), List.of());
        Played.Report report = bare.with(new ViewSample("0.7.0", 1, stints, stints));

        assertThat(Json.MAPPER.writeValueAsBytes(report)).hasSizeLessThanOrEqualTo(1_024);
        assertThat(report.viewing().getFirst().titles()).hasSize(ViewSample.MOST_TITLES);
    }

    @Test
    void aDatagramCarriesAllThatJsonDoes() throws IOException {
        List<Stint> stints = List.of(new Stint(new int[] {7, 60_000, 0, 15}), Stint.ofTitle(0));
        var report = new Played.Report(
                9,
                3,
                1L << 51,
                1_200L,
                new EnumMap<>(Map.of(Played.Count.PEER, 1L << 32, Played.Count.CACHE, 0L)),
                List.of(5, 70_000),
                List.of(new Played.Tally("scheduler-\u00e9", 1.8e9 + 0.125, Map.of(Played.Count.CENTRAL, 4L), 2, -77)),
                Map.of(Played.Count.HANDOVERS, 6L),
                true,
                List.of(-1L, 8L),
                List.of(new ViewSample("0.7.0", 300_000, stints, stints.reversed())));

        assertThat(Json.MAPPER.writeValueAsString(ReportCodec.unpack(ReportCodec.pack(report), 9, 3)))
                .isEqualTo(Json.MAPPER.writeValueAsString(report));
    }

    private static double unconfirmedFromPeers(Played counted) {
        Metrics metrics = new Metrics();
        counted.reportUnconfirmedTo(metrics);
        return new ServerStatus(List.of(), metrics.samples()).sum(Played.BYTES + Played.UNCONFIRMED, "peer");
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
        Played.Report report = Json.MAPPER.readValue(body, Played.Report.class);
        Played.checkSeal(report, body, seal, KEYS);
        counted.collect(report, KEYS);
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
