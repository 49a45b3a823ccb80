package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.title;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.KeyFolder;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Rotation;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Trust;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CacheFile;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.viewing.ViewSample;
import hearthcast.client.viewing.ViewTally;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.auth.Credentials;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A home against a stand-in scheduler, which offers whatever the test gives it. */
class HomeDirectoryTest {
    private ClusterSpec spec = TestCluster.builder().build();
    private final Server scheduler = spec.regions().getFirst().schedulers().getFirst();
    private final Metrics metrics = new Metrics();
    private volatile List<Rotation> rotations = List.of();
    private volatile long calendarMs;
    private final AtomicInteger polls = new AtomicInteger();

    @TempDir
    Path temp;

    private Set<Long> revoked = Set.of();
    private ClusterDir cluster;
    private Listener source;

    @BeforeEach
    void start() throws IOException {
        cluster = NewCluster.init(temp.resolve("cluster"), spec);
        source = Listener.plain(scheduler.socket(scheduler.port()));
    }

    @AfterEach
    void stop() {
        source.close();
    }

    @Test
    void anUnknownNameIsFetchedAtOnce() throws IOException {
        offer(signed(cluster, 1, title(0, "old")));
        try (HomeDirectory home = home()) {
            Topology topology = home.topology();
            offer(signed(cluster, 2, title(0, "old"), title(CatalogPage.IDS, "new")));

            assertThat(home.findTitle("new")).isEqualTo(title(CatalogPage.IDS, "new"));
            assertThat(home.topology()).isSameAs(topology);
        }
    }

    @Test
    void aLookUpDoesNotPutOffTheSampleOfViewingThatWasDue() throws Exception {
        Listing old = signed(cluster, 1, title(0, "old"));
        new ScriptedScheduler(old, old, 4_000, rotations, 0, 0).serve(source, () -> {});
        BlockingQueue<ViewSample> samples = new LinkedBlockingQueue<>();
        source.route("POST", Played.ROUTE, Access.ANYONE, Played.MAX_REPORT_BYTES, request -> {
            samples.addAll(request.json(Played.Report.class).viewing());
            return AdminReply.empty();
        });
        try (HomeDirectory home = home()) {
            home.reportAs(new Credentials(1, 0, cluster.initialMasterKey()));
            home.played().viewing().add(0, ViewTally.STARTS, 1);
            offer(signed(cluster, 2, title(0, "old"), title(CatalogPage.IDS, "new")));
            assertThat(home.findTitle("new")).isNotNull();

            assertThat(samples.poll(1, TimeUnit.MINUTES))
                    .as("well before the next round of five minutes")
                    .isNotNull();
        }
    }

    @Test
    void aNameIsUnknownOnlyOnAServersWord() throws Exception {
        offer(signed(cluster, 1, title(0, "old")));
        try (HomeDirectory home = home()) {
            assertThat(home.lookUpTitle("new")).isNull();
            source.close();

            assertThatThrownBy(() -> home.lookUpTitle("new")).isInstanceOf(TimeoutException.class);
            assertThat(home.lookUpTitle("old")).isNotNull();
        }
    }

    @Test
    void aFloodOfUnknownNamesCausesFewPolls() throws Exception {
        offer(signed(cluster, 1, title(0, "old")));
        try (HomeDirectory home = home()) {
            long startNs = System.nanoTime();
            for (int i = 0; i < 500; i++) {
                home.refreshSoon();
                Thread.sleep(2);
            }

            assertThat(polls.get()).isBetween(2, (int) ((System.nanoTime() - startNs) / 500_000_000) + 3);
        }
    }

    @Test
    void theLongestNamesFitAPoll() throws Exception {
        List<Title> titles = IntStream.range(0, 300)
                .mapToObj(page -> title(page * CatalogPage.IDS, "映".repeat(252) + page))
                .toList();
        offer(signed(cluster, 1, titles.toArray(Title[]::new)));
        try (HomeDirectory home = home();
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Title> wanted = titles.subList(0, 70);
            eventually("it has them all", () -> {
                threads.invokeAll(wanted.stream()
                        .<Callable<Title>>map(title -> () -> home.findTitle(title.name()))
                        .toList());
                return home.catalog().titles().equals(wanted);
            });
        }
    }

