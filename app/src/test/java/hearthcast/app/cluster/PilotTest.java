package hearthcast.app.cluster;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hearthcast.app.cli.Main;
import hearthcast.box.BoxProcess;
import hearthcast.box.BoxSettings;
import hearthcast.box.Household;
import hearthcast.box.gateway.GatewaySettings;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.common.io.Hours;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pilot as its operator runs it, on real sockets. Its CDN has only the top playlist of one title. */
@Tag("real-time")
class PilotTest {
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path folder;

    private Neighbourhood cluster;
    private BoxProcess box;
    private HttpServer cdn;
    private String cdnRoot;
    private String atCdn;

    @BeforeEach
    void start() throws Exception {
        cdn = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/film/index.m3u8", exchange -> {
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
        cdn.start();
        cdnRoot = "http://127.0.0.1:" + cdn.getAddress().getPort() + "/";
        atCdn = cdnRoot + "film/";
        cluster = new Neighbourhood(folder.resolve("cluster"), Wiring.DIRECT);
        publish(1);
        box = BoxProcess.start(new BoxSettings(
                cluster.dir().joinFile(),
                folder.resolve("box"),
                null,
                Addresses.LOOPBACK,
                new GatewaySettings(Addresses.toSocket(Addresses.LOOPBACK), List.of(), List.of()),
                Addresses.toSocket(Addresses.LOOPBACK),
                new Household(0, 1, 0, Hours.ALWAYS, Household.UNLIMITED)));
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        cdn.stop(0);
        box.close();
        cluster.close();
    }

    @Test
    void playersGoToTheFallbackWithoutASchedulerButNotForTheCap() throws Exception {
        run(0, "set", "--allow-silent", "--title", "film", "--fallback", atCdn);
        eventually("it plays", () -> get("0.ts").statusCode() == 200);
        eventually(
                "the scheduler has heard of it, and so will forget it",
                () -> cluster.status(cluster.scheduler()).sum(Played.BYTES, "central") >= 100_000);

        cluster.stopScheduler();
        // The home's pass outlives the scheduler.
        cluster.stopOrigin();
        assertThat(get("30.ts").headers().firstValue("Location")).hasValue(atCdn + "30.ts");

        cluster.startOrigin();
        cluster.startScheduler(Wiring.DIRECT);
        eventually(
                "the scheduler hears what was played while it was down",
                () -> cluster.status(cluster.scheduler()).sum(Played.BYTES, "fallback") == 100_000);
        eventually("it plays again", () -> get("45.ts").statusCode() == 200);
        eventually(
                "status says so",
                () -> run(-1, "status")
                        .matches("(?s).*from peers +0.0 MB.*from central +0.1 MB.*from fallback +0.[1-9] MB.*"));

        cluster.cluster().control().setCap(0);
        eventually("the cap is 0", () -> cluster.status(cluster.origin()).sum("origin_cap_bytes_per_second") == 0);
        HttpResponse<String> refused = get("15.ts");
        assertThat(refused.statusCode()).isEqualTo(503);
        assertThat(refused.body()).contains("cap");
    }

    @Test
    void aStableShareOfHomesTakesPartAndANewEditionKeepsTheFallback() throws Exception {
        assertThat(run(2, "set", "--fallback", atCdn)).contains("give --title");
        assertThat(run(2, "set", "--title", "other", "--fallback", atCdn)).contains("no title named");
        run(2, "set", "--share-percent", "101");
        assertThat(run(0, "set", "--allow-silent", "--share-percent", "1")).contains("1% of homes", "0 of 1 titles");
        List<Long> few = homesTakingPart();
        run(0, "set", "--allow-silent", "--share-percent", "10", "--peer-upload", "on");
        assertThat(few.size()).isBetween(70, 130);
        assertThat(homesTakingPart()).hasSizeBetween(900, 1_100).containsAll(few);

        run(0, "set", "--allow-silent", "--share-percent", "0", "--fallback", cdnRoot + "{title}/");
        publish(2);
        assertThat(run(0, "titles")).contains(atCdn);
        eventually("it is left out", () -> get("index.m3u8").statusCode() == 302);

        assertThat(get("").headers().firstValue("Location")).hasValue(atCdn + "index.m3u8");

        run(0, "set", "--allow-silent", "--fallback", "off");
        eventually("it plays", () -> get("index.m3u8").statusCode() == 200);
        assertThat(cluster.cluster().control().listing().pages())
                .allMatch(page -> page.fallbacks().isEmpty());
    }

