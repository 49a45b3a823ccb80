package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.ondemand.LibraryUpload;
import hearthcast.publisher.ondemand.Stamps;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.control.ControlBackup;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.TestSegments;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What each of two origins holds after a publish that did not go smoothly. */
class OriginUploadsTest {
    private static final int MEDIA = TrackLayout.FIRST_MEDIA_TRACK;

    @TempDir
    static Path folder;

    private static TwoOrigins cluster;
    private final List<String> leftOut = new CopyOnWriteArrayList<>();

    private boolean oneCopy;

    private interface Fault {
        void strike() throws Exception;
    }

    @BeforeAll
    static void start() throws Exception {
        cluster = new TwoOrigins(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void startOrigins() throws IOException {
        cluster.startBoth();
    }

    @Test
    void anOriginThatMissedPartOfAnUploadHasAllOfItBeforeTheCommit() throws Exception {
        // Only the publisher can supply it then, since the first origin gives no sound copy.
        Title title = publish(edition(3, 1), "missed", () -> {
            DurableFiles.deleteTree(cluster.data(1, "segments/" + draft("missed")));
            Path file = cluster.file(0, SegmentKey.of(draft("missed"), MEDIA, 1));
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length - 1] ^= 1;
            Files.write(file, bytes);
        });

        assertThat(cluster.data(1, "segments/" + title.id() + "/" + MEDIA)
                        .toFile()
                        .list())
                .hasSize(3);
        assertThat(leftOut).isEmpty();
    }

    @Test
    void aTitleIsNotListedWhileTheSecondOriginIsSilentAndItsUploadResumes() throws Exception {
        assertThatThrownBy(() -> publish(edition(3, 1), "silent", () -> cluster.stop(1)))
                .hasMessageContainingAll("origin-1: it does not answer", "--one-copy");
        assertThat(cluster.control.listing().titleNamed("silent")).isNull();
        Object sent = fileKey(0, draft("silent"), 2);
        cluster.startBoth();

        assertThat(fileKey(0, publish(edition(3, 1), "silent", () -> {}).id(), 2))
                .isEqualTo(sent);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aSecondOriginWhoseDiskIsSlowIsWaitedFor() throws Exception {
        Title title;
        try (ExecutorService disk = Executors.newSingleThreadExecutor()) {
            title = publish(edition(3, 1), "slow", () -> {
                cluster.stop(1);
                DurableFiles.deleteTree(cluster.data(1, "segments/" + draft("slow")));
                cluster.start(1);
                Closeable hang = HungOriginTest.hang(cluster.data(1, "segments/terms/" + draft("slow")));
                var _ = disk.submit(() -> {
                    try (hang) {
                        eventually(
                                "its write has taken twice as long as an upload waits",
                                () -> cluster.admin
                                                .get(
                                                        cluster.origin(1),
                                                        OriginRoutes.STANDING,
                                                        OriginWatch.Standing.class)
                                                .writeMs()
                                        > 4_000);
                    }
                    return true;
                });
            });
            assertThat(cluster.data(1, "segments/" + title.id() + "/" + MEDIA)
                            .toFile()
                            .list())
                    .hasSize(3);
        }
        assertThat(leftOut).isEmpty();
    }

    @Test
    void aLibrarysUnchangedTitleIsNotConfirmedOnOneOrigin() throws Exception {
        Edition edition = edition(2, 1);
        Stamps stamps = new Stamps(folder.resolve("single.json"), false);
        cluster.stop(1);
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            for (boolean isEnough : new boolean[] {true, false}) {
                EditionUpload upload = new EditionUpload(destination, (_, _) -> {}, false, isEnough);
                List<EditionUpload.Result> results = new LibraryUpload(destination, upload, stamps, (_, _) -> {})
                        .run(List.of("single"), _ -> edition);
                assertThat(results.getFirst().failure() == null).isEqualTo(isEnough);
            }
        }
    }

    @Test
    void ifOneCopyIsEnoughAnOriginThatIsFullOrDownIsNamedAndHoldsNoTitleBack() throws Exception {
        oneCopy = true;
        publish(edition(3, 1), "full", () -> {
            Path title = cluster.data(1, "segments/" + draft("full"));
            DurableFiles.deleteTree(title);
            Files.createFile(title);
        });
        assertThat(leftOut).containsExactly("origin-1");
        cluster.control.purge("full");

        publish(edition(3, 1), "down", () -> cluster.stop(0));
        assertThat(leftOut).containsExactly("origin-1", "origin-0");
    }

    @Test
    void noHomeGetsTheFirstRunsBytesFromADiskThatReturnsAfterAResume() throws Exception {
        int killed = publishAndDie(edition(2, 1), "copied");
        Path later = folder.resolve("later");
        Object unchanged = fileKey(0, killed, 0);
        cluster.stop(0);
        cluster.stop(1);
        Files.move(cluster.file(1, SegmentKey.of(killed, MEDIA, 1)), later);
        Files.delete(cluster.file(0, SegmentKey.of(killed, MEDIA, 1)));
        cluster.startBoth();

        int id = publish(edition(2, segment -> segment == 0 ? 1 : 7), "copied", () -> {})
                .id();
        assertThat(fileKey(0, id, 0)).isEqualTo(unchanged);
        long changed = SegmentKey.of(id, MEDIA, 1);
        cluster.stop(0);
        cluster.stop(1);
        Files.move(later, cluster.file(1, changed), StandardCopyOption.REPLACE_EXISTING);
        cluster.start(1);
        assertThat(cluster.play(changed - 1)).isEqualTo(TestSegments.bytes(1_000, 1));
        assertThat(cluster.tryToPlay(changed)).isNull();
        cluster.start(0);
        assertThat(cluster.play(changed)).isEqualTo(TestSegments.bytes(1_000, 7));
    }

    @Test
    void aResumeKeepsWhatMatchesOfEveryEarlierRunAndSendsTheRest() throws Exception {
        cluster.stop(1);
        int first = publishAndDie(edition(3, 1), "resumed");
        Object kept = fileKey(0, first, 0);
        // This run is killed before it has taken anything.
        cluster.control.begin(
                "resumed",
                cluster.control.listing().pageOf(0).drafts().get(first).fingerprint(),
                false,
                new Nonce(1, 1));
        cluster.startBoth();

        Title title = publish(edition(3, segment -> segment == 1 ? 9 : 1 + segment), "resumed", () -> {});

        assertThat(fileKey(0, title.id(), 0)).isEqualTo(kept);
        assertThat(cluster.file(1, SegmentKey.of(title.id(), MEDIA, 0))).exists();
        assertThat(cluster.play(SegmentKey.of(title.id(), MEDIA, 0))).isEqualTo(TestSegments.bytes(1_000, 1));
        assertThat(cluster.play(SegmentKey.of(title.id(), MEDIA, 1))).isEqualTo(TestSegments.bytes(1_000, 9));
        eventually("the first run's draft goes", () -> !Files.exists(cluster.data(0, "segments/" + first)));
    }

    @Test
    void anUnchangedTitleKeepsItsNonceAndAListedOneIsNeverTakenApart() throws Exception {
        Title title = publish(edition(2, 1), "same", () -> {});
        assertThat(title.nonce().isNone()).isFalse();
        assertThat(publish(edition(2, 1), "same", () -> {})).isEqualTo(title);

        cluster.awaitDirectory(0);
        cluster.awaitDirectory(1);
        long key = SegmentKey.of(cluster.control.begin("thief", "", false), MEDIA, 0);
        Segment same = Signer.of(cluster.dir.manifestSigningKey()).sign(key, TestSegments.bytes(1_000, 1));
        try (OriginClient origins = OriginClient.open(cluster.dir)) {
            assertThat(origins.takeOver(List.of(title.id(), -1), List.of(same.manifest())))
                    .isEmpty();
            assertThatThrownBy(() -> origins.takeOver(List.of(), List.of(new byte[3])))
                    .isInstanceOf(BadInput.class);
        }
        assertThat(cluster.file(0, SegmentKey.of(title.id(), MEDIA, 0))).exists();
    }

    @Test
    void noHomePlaysTheOldBytesOfAnIdThatARestoreGivesOutAgain() throws Exception {
        oneCopy = true;
        Path backup = folder.resolve("backup");
        try (TwoOrigins restored = new TwoOrigins(folder.resolve("restored"))) {
            ControlBackup.save(restored.control, backup);
            restored.control.allocateTitles(1_000_000);
            int id = publish(restored, edition(3, 1), "film", () -> {}).id();
            long key = SegmentKey.of(id, MEDIA, 0);
            assertThat(restored.play(key)).isEqualTo(TestSegments.bytes(1_000, 1));

            restored.restoreBlind(backup);
            restored.control.allocateTitles(id - restored.control.allocateTitles(1) - 1);
            restored.start(0);
            Title second = publish(restored, edition(2, 7), "film", () -> {});
            assertThat(second.id()).isEqualTo(id);
            long newKey = SegmentKey.of(restored.idAtViewer(second), MEDIA, 1);
            restored.stop(0);
            restored.start(1);

            assertThat(restored.tryToPlay(newKey)).isNull();
            eventually("the old edition goes", () -> !Files.exists(restored.file(1, key + 2)));
            restored.start(0);
            assertThat(restored.play(newKey)).isEqualTo(TestSegments.bytes(1_000, 8));
            assertThat(restored.tryToPlay(key + 1))
                    .as("a key of the old edition")
                    .isNull();
            assertThat(restored.file(0, key + 2)).doesNotExist();
        }
    }

    @Test
    void aPublisherThatGivesUpDeletesNoEditionThatAnotherHasCommitted() throws Exception {
        int shared = publish(edition(2, 1), "shared", () -> {}).id();
        publish(edition(3, 1), "shared", () -> {});
        try (ClusterDestination late = new ClusterDestination(cluster.dir, cluster.control)) {
            late.catalogue().discard(shared);
            assertThat(cluster.control.listing().pageOf(shared).replaced()).containsKey(shared);

            cluster.control.unpublish("shared");
            late.catalogue().discard(shared);
            assertThat(cluster.control.listing().pageOf(shared).purged()).doesNotContain(shared);
        }
    }

    @Test
    void hashesComeInAnswersOfABoundedSizeAndFromEachOriginApart() throws Exception {
        long first = SegmentKey.of(cluster.control.begin("long", "", false), 0, 0);
        List<Long> keys = LongStream.range(first, first + 110_000).boxed().toList();
        Segment last = cluster.sign(keys.getLast());
        try (OriginClient origins = OriginClient.open(cluster.dir)) {
            origins.put(List.of(cluster.sign(first), last));
            Files.deleteIfExists(cluster.file(1, keys.getLast()));

            Map<String, Map<Long, byte[]>> held =
                    origins.hashes(keys, Nonce.NONE, _ -> {}).hashes();

            assertThat(held.get("origin-0")).containsOnlyKeys(first, keys.getLast());
            assertThat(held.get("origin-0").get(keys.getLast())).isEqualTo(Sha256.of(last.content()));
            assertThat(held.get("origin-1")).doesNotContainKey(keys.getLast());
            assertThat(origins.hashes(List.of(first), new Nonce(1, 1), _ -> {}).anyHolds(first))
                    .as("in another edition with this id")
                    .isFalse();
        }
    }

    @Test
    void aPublisherWhoseFileIsOutOfDateUsesTheOriginsOfTheDirectory() throws Exception {
        Path copy = folder.resolve("publisher");
        Files.createDirectory(copy);
        // The servers' data changes all the time, so is not even listed.
        try (var entries = Files.newDirectoryStream(cluster.dir.path(), entry -> !entry.endsWith("data"))) {
            for (Path entry : entries) {
                try (Stream<Path> tree = Files.walk(entry)) {
                    for (Path path : tree.toList()) {
                        Files.copy(path, copy.resolve(cluster.dir.path().relativize(path)));
                    }
                }
            }
        }
        String text = Files.readString(copy.resolve("cluster.toml"));
        // The origins have swapped their admin and metrics ports since this file was copied.
        for (int index = 0; index < 2; index++) {
            String admin = "admin_port = " + cluster.origin(index).adminPort();
            String metrics = "metrics_port = " + cluster.origin(index).metricsPort();
            assertThat(text).contains(admin, metrics);
            text = text.replace(admin, "admin_port = " + cluster.origin(index).metricsPort())
                    .replace(metrics, "metrics_port = " + cluster.origin(index).adminPort());
        }
        Files.writeString(copy.resolve("cluster.toml"), text);

        try (ClusterDestination destination = new ClusterDestination(ClusterDir.open(copy), cluster.control)) {
            Title title = new EditionUpload(destination, (_, _) -> {}).publish(edition(1, 1), "moved");
            assertThat(cluster.file(0, SegmentKey.of(title.id(), MEDIA, 0))).exists();
        }
    }

    @Test
    void aMoveThatFailsChangesNoLinkAndOneThatBreaksOffLeavesEachLinkItsOwnAccess() throws Exception {
        int count = 300;
        Map<String, byte[]> files = new ConcurrentHashMap<>();
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:4\n");
        for (int i = 0; i < count; i++) {
            files.put(i + ".ts", TestSegments.bytes(1_000, i));
            playlist.append("#EXTINF:4,\n").append(i).append(".ts\n");
        }
        files.put("index.m3u8", (playlist + "#EXT-X-ENDLIST\n").getBytes(UTF_8));
        HttpServer store = store(files);
        URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control);
                OriginClient origins = OriginClient.open(cluster.dir)) {
            int id = new EditionUpload(destination, (_, _) -> {}, true)
                    .publish(editionAt(base, "old"), "far")
                    .id();
            Links.Summary before = summary(id);

            EditionUpload dying = new EditionUpload(
                    destination,
                    (_, _) -> {
                        throw new BadInput("the new place fails");
                    },
                    true);
            assertThatThrownBy(() -> dying.publish(editionAt(base, "new"), "far"))
                    .hasMessage("the new place fails");
            assertThat(summary(id)).isEqualTo(before);

            long first = SegmentKey.of(id, MEDIA, 0);
            Segment moved = Signer.of(cluster.dir.manifestSigningKey())
                    .sign(first, destination.catalogue().nonce(id), files.get("0.ts"));
            SourceLink link = new SourceLink(moved.manifest(), new Location(base.resolve("new/0.ts"), 0));
            origins.links().link(id, access(base, "new"), List.of(link), true);
            assertThat(cluster.play(first)).isEqualTo(files.get("0.ts"));
            assertThat(cluster.play(first + 150)).isEqualTo(files.get("150.ts"));

            new EditionUpload(destination, (_, _) -> {}, true).publish(editionAt(base, "new"), "far");
            assertThat(summary(id).permit().earlier()).isEmpty();
            assertThat(cluster.play(first + 299)).isEqualTo(files.get("299.ts"));
            cluster.control.purge("far");
        } finally {
            store.stop(0);
        }
    }

    @Test
    void aLibraryInPlaceIsLinkedAgainOnlyIfItsHeadersWereChangedMeanwhile() throws Exception {
        HttpServer store = store(Map.of(
                "index.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n".getBytes(UTF_8),
                "0.ts",
                TestSegments.bytes(1_000, 1)));
        URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control);
                OriginClient origins = OriginClient.open(cluster.dir)) {
            Stamps stamps = new Stamps(folder.resolve("stamps.json"), true);
            Callable<Integer> run = () -> new LibraryUpload(
                            destination, new EditionUpload(destination, (_, _) -> {}, true), stamps, (_, _) -> {})
                    .run(List.of("shelf"), _ -> editionAt(base, "right"))
                    .getFirst()
                    .title()
                    .id();
            int id = run.call();
            Links.Summary first = summary(id);
            run.call();
            assertThat(summary(id)).isEqualTo(first);

            origins.links()
                    .replaceHeaders(
                            cluster.origin(0),
                            List.of(id),
                            access(base, "wrong").headers());
            run.call();
            assertThat(summary(id).permit().access().headers())
                    .isEqualTo(access(base, "right").headers());
            cluster.control.purge("shelf");
        } finally {
            store.stop(0);
        }
    }

    @Test
    void newUrlsAreConfirmedOnlyOnceASecondOriginHasTakenThem() throws Exception {
        HttpServer store = store(Map.of(
                "index.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n".getBytes(UTF_8),
                "0.ts",
                TestSegments.bytes(1_000, 1)));
        URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            EditionUpload upload = new EditionUpload(destination, (_, _) -> {}, true);
            int id = upload.publish(editionAt(base, "old"), "moved").id();
            // With a stamp from a clock that is ahead, it passes over the headers that the first origin sends.
            String path = OriginRoutes.LINK_COPIES + "?title=" + id;
            List<Long> keys = List.of(SegmentKey.of(id, MEDIA, 0));
            Links old = cluster.admin.post(cluster.origin(1), path, keys, Links.class);
            Links ahead = new Links(
                    id, new Links.Permit(old.permit().access(), 2 * old.permit().stamp(), List.of()), old.links());
            cluster.admin.send(
                    cluster.origin(1), "PUT", OriginRoutes.LINK_COPIES, Json.MAPPER.writeValueAsBytes(ahead));

            assertThat(upload.publish(editionAt(base, "new"), "moved").id()).isEqualTo(id);

            Links second = cluster.admin.post(cluster.origin(1), path, keys, Links.class);
            assertThat(second.permit().access().headers())
                    .isEqualTo(access(base, "new").headers());
            assertThat(second.links().getFirst().location().url()).hasPath("/new/0.ts");
            cluster.control.purge("moved");
        } finally {
            store.stop(0);
        }
    }

    @Test
    void newUrlsWithOneCopyAreMissedWhileTheirOriginIsSilent(@TempDir Path own) throws Exception {
        HttpServer store = store(Map.of(
                "index.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n".getBytes(UTF_8),
                "0.ts",
                TestSegments.bytes(1_000, 1)));
        URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
        try (TwoOrigins two = new TwoOrigins(own)) {
            publishInPlace(two, editionAt(base, "old"), false);
            two.stop(1);
            publishInPlace(two, editionAt(base, "new"), true);
            two.stop(0);
            two.start(1);

            assertThatThrownBy(() -> OnlyCopies.requireNoneAt(List.of(two.origin(0)), two.control.listing(), two.admin))
                    .hasMessageContaining("has all of 'moved'");
            two.stopAndWipe(0);
            two.start(0);
            two.awaitProblem(1, "'moved' was given newer ones");

            publishInPlace(two, editionAt(base, "new"), false);
            two.awaitHealthy(1);
        } finally {
            store.stop(0);
        }
    }

    @Test
    void newHeadersDoNotMakeOldUrlsNew(@TempDir Path own) throws Exception {
        HttpServer store = store(Map.of(
                "index.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n".getBytes(UTF_8),
                "0.ts",
                TestSegments.bytes(1_000, 1)));
        URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
        try (TwoOrigins two = new TwoOrigins(own)) {
            publishInPlace(two, editionAt(base, "old"), false);
            two.stop(1);
            publishInPlace(two, editionAt(base, "new"), true);
            two.stop(0);
            two.start(1);
            try (OriginClient operator = OriginClient.open(two.dir)) {
                int id = two.control
                        .listing()
                        .catalog()
                        .titles()
                        .iterator()
                        .next()
                        .id();
                assertThat(operator.links()
                                .replaceHeaders(
                                        two.origin(1),
                                        List.of(id),
                                        access(base, "newer").headers()))
                        .isOne();
            }

            assertThatThrownBy(() -> OnlyCopies.requireNoneAt(List.of(two.origin(0)), two.control.listing(), two.admin))
                    .hasMessageContaining("has all of 'moved'");
        } finally {
            store.stop(0);
        }
    }

    private static void publishInPlace(TwoOrigins at, Edition edition, boolean oneCopy) throws Exception {
        try (ClusterDestination destination = new ClusterDestination(at.dir, at.control)) {
            new EditionUpload(destination, (_, _) -> {}, true, oneCopy).publish(edition, "moved");
        }
    }

    /** Has the same files in every folder, whose name is its token. */
    private static HttpServer store(Map<String, byte[]> files) throws IOException {
        HttpServer store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        store.createContext("/", exchange -> {
            String[] path = exchange.getRequestURI().getPath().split("/", -1);
            if (path[1].equals(exchange.getRequestHeaders().getFirst("X-Token"))) {
                exchange.getResponseHeaders().add("Connection", "close");
                exchange.getResponseHeaders().add("ETag", "\"1\"");
                exchange.sendResponseHeaders(200, files.get(path[2]).length);
                exchange.getResponseBody().write(files.get(path[2]));
            } else {
                exchange.sendResponseHeaders(403, -1);
            }
            exchange.close();
        });
        store.start();
        return store;
    }

    private static SourceAccess access(URI base, String place) {
        return SourceAccess.of(base, List.of(), List.of("X-Token: " + place), "");
    }

    private static Edition editionAt(URI base, String place) {
        return new Edition(new Input(List.of(base + place + "/index.m3u8"), access(base, place)));
    }

    private static Links.Summary summary(int title) throws IOException {
        return cluster.admin.get(cluster.origin(0), OriginRoutes.LINKS + "?title=" + title, Links.Summary.class);
    }

    /** Stays the same for as long as a segment is not written anew. */
    private static Object fileKey(int origin, int title, int sequence) throws IOException {
        Path file = cluster.file(origin, SegmentKey.of(title, MEDIA, sequence));
        // A second name keeps a new file from getting the number of a deleted one.
        Files.createLink(Files.createTempDirectory(folder, "held").resolve("file"), file);
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    private int publishAndDie(Edition edition, String name) throws IOException {
        assertThatThrownBy(() -> publish(edition, name, () -> {
                    throw new IOException("killed");
                }))
                .hasRootCauseMessage("killed");
        return draft(name);
    }

    private Title publish(Edition edition, String name, Fault fault) throws Exception {
        return publish(cluster, edition, name, fault);
    }

    /** The fault strikes once every byte has been sent. */
    private Title publish(TwoOrigins cluster, Edition edition, String name, Fault fault) throws Exception {
        AtomicBoolean hasStruck = new AtomicBoolean();
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            EditionUpload.Listener listener = new EditionUpload.Listener() {
                @Override
                public void onProgress(long sent, long total) {
                    try {
                        if (sent == total && !hasStruck.getAndSet(true)) {
                            fault.strike();
                        }
                    } catch (Exception e) {
                        throw new IllegalStateException(e);
                    }
                }

                @Override
                public void onLeftOut(String title, String origin, String why) {
                    leftOut.add(origin);
                }
            };
            return new EditionUpload(destination, listener, false, oneCopy).publish(edition, name);
        }
    }

    private static int draft(String name) throws IOException {
        return cluster.control.listing().pageOf(0).drafts().entrySet().stream()
                .filter(draft -> draft.getValue().name().equals(name))
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElseThrow();
    }

    private static Edition edition(int segments, int seed) throws IOException {
        return edition(segments, segment -> seed + segment);
    }

    private static Edition edition(int segments, IntUnaryOperator seeds) throws IOException {
        Path files = Files.createTempDirectory(folder, "package");
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:4\n");
        for (int i = 0; i < segments; i++) {
            Files.write(files.resolve(i + ".ts"), TestSegments.bytes(1_000, seeds.applyAsInt(i)));
            playlist.append("#EXTINF:4,\n").append(i).append(".ts\n");
        }
        return new Edition(Files.writeString(files.resolve("index.m3u8"), playlist + "#EXT-X-ENDLIST\n"));
    }
}