    @Test
    void aDirectoryFromBeforeTheHomesRegionIsPassedOverUntilOneListsItAgain() throws Exception {
        ClusterSpec both =
                TestCluster.builder().region("south", 1, 1, Region.UNLIMITED).build();
        Server south = both.regions().getLast().schedulers().getFirst();
        source.close();
        source = Listener.plain(south.socket(south.port()));
        cluster = NewCluster.init(temp.resolve("larger"), both);
        spec = both;
        offer(signed(cluster, 1, title(0, "old")));
        try (HomeDirectory home = HomeDirectory.start(JoinFile.read(cluster.joinFile()), 1, temp.resolve("box"))) {
            spec = new ClusterSpec(
                    both.capBytesPerS(), both.regions().subList(0, 1), both.origins(), both.ledgers(), both.controls());
            offer(signed(cluster, 2, title(0, "old"), title(1, "new")));
            assertThat(home.findTitle("new")).isNull();
            assertThat(home.topology().regions()).hasSize(2);

            spec = both;
            offer(signed(cluster, 3, title(0, "old"), title(1, "new")));
            eventually("it follows again", () -> home.findTitle("new") != null);
        }
    }

    @Test
    void forgedAlteredAndOlderDirectoriesChangeNothing() throws Exception {
        offer(signed(cluster, 5, title(0, "real")));
        try (HomeDirectory home = home()) {
            offer(signed(NewCluster.init(temp.resolve("forger"), spec), 6, title(0, "forged")));
            assertThat(home.findTitle("forged")).isNull();
            eventually("the forgery is counted", () -> rejected() > 0);

            offer(signed(cluster, 7, title(0, "signed")), signed(cluster, 7, title(0, "altered")));
            double before = rejected();
            assertThat(home.findTitle("altered")).isNull();
            eventually("the altered title is counted", () -> rejected() > before);

            offer(signed(cluster, 4, title(0, "older")));
            assertThat(home.findTitle("older")).isNull();

            assertThat(home.listing().version()).isEqualTo(5);
            assertThat(home.catalog().titles()).containsExactly(title(0, "real"));
        }
    }

    @Test
    void aHomeLeavesAThiefsDirectoryOnceItsKeyIsRetiredAndNeverTakesItAgain() throws Exception {
        Listing stolen = signed(cluster, Long.MAX_VALUE / 2, title(0, "forged"));
        offer(stolen);
        try (HomeDirectory home = home()) {
            byte[] next = cluster.keys().make(cluster.clusterId(), KeyKind.DIRECTORY, 1, _ -> KeyFolder.randomSecret());
            for (Rotation.Step step : Rotation.Step.values()) {
                cluster.trust()
                        .learn(cluster.trust()
                                .now()
                                .then(
                                        KeyKind.DIRECTORY,
                                        step,
                                        next,
                                        cluster.directorySigningKey(),
                                        cluster.manifestSigningKey())
                                .rotations());
            }
            rotations = cluster.trust().now().rotations();
            offer(signed(cluster, 2, title(0, "real")));
            assertThat(home.findTitle("real")).isNotNull();
        }
        rotations = List.of();
        offer(stolen);
        try (HomeDirectory restarted = home()) {
            eventually("the retired key is refused", () -> rejected() > 0);
            assertThat(restarted.catalog().titles()).containsExactly(title(0, "real"));
        }
    }

    @Test
    void aHomeKnowsOfItsRevocationHoweverManyFollowedIt() throws Exception {
        Credentials me = new Credentials(1, 0, cluster.initialMasterKey());
        DirectorySupply supply = new DirectorySupply(cluster.trust(), () -> true, _ -> {});
        revoked = LongStream.rangeClosed(1, 200).boxed().collect(Collectors.toCollection(LinkedHashSet::new));
        supply.publish(signed(cluster, 1));
        supply.serveHomes(source);
        try (HomeDirectory home = home()) {
            home.reportAs(me);
            eventually("it has asked", () -> home.isLatelyRevoked(me.id()));
            eventually("it has stored the answer", () -> Files.exists(temp.resolve("box/revoked")));
        }
        try (HomeDirectory restarted = home()) {
            assertThat(restarted.isLatelyRevoked(me.id())).isTrue();

            restarted.reportAs(me);
            revoked.remove(me.id());
            supply.publish(signed(cluster, 2));
            eventually("that is undone", () -> !restarted.isLatelyRevoked(me.id()));
        }
    }

