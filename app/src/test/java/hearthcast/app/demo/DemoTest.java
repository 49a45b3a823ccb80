package hearthcast.app.demo;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.demo.DemoInfo.Member;
import hearthcast.client.index.Browser;
import hearthcast.client.index.Ffmpeg;
import hearthcast.client.index.Uris;
import hearthcast.common.io.DurableFiles;
import hearthcast.server.control.BusyFolder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The main job, on real processes. The stories share one demo, in an order that spends the wait for receipts well. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("real-time")
class DemoTest {
    private static final int SEGMENTS = 8;

    @TempDir
    static Path root;

    @TempDir
    Path scratch;

    static RunningDemo demo;
    static Path film;
    static long filmBytes;

    @BeforeAll
    static void start() throws Exception {
        demo = new RunningDemo(root.resolve("demo"));
        film = root.resolve("film/index.m3u8");
        Ffmpeg.run(
                film.getParent(),
                Ffmpeg.source(SEGMENTS) + Ffmpeg.CODECS + "-f hls -hls_time 1 -hls_playlist_type vod index.m3u8");
    }

    @AfterAll
    static void stop() {
        if (demo != null) {
            demo.close();
        }
    }

    @Test
    @Order(1)
    void aPreheatedPackagePlaysFromPeersFrameForFrame() throws Exception {
        assertThat(demo.succeed("publish", film.toString(), "--title", "film", "--preheat"))
                .isEqualTo("/film/index.m3u8\n");

        for (int segment = 0; segment < SEGMENTS; segment += 2) {
            HttpResponse<byte[]> response = demo.get(demo.url("film/index" + segment + ".ts"));
            assertThat(response.headers().firstValue("Hearthcast-Source")).hasValue("peer");
            filmBytes += response.body().length;
        }
        assertThat(Ffmpeg.frames(scratch, demo.url("film/index.m3u8")))
                .hasSizeGreaterThan(10 * SEGMENTS)
                .isEqualTo(Ffmpeg.frames(scratch, film.toString()));
        assertThat(Ffmpeg.frames(scratch, demo.info().sample())).isNotEmpty();
    }

    @Test
    @Order(2)
    void aKeyComesFromTheOriginAndReachesNoBoxsDisk() throws Exception {
        String key = "sixteen byte key";
        Files.writeString(scratch.resolve("k.key"), key);
        Files.writeString(scratch.resolve("info"), "k.key\nk.key\n");
        Ffmpeg.run(
                scratch,
                Ffmpeg.source(3) + Ffmpeg.CODECS
                        + "-f hls -hls_time 1 -hls_playlist_type vod -hls_key_info_file info index.m3u8");
        demo.succeed("publish", scratch.resolve("index.m3u8").toString(), "--title", "locked", "--preheat");

        assertThat(demo.get(demo.url("locked/k.key")).headers().firstValue("Hearthcast-Source"))
                .hasValue("central");
        assertThat(Ffmpeg.frames(scratch, demo.url("locked/index.m3u8")))
                .isEqualTo(Ffmpeg.frames(scratch, "index.m3u8"));
        try (var boxes = Files.newDirectoryStream(root.resolve("demo/data"), "box-*")) {
            Map<Path, String> files = new HashMap<>();
            for (Path box : boxes) {
                files.putAll(BusyFolder.read(box));
            }
            assertThat(files.keySet())
                    .isNotEmpty()
                    .noneMatch(file -> files.get(file).contains(key));
        }

        demo.succeed("unpublish", "--title", "locked");
        assertThat(demo.get(demo.url("locked/index0.ts")).statusCode()).isEqualTo(404);
    }

