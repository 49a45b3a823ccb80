package hearthcast.server.admin;

import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Series;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.Counters;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminServerTest {
    private enum Sample {
        ASKS,
        BOXES,
        SLOWEST_CYCLE_US
    }

    private final ClusterSpec spec = TestCluster.builder().build();
    private final Server me = spec.origins().getFirst();

    @TempDir
    Path temp;

    private ClusterDir cluster;
    private AdminServer admin;

    @BeforeEach
    void start() throws IOException {
        cluster = NewCluster.init(temp.resolve("ours"), spec, 1);
        admin = AdminServer.start(cluster, me);
        admin.route("GET", "/servers", Access.SERVER, _ -> AdminReply.json("for servers"));
        admin.route("GET", "/operators", Access.ADMIN, _ -> AdminReply.json("for operators"));
    }

    @AfterEach
    void stop() {
        admin.close();
    }

    @Test
    void theTokenOpensEverythingAndTheCertificateOnlyServersRoutes() throws IOException {
        try (AdminClient operator = AdminClient.operator(cluster);
                AdminClient server = AdminClient.server(cluster)) {
            assertThat(operator.get(me, "/operators", String.class)).isEqualTo("for operators");
            assertThat(operator.get(me, "/servers", String.class)).isEqualTo("for servers");
            assertThat(server.get(me, "/servers", String.class)).isEqualTo("for servers");
            assertThatThrownBy(() -> server.get(me, "/operators", String.class)).isInstanceOf(BadInput.class);
        }
        assertThat(admin.status().sum("http_refused", "unauthorized")).isEqualTo(1);
    }

    @Test
    void whatACommandShowsOneServerOpensNoOther() throws Exception {
        Server taken = spec.ledgers().getFirst();
        CompletableFuture<String> shown = new CompletableFuture<>();
        HttpsServer standIn = HttpsServer.create(taken.socket(taken.adminPort()), 0, "/", exchange -> {
            shown.complete(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
            exchange.sendResponseHeaders(200, -1);
        });
        standIn.setHttpsConfigurator(new HttpsConfigurator(cluster.tls().context()));
        standIn.start();
        try (AdminClient operator = AdminClient.operator(cluster)) {
            operator.send(taken, "GET", "/status", new byte[0]);
        } finally {
            standIn.stop(0);
        }

        try (AdminClient other = AdminClient.of(cluster.tls(), shown.get().replaceFirst("^\\w+ ", ""))) {
            assertThatThrownBy(() -> other.get(me, "/operators", String.class)).hasMessageContaining("does not accept");
        }
    }

    @Test
    void neitherARefusalNorTheCertificateThatACommandShowsGivesItsKeyAway() throws Exception {
        Server taken = spec.ledgers().getFirst();
        List<String> headers = new CopyOnWriteArrayList<>();
        CompletableFuture<Certificate> shown = new CompletableFuture<>();
        HttpsServer standIn = HttpsServer.create(taken.socket(taken.adminPort()), 0, "/", exchange -> {
            headers.addAll(exchange.getRequestHeaders().keySet());
            shown.complete(((HttpsExchange) exchange).getSSLSession().getPeerCertificates()[0]);
            exchange.sendResponseHeaders(401, -1);
        });
        standIn.setHttpsConfigurator(new HttpsConfigurator(cluster.tls().contextForAnyCaller()) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                parameters.setNeedClientAuth(true);
                connection.setSSLParameters(parameters);
            }
        });
        standIn.start();
        try (AdminClient operator = AdminClient.operator(cluster)) {
            assertThatThrownBy(() -> operator.send(taken, "GET", "/status", new byte[0]))
                    .isInstanceOf(Unauthorized.class);
        } finally {
            standIn.stop(0);
        }
        assertThat(headers).isNotEmpty().doesNotContain("Authorization");

        byte[] ownKey = Authority.keyPair(new byte[32]).getPrivate().getEncoded();
        Tls borrowed = new Tls(
                Tls.showing(shown.get().getEncoded(), ownKey), cluster.tls().trustManager());
        try (AdminClient other = AdminClient.of(borrowed, null)) {
            assertThatThrownBy(() -> other.get(me, "/operators", String.class)).isInstanceOf(IOException.class);
        }
        for (String hash : Files.readAllLines(cluster.path().resolve("keys/admin.sha256"))) {
            for (String guess : List.of(hash, "hearthcast-key-" + hash)) {
                try (AdminClient other = AdminClient.of(cluster.join().tls(), guess)) {
                    assertThatThrownBy(() -> other.get(me, "/servers", String.class))
                            .isInstanceOf(Unauthorized.class);
                }
            }
        }
    }

    @Test
    void otherToolsAndEarlierCommandsMayStillShowTheToken() throws Exception {
        try (HttpClient tool = HttpClient.newBuilder()
                .sslContext(cluster.join().tls().presentContext())
                .build()) {
            HttpRequest request = HttpRequest.newBuilder(me.adminUri().resolve("/operators"))
                    .header("Authorization", "Bearer " + cluster.adminToken())
                    .build();

            assertThat(tool.send(request, HttpResponse.BodyHandlers.ofString()).body())
                    .contains("for operators");
        }
    }

    @Test
    void whatABoxHoldsOpensNothing() {
        try (AdminClient box =
                        AdminClient.of(cluster.join().tls(), cluster.join().enrolmentToken());
                AdminClient nobody = AdminClient.of(cluster.join().tls(), null)) {
            assertThatThrownBy(() -> box.get(me, "/servers", String.class)).hasMessageContaining("does not accept");
            assertThatThrownBy(() -> nobody.get(me, "/status", String.class)).hasMessageContaining("does not accept");
        }
        assertThat(admin.status().sum("http_refused", "unauthorized")).isEqualTo(2);
    }

    @Test
    void aLargeUploadWithoutTheTokenHearsWhy() {
        admin.route("PUT", "/upload", Access.ADMIN, _ -> AdminReply.empty());

        try (AdminClient box = AdminClient.of(cluster.join().tls(), "wrong")) {
            assertThatThrownBy(() -> box.send(me, "PUT", "/upload", new byte[900_000]))
                    .hasMessageContaining("does not accept");
        }
    }

    @Test
    void anotherClustersCertificateIsRefusedBothWays() throws IOException {
        ClusterDir other = NewCluster.init(temp.resolve("theirs"), spec, 2);
        Tls trustsUs = new Tls(other.tls().keyManager(), cluster.tls().trustManager());

        try (AdminClient stranger = AdminClient.of(trustsUs, null);
                AdminClient wary = AdminClient.of(other.tls(), cluster.adminToken())) {
            assertThatThrownBy(() -> stranger.get(me, "/servers", String.class))
                    .hasMessageContaining("does not accept");
            assertThatThrownBy(() -> wary.get(me, "/servers", String.class)).hasMessageContaining("PKIX");
        }
    }

    @Test
    void aHostThatRanInitWithTheSameSeedIsAMember() throws IOException {
        try (AdminClient peer = AdminClient.server(NewCluster.init(temp.resolve("twin"), spec, 1))) {
            assertThat(peer.get(me, "/servers", String.class)).isEqualTo("for servers");
        }
    }

    @Test
    void bodiesAndArgumentsAreChecked() throws IOException {
        admin.route(
                "PUT",
                "/echo",
                Access.ADMIN,
                10,
                request -> AdminReply.text(request.query("say") + request.body().length));

        try (AdminClient client = AdminClient.operator(cluster)) {
            assertThat(client.send(me, "PUT", "/echo?say=" + AdminClient.encode("a&b=é "), new byte[10]))
                    .asString(UTF_8)
                    .isEqualTo("a&b=é 10");
            assertThatThrownBy(() -> client.send(me, "PUT", "/echo?say=x", new byte[11]))
                    .hasMessageContaining("over 10 bytes");
            assertThatThrownBy(() -> client.send(me, "PUT", "/echo", new byte[0]))
                    .hasMessage("the request lacks 'say'");
        }
        assertThat(admin.status().sum("http_refused")).isEqualTo(2);
    }

    @Test
    void aStreamThatFailsHalfWayIsNotTakenForWhole() throws IOException {
        admin.route(
                "GET",
                "/export",
                Access.ADMIN,
                _ -> AdminReply.stream("text/csv", out -> {
                    out.write(new byte[100_000]);
                    out.flush();
                    throw new IOException("lost the lead");
                }));

        try (AdminClient client = AdminClient.operator(cluster)) {
            assertThatThrownBy(() -> client.open(me, "/export").readAllBytes()).isInstanceOf(IOException.class);
        }
    }

    /** The port's own threads close overdue and idle connections in the same way, and nobody is served meanwhile. */
    @Test
    void closingAConnectionNeverWaitsForAClientThatDoesNotRead() throws Exception {
        CompletableFuture<Thread> writing = new CompletableFuture<>();
        admin.route(
                "GET",
                "/long",
                Access.ANYONE,
                _ -> AdminReply.stream("text/plain", out -> {
                    byte[] moreThanSocketsHold = new byte[64 << 20];
                    writing.complete(Thread.currentThread());
                    out.write(moreThanSocketsHold);
                }));
        try (Socket client =
                cluster.join().tls().context().getSocketFactory().createSocket(me.host(), me.adminPort())) {
            client.getOutputStream().write("GET /long HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            Thread writer = writing.get();
            eventually("the sockets are full", () -> writer.getState() == Thread.State.WAITING);

            assertThat(CompletableFuture.runAsync(admin::close)).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @Test
    void aSilentServerCostsOnlyTheTimeout() {
        admin.route("GET", "/stuck", Access.ADMIN, _ -> {
            Thread.sleep(Duration.ofDays(1));
            return AdminReply.empty();
        });

        try (AdminClient client = AdminClient.operator(cluster).withTimeout(Duration.ofMillis(300))) {
            assertThatThrownBy(() -> client.get(me, "/stuck", String.class))
                    .hasMessageContaining("no answer in 300 ms");
        }
    }

    @Test
    void aRouteThatAStartingServerLacksIsWorthAnotherTry() {
        try (AdminClient client = AdminClient.operator(cluster)) {
            assertThatThrownBy(() -> client.get(me, "/later", String.class))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("still starting");

            admin.ready();

            assertThatThrownBy(() -> client.get(me, "/later", String.class))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("no such route");
        }
    }

    @Test
    void healthNamesWhatIsWrong() throws IOException {
        admin.ready();
        assertThat(plain("/health")).isEqualTo("ok\n");
        admin.health("disk", () -> "full");

        assertThatThrownBy(() -> plain("/health")).hasMessageEndingWith("disk: full");
        assertThatThrownBy(() -> plain("/operators")).hasMessageContaining("no such route");
    }

    @Test
    void countersBecomePrometheusMetrics() throws Exception {
        Counters<Sample> counters = new Counters<>(Sample.class);
        counters.add(Sample.ASKS, 3);
        counters.set(Sample.SLOWEST_CYCLE_US, 500_000);
        admin.metrics()
                .counters(
                        counters,
                        constant -> switch (constant) {
                            case ASKS -> Series.counter("shard_asks", "Asks.");
                            case BOXES -> Series.gauge("shard_boxes", "Boxes.");
                            case SLOWEST_CYCLE_US ->
                                Series.gauge("shard_slowest_cycle_seconds", "The slowest.")
                                        .inSeconds();
                        },
                        "region",
                        "a\"b");

        String metrics = plain("/metrics");
        assertThat(metrics)
                .contains("hearthcast_shard_asks_total{region=\"a\\\"b\"} 3")
                .contains("# TYPE hearthcast_shard_boxes gauge")
                .contains("hearthcast_shard_slowest_cycle_seconds{region=\"a\\\"b\"} 0.5");

        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", -1))
                        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "promtool"))),
                "promtool is not installed");
        Process promtool = new ProcessBuilder("promtool", "check", "metrics")
                .redirectErrorStream(true)
                .start();
        try (OutputStream in = promtool.getOutputStream()) {
            in.write(metrics.getBytes(UTF_8));
        }
        assertThat(promtool.getInputStream().readAllBytes()).asString(UTF_8).isEmpty();
        assertThat(promtool.waitFor()).isZero();
    }

    private String plain(String path) throws IOException {
        try (AdminClient client = AdminClient.of(cluster.join().tls(), null)) {
            return new String(client.send(me.metricsUri().resolve(path), "GET", new byte[0], 1 << 20), UTF_8);
        }
    }
}