    @Test
    void oneKeyAloneCannotNameASuccessor() {
        Trust trust = cluster.trust().now();
        PrivateKey directory = cluster.directorySigningKey();
        PrivateKey manifest = cluster.manifestSigningKey();
        byte[] own = new Signer(Signer.newSeed()).publicKey();

        for (PrivateKey stolen : List.of(directory, manifest)) {
            assertThatThrownBy(() -> trust.then(KeyKind.DIRECTORY, Rotation.Step.ADD, own, stolen, stolen))
                    .hasMessageContaining("did not sign");
        }
        Rotation genuine = trust.then(KeyKind.DIRECTORY, Rotation.Step.ADD, own, directory, manifest)
                .rotations()
                .getFirst();
        assertThatThrownBy(() -> trust.following(List.of(genuine, genuine))).hasMessageContaining("did not sign");
    }

    @Test
    void aHomeStartsFromItsCacheWithNoServerUp() throws IOException {
        offer(signed(cluster, 1, title(0, "kept")));
        home().close();
        source.close();

        try (HomeDirectory home = home()) {
            assertThat(home.titleNamed("kept")).isNotNull();
        }
    }

    @Test
    void damagedTitlesAreFetchedAgain() throws IOException {
        offer(signed(cluster, 1, title(0, "kept")));
        home().close();
        Path file = temp.resolve("box/directory-titles");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("kept", "rots"), ISO_8859_1);

