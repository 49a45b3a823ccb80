package hearthcast.box;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.BadInput;
import hearthcast.box.gateway.GatewaySettings;
import hearthcast.client.Fetched;
import hearthcast.client.HomeHost;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.ViewerClient;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.BusyTitles;
import hearthcast.client.directory.Played;
import hearthcast.client.example.SaveTrack;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Hours;
import hearthcast.common.io.Json;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.viewer.Refusal;
import hearthcast.protocol.auth.Receipt;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.server.control.ControlClient;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.SchedulerClient;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.TestSegments;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler, the origin and the viewer library together. No box lends, so everything comes from central. */
class RolesTest {
    private static final Duration DEADLINE = Duration.ofSeconds(4);

    @TempDir
    static Path folder;

    private static Neighbourhood cluster;
    private static ViewerClient viewer;
    private static int film;

    @BeforeAll
    static void start() throws Exception {
        cluster = new Neighbourhood(folder.resolve("cluster"), Wiring.DIRECT);
        film = cluster.publish("film", 3, false);
        viewer = ViewerClient.connect(cluster.dir().joinFile(), folder.resolve("viewer"), "north");
        awaitPlayable(viewer, SegmentKey.of(film, 0, 0));
    }

    @AfterAll
    static void stop() {
        viewer.close();
        cluster.close();
    }

    @Test
    void theDocumentedExampleSavesATrack() throws Exception {
        Path saved = folder.resolve("film.ts");
        SaveTrack.main(new String[] {
            cluster.dir().joinFile().toString(), folder.resolve("example").toString(), "film", saved.toString()
        });

        ByteArrayOutputStream published = new ByteArrayOutputStream();
        for (int sequence = 0; sequence < 3; sequence++) {
            published.write(Neighbourhood.content(SegmentKey.of(film, 0, sequence)));
        }
        assertThat(saved).hasBinaryContent(published.toByteArray());
        String source = Files.readString(Path.of("client/src/test/java/hearthcast/client/example/SaveTrack.java"));
        assertThat(Files.readString(Path.of("docs/library.md"))).contains(source.substring(source.indexOf("import ")));
    }

