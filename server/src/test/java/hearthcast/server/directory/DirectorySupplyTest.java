package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.DirectoryOffer;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.Listener;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fetching a directory that changes meanwhile. */
class DirectorySupplyTest {
    private final ClusterSpec spec = TestCluster.builder().build();
    private final Server scheduler = spec.regions().getFirst().schedulers().getFirst();

    @TempDir
    Path temp;

    @Test
    void partsOutlastManyLaterVersions() throws IOException {
        ClusterDir cluster = NewCluster.init(temp, spec);
        Listing first = signed(cluster, 1);
        String page = first.head().pages().get(1);
        DirectorySupply supply = new DirectorySupply(cluster.trust(), () -> true, _ -> {});
        try (AdminServer port = AdminServer.start(cluster, scheduler);
                AdminClient client = AdminClient.server(cluster)) {
            supply.serveServers(port);
            for (int version = 1; version <= 100; version++) {
                supply.publish(signed(cluster, version));
            }
            URI uri = scheduler.adminUri().resolve(DirectoryOffer.PART + "?hash=" + page);

            assertThat(client.send(uri, "GET", new byte[0], 1 << 20))
                    .isEqualTo(first.parts(true).get(page));
        }
    }

    @Test
    void aSecondTryFetchesOnlyWhatTheFirstLacked() throws IOException {
        ClusterDir cluster = NewCluster.init(temp, spec);
        List<String> asked = new CopyOnWriteArrayList<>();
        AtomicInteger version = new AtomicInteger();
        String steady = signed(cluster, 1).head().pages().get(0);
        try (Listener port = Listener.plain(scheduler.socket(scheduler.port()));
                AdminClient client = AdminClient.home(cluster.trust())) {
            port.route(
                    "GET",
                    DirectoryOffer.HEAD,
                    Access.ANYONE,
                    0,
                    _ -> AdminReply.json(Map.of(
                            "head", signed(cluster, version.incrementAndGet()).signed(), "pollAfterMs", 0)));
            port.route("GET", DirectoryOffer.PART, Access.ANYONE, 0, request -> {
                asked.add(request.query("hash"));
                byte[] part = signed(cluster, 2).parts(true).get(request.query("hash"));
                return part == null ? AdminReply.error(503, "it has gone") : AdminReply.bytes(part);
            });
            DirectoryFetcher fetcher = new DirectoryFetcher(client, cluster.trust());
            URI uri = cluster.join().regions().getFirst().getFirst();

            assertThatThrownBy(() -> fetcher.newest(uri, null)).hasMessageContaining("it has gone");
            assertThat(fetcher.newest(uri, null).titleNamed("new-2")).isNotNull();
            assertThat(asked).containsOnlyOnce(steady);
        }
    }

    @Test
    void aServerFetchesOnlyWhatHasChangedOfALongListOfRevocations() throws IOException {
        ClusterDir cluster = NewCluster.init(temp, spec);
        Set<Long> revoked = new LinkedHashSet<>();
        new Random(1).longs(100_000, 1, 1L << 40).forEach(revoked::add);
        AtomicReference<Listing> offered = new AtomicReference<>(signed(cluster, 1, revoked));
        AtomicInteger sentBytes = new AtomicInteger();
        try (Listener port = Listener.plain(scheduler.socket(scheduler.port()));
                AdminClient client = AdminClient.home(cluster.trust())) {
            port.route(
                    "GET",
                    DirectoryOffer.HEAD,
                    Access.ANYONE,
                    0,
                    _ -> AdminReply.json(Map.of("head", offered.get().signed(), "pollAfterMs", 0)));
            port.route("GET", DirectoryOffer.PART, Access.ANYONE, 0, request -> {
                byte[] part = offered.get().parts(true).get(request.query("hash"));
                sentBytes.addAndGet(part.length);
                return AdminReply.bytes(part);
            });
            DirectoryFetcher fetcher = new DirectoryFetcher(client, cluster.trust());
            URI uri = cluster.join().regions().getFirst().getFirst();
            Listing first = fetcher.newest(uri, null);
            int wholeBytes = sentBytes.getAndSet(0);

            revoked.remove(revoked.iterator().next());
            revoked.add(7L);
            offered.set(signed(cluster, 2, revoked));
            Listing second = fetcher.newest(uri, first);

            assertThat(List.copyOf(second.settings().keys().revoked())).isEqualTo(List.copyOf(revoked));
            assertThat(second.keyring().isRevoked(7)).isTrue();
            assertThat(sentBytes.get()).isLessThan(wholeBytes / 4);
        }
    }

    private Listing signed(ClusterDir cluster, int version) {
        return signed(cluster, version, Set.of());
    }

    /** Its first page never changes, and its second always. */
    private Listing signed(ClusterDir cluster, int version, Set<Long> revoked) {
        AdmissionKeys keys = new AdmissionKeys(Map.of(0, cluster.initialMasterKey()), 0, 0, revoked, "", List.of());
        int id = CatalogPage.IDS;
        return Listing.sign(
                version,
                new ServerSettings(
                        spec, true, Set.of(), CapSplit.NONE.withDirectory(spec.capBytesPerS(), spec, 1), keys),
                Map.of(
                        0, new CatalogPage(Map.of(0, title(0, "steady")), Map.of(), Set.of()),
                        1, new CatalogPage(Map.of(id, title(id, "new-" + version)), Map.of(), Set.of())),
                cluster.directorySigningKey(),
                null);
    }
}