    @Test
    void aNewTitleHasTheFallbackOfEveryTitleUntilThatIsTakenAway() throws Exception {
        String playlist = folder.resolve("index.m3u8").toString();
        run(0, "set", "--allow-silent", "--fallback", cdnRoot + "{title}/");
        run(0, "publish", playlist, "--title", "new one");
        assertThat(run(0, "set", "--allow-silent", "--share-percent", "0")).contains("2 of 2 titles");

        HttpRequest top = HttpRequest.newBuilder(URI.create(box.info().gateway() + "/new%20one/index.m3u8"))
                .build();
        eventually(
                "it is left out",
                () -> http.send(top, HttpResponse.BodyHandlers.discarding())
                        .headers()
                        .allValues("Location")
                        .contains(cdnRoot + "new%20one/index.m3u8"));

        run(0, "set", "--allow-silent", "--fallback", "off");
        run(0, "publish", playlist, "--title", "third");
        assertThat(run(0, "titles")).doesNotContain("fallback");
    }

    @Test
    void aFallbackThatDoesNotAnswerIsSetWithAWarning() {
        assertThat(run(0, "set", "--allow-silent", "--title", "film", "--fallback", atCdn))
                .doesNotContain("may not be able");
        assertThat(run(0, "set", "--allow-silent", "--fallback", cdnRoot + "typo/{title}/"))
                .contains(cdnRoot + "typo/film/index.m3u8 answers 404");

        cdn.stop(0);
        assertThat(run(0, "set", "--allow-silent", "--title", "film", "--fallback", atCdn))
                .contains("cannot be reached");
        assertThat(run(0, "titles")).contains(atCdn);
    }

    @Test
    void bytesThatNoPlayerGotDoNotCountAsPlayed() throws Exception {
        HttpRequest part = HttpRequest.newBuilder(URI.create(box.info().gateway() + "/film/1.ts"))
                .header("Range", "bytes=0-999")
                .build();
        eventually("it plays", () -> get("0.ts").statusCode() == 200);
        double before = playedFromCentral();
        eventually(
                "the part comes",
                () -> http.send(part, HttpResponse.BodyHandlers.discarding()).statusCode() == 206);

        assertThat(playedFromCentral() - before).isEqualTo(1_000);
    }

    private double playedFromCentral() throws Exception {
        HttpRequest scrape =
                HttpRequest.newBuilder(URI.create(box.info().metrics())).build();
        return http.send(scrape, HttpResponse.BodyHandlers.ofString())
                .body()
                .lines()
                .filter(line -> line.startsWith("hearthcast_viewer_bytes_total{source=\"central\"}"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private List<Long> homesTakingPart() throws Exception {
        Listing listing = cluster.cluster().control().listing();
        return LongStream.range(1, 10_000)
                .filter(home -> !listing.leavesOut(home))
                .boxed()
                .toList();
    }

    private void publish(int edition) throws Exception {
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:4\n");
        for (int sequence = 0; sequence < 60; sequence++) {
            byte[] content = new byte[100_000];
            content[0] = (byte) edition;
            content[1] = (byte) sequence;
            Files.write(folder.resolve(sequence + ".ts"), content);
            playlist.append("#EXTINF:4,\n").append(sequence).append(".ts\n");
        }
        Path file = Files.writeString(folder.resolve("index.m3u8"), playlist + "#EXT-X-ENDLIST\n");
        run(0, "publish", file.toString(), "--title", "film");
    }

    private HttpResponse<String> get(String path) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create(box.info().gateway() + "/film/" + path))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** Returns all that it printed. A status of -1 is any. */
    private String run(int status, String... args) {
        StringWriter out = new StringWriter();
        int exit = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(out))
                .execute(Stream.concat(
                                Stream.of(args),
                                Stream.of("--cluster=" + cluster.dir().path()))
                        .toArray(String[]::new));
        assertThat(status == -1 || exit == status).as("exit %d: %s", exit, out).isTrue();
        return out.toString();
    }
}
