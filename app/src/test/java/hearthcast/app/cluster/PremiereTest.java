package hearthcast.app.cluster;

import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.app.cli.Program;
import hearthcast.box.BoxProcess;
import hearthcast.box.BoxSettings;
import hearthcast.box.Hours;
import hearthcast.box.Household;
import hearthcast.box.gateway.GatewaySettings;
import hearthcast.client.ViewerClient;
import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.BusyFolder;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A title that goes to boxes before its release, on real sockets. */
@Tag("real-time")
class PremiereTest {
    private static final String SPOILER = "the butler did it ";
    private static final Duration PATIENCE = Duration.ofSeconds(50);

    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path folder;

    private Neighbourhood cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new Neighbourhood(folder.resolve("cluster"), Wiring.DIRECT);
        Files.writeString(
                folder.resolve("index.m3u8"),
                "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXTINF:4,\n1.ts\n#EXT-X-ENDLIST\n");
        Files.writeString(folder.resolve("0.ts"), SPOILER.repeat(5_001));
        Files.writeString(folder.resolve("1.ts"), SPOILER.repeat(5_001));
    }

    @AfterEach
    void stop() {
        http.shutdownNow();
        cluster.close();
    }

    @Test
    void aBoxHoldsItEncryptedAndEveryonePlaysItAsPublishedFromItsRelease() throws Exception {
        try (BoxProcess box = startBox();
                ViewerClient app = ViewerClient.connect(cluster.dir().joinFile(), folder.resolve("app"), null)) {
            assertThat(publish(0, "--hold", "--preheat")).contains("film is held until");
            long first = SegmentKey.of(film().id(), TrackLayout.FIRST_MEDIA_TRACK, 0);

            assertThat(BusyFolder.read(folder.resolve("box")).values())
                    .filteredOn(file -> file.length() > 50_000)
                    .hasSizeGreaterThan(1)
                    .noneMatch(file -> file.contains(SPOILER));
            assertThat(cluster.publisher().read(first).content())
                    .as("equal segments are stored differently")
                    .isNotEqualTo(cluster.publisher().read(first + 1).content());
            eventually(
                    "the gateway says why", () -> get(box, "0.ts", "0-").body().contains("not released"));
            assertThat(app.findTitle("film").embargo().isHeld()).isTrue();
            assertThatThrownBy(() -> app.fetch(first, PATIENCE, true, false).join())
                    .hasMessageContaining("NOT_PUBLISHED");

            cluster.cluster().control().release("film", System.currentTimeMillis() + 1_000);

            eventually(
                    "its time has come", () -> !app.findTitle("film").embargo().isHeld());
            assertThat(app.fetch(first, PATIENCE, true, false).join().content())
                    .isEqualTo(Files.readAllBytes(folder.resolve("0.ts")));
            eventually("it plays", () -> get(box, "0.ts", "0-").body().equals(SPOILER.repeat(5_001)));
            eventually("a range does", () -> get(box, "1.ts", "40-45").body().equals("butler"));
        }
    }

    @Test
    void onlyItsPremiereEndsAnEmbargo() throws Exception {
        assertThat(publish(2, "--release-at", "2020-01-01T20:00Z")).contains("has passed");
        assertThat(publish(2, "--release-at", "2999-01-01T20:00")).contains("zone");
        publish(0, "--hold");
        int id = film().id();

        publish(0, "--release-at", "2999-01-01T20:00-05:00");
        assertThat(film().id()).as("an unchanged title keeps its copies").isEqualTo(id);
        Files.writeString(folder.resolve("1.ts"), "a new ending".repeat(5_000));
        assertThat(publish(0)).contains("held until 2999-01-02T01:00:00Z");
        assertThat(film().id()).isGreaterThan(id);
        assertThat(film().embargo().untilMs())
                .isEqualTo(Instant.parse("2999-01-02T01:00:00Z").toEpochMilli());

        run(0, Stream.of("premiere", "--title", "film"));
        Title released = film();
        assertThat(released.embargo().isHeld()).isFalse();
        assertThat(publish(2, "--hold")).contains("can be played already");
        publish(0);
        assertThat(film()).isEqualTo(released);
    }

    private BoxProcess startBox() throws Exception {
        return BoxProcess.start(new BoxSettings(
                cluster.dir().joinFile(),
                folder.resolve("box"),
                null,
                Addresses.LOOPBACK,
                new GatewaySettings(Addresses.toSocket(Addresses.LOOPBACK), List.of(), List.of()),
                null,
                new Household(2, 10_000_000, 100_000_000, Hours.ALWAYS, Household.UNLIMITED)));
    }

    private Title film() throws Exception {
        return cluster.cluster().control().listing().titleNamed("film");
    }

    private HttpResponse<String> get(BoxProcess box, String path, String range) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create(box.info().gateway() + "/film/" + path))
                        .header("Range", "bytes=" + range)
                        .build(),
                HttpResponse.BodyHandlers.ofString(ISO_8859_1));
    }

    private String publish(int status, String... options) {
        String playlist = folder.resolve("index.m3u8").toString();
        return run(
                status,
                Stream.concat(Stream.of("publish", playlist, "--title", "film", "--any-format"), Stream.of(options)));
    }

    private String run(int status, Stream<String> args) {
        Program program = Program.hearthcast(
                Stream.concat(args, Stream.of("--cluster=" + cluster.dir().path()))
                        .toArray(String[]::new));
        assertThat(program.status()).as(program.err()).isEqualTo(status);
        return program.err();
    }
}
