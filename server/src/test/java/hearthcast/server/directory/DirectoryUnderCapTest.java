package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.ExcerptQuery;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.directory.Urgency;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scheduler's port for homes, with far less of the cap than they ask of it. */
@Tag("real-time")
class DirectoryUnderCapTest {
    private static final int PAGES = 40;
    private static final long SECOND_US = 1_000_000;

    private final ClusterSpec spec = TestCluster.builder().build();
    private final NavigableMap<Long, Long> metered = new ConcurrentSkipListMap<>();
    private volatile long share = 100_000_000;
    private volatile long lastReadUs;

    @TempDir
    Path temp;

    private ClusterDir cluster;
    private DirectorySupply supply;
    private Listener port;
    private URI uri;

    @BeforeEach
    void start() throws IOException {
        cluster = NewCluster.init(temp.resolve("cluster"), spec);
        supply = new DirectorySupply(
                cluster.trust(),
                () -> true,
                () -> 0,
                _ -> share,
                new Outlet(this::readClockUs, bytes -> metered.merge(lastReadUs, bytes, Long::sum)));
        listen();
        uri = cluster.join().regions().getFirst().getFirst();
    }

    private long readClockUs() {
        lastReadUs = System.nanoTime() / 1_000;
        return lastReadUs;
    }

    private void listen() throws IOException {
        Server scheduler = spec.regions().getFirst().schedulers().getFirst();
        port = Listener.plain(scheduler.socket(scheduler.port()));
        supply.serveHomes(port);
    }

    @AfterEach
    void stop() {
        port.close();
    }

    @Test
    void aCrowdGetsTheWholeShareAndNoMoreAndNoneOfItTimesOut() throws Exception {
        share = 100_000;
        Listing listing = signed(1, Set.of(), false);
        supply.publish(listing);

        Crowd crowd = new Crowd(listing);
        try (crowd) {
            eventually("three seconds' worth has arrived", () -> crowd.bytes.sum() > 3 * share);
        }

        assertThat(crowd.timeouts.sum()).isZero();
        assertThat(crowd.refusals.sum()).isPositive();
        assertThat(sum(metered)).isGreaterThan(crowd.bytes.sum());
        assertThat(metered.keySet().stream()
                        .mapToLong(atUs -> sum(metered.subMap(atUs, atUs + SECOND_US)))
                        .max()
                        .orElseThrow())
                .isBetween(share * 3 / 4, share);
    }

    @Test
    void aHomeThatIsFarBehindInACrowdHearsOfARevocationAndFindsANewChannel() throws Exception {
        supply.publish(signed(1, Set.of(), false));
        try (HomeDirectory home = home()) {
            var _ = home.wholeCatalog();
            share = 30_000;
            Listing changed = signed(2, Set.of(), false);
            supply.publish(changed);
            try (var _ = new Crowd(changed)) {
                supply.publish(signed(3, Set.of(7L), false));
                eventually("it hears of the revocation", () -> home.isLatelyRevoked(7));

                supply.publish(signed(4, Set.of(7L), true));
                eventually("it finds the channel", () -> home.findTitle("match") != null);

                eventually("it drops its oldest title", () -> home.titleNamed("title-0") == null);

                assertThat(home.listing().isWhole()).isFalse();
                assertThat(home.titleNamed("title-" + CatalogPage.IDS)).isNotNull();
            }
            share = 100_000_000;
            supply.followShare();
            home.refreshSoon();
            eventually("it has all of it", () -> home.listing().isWhole() && home.settledVersion() == 4);
        }
    }

    @Test
    void aNewHomeStartsWhileACrowdCatchesUp() throws Exception {
        share = 300_000;
        Listing listing = signed(1, Set.of(), false);
        supply.publish(listing);
        try (Crowd first = new Crowd(listing);
                Crowd second = new Crowd(listing, Urgency.AGAIN)) {
            eventually("both are turned away", () -> first.refusals.sum() > 0 && second.refusals.sum() > 0);
            assertTimeoutPreemptively(Duration.ofSeconds(20), () -> home().close());
        }
    }

    @Test
    void aHomeThatRestartsWhileItCatchesUpGoesBackInNothing() throws Exception {
        supply.publish(signed(1, Set.of(), false));
        try (HomeDirectory home = home()) {
            var _ = home.wholeCatalog();
            share = 30_000;
            supply.publish(signed(2, Set.of(7L), true));
            eventually("it finds the channel", () -> home.findTitle("match") != null);
            port.close();
        }

        try (HomeDirectory home = home()) {
            assertThat(home.isLatelyRevoked(7)).isTrue();
            assertThat(home.titleNamed("match")).isNotNull();
            assertThat(home.titleNamed("title-" + CatalogPage.IDS)).isNotNull();
            assertThat(home.listing().isWhole()).isFalse();

            share = 100_000_000;
            supply.followShare();
            listen();
            home.refreshSoon();
            assertThat(home.wholeCatalog().titles())
                    .isEqualTo(signed(2, Set.of(), true).titles());
            assertThat(home.titleNamed("title-0")).isNull();
        }
    }

    @Test
    void aHomeOfAnOldReleaseIsToldWhyItGetsNoDirectory() throws Exception {
        supply.publish(signed(1, Set.of(), false));

        try (AdminClient client = AdminClient.home(cluster.trust())) {
            assertThatThrownBy(() ->
                            client.send(uri.resolve(DirectoryOffer.HEAD + "?after=0"), "GET", new byte[0], 1 << 20))
                    .hasMessageContaining("before 0.6.0");
        }
    }