    @Test
    @Order(3)
    void aLateJoinerFollowsALiveStreamUntilItIsUnpublished() throws Exception {
        Process encoder = Ffmpeg.start(
                scratch,
                "-re " + Ffmpeg.source(300) + Ffmpeg.CODECS
                        + "-tune zerolatency -f hls -hls_time 1 -hls_list_size 3 tv.m3u8");
        try (var terminal = Executors.newVirtualThreadPerTaskExecutor()) {
            var publisher = terminal.submit(
                    () -> demo.run("publish", scratch.resolve("tv.m3u8").toString(), "--title", "tv", "--live"));
            try {
                demo.await(
                        "the window to slide",
                        () -> publisher.isDone()
                                || (Files.exists(scratch.resolve("tv4.ts"))
                                        && demo.get(demo.url("tv/tv.m3u8")).statusCode() == 200));
                String joined = newestSegment();
                demo.await("a newer segment", () -> !newestSegment().equals(joined));
                String newest = newestSegment();
                assertThat(demo.get(demo.url("tv/" + newest)).body())
                        .isEqualTo(Files.readAllBytes(scratch.resolve(Uris.path(newest))));

                encoder.destroyForcibly().waitFor();
                demo.await(
                        "the channel to freeze",
                        () -> demo.succeed("explain", "--title", "tv").contains("tv is frozen"));
                var status = demo.run("status");
                assertThat(status.out()).contains("tv is frozen");
                assertThat(status.status()).isOne();

                demo.succeed("unpublish", "--title", "tv");
                demo.await("the publisher to end", publisher::isDone);
                assertThat(publisher.get().status()).as(publisher.get().err()).isZero();
            } finally {
                publisher.cancel(true);
                encoder.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    @Order(4)
    void aBrowserPlaysOnWhenAPeerIsKilledInMidSegment() throws Exception {
        // Padded to 8 MB a segment, which takes a box a third of a second to send.
        Ffmpeg.run(
                scratch,
                Ffmpeg.source(16) + Ffmpeg.CODECS
                        + "-f hls -hls_time 2 -hls_playlist_type vod -hls_segment_options muxrate=32M big.m3u8");
        demo.succeed("publish", scratch.resolve("big.m3u8").toString(), "--title", "big", "--preheat");
        List<Member> members = demo.info().processes();
        List<Integer> boxes = IntStream.range(0, members.size())
                .filter(at -> members.get(at).role().equals("box"))
                .boxed()
                .toList();
        int viewer = members.size() - 1;
        // Once no box is copying any more, whichever starts to send is sending to the viewer.
        demo.await("the copies to end", () -> {
            Map<Integer, Double> before = uploadedBytes(boxes);
            Thread.sleep(1000);
            return before.equals(uploadedBytes(boxes));
        });
        Map<Integer, Double> seen = new HashMap<>(uploadedBytes(boxes));
        List<Integer> alive = new ArrayList<>(boxes);

        try (Browser browser = new Browser(scratch, demo.url("big/big.m3u8"), "{}")) {
            // A box sends only a range of a segment, and may have finished it. Then the next sender is killed too.
            demo.await("a box to be killed while it sends", () -> {
                Optional<Integer> sender = uploadedBytes(alive).entrySet().stream()
                        .filter(box -> box.getValue() > seen.put(box.getKey(), box.getValue()) + 100_000)
                        .map(Map.Entry::getKey)
                        .findFirst();
                if (sender.isEmpty()) {
                    return false;
                }
                double lost = lostSources(viewer);
                demo.members().get(sender.get()).destroyForcibly();
                alive.remove(/* element */ sender.get());
                Thread.sleep(1000);
                seen.putAll(uploadedBytes(alive));
                return lostSources(viewer) > lost;
            });
            assertThat(alive).as("boxes that are left to take over").isNotEmpty();

            Browser.State end = browser.await("the end", Browser.State::ended);
            assertThat(end.log()).noneMatch(line -> line.contains("fragLoad"));
            assertThat(end.sources()).hasSize(8);
        }
    }

    @Test
    @Order(9)
    void titlesAndCreditSurviveARestart() throws Exception {
        demo.await("credit for the film", () -> creditedBytes(demo.succeed("ledger", "export")) >= filmBytes);
        String before = demo.succeed("ledger", "export");
        assertThat(creditedBytes(before)).isPositive();

        demo.stop();
        assertThat(root.resolve("demo/demo.json")).doesNotExist();
        assertThat(demo.members()).isNotEmpty().noneMatch(ProcessHandle::isAlive);
        demo.startAgain();

        // Receipts that were still on their way may have been added since.
        String after = demo.succeed("ledger", "export");
        for (String[] row : rows(before)) {
            assertThat(rows(after)).anySatisfy(later -> {
                assertThat(later[0]).isEqualTo(row[0]);
                assertThat(Long.parseLong(later[2])).isGreaterThanOrEqualTo(Long.parseLong(row[2]));
            });
        }
        assertThat(Ffmpeg.frames(scratch, demo.url("film/index.m3u8")))
                .isEqualTo(Ffmpeg.frames(scratch, film.toString()));
    }

    @Test
    @Order(10)
    void itStartsAgainAfterTheOriginHasLostATitleAndSaysSo() throws Exception {
        demo.stop();
        try (Stream<Path> titles = Files.list(root.resolve("demo/data/origin-0/segments"))) {
            for (Path title : titles.toList()) {
                DurableFiles.deleteTree(title.resolve("0"));
            }
        }

        demo.startAgain();

        assertThat(Files.readString(root.resolve("demo/demo.log"))).contains("origin-0 is unhealthy", "missing");
    }

    private static String newestSegment() throws Exception {
        return demo.text(demo.url("tv/tv.m3u8")).lines().toList().getLast();
    }

    private static Map<Integer, Double> uploadedBytes(List<Integer> boxes) throws Exception {
        Map<Integer, Double> bytes = new HashMap<>();
        for (int box : boxes) {
            bytes.put(box, demo.metric(box, "hearthcast_box_uploaded_bytes_total"));
        }
        return bytes;
    }

    private static double lostSources(int viewer) throws Exception {
        return demo.metric(viewer, "hearthcast_home_sources_broken_total")
                + demo.metric(viewer, "hearthcast_home_sources_silent_total");
    }

    private static long creditedBytes(String export) {
        return rows(export).stream().mapToLong(row -> Long.parseLong(row[2])).sum();
    }

    private static List<String[]> rows(String export) {
        assertThat(export).startsWith("box,receipts,bytes");
        return export.lines().skip(1).map(line -> line.split(",", -1)).toList();
    }
}