        try (HomeDirectory home = home()) {
            assertThat(home.catalog().titles()).containsExactly(title(0, "kept"));
        }
    }

    @Test
    void titlesThatTheDiskRefusedAreUsedAndStoredLater() throws Exception {
        Path obstacle = Files.createDirectories(temp.resolve("box/directory-titles/where a file belongs"));
        offer(signed(cluster, 1, title(0, "kept")));
        try (HomeDirectory home = home()) {
            assertThat(home.titleNamed("kept")).isNotNull();
            assertThat(temp.resolve("box/directory.json")).doesNotExist();

            DurableFiles.deleteTree(obstacle.getParent());
            home.refreshSoon();
            eventually("the directory is stored", () -> home.settledVersion() == 1);
        }
        source.close();

        try (HomeDirectory home = home()) {
            assertThat(home.titleNamed("kept")).isNotNull();
        }
    }

    @Test
    void aHomeFollowsTheDirectoryWithoutWaitingForItsDisk() throws Exception {
        offer(signed(cluster, 1, title(0, "old")));
        home().close();
        Listing next = signed(cluster, 2, title(0, "new"));
        // Whoever reads a named pipe waits for a writer.
        Path pipe = temp.resolve("box/directory-titles");
        try (HomeDirectory home = home()) {
            Files.delete(pipe);
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
                offer(next);

                eventually("it has the new title", () -> home.findTitle("new") != null);
            }
        }
    }

    @Test
    void aCacheWithThePagesInsideItIsStillRead() throws IOException {
        Listing listing = signed(cluster, 1, title(0, "kept"));
        DurableFiles.write(
                temp.resolve("box/directory.json"),
                Json.MAPPER.writeValueAsBytes(Map.of("head", listing.signed(), "parts", listing.parts(false))));
        source.close();

        try (HomeDirectory home = home()) {
            assertThat(home.titleNamed("kept")).isNotNull();
        }
    }

    @Test
    void aCacheWithThePagesBesideItIsReadAndThenReplaced() throws Exception {
        Listing listing = signed(cluster, 5, title(0, "kept"), title(CatalogPage.IDS, "other"));
        new CacheFile(listing.signed(), Map.of()).write(temp.resolve("box"));
        Path pages = temp.resolve("box/directory-pages");
        for (var page : listing.parts(false).entrySet()) {
            DurableFiles.write(pages.resolve(page.getKey()), page.getValue());
        }
        offer(signed(cluster, 4, title(0, "older")));

        try (HomeDirectory home = home()) {
            assertThat(home.findTitle("older")).isNull();
            assertThat(home.catalog().titles()).isEqualTo(listing.titles());

            offer(listing);
            home.refreshSoon();
            eventually("the pages have gone", () -> Files.notExists(pages));
        }
        source.close();
        try (HomeDirectory home = home()) {
            assertThat(home.catalog().titles()).isEqualTo(listing.titles());
        }
    }

    @Test
    void aTornCacheCountsAsNone() throws IOException {
        offer(signed(cluster, 1, title(0, "kept")));
        home().close();
        Path cache = temp.resolve("box/directory.json");
        Files.writeString(cache, Files.readString(cache).substring(0, 200));

        try (HomeDirectory home = home()) {
            assertThat(home.titleNamed("kept")).isNotNull();
        }
    }

    @Test
    void homesCannotFetchTheSettingsAndAreSpreadOutAsTheyMultiply() throws IOException {
        Listing listing = signed(cluster, 1, title(0, "public"));
        DirectorySupply supply = new DirectorySupply(cluster.trust(), () -> true, _ -> {});
        supply.publish(listing);
        supply.serveHomes(source);
        URI uri = cluster.join().regions().getFirst().getFirst();

        try (AdminClient client = AdminClient.of(cluster.join().tls(), null)) {
            DirectoryFetcher greedy = new DirectoryFetcher(client, cluster.trust());
            URI settings =
                    uri.resolve(DirectoryOffer.PART + "?hash=" + listing.head().settings());
            assertThatThrownBy(() -> client.send(settings, "GET", new byte[0], 1 << 20))
                    .hasMessageContaining("no such part");

            long startNs = System.nanoTime();
            long waitMs = 0;
            for (int home = 0; home < 400; home++) {
                waitMs = greedy.poll(uri, listing, 0, 0).pollAfterMs();
            }
            assertThat(waitMs + (System.nanoTime() - startNs) / 1_000_000).isGreaterThan(400 * 5);
        }
    }

    @Test
    void onlyAnEnrolledHomeCanMakeCommandsWaitForIt() throws Exception {
        Listing listing = signed(cluster, 1, title(0, "public"));
        DirectorySupply supply = new DirectorySupply(cluster.trust(), () -> true, _ -> {});
        supply.publish(listing);
        supply.serveHomes(source);
        supply.serveWatchers(source, () -> true, metrics);
        DoubleSupplier atWatchers =
                () -> new ServerStatus(List.of(), metrics.samples()).sum(DirectorySupply.VERSION_AT_WATCHERS);
        URI uri = cluster.join().regions().getFirst().getFirst();
        try (AdminClient stranger = AdminClient.of(cluster.join().tls(), null)) {
            for (String proof :
                    List.of("", "&home=7&epoch=0&seal=1", "&home=7&epoch=-1&seal=1", "&home=7&epoch=9999&seal=1")) {
                stranger.send(
                        uri.resolve(ExcerptReply.POLL + "?after=0&" + ExcerptReply.WATCHER + "=1" + proof),
                        "GET",
                        new byte[0],
                        1 << 20);
                assertThat(atWatchers.getAsDouble()).isEqualTo(1);
            }
        }

        AtomicInteger watches = new AtomicInteger();
        source.route("GET", ExcerptReply.WATCH, Access.ANYONE, 0, _ -> AdminReply.json(watches.incrementAndGet() > 0));
        try (HomeDirectory home = home()) {
            home.reportAs(listing.keyring().credentials(7));
            eventually("it has a place", () -> watches.get() > 0);
        }
    }

    @Test
    void aHomeKnowsTheServersCalendarIfOneHasToldIt() throws IOException {
        offer(signed(cluster, 1, title(0, "old")));
        try (HomeDirectory home = home()) {
            assertThat(home.serversCalendar()).isNull();

            Instant told = Instant.parse("2031-05-05T00:00:00Z");
            calendarMs = told.toEpochMilli();
            offer(signed(cluster, 1, title(0, "old")));
            assertThat(home.findTitle("new")).isNull();
            assertThat(home.serversCalendar()).isBetween(told, told.plusSeconds(3_600));
        }
    }

    private HomeDirectory home() throws IOException {
        HomeDirectory home = HomeDirectory.start(JoinFile.read(cluster.joinFile()), 0, temp.resolve("box"));
        home.reportTo(metrics);
        return home;
    }

    private double rejected() {
        return new ServerStatus(List.of(), metrics.samples()).sum("directory_rejected");
    }

    private void offer(Listing listing) {
        offer(listing, listing);
    }

    private void offer(Listing listing, Listing titles) {
        new ScriptedScheduler(listing, titles, DirectoryOffer.MAX_POLL_MS, rotations, 0, calendarMs)
                .serve(source, polls::incrementAndGet);
    }

    private Listing signed(ClusterDir signer, long version, Title... titles) {
        Map<Integer, CatalogPage> pages = new HashMap<>();
        for (Title title : titles) {
            pages.put(title.id() / CatalogPage.IDS, new CatalogPage(Map.of(title.id(), title), Map.of(), Set.of()));
        }
        AdmissionKeys keys = new AdmissionKeys(Map.of(0, signer.initialMasterKey()), 0, 0, revoked, "", List.of());
        ServerSettings settings = new ServerSettings(
                spec, true, Set.of(), CapSplit.NONE.withDirectory(spec.capBytesPerS(), spec, 1), keys);
        return Listing.sign(version, settings, pages, signer.directorySigningKey(), null);
    }
}