    @Test
    void aRefusalThatTheHomeMakesItselfIsJitteredToo() {
        assertThat(Stream.generate(() -> catchThrowable(() -> fetch(viewer, SegmentKey.of(9_999, 0, 0))))
                        .limit(20)
                        .map(failure -> ((RefusedException) failure.getCause()).retryAfterMs())
                        .distinct())
                .hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aViewerStepsDownOnlyToAProvenRung(boolean isProven) throws Exception {
        int id = cluster.cluster().control().allocateTitles(1);
        long low = SegmentKey.of(id, 0, 0);
        long high = SegmentKey.of(id, 1, 0);
        cluster.publisher()
                .put(Stream.of(low, high)
                        .map(key -> cluster.sign(key, Neighbourhood.content(key)))
                        .toList());
        Track beyondAnyLine = new Track(4_000_000, 2_000_000_000, Neighbourhood.SEGMENT_MS, 1, 0);
        List<Track> ladder = List.of(
                new Track(400, Neighbourhood.SEGMENT_BYTES, Neighbourhood.SEGMENT_MS, 1, Track.NONE),
                isProven ? beyondAnyLine : beyondAnyLine.withLowerUnproven());
        cluster.cluster().control().commit(new Title(id, "ladder-" + isProven, ladder, false, 0, 0));
        awaitPlayable(viewer, low);

        assertThat(viewer.outlook(high).join()).isEqualTo(isProven ? 0 : 1);
        assertThat(viewer.fetch(high, DEADLINE, false, true)
                        .handle((got, _) -> got != null && got.segment() == low)
                        .join())
                .as("stepped down")
                .isEqualTo(isProven);
    }

    @Test
    void aViewerIsRefusedWithAReasonAndAClosedOneFailsAtOnce() throws Exception {
        assertThatThrownBy(() -> fetch(viewer, SegmentKey.of(9_999, 0, 0)))
                .cause()
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refused -> assertThat(refused.reason()).isEqualTo(Refusal.UNKNOWN_TITLE));
        assertThatThrownBy(() -> ViewerClient.connect(cluster.dir().joinFile(), folder.resolve("viewer"), null))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("in use");

        ViewerClient closed = ViewerClient.connect(cluster.dir().joinFile(), folder.resolve("closed"), null);
        closed.close();
        assertThatThrownBy(() -> fetch(closed, SegmentKey.of(film, 0, 0))).hasRootCauseMessage("the viewer is closed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aViewerClosesWhileACallbackClosesItToo(boolean underOneLock) throws Exception {
        Path data = folder.resolve("closing-" + underOneLock);
        ViewerClient closing = ViewerClient.connect(cluster.dir().joinFile(), data, null);
        Thread owner = Thread.currentThread();
        Object lock = new Object();
        CompletableFuture<Boolean> isOnNetworkThread;
        CompletableFuture<?> callback;
        synchronized (lock) {
            do {
                CompletableFuture<Boolean> entered = new CompletableFuture<>();
                isOnNetworkThread = entered;
                callback = closing.liveEdge(0).thenRun(() -> {
                    entered.complete(!Thread.currentThread().equals(owner));
                    if (entered.join()) {
                        // This thread cannot answer, so the request ends only when the owner has begun to close.
                        closing.liveEdge(0).exceptionally(_ -> -1).join();
                        synchronized (underOneLock ? lock : entered) {
                            closing.close();
                        }
                    }
                });
            } while (!isOnNetworkThread.join());
            closing.close();
        }

        ViewerClient.connect(cluster.dir().joinFile(), data, null).close();
        assertThat(callback).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void aRequestEndsThoughTheNetworkThreadIsBusy() throws Exception {
        Thread owner = Thread.currentThread();
        CompletableFuture<Void> done = new CompletableFuture<>();
        try (ViewerClient busy = ViewerClient.connect(cluster.dir().joinFile(), folder.resolve("busy"), null)) {
            for (boolean isHeld = false; !isHeld; ) {
                CompletableFuture<Boolean> entered = new CompletableFuture<>();
                var _ = busy.liveEdge(0).thenRun(() -> {
                    entered.complete(!Thread.currentThread().equals(owner));
                    if (entered.join()) {
                        done.join();
                    }
                });
                isHeld = entered.join();
            }

            assertThat(busy.fetch(SegmentKey.of(film, 0, 0), Duration.ofMillis(50), true, false))
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withCauseInstanceOf(RefusedException.class);
        } finally {
            done.complete(null);
        }
    }

    @Test
    void theOriginTakesOnlyThePublishersSegmentsFromAnOperatorAndEachKeyOnce() throws IOException {
        long key = SegmentKey.of(film, 0, 1);
        cluster.publisher().put(List.of(cluster.sign(key, Neighbourhood.content(key))));
        var genuine = List.of(cluster.sign(key + 9, new byte[5]));

        assertThatThrownBy(() -> cluster.publisher().put(List.of(cluster.sign(key, new byte[5]))))
                .hasMessageContaining("already published");
        assertThatThrownBy(() -> cluster.publisher().put(List.of(TestSegments.segment(key + 9, 5))))
                .hasMessageContaining("not signed");
        try (AdminClient tokenless = AdminClient.server(cluster.dir())) {
            assertThatThrownBy(() ->
                            tokenless.send(cluster.origin(), "PUT", "/origin/segments", SegmentCodec.encode(genuine)))
                    .hasMessageContaining("token");
        }
        assertThat(fetch(viewer, key).content()).isEqualTo(Neighbourhood.content(key));
    }

    @Test
    void aLiveTitleIsAnnouncedTrimmedAndPurgedAcrossAnOriginRestart() throws Exception {
        int match = cluster.publish("match", 2, true);
        awaitPlayable(viewer, SegmentKey.of(match, 0, 1));
        long third = SegmentKey.of(match, 0, 2);
        cluster.publisher().put(List.of(cluster.sign(third, Neighbourhood.content(third))));
        awaitPlayable(viewer, third);

        // As if the origin had died between storing a segment and announcing it.
        Path stored = cluster.dir().dataDir(cluster.origin()).resolve("segments/" + match);
        long fourth = third + 1;
        Files.write(
                stored.resolve("0/3"),
                SegmentCodec.encode(List.of(cluster.sign(fourth, Neighbourhood.content(fourth)))));
        cluster.restartOrigin();
        awaitPlayable(viewer, fourth);
        assertThat(viewer.liveEdge(SegmentKey.rendition(fourth)).join()).isEqualTo(3);

        cluster.publisher().trim(match, 0, 3);
        assertThat(stored.resolve("0").toFile().list()).containsExactly("3");
        cluster.cluster().control().purge("match");
        eventually("the purged title is deleted", () -> !Files.exists(stored));
    }

    @Test
    void aReplacedEditionThatPlaysOnlyFromTheHomesOwnDiskCountsAsInUse() throws Exception {
        int old = cluster.publish("serial", 1, false);
        int current = cluster.publish("serial", 1, false);
        try (Resources resources = new Resources()) {
            Loop loop = resources.add(new Loop("metrics"));
            HomeHost home = home(resources, "home");
            eventually("the home has both editions", () -> home.catalog().title(current) != null);
            DiskCache cache = resources.add(new DiskCache(
                    folder.resolve("cache"), 10_000_000, home.directory().verifier(), home::catalog));
            LocalFirst player = new LocalFirst(home, cache, new BoxMetrics(null, home, null, loop));
            AdminClient admin = resources.add(AdminClient.server(cluster.dir()));
            for (long key : List.of(SegmentKey.of(current, 0, 0), SegmentKey.of(old, 0, 0))) {
                cache.put(key, cluster.sign(key, Neighbourhood.content(key)));
                assertThat(fetch(player, key).from()).isEqualTo(Fetched.From.CACHE);
            }

            Set<Integer> busy = new HashSet<>();
            eventually("the scheduler tells control so", () -> {
                busy.addAll(List.of(admin.get(cluster.scheduler(), BusyTitles.PATH, Integer[].class)));
                return busy.contains(old);
            });
            assertThat(busy).doesNotContain(current);
        }
    }

    @Test
    void aReplacedEditionHasNoFallbackWhereverTheLatestMoves() throws Exception {
        ControlClient control = cluster.cluster().control();
        int first = cluster.publish("remake", 1, false);
        control.fallbacks(Map.of("remake", "https://cdn.example/a/master.m3u8"));
        int second = cluster.publish("remake", 1, false);
        assertThat(control.listing().fallback(first)).isNull();
        assertThat(control.listing().fallback(second)).isNotNull();

        int third = cluster.publish("remake", 1, false);
        control.fallbacks(Map.of("remake", "https://cdn.example/a?token=1"));
        assertThat(control.listing().fallback(second)).isNull();

        control.fallbacks(Map.of("remake", "https://cdn.example/b/master.m3u8"));
        assertThat(Stream.of(first, second, third)
                        .map(control.listing()::fallback)
                        .map(url -> url == null ? "none" : url.folder()))
                .containsExactly("none", "none", "https://cdn.example/b/");
    }

    @Test
    void theCapFollowsTheDirectoryAndShardsExplainThemselves() throws Exception {
        cluster.cluster().control().setCap(30_000_000);
        long share = cluster.cluster().control().listing().settings().cap().originTarget();
        eventually("the cap rises", () -> cluster.status(cluster.origin()).sum("origin_cap_bytes_per_second") == share);
        try (SchedulerClient schedulers = new SchedulerClient(cluster.dir())) {
            assertThat(schedulers.explainTitle(film))
                    .singleElement()
                    .satisfies(report -> assertThat(report.published()).isTrue());
        }
        assertThat(cluster.status(cluster.scheduler()).problems()).isEmpty();
    }

    @Test
    void aBoxWithoutSlotsFetchesAndCountsNoBytesThatNoPlayerGot() throws Exception {
        BoxSettings settings = new BoxSettings(
                cluster.dir().joinFile(),
                folder.resolve("box"),
                null,
                Addresses.LOOPBACK,
                null,
                Addresses.toSocket(Addresses.LOOPBACK),
                new Household(0, 1, 0, Hours.ALWAYS, Household.UNLIMITED));
        try (BoxProcess box = BoxProcess.start(settings)) {
            awaitPlayable(box.fetcher(), SegmentKey.of(film, 0, 2));
            assertThat(metrics(box))
                    .contains("hearthcast_viewer_bytes_total{source=\"central\"} 0.0")
                    .contains("hearthcast_viewer_segments_total{kbps=\"400\"} 1.0");
        }
    }

    @Test
    void whatAPlayerAndAnApplicationGotIsCountedAtTheBoxAndTheScheduler(@TempDir Path own) throws Exception {
        Files.write(own.resolve("0.ts"), TestSegments.bytes(150_000, 1));
        Path playlist = Files.writeString(
                own.resolve("v.m3u8"), "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n");
        try (Resources resources = new Resources();
                HttpClient player = HttpClient.newHttpClient()) {
            Neighbourhood quiet = resources.add(new Neighbourhood(own.resolve("cluster"), Wiring.DIRECT));
            var destination = resources.add(
                    new ClusterDestination(quiet.dir(), quiet.cluster().control()));
            new EditionUpload(destination, (_, _) -> {}).publish(new Edition(playlist), "show");
            long clip = SegmentKey.of(quiet.publish("clip", 1, false), 0, 0);
            BoxProcess box = resources.add(BoxProcess.start(new BoxSettings(
                    quiet.dir().joinFile(),
                    own.resolve("box"),
                    null,
                    Addresses.LOOPBACK,
                    new GatewaySettings(Addresses.toSocket(Addresses.LOOPBACK), List.of(), List.of()),
                    Addresses.toSocket(Addresses.LOOPBACK),
                    new Household(0, 1, 0, Hours.ALWAYS, Household.UNLIMITED))));
            HttpRequest segment = HttpRequest.newBuilder(URI.create(box.info().gateway() + "/show/0.ts"))
                    .build();

            eventually(
                    "it plays",
                    () -> player.send(segment, BodyHandlers.discarding()).statusCode() == 200);
            awaitPlayable(resources.add(ViewerClient.connect(quiet.dir().joinFile(), own.resolve("app"), null)), clip);

            assertThat(metrics(box)).contains("hearthcast_viewer_bytes_total{source=\"central\"} 150000.0");
            eventually(
                    "both have reported",
                    () -> quiet.status(quiet.scheduler()).sum(Played.BYTES, "central") == 350_000);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aBoxCountsItsWritesAsTheKernelDoes() throws Exception {
        assumeTrue(Files.exists(Path.of("/proc/self/io")), "this kernel does not count");
        BoxSettings settings = new BoxSettings(
                cluster.dir().joinFile(),
                folder.resolve("writer"),
                null,
                Addresses.LOOPBACK,
                null,
                Addresses.toSocket(Addresses.LOOPBACK),
                new Household(0, 1, 0, Hours.ALWAYS, Household.UNLIMITED));
        try (BoxProcess box = BoxProcess.start(settings)) {
            Path journal = Files.createFile(folder.resolve("writer/journal"));
            for (int receipt = 0; receipt < 20; receipt++) {
                DurableFiles.append(journal, new byte[100]);
            }

            double before = writtenByKernel();
            String counted =
                    metrics(box).replaceFirst("(?s).*\nhearthcast_box_disk_written_bytes_total (\\S+).*", "$1");
            assertThat(Double.parseDouble(counted)).isBetween(before, writtenByKernel());
        }
    }

    private static double writtenByKernel() throws IOException {
        return Double.parseDouble(
                Files.readString(Path.of("/proc/self/io")).replaceFirst("(?s).*\nwrite_bytes: (\\d+).*", "$1"));
    }

    @Test
    void aBoxKnowsHowOldAChannelsNewestSegmentIs() throws Exception {
        long newest = SegmentKey.of(cluster.publish("stalled", 2, true), 0, 1);
        try (BoxProcess box = BoxProcess.start(settings(folder.resolve("latecomer"), 0, 0))) {
            awaitPlayable(box.fetcher(), newest);

            eventually(
                    "it has an age", () -> box.fetcher().newestFor(newest).get().isPositive());
            assertThat(box.fetcher().newestFor(newest - 1).get()).isZero();
        }
    }

    /** A folder in a file's place fails every read, and one with something in it every write. */
    @ParameterizedTest
    @ValueSource(strings = {"uptime", "usage", "receipts", "cache/shelves", "cache/runs", "box.json"})
    void aBoxStartsAndPlaysThoughOneOfItsFilesFails(String name) throws Exception {
        Path data = folder.resolve("failing-" + name.replace('/', '-'));
        Files.createDirectories(data.resolve(name).resolve("obstacle"));
        BoxSettings settings = new BoxSettings(
                cluster.dir().joinFile(),
                data,
                null,
                Addresses.LOOPBACK,
                null,
                null,
                new Household(1, 1, 0, Hours.ALWAYS, 0));
        try (BoxProcess box = BoxProcess.start(settings)) {
            awaitPlayable(box.fetcher(), SegmentKey.of(film, 0, 0));
        }
    }

    @Test
    void aDiskWhoseReadsHangIsReportedAndNoLongerWaitedFor() throws Exception {
        long key = SegmentKey.of(film, 0, 0);
        try (Resources resources = new Resources()) {
            HomeHost home = home(resources, "hung");
            DiskCache cache = resources.add(new DiskCache(
                    folder.resolve("hung/cache"), 10_000_000, home.directory().verifier(), home::catalog));
            LocalFirst player =
                    new LocalFirst(home, cache, new BoxMetrics(null, home, null, resources.add(new Loop("metrics"))));
            awaitPlayable(player, key);
            Path stored = folder.resolve("hung/cache/segments");
            // Once the second is written, the first is no longer served from memory.
            for (long each : List.of(key, key + 1)) {
                cache.put(each, cluster.sign(each, Neighbourhood.content(each)));
                eventually("it is written", () -> Files.exists(stored.resolve(SegmentKey.format(each))));
            }
            // Whoever opens a named pipe waits for a writer.
            Path pipe = stored.resolve(SegmentKey.format(key));
            Files.delete(pipe);
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            try {
                cache.read(key, _ -> {});
                cache.read(key, _ -> {});
                eventually(
                        "the cache says so",
                        () -> String.valueOf(cache.trouble()).contains("hang"));

                assertThat(cache.patienceLeft(Duration.ofSeconds(2))).isZero();
                assertThat(fetch(player, key).from()).isNotEqualTo(Fetched.From.CACHE);
            } finally {
                try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                    Files.delete(pipe);
                }
            }
            eventually("it is well again", () -> cache.trouble() == null);
        }
    }

    @Test
    void aRevokedBoxPlaysNothingFromItsDiskUntilThatIsUndone() throws Exception {
        long key = SegmentKey.of(film, 0, 0);
        try (Resources resources = new Resources()) {
            HomeHost home = home(resources, "revoked");
            DiskCache cache = resources.add(new DiskCache(
                    folder.resolve("revoked/cache"),
                    10_000_000,
                    home.directory().verifier(),
                    home::catalog));
            LocalFirst player =
                    new LocalFirst(home, cache, new BoxMetrics(null, home, null, resources.add(new Loop("metrics"))));
            eventually("the home has the title", () -> home.catalog().title(film) != null);
            cache.put(key, cluster.sign(key, Neighbourhood.content(key)));

            cluster.cluster().control().revoke(home.id());
            eventually("the home hears", () -> home.directory().isLatelyRevoked(home.id()));
            assertThatThrownBy(() -> fetch(player, key))
                    .cause()
                    .isInstanceOfSatisfying(
                            RefusedException.class,
                            refused -> assertThat(refused.reason()).isEqualTo(Refusal.REVOKED));

            cluster.cluster().control().reinstate(home.id());
            eventually("the home hears again", () -> !home.directory().isLatelyRevoked(home.id()));
            assertThat(fetch(player, key).from()).isEqualTo(Fetched.From.CACHE);
        }
    }

    @Test
    void aViewerRenewsItsKeyAndPlaysOnOnceTheOldOneIsRetired() throws Exception {
        ControlClient control = cluster.cluster().control();
        control.prepareEpoch();
        control.useEpoch(1, 0);
        eventually(
                "the viewer has its new key",
                () -> Json.MAPPER
                                .readTree(folder.resolve("viewer/identity.json"))
                                .at("/credentials/epoch")
                                .asInt()
                        == 1);
        long retired = control.retireEpochs(false);
        for (Server server : List.of(cluster.scheduler(), cluster.origin())) {
            eventually(server.name() + " knows", () -> cluster.status(server).sum("directory_version") >= retired);
        }
        awaitPlayable(viewer, SegmentKey.of(film, 0, 0));
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "needs /dev/full")
    void aBoxWhoseDiskIsTooFullForItsReceiptsGivesUpSomeOfItsCache() throws Exception {
        Path data = folder.resolve("crowded");
        Path segments = cacheFilm(data);
        Path receipts = data.resolve("receipts");
        try (Resources resources = new Resources()) {
            Loop loop = resources.add(new Loop("crowded"));
            HomeHost home = resources.add(new HomeHost(
                    loop,
                    DatagramSocket.bind(loop, Addresses.LOOPBACK),
                    cluster.dir().join(),
                    null,
                    data));
            Lender lender =
                    new Lender(resources, loop, home, cluster.dir().join(), settings(data, 1, 10_000_000), false);
            resources.add(loop);
            home.start(HomeHost.Extras.NONE);
            assertThat(lender.cache().segments()).isEqualTo(3);
            Files.createDirectories(receipts.resolve("obstacle"));
            lender.box().receipts().add(new Receipt(home.id(), 1, 1, 1, 0, 1, 1, 1, Receipt.SINGLE));
            eventually("the write fails", lender::cannotKeepReceipts);
            lender.cache().giveWayIfFull();
            assertThat(lender.cache().segments()).as("while the disk has room").isEqualTo(3);
            Files.createSymbolicLink(data.resolve("cache/probe"), Path.of("/dev/full"));
            lender.start();

            eventually("the cache makes room", () -> lender.cache().segments() == 0);
        }
        assertThat(files(segments)).isZero();
    }

    @Test
    void aCacheShrinksThoughTheBoxHasNoSlotsAndHasNeverLent() throws Exception {
        Path data = folder.resolve("opted-out");
        Path segments = cacheFilm(data);
        BoxProcess.start(settings(data, 0, 1)).close();

        assertThat(files(segments)).isZero();
    }

    /** Returns the folder of the segments. */
    private static Path cacheFilm(Path data) throws Exception {
        try (Resources resources = new Resources()) {
            HomeHost home = home(resources, data.getFileName().toString());
            eventually("the home has the title", () -> home.catalog().title(film) != null);
            DiskCache cache = resources.add(new DiskCache(
                    data.resolve("cache"), 10_000_000, home.directory().verifier(), home::catalog));
            for (int sequence = 0; sequence < 3; sequence++) {
                long key = SegmentKey.of(film, 0, sequence);
                cache.put(key, cluster.sign(key, Neighbourhood.content(key)));
            }
            cache.saveRun(SegmentKey.of(film, 0, 0), true);
        }
        return data.resolve("cache/segments");
    }

    private static BoxSettings settings(Path data, int slots, long cacheBytes) {
        return new BoxSettings(
                cluster.dir().joinFile(),
                data,
                null,
                Addresses.LOOPBACK,
                null,
                null,
                new Household(slots, 1, cacheBytes, Hours.ALWAYS, Household.UNLIMITED));
    }

    private static String metrics(BoxProcess box) throws IOException {
        try (InputStream page = URI.create(box.info().metrics()).toURL().openStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static long files(Path folder) throws IOException {
        try (Stream<Path> tree = Files.walk(folder)) {
            return tree.filter(Files::isRegularFile).count();
        }
    }

    private static HomeHost home(Resources resources, String name) throws IOException {
        Loop loop = resources.add(new Loop(name));
        HomeHost home = resources.add(new HomeHost(
                loop,
                DatagramSocket.bind(loop, Addresses.LOOPBACK),
                cluster.dir().join(),
                null,
                Files.createDirectory(folder.resolve(name))));
        home.start(HomeHost.Extras.NONE);
        return home;
    }

    private static Fetched fetch(SegmentFetcher from, long key) {
        return from.fetch(key, DEADLINE, true, false).join();
    }

    private static void awaitPlayable(SegmentFetcher from, long key) throws Exception {
        eventually("segment " + SegmentKey.format(key) + " plays", () -> {
            try {
                assertThat(fetch(from, key).content()).isEqualTo(Neighbourhood.content(key));
                return true;
            } catch (CompletionException refused) {
                Thread.sleep(100);
                return false;
            }
        });
    }
}