    @Test
    void aReplyThatKeepsComingIsWaitedFor() throws Exception {
        share = CapSplit.LEAST_OF_SCHEDULER;
        Listing listing = signed(1, Set.of(), false);
        supply.publish(listing);
        URI part = uri.resolve(page(listing, 0));

        try (AdminClient client = AdminClient.home(cluster.trust())) {
            Duration limit = Duration.ofSeconds(1);
            assertThat(client.withTimeoutForSilence(limit).send(part, "GET", new byte[0], 1 << 20))
                    .hasSizeGreaterThan(2 * (int) CapSplit.LEAST_OF_SCHEDULER);
            assertThatThrownBy(() -> client.withTimeout(limit).send(part, "GET", new byte[0], 1 << 20))
                    .isInstanceOf(HttpTimeoutException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"/nothing, 0, 404", "/told, 11, 413", "/directory/later, 10, 503", "/told, 10, 200"})
    void everyKindOfReplyIsPaidForAndOnlyThoseWhoAreAnsweredWereHeard(String path, int bodyBytes, int status)
            throws Exception {
        share = CapSplit.LEAST_OF_SCHEDULER;
        supply.publish(signed(1, Set.of(), false));
        LongAdder heard = new LongAdder();
        supply.serveReports(port, "/told", 10, _ -> {
            heard.increment();
            return AdminReply.text("heard");
        });
        HttpRequest request = HttpRequest.newBuilder(uri.resolve(path))
                .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[bodyBytes]))
                .build();

        List<Integer> statuses;
        try (HttpClient client = HttpClient.newHttpClient()) {
            statuses = Stream.generate(() -> client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                            .handle((reply, hungUp) -> hungUp == null ? reply.statusCode() : 0))
                    .limit(40)
                    .toList()
                    .stream()
                    .map(CompletableFuture::join)
                    .filter(answered -> answered != 0)
                    .toList();
        }

        assertThat(statuses).contains(status);
        assertThat(sum(metered)).isGreaterThan(300L * statuses.size());
        assertThat(heard.sum()).isEqualTo(Collections.frequency(statuses, 200));
    }

    /** Homes that poll and then ask for a page's titles, again and again, and wait 4 s for each. */
    private final class Crowd implements AutoCloseable {
        final LongAdder bytes = new LongAdder();
        final LongAdder refusals = new LongAdder();
        final LongAdder timeouts = new LongAdder();
        private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        private final AdminClient client = AdminClient.home(cluster.trust()).withTimeout(Duration.ofSeconds(4));

        Crowd(Listing listing) {
            this(listing, Urgency.ROUTINE);
        }

        Crowd(Listing listing, Urgency urgency) {
            String says = "&" + Urgency.PARAMETER + "=" + urgency;
            for (int home = 0; home < 120; home++) {
                String page = page(listing, home % PAGES);
                var _ = threads.submit(() -> {
                    while (!threads.isShutdown()) {
                        ask(ExcerptReply.POLL + "?after=0" + says);
                        ask(page + says);
                        Thread.sleep(200);
                    }
                    return true;
                });
            }
        }

        private void ask(String path) {
            try {
                bytes.add(client.send(uri.resolve(path), "GET", new byte[0], 1 << 20).length);
            } catch (IOException e) {
                if (e instanceof HttpTimeoutException) {
                    timeouts.increment();
                } else if (!threads.isShutdown()) {
                    refusals.increment();
                }
            }
        }

        @Override
        public void close() {
            threads.shutdownNow();
            threads.close();
            client.close();
        }
    }

    private static String page(Listing listing, int number) {
        List<Integer> place = List.of(SegmentKey.MAX_TITLES / CatalogPage.IDS + number);
        return ExcerptReply.POLL + "?after=" + listing.version() + "&" + ExcerptReply.FOLLOWS_UP
                + new ExcerptQuery(List.of(), List.of(), place, List.of(), 0).inQuery();
    }

    private HomeDirectory home() throws IOException {
        return HomeDirectory.start(JoinFile.read(cluster.joinFile()), 0, temp.resolve("box"));
    }

    private static long sum(Map<Long, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Every title, and so every page of some 6 KB, differs between the first version and the others. The first title goes when the channel comes. */
    private Listing signed(long version, Set<Long> revoked, boolean hasChannel) {
        Random random = new Random(Math.min(version, 2));
        List<Track> tracks = List.of(new Track(400, 200_000, 4_000, 100, -1));
        Map<Integer, CatalogPage> pages = new HashMap<>();
        for (int page = 0; page < PAGES; page++) {
            Map<Integer, Title> titles = new HashMap<>();
            for (int id = page * CatalogPage.IDS; id < (page + 1) * CatalogPage.IDS; id++) {
                titles.put(id, new Title(id, "title-" + id, tracks, false, 0, 0).withProgramme(random.nextLong()));
            }
            if (hasChannel) {
                titles.remove(0);
            }
            pages.put(page, new CatalogPage(titles, Map.of(), Set.of()));
        }
        if (hasChannel) {
            int id = PAGES * CatalogPage.IDS;
            pages.put(
                    PAGES, new CatalogPage(Map.of(id, new Title(id, "match", tracks, true, 0, 0)), Map.of(), Set.of()));
        }
        AdmissionKeys keys = new AdmissionKeys(Map.of(0, cluster.initialMasterKey()), 0, 0, revoked, "", List.of());
        ServerSettings settings = new ServerSettings(spec, true, Set.of(), CapSplit.NONE.change(1, 1, 1), keys);
        return Listing.sign(version, settings, pages, cluster.directorySigningKey(), null);
    }
}
