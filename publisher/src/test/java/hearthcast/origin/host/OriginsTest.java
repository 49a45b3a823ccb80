package hearthcast.origin.host;

import static hearthcast.origin.host.TwoOrigins.SEGMENT_BYTES;
import static hearthcast.origin.host.TwoOrigins.content;
import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.directory.BusyTitles;
import hearthcast.client.directory.Listing;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.ondemand.EditionUpload;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.Claim;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.publisher.upload.Superseded;
import hearthcast.publisher.upload.TermUnknown;
import hearthcast.server.control.BusyFolder;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.TestSegments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two origins, of which one is down, frozen, empty or rotten, with publishers that lose their line. */
class OriginsTest {
    @TempDir
    static Path folder;

    private static TwoOrigins cluster;
    private OriginClient publisher;

    @BeforeAll
    static void start() throws Exception {
        cluster = new TwoOrigins(folder);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void connect() throws IOException {
        cluster.startBoth();
        publisher = OriginClient.open(cluster.dir);
    }

    @AfterEach
    void purgeEverything() throws IOException {
        publisher.close();
        for (Title title : cluster.control.listing().titles()) {
            cluster.control.purge(title.name());
        }
    }

    @Test
    void whatWasPublishedWhileAnOriginWasDownReachesItWithItsKeysAndLiveWindow() throws Exception {
        cluster.stop(0);
        int film = publish("film", 3, false);
        int match = publish("match", 4, true);
        long key = SegmentKey.of(film, Track.KEYS, 0);
        publisher.put(List.of(cluster.sign(key)));
        publisher.trim(match, 0, 1);
        assertThat(cluster.play(SegmentKey.of(match, 0, 3))).isEqualTo(content(SegmentKey.of(match, 0, 3)));

        cluster.start(0);

        awaitCopies(0, SegmentKey.of(film, 0, 0), SegmentKey.of(film, 0, 2), key, SegmentKey.of(match, 0, 1));
        cluster.awaitHealthy(0);
        assertThat(cluster.file(0, SegmentKey.of(match, 0, 0))).doesNotExist();
    }

    @Test
    void aClaimShutsEarlierPublishersOutOfEveryOriginEvenThroughARestart() throws Exception {
        int match = publish("match", 2, true);
        List<Segment> next = List.of(cluster.sign(SegmentKey.of(match, 0, 2)));

        assertThat(awaitClaim(match, 1, 0)).isEqualTo(new Claim(1, Map.of(0, SegmentKey.of(match, 0, 1))));
        assertThatThrownBy(() -> publisher.putInTerm(next, 0)).isInstanceOf(Superseded.class);
        cluster.stop(0);
        cluster.stop(1);
        cluster.start(1);
        publisher = cluster.reopen(publisher, match);
        assertThatThrownBy(() -> publisher.putInTerm(next, 0)).isInstanceOf(Superseded.class);
        assertThatThrownBy(() -> publisher.putInTerm(next, 1))
                .as("its disk may be from before a later claim")
                .isInstanceOf(TermUnknown.class);
        cluster.start(0);
        cluster.awaitHealthy(0);
        assertThatThrownBy(() -> publisher.putInTerm(next, 1)).as("so may both").isInstanceOf(TermUnknown.class);
    }

    @Test
    void nothingIsClaimedWhileAnOriginIsDownOrMayHaveForgottenKeys() throws Exception {
        int match = publish("match", 2, true);
        int term = awaitClaim(match, 1, 0).term();
        cluster.stop(0);
        assertThat(publisher.fence().claim(match)).isNull();
        publisher.putInTerm(List.of(cluster.sign(SegmentKey.of(match, 0, 2))), term);

        cluster.start(0);
        awaitCopies(0, SegmentKey.of(match, 0, 2));
        assertThat(publisher.fence().claim(match)).isNull();

        assertThat(awaitClaim(match, 3, term).newest()).containsEntry(0, SegmentKey.of(match, 0, 3));
    }

    @Test
    void aFrozenOriginHoldsUpNeitherThePublisherNorTheOtherOrigin() throws Exception {
        int match = publish("match", 1, true);
        cluster.stop(0);
        try (ServerSocket frozen = new ServerSocket()) {
            frozen.bind(cluster.origin(0).socket(cluster.origin(0).adminPort()));
            publisher.put(List.of(cluster.sign(SegmentKey.of(match, 0, 1))));

            assertThat(cluster.file(1, SegmentKey.of(match, 0, 1))).exists();
            eventually("the publisher passes it over", () -> !publisher.allAnswer());
        }
    }

    @Test
    void anEmptyOriginIsUnhealthyAndLendsNothingUntilItHasCaughtUp() throws Exception {
        int film = publish("film", 4, false);
        long last = SegmentKey.of(film, 0, 3);
        awaitCopies(1, last);
        cluster.stopAndWipe(0);
        Files.createDirectories(cluster.data(0, "segments/" + film));
        Path fullDisk = Files.createFile(cluster.data(0, "segments/" + film + "/0"));

        cluster.start(0);
        cluster.awaitProblem(0, "4 missing or damaged in 1 titles; cannot repair");
        cluster.awaitProblem(0, "taking no requests");
        eventually("it stops lending", () -> cluster.status(0).sum("origin_lending") == 0);
        cluster.play(last);
        double taken = cluster.status(0).sum("origin_uploads");
        for (int request = 0; request < 16; request++) {
            assertThat(cluster.play(last)).isEqualTo(content(last));
        }
        assertThat(cluster.status(0).sum("origin_uploads")).isEqualTo(taken);

        Files.delete(fullDisk);
        cluster.awaitHealthy(0);
        cluster.stop(1);
        assertThat(cluster.play(last - 1)).isEqualTo(content(last - 1));
    }

    @Test
    void anEmptyOriginIsUnhealthyUntilItHasALiveTitlesRecording() throws Exception {
        int match = publish("match", 4, true);
        long last = SegmentKey.of(match, 0, 3);
        awaitCopies(1, last);
        cluster.stop(1);
        cluster.stopAndWipe(0);
        Files.createDirectories(cluster.data(0, "segments/" + match));
        Path fullDisk = Files.createFile(cluster.data(0, "segments/" + match + "/0"));

        cluster.start(0);
        cluster.awaitProblem(0, "1 missing or damaged in 1 titles; no other origin is in reach");
        cluster.start(1);
        cluster.awaitProblem(0, "4 missing or damaged in 1 titles; cannot repair");

        Files.delete(fullDisk);
        cluster.awaitHealthy(0);
        assertThat(cluster.file(0, last)).exists();
    }

    @Test
    void twoOriginsThatHaveEachLostADifferentHalfBothBecomeWhole() throws Exception {
        long first = SegmentKey.of(publish("film", 2, false), 0, 0);
        awaitCopies(1, first, first + 1);
        cluster.stop(0);
        cluster.stop(1);
        Files.delete(cluster.file(0, first));
        Files.delete(cluster.file(1, first + 1));

        cluster.start(0);
        cluster.awaitProblem(0, "no other origin is in reach");
        assertThat(cluster.play(first + 1)).isEqualTo(content(first + 1));
        cluster.start(1);

        awaitCopies(0, first);
        awaitCopies(1, first + 1);
    }

    @Test
    void aSegmentThatRotsIsServedFromTheOtherOriginAndMended() throws Exception {
        long key = SegmentKey.of(publish("film", 1, false), 0, 0);
        awaitCopies(1, key);
        cluster.play(key);
        rot(0, key);

        eventually("a viewer meets the damage", () -> {
            cluster.changeViewer();
            assertThat(cluster.play(key)).isEqualTo(content(key));
            return isSound(0, key);
        });
    }

    @Test
    void rotThatNoViewerMeetsIsFoundAndRotOnBothIsReportedUntilTheSegmentIsSentAgain() throws Exception {
        long first = SegmentKey.of(publish("film", 2, false), 0, 0);
        awaitCopies(1, first, first + 1);
        cluster.stop(0);
        rot(0, first);
        rot(0, first + 1);
        rot(1, first + 1);

        cluster.start(0);
        awaitCopies(0, first);
        cluster.awaitProblem(0, "1 missing or damaged");
        cluster.awaitProblem(1, "1 missing or damaged");
        assertThat(cluster.tryToPlay(first + 1)).isNull();

        publisher.put(List.of(cluster.sign(first + 1)));
        cluster.awaitHealthy(0);
        cluster.awaitHealthy(1);
    }

    @Test
    void aTitleThatEveryOriginHasLostIsCuredByPublishingItAgain() throws Exception {
        Title lost = publishAll(Map.of("film", edition("film", 2, 1_000, 1)))
                .getFirst()
                .title();
        cluster.stopAndWipe(0);
        cluster.stopAndWipe(1);
        cluster.startBoth();
        cluster.awaitProblem(0, "3 missing or damaged");

        EditionUpload.Result again =
                publishAll(Map.of("film", edition("film", 2, 1_000, 1))).getFirst();

        assertThat(again.title().id()).isGreaterThan(lost.id());
        cluster.awaitHealthy(0);
        cluster.awaitHealthy(1);
    }

    @Test
    void aKeyThatEveryOriginHasLostIsCounted() throws Exception {
        Path files = Files.createTempDirectory(folder, "locked");
        Files.write(files.resolve("k.key"), TestSegments.bytes(16, 1));
        Files.write(files.resolve("0.ts"), TestSegments.bytes(1_024, 2));
        Path playlist = Files.writeString(files.resolve("index.m3u8"), """
                #EXTM3U
                #EXT-X-TARGETDURATION:4
                #EXT-X-KEY:METHOD=AES-128,URI="k.key"
                #EXTINF:4,
                0.ts
                #EXT-X-ENDLIST
                """);
        Title title =
                publishAll(Map.of("locked", new Edition(playlist))).getFirst().title();
        cluster.stop(0);
        cluster.stopAndWipe(1);
        Files.delete(cluster.file(0, SegmentKey.of(title.id(), Track.KEYS, 0)));

        cluster.startBoth();

        cluster.awaitProblem(0, "1 missing or damaged");
        cluster.awaitProblem(1, "1 missing or damaged");
    }

    @Test
    void aStoreThatStopsInTheMiddleOfItsAnswersHoldsOnlySomeReadsAndThenFails(@TempDir Path disk) throws Exception {
        int id = cluster.control.begin("slow", "", true);
        commit(id, "slow", 1, false);
        Listing listing = cluster.control.listing();
        long key = SegmentKey.of(id, 0, 0);
        CountDownLatch begun = new CountDownLatch(Sources.MOST_READS_PER_HOST);
        HttpServer slow = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
        slow.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
            begun.countDown();
        });
        slow.start();
        URI url = URI.create("http://127.0.0.1:" + slow.getAddress().getPort() + "/a.ts");
        AtomicLong nowNs = new AtomicLong();
        try (OriginStore store = new OriginStore(disk, TestSegments.VERIFIER, List::of, _ -> false);
                OriginWatch none = new OriginWatch(AdminClient.operator(cluster.dir), cluster.origin(0), List::of);
                ExecutorService viewers = Executors.newVirtualThreadPerTaskExecutor()) {
            SourceLink link = new SourceLink(TestSegments.segment(key, 100).manifest(), new Location(url, 0));
            store.put(new Links(id, new Links.Permit(token(url, "any"), 1, List.of()), List.of(link)));
            Sources sources = new Sources(store, new OtherOrigins(none), () -> listing, Relister.NONE, nowNs::get);
            for (int read = 0; read < Sources.MOST_READS_PER_HOST; read++) {
                var _ = viewers.submit(() -> sources.read(key));
            }
            begun.await();
            assertThat(sources.read(key)).isNull();

            nowNs.set(Duration.ofSeconds(11).toNanos());
            viewers.close();
            assertThat(sources.problem()).contains("'slow' cannot be read");
        } finally {
            slow.stop(0);
        }
    }

    @Test
    void aStoreThatIsSlowToBeginIsWaitedForAndLongerOnceAReadHasRunOutOfTime(@TempDir Path disk) throws Exception {
        int id = cluster.control.begin("cold", "", true);
        commit(id, "cold", 1, false);
        Listing listing = cluster.control.listing();
        Segment segment = TestSegments.segment(SegmentKey.of(id, 0, 0), 100);
        AtomicLong nowNs = new AtomicLong();
        AtomicInteger asked = new AtomicInteger();
        HttpServer cold = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        cold.createContext("/", exchange -> {
            // The first answer begins after 6 s. The others take 20 s by the origin's clock, and the second never
            // comes.
            int ask = asked.getAndIncrement();
            nowNs.addAndGet(Duration.ofSeconds(ask == 0 ? 6 : 20).toNanos());
            Pause.of(Duration.ofMillis(ask == 0 ? 6_000 : 300));
            if (ask != 1) {
                exchange.sendResponseHeaders(200, segment.content().length);
                exchange.getResponseBody().write(segment.content());
                exchange.close();
            }
        });
        cold.start();
        URI url = URI.create("http://127.0.0.1:" + cold.getAddress().getPort() + "/a.ts");
        try (OriginStore store = new OriginStore(disk, TestSegments.VERIFIER, List::of, _ -> false);
                OriginWatch none = new OriginWatch(AdminClient.operator(cluster.dir), cluster.origin(0), List::of)) {
            SourceLink link = new SourceLink(segment.manifest(), new Location(url, 0));
            store.put(new Links(id, new Links.Permit(token(url, "any"), 1, List.of()), List.of(link)));
            Sources sources = new Sources(store, new OtherOrigins(none), () -> listing, Relister.NONE, nowNs::get);

            assertThat(sources.read(link.key())).isNotNull();
            assertThat(sources.read(link.key())).isNull();
            assertThat(sources.read(link.key())).isNotNull();
        } finally {
            cold.stop(0);
        }
    }

    @Test
    void anOriginRefusesOtherBytesUnderAKeyThatOnlyTheOtherOriginHolds() throws Exception {
        long key = SegmentKey.of(cluster.control.begin("tv", "", false), 0, 0);
        cluster.stop(0);
        publisher.put(List.of(cluster.sign(key)));
        cluster.start(0);
        byte[] rival = SegmentCodec.encode(
                List.of(Signer.of(cluster.dir.manifestSigningKey()).sign(key, new byte[9])));

        assertThatThrownBy(() -> cluster.admin.send(cluster.origin(0), "PUT", OriginRoutes.SEGMENTS, rival))
                .hasMessageContaining("other bytes");
        assertThat(cluster.file(0, key)).doesNotExist();
    }

    @Test
    void anUploadThatBreaksOffGoesOnFromItsLastSlice() throws Exception {
        int id = cluster.control.begin("slow", "", false);
        List<Segment> batch = segments(id, 6);
        cluster.stop(1);
        List<Long> arrived = new ArrayList<>();
        assertThatThrownBy(() -> publisher.put(batch, bytes -> {
                    arrived.add(bytes);
                    if (arrived.size() == 2) {
                        throw new IllegalStateException("the line breaks");
                    }
                }))
                .hasMessage("the line breaks");

        try (OriginClient again = OriginClient.open(cluster.dir)) {
            again.put(batch, arrived::add);
        }

        assertThat(arrived.get(2)).isEqualTo(arrived.get(1));
        assertThat(arrived).isSorted();
        assertThat(isSound(0, SegmentKey.of(id, 0, 5))).isTrue();
    }

    @Test
    void aTitleIsWholeOnTheOriginThatIsLeftWhenTheOtherGoesWithPartOfIt() throws Exception {
        Edition edition = edition("relay", 3, 5_000_000, 1);
        cluster.stop(1);
        AtomicBoolean swapped = new AtomicBoolean();
        Title title;
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            EditionUpload.Listener swapWhenAllHasArrived = (sent, total) -> {
                if (sent == total && !swapped.getAndSet(true)) {
                    cluster.stop(0);
                    Thread.startVirtualThread(() -> startQuietly(1));
                }
            };
            title = new EditionUpload(destination, swapWhenAllHasArrived, false, true).publish(edition, "relay");
        }

        assertThat(swapped).isTrue();
        assertThat(cluster.data(1, "segments/" + title.id() + "/2").toFile().list())
                .hasSize(3);
    }

    @Test
    void aKilledPublishIsResumedByTheSamePackageOnlyAndPurgedByItsName() throws Exception {
        int killed = publishAndDie(edition("show", 2, 1_000, 1), "show");
        Path sent = Files.createLink(
                folder.resolve("sent"), cluster.file(0, SegmentKey.of(killed, TrackLayout.FIRST_MEDIA_TRACK, 0)));
        int resumed = publishAll(Map.of("show", edition("show", 2, 1_000, 1)))
                .getFirst()
                .title()
                .id();
        assertThat(Files.isSameFile(sent, cluster.file(0, SegmentKey.of(resumed, TrackLayout.FIRST_MEDIA_TRACK, 0))))
                .isTrue();

        killed = publishAndDie(edition("show", 3, 1_000, 1), "show");
        Title sameSizes = publishAll(Map.of("show", edition("show", 3, 1_000, 2)))
                .getFirst()
                .title();
        assertThat(cluster.play(SegmentKey.of(sameSizes.id(), TrackLayout.FIRST_MEDIA_TRACK, 0)))
                .isEqualTo(TestSegments.bytes(1_000, 2));
        awaitGone(killed);

        killed = publishAndDie(edition("never", 2, 1_000, 1), "never");
        assertThat(cluster.data(0, "segments/" + killed)).exists();
        cluster.control.purge("never");
        awaitGone(killed);
    }

    @Test
    void aLibrarySkipsWhatIsUnchangedAndAReplacedEditionStillPlaysAndCountsAsBusy() throws Exception {
        List<EditionUpload.Result> first =
                publishAll(Map.of("a", edition("a", 2, 1_000, 1), "b", edition("b", 2, 1_000, 1)));
        List<EditionUpload.Result> second =
                publishAll(Map.of("a", edition("a", 2, 1_000, 1), "b", edition("b", 2, 1_000, 7)));

        assertThat(second).extracting(EditionUpload.Result::unchanged).containsExactly(true, false);
        int old = first.getLast().title().id();
        assertThat(cluster.control.listing().titleNamed("b").id()).isGreaterThan(old);
        cluster.awaitDirectory(0);
        cluster.awaitDirectory(1);
        assertThat(cluster.play(SegmentKey.of(old, TrackLayout.FIRST_MEDIA_TRACK, 0)))
                .isEqualTo(TestSegments.bytes(1_000, 1));
        // Control asks too, and takes the answer with it.
        eventually("the scheduler says that it is played", () -> {
            cluster.play(SegmentKey.of(old, TrackLayout.FIRST_MEDIA_TRACK, 1));
            return List.of(cluster.admin.get(cluster.scheduler, BusyTitles.PATH, Integer[].class))
                    .contains(old);
        });
    }

    @Test
    void bytesThatControlKnowsNothingOfStayAndAreCountedUnlessTheDirectoryMayJustBeOld(@TempDir Path disk)
            throws Exception {
        int stray = cluster.control.allocateTitles(1);
        int listed = publish("film", 1, false);
        Listing listing = cluster.control.listing();
        try (OriginStore store =
                new OriginStore(disk.resolve("segments"), TestSegments.VERIFIER, List::of, _ -> false)) {
            for (int title : List.of(stray, listed, listed + 1)) {
                store.put(List.of(TestSegments.segment(SegmentKey.of(title, 0, 0), 100)));
            }
            Janitor janitor =
                    new Janitor(store, new SourceCache(disk.resolve("cache"), TestSegments.VERIFIER, List::of, 0));
            janitor.sweep(listing);

            assertThat(store.titles()).containsExactly(stray, listed, listed + 1);
            assertThat(janitor.strays()).isOne();
        }
    }

    @Test
    void anInPlaceTitleIsVerifiedCachedWithinItsSizeAndReportedWhenItsSourceFails() throws Exception {
        Map<String, byte[]> files = new ConcurrentHashMap<>();
        HttpServer store = store(files, new AtomicReference<>("new"));
        try {
            URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
            int id = cluster.control.begin("far", "", true);
            long first = SegmentKey.of(id, 0, 0);
            List<SourceLink> links = new ArrayList<>();
            for (long key = first; key < first + 70; key++) {
                files.put("/" + key, content(key));
                links.add(new SourceLink(cluster.sign(key).manifest(), new Location(base.resolve("" + key), 0)));
            }
            publisher.links().link(id, token(base, "old"), links);
            commit(id, "far", 70, false);
            eventually(
                    "the token is reported",
                    () -> cluster.tryToPlay(first) == null && problems().contains("HTTP status 403"));

            cluster.stopAndWipe(1);
            publisher.links().link(id, token(base, "new"), links);
            cluster.start(1);
            eventually("the links are repaired", () -> cluster.status(1).sum("origin_segments_repaired") >= 70);
            cluster.awaitHealthy(1);
            cluster.stop(0);
            for (long key = first + 60; key < first + 66; key++) {
                assertThat(cluster.play(key)).isEqualTo(content(key));
            }
            eventually(
                    "the last is cached",
                    () -> Files.exists(cluster.data(1, "cache/" + SegmentKey.format(first + 65))));
            files.put("/" + (first + 65), content(first));
            assertThat(cluster.play(first + 65)).isEqualTo(content(first + 65));
            assertThat(bytesUnder(cluster.data(1, "cache"))).isBetween((long) SEGMENT_BYTES, TwoOrigins.CACHE_BYTES);
            assertThat(bytesUnder(cluster.data(1, "segments/" + id))).isLessThan(SEGMENT_BYTES);

            files.put("/" + (first + 1), content(first));
            assertThat(cluster.tryToPlay(first + 1)).isNull();
            cluster.awaitProblem(1, "has changed since it was published");
            files.put("/" + (first + 1), content(first + 1));
            files.put("/" + (first + 65), content(first + 65));
            assertThat(cluster.play(first + 1)).isEqualTo(content(first + 1));
            cluster.awaitHealthy(1);

            cluster.control.purge("far");
            eventually("the cache forgets it", () -> !Files.exists(cluster.data(1, "cache/" + id)));
        } finally {
            store.stop(0);
        }
    }

    @Test
    void anInPlaceTitlePlaysOnFromTheFreshUrlsThatItsSourceLists() throws Exception {
        try (Cdn cdn = new Cdn();
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            AtomicInteger signature = new AtomicInteger(1);
            cdn.script = ask -> ask.name().equals("v.m3u8")
                    ? Cdn.ok("#EXTM3U\n#EXTINF:4,\na.ts?sig=" + signature + "\n#EXT-X-ENDLIST\n")
                    : ask.query().equals("sig=" + signature) ? Cdn.ok(Cdn.media("video")) : Cdn.status(403);
            Edition edition = new Edition(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access()));
            int id = new EditionUpload(destination, (_, _) -> {}, true)
                    .publish(edition, "signed")
                    .id();
            signature.set(2);
            cluster.stop(0);
            cluster.start(0);
            cluster.stop(1);

            assertThat(cluster.play(SegmentKey.of(id, 2, 0))).asString().isEqualTo(Cdn.media("video"));
        }
    }

    @Test
    void aMirrorWithOtherBytesIsPassedOver() throws Exception {
        try (Cdn cdn = new Cdn();
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            AtomicReference<String> first = new AtomicReference<>("video");
            cdn.script = ask -> ask.name().equals("m.mpd")
                    ? Cdn.ok("""
                            <MPD mediaPresentationDuration="PT2S"><BaseURL>a/</BaseURL><BaseURL>b/</BaseURL><Period>
                            <AdaptationSet><Representation id="v"><SegmentTemplate duration="2" media="$Number$.m4s"/>
                            </Representation></AdaptationSet></Period></MPD>""")
                    : Cdn.ok(Cdn.media(ask.path().startsWith("/a/") ? first.get() : "video"));
            Edition edition = new Edition(new Input(List.of(cdn.url("/m.mpd").toString()), cdn.access()));
            int id = new EditionUpload(destination, (_, _) -> {}, true)
                    .publish(edition, "mirrored")
                    .id();
            first.set("stale");

            assertThat(cluster.play(SegmentKey.of(id, 2, 0))).asString().isEqualTo(Cdn.media("video"));
        }
    }

    @Test
    void anOriginDeletesNoTitleThatIsListed() throws Exception {
        int id = publish("kept", 1, false);
        cluster.awaitDirectory(0);

        assertThatThrownBy(() -> cluster.admin.send(
                        cluster.origin(0), "DELETE", OriginRoutes.TITLE + "?title=" + id, new byte[0]))
                .hasMessageContaining("purge");
        assertThat(cluster.file(0, SegmentKey.of(id, 0, 0))).exists();
    }

    @Test
    void aTakeoverBringsNoChannelBackThatWasUnpublishedMeanwhile() throws Exception {
        publish("gone", 1, true);
        try (ClusterDestination standby = new ClusterDestination(cluster.dir, cluster.control)) {
            int id = standby.catalogue().beginTakeover("gone");
            Title seen = standby.catalogue().currentNow("gone");
            cluster.control.unpublish("gone");

            assertThatThrownBy(() -> standby.catalogue().list(new Title(id, "gone", seen.tracks(), true, 0, 0)))
                    .hasMessageContaining("unpublished");
            assertThat(standby.catalogue().currentNow("gone")).isNull();
        }
    }

    @Test
    void aTitleInPlaceKeepsItsEditionWhenItMovesAndOriginsLearnTheUrlOrTokenThatTheyMissed() throws Exception {
        Map<String, byte[]> files = new ConcurrentHashMap<>();
        for (String place : List.of("/old/", "/new/")) {
            files.put(
                    place + "index.m3u8",
                    "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\na.ts\n#EXT-X-ENDLIST\n".getBytes(UTF_8));
            files.put(place + "a.ts", content(1));
        }
        AtomicReference<String> token = new AtomicReference<>("first");
        HttpServer store = store(files, token);
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
            EditionUpload upload = new EditionUpload(destination, (_, _) -> {}, true, true);
            Title title = upload.publish(
                    new Edition(new Input(List.of(base + "old/index.m3u8"), token(base, "first"))), "far");
            long key = SegmentKey.of(title.id(), TrackLayout.FIRST_MEDIA_TRACK, 0);
            cluster.awaitDirectory(1);
            eventually(
                    "both hold the link", () -> Files.exists(cluster.data(1, "segments/" + title.id() + "/links/2-0")));
            cluster.stop(1);
            assertThat(upload.publish(
                            new Edition(new Input(List.of(base + "new/index.m3u8"), token(base, "first"))), "far"))
                    .isEqualTo(title);
            files.remove("/old/a.ts");
            cluster.start(1);
            publisher = cluster.reopen(publisher, title.id());

            token.set("second");
            assertThat(publisher
                            .links()
                            .replaceHeaders(
                                    cluster.origin(1),
                                    List.of(title.id()),
                                    token(base, "second").headers()))
                    .isOne();

            eventually("each origin serves it", () -> {
                cluster.changeViewer();
                assertThat(cluster.play(key)).isEqualTo(content(1));
                String cached = "cache/" + SegmentKey.format(key);
                return Files.exists(cluster.data(0, cached)) && Files.exists(cluster.data(1, cached));
            });
            assertThat(cluster.file(0, key)).doesNotExist();
        } finally {
            store.stop(0);
        }
    }

    @Test
    void anOriginThatMissedANewUrlAndTokenIsUnhealthyUntilItHasThemAndThenServesAlone() throws Exception {
        Map<String, byte[]> files = new ConcurrentHashMap<>();
        AtomicReference<String> token = new AtomicReference<>("first");
        HttpServer store = store(files, token);
        try {
            URI base = URI.create("http://127.0.0.1:" + store.getAddress().getPort() + "/");
            int id = cluster.control.begin("far", "", true);
            long first = SegmentKey.of(id, 0, 0);
            for (String place : List.of("old", "new")) {
                List<SourceLink> links = new ArrayList<>();
                for (long key = first; key < first + 70; key++) {
                    files.put("/" + place + key, content(key));
                    links.add(new SourceLink(cluster.sign(key).manifest(), new Location(base.resolve(place + key), 0)));
                }
                publisher.links().link(id, token(base, "first"), links);
                if (place.equals("old")) {
                    commit(id, "far", 70, false);
                    cluster.awaitDirectory(1);
                    eventually(
                            "both hold the links",
                            () -> Files.exists(cluster.data(1, "segments/" + id + "/links/0-1")));
                    cluster.stop(1);
                }
            }
            files.keySet().removeIf(path -> path.startsWith("/old"));
            token.set("second");
            publisher
                    .links()
                    .replaceHeaders(
                            cluster.origin(0),
                            List.of(id),
                            token(base, "second").headers());
            cluster.stop(0);

            cluster.start(1);
            cluster.awaitProblem(1, "may be old: no other origin is in reach");
            cluster.start(0);
            cluster.awaitHealthy(1);
            cluster.stop(0);
            assertThat(cluster.play(first + 3)).isEqualTo(content(first + 3));
            assertThat(cluster.play(first + 69)).isEqualTo(content(first + 69));
        } finally {
            store.stop(0);
        }
    }

    /** Serves whole files to whoever has the token. */
    private static HttpServer store(Map<String, byte[]> files, AtomicReference<String> token) throws IOException {
        HttpServer store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        store.createContext("/", exchange -> {
            byte[] body = files.get(exchange.getRequestURI().getPath());
            boolean allowed = ("Bearer " + token.get())
                    .equals(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(
                    !allowed ? 403 : body == null ? 404 : 200, allowed && body != null ? body.length : -1);
            if (allowed && body != null) {
                exchange.getResponseBody().write(body);
            }
            exchange.close();
        });
        store.start();
        return store;
    }

    private static SourceAccess token(URI base, String token) {
        return SourceAccess.of(base, List.of(), List.of("Authorization: Bearer " + token), "");
    }

    private static String problems() throws IOException {
        return cluster.status(0).problems().toString() + cluster.status(1).problems();
    }

    private int publish(String name, int segments, boolean live) throws IOException {
        int id = cluster.control.begin(name, "", false);
        publisher.put(segments(id, segments));
        commit(id, name, segments, live);
        return id;
    }

    /** Sends an index until it has reached both origins, which takes a probe after one has been down. */
    private Claim awaitClaim(int title, int index, int term) throws Exception {
        AtomicReference<Claim> claim = new AtomicReference<>();
        eventually("both origins vouch for the title", () -> {
            publisher.putInTerm(List.of(cluster.sign(SegmentKey.of(title, 0, index))), term);
            claim.set(publisher.fence().claim(title));
            return claim.get() != null;
        });
        return claim.get();
    }

    private static void commit(int id, String name, int segments, boolean live) throws IOException {
        Track track = new Track(600, SEGMENT_BYTES, 4_000, live ? 0 : segments, Track.NONE);
        cluster.control.commit(new Title(id, name, List.of(track), live, 0, 0));
    }

    private static List<Segment> segments(int title, int count) {
        return IntStream.range(0, count)
                .mapToObj(sequence -> cluster.sign(SegmentKey.of(title, 0, sequence)))
                .toList();
    }

    private static Edition edition(String name, int segments, int bytes, int seed) throws IOException {
        Path files = Files.createTempDirectory(folder, name);
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:4\n");
        for (int i = 0; i < segments; i++) {
            Files.write(files.resolve(i + ".ts"), TestSegments.bytes(bytes, seed + i));
            playlist.append("#EXTINF:4,\n").append(i).append(".ts\n");
        }
        return new Edition(Files.writeString(files.resolve("index.m3u8"), playlist + "#EXT-X-ENDLIST\n"));
    }

    private static List<EditionUpload.Result> publishAll(Map<String, Edition> editions) throws Exception {
        SequencedMap<String, Edition> sorted = new TreeMap<>(editions);
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            return new EditionUpload(destination, (_, _) -> {}).publishAll(sorted);
        }
    }

    /** Dies with every segment sent, and returns the draft's id. */
    private static int publishAndDie(Edition edition, String name) throws IOException {
        try (ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            EditionUpload upload = new EditionUpload(destination, (_, _) -> {
                throw new IllegalStateException("killed");
            });
            assertThatThrownBy(() -> upload.publish(edition, name)).hasMessage("killed");
        }
        return cluster.control.listing().pageOf(0).drafts().entrySet().stream()
                .filter(draft -> draft.getValue().name().equals(name))
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElseThrow();
    }

    private static void startQuietly(int origin) {
        try {
            cluster.start(origin);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void rot(int origin, long key) throws IOException {
        byte[] bytes = Files.readAllBytes(cluster.file(origin, key));
        bytes[bytes.length - 1] ^= 1;
        Files.write(cluster.file(origin, key), bytes);
    }

    private static boolean isSound(int origin, long key) throws IOException {
        return Files.exists(cluster.file(origin, key))
                && Arrays.equals(
                        Files.readAllBytes(cluster.file(origin, key)), SegmentCodec.encode(List.of(cluster.sign(key))));
    }

    private static void awaitCopies(int origin, long... keys) throws Exception {
        for (long key : keys) {
            eventually("origin " + origin + " holds " + SegmentKey.format(key), () -> isSound(origin, key));
        }
    }

    private static void awaitGone(int title) throws Exception {
        eventually(
                "title " + title + " leaves both disks",
                () -> !Files.exists(cluster.data(0, "segments/" + title))
                        && !Files.exists(cluster.data(1, "segments/" + title)));
    }

    private static long bytesUnder(Path root) throws IOException {
        return BusyFolder.read(root).values().stream().mapToLong(String::length).sum();
    }
}
