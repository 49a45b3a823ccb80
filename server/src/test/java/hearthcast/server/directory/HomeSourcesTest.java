package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.process.Pause;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whom a home asks, when the servers that it knows have moved or are cut off from control. */
class HomeSourcesTest {
    private final ClusterSpec spec = TestCluster.builder().build();
    private final ClusterSpec elsewhere = TestCluster.builder().build();
    private final Resources running = new Resources();

    @TempDir
    Path temp;

    private ClusterDir cluster;

    @BeforeEach
    void start() {
        cluster = NewCluster.init(temp.resolve("cluster"), spec);
    }

    @AfterEach
    void stop() {
        running.close();
    }

    @Test
    void aHomeLeavesASchedulerThatHasNotHeardControl() throws Exception {
        Listener first = running.add(scheduler(spec, 0));
        offer(first, signed(spec, 1, "old"), 0);
        HomeDirectory home = running.add(home(cluster.join()));

        offer(first, signed(spec, 1, "old"), 60_000);
        offer(running.add(scheduler(spec, 1)), signed(spec, 2, "new"), 0);
        home.refreshSoon();

        eventually("it has the other's directory", () -> home.titleNamed("new") != null);
    }

    @Test
    void aHomeTakesAnOldAnswerWhileControlIsDown() throws Exception {
        offer(running.add(scheduler(spec, 0)), signed(spec, 1, "old"), 60_000);
        HomeDirectory home = running.add(home(cluster.join()));

        assertThat(home.titleNamed("old")).isNotNull();
        assertThat(home.lookUpTitle("old")).isNotNull();
        assertThatThrownBy(() -> home.lookUpTitle("never")).isInstanceOf(TimeoutException.class);
    }

    @Test
    @Tag("real-time")
    void aLookUpDoesNotWaitForControlsSilentHosts() throws Exception {
        cacheFirstDirectory();
        offer(running.add(scheduler(spec, 0)), signed(spec, 1, "old"), 60_000);
        for (Server control : spec.controls()) {
            running.add(new ServerSocket()).bind(control.socket(control.port()));
        }

        HomeDirectory home = running.add(home(cluster.join()));

        for (String name : List.of("never", "nor this")) {
            long askedNs = System.nanoTime();
            assertThatThrownBy(() -> home.lookUpTitle(name)).isInstanceOf(TimeoutException.class);
            assertThat(Duration.ofNanos(System.nanoTime() - askedNs)).isLessThan(HomeDirectory.FIND_TIMEOUT);
        }
    }

    @Test
    void aStaleSchedulersWordIsNotFinalWhileAnotherHasYetToAnswer() throws Exception {
        cacheFirstDirectory();
        Listener first = running.add(scheduler(spec, 0));
        offer(first, signed(spec, 2, "stale"), 0);
        HomeDirectory home = running.add(home(cluster.join().with(elsewhere, "")));
        eventually("it polls the first", () -> home.titleNamed("stale") != null);
        // These keep the search going far longer than a look-up waits.
        for (Server silent : elsewhere.regions().getFirst().schedulers()) {
            running.add(new ServerSocket()).bind(silent.socket(silent.port()));
        }
        CompletableFuture<Void> mayAnswer = new CompletableFuture<>();
        offer(running.add(scheduler(spec, 1)), signed(spec, 3, "new"), 0, mayAnswer);
        running.add(() -> mayAnswer.complete(null));
        offer(first, signed(spec, 2, "stale"), 60_000);

        assertThatThrownBy(() -> home.lookUpTitle("new")).isInstanceOf(TimeoutException.class);

        mayAnswer.complete(null);
        eventually("it has the other's directory", () -> home.findTitle("new") != null);
    }

    @Test
    void aSchedulerThatDiesWhileControlKeepsTheHomeWaitingIsLeftAtOnce() throws Exception {
        cacheFirstDirectory();
        CountDownLatch isHeldUp = new CountDownLatch(1);
        for (Server control : spec.controls()) {
            holdUp(running.add(Listener.tls(control.socket(control.port()), cluster.tls(), null)), isHeldUp);
        }
        HomeDirectory home;
        try (Listener first = scheduler(spec, 0)) {
            offer(first, signed(spec, 1, "old"), 60_000);
            home = running.add(home(cluster.join()));
            isHeldUp.await();
        }
        offer(running.add(scheduler(spec, 1)), signed(spec, 2, "new"), 60_000);

        eventually("it polls the other", () -> home.titleNamed("new") != null);
    }

    @Test
    void aTitleComesFromAnotherSchedulerWhileThePollIsHeldUp() throws Exception {
        Map<Integer, CatalogPage> pages = new HashMap<>();
        for (int page = 0; page < 300; page++) {
            int id = page * CatalogPage.IDS;
            pages.put(page, new CatalogPage(Map.of(id, title(id, "t" + page)), Map.of(), Set.of()));
        }
        Listing large = Listing.sign(1, signed(spec, 1, "").settings(), pages, cluster.directorySigningKey(), null);
        Listener first = running.add(scheduler(spec, 0));
        offer(first, large, 0);
        HomeDirectory home = running.add(home(cluster.join()));
        CountDownLatch isHeldUp = new CountDownLatch(1);
        holdUp(first, isHeldUp);
        isHeldUp.await();
        offer(running.add(scheduler(spec, 1)), large, 0);

        eventually("it has the title", () -> home.findTitle("t7") != null);
    }

    @Test
    void aHomeThatWasOffWhileEverySchedulerMovedGoesByItsNewJoinFile() throws Exception {
        cacheFirstDirectory();
        offer(running.add(scheduler(elsewhere, 0)), signed(elsewhere, 2, "new"), 0);

        HomeDirectory home = running.add(home(cluster.join().with(elsewhere, "")));

        eventually("it has found them", () -> home.titleNamed("new") != null);
    }

    @Test
    void withItsOldJoinFileItAsksControl() throws Exception {
        cacheFirstDirectory();
        Server control = spec.controls().getFirst();
        Listener port = running.add(Listener.tls(control.socket(control.port()), cluster.tls(), null));
        offer(port, signed(elsewhere, 2, "new"), 0);

        HomeDirectory home = running.add(home(cluster.join()));

        eventually("it has found them", () -> home.titleNamed("new") != null);
    }

    /** A reply that keeps coming is waited for longer than a test waits. */
    private static void holdUp(Listener port, CountDownLatch isHeldUp) {
        port.route(
                "GET",
                ExcerptReply.POLL,
                Access.ANYONE,
                0,
                _ -> new AdminReply(200, "text/plain", 1 << 20, out -> {
                    while (true) {
                        out.write(0);
                        out.flush();
                        isHeldUp.countDown();
                        Pause.of(Duration.ofMillis(50));
                    }
                }));
    }

    private void cacheFirstDirectory() throws IOException {
        try (Listener first = scheduler(spec, 0)) {
            offer(first, signed(spec, 1, "old"), 0);
            home(cluster.join()).close();
        }
    }

    private HomeDirectory home(JoinFile join) throws IOException {
        return HomeDirectory.start(join, 0, temp.resolve("box"));
    }

    private static Listener scheduler(ClusterSpec in, int index) throws IOException {
        Server scheduler = in.regions().getFirst().schedulers().get(index);
        return Listener.plain(scheduler.socket(scheduler.port()));
    }

    private static void offer(Listener port, Listing listing, long uncheckedMs) {
        offer(port, listing, uncheckedMs, CompletableFuture.completedFuture(null));
    }

    private static void offer(Listener port, Listing listing, long uncheckedMs, CompletableFuture<Void> mayAnswer) {
        new ScriptedScheduler(listing, listing, 500, List.of(), uncheckedMs, 0).serve(port, mayAnswer::join);
    }

    private Listing signed(ClusterSpec servers, long version, String name) {
        AdmissionKeys keys = new AdmissionKeys(Map.of(0, cluster.initialMasterKey()), 0, 0, Set.of(), "", List.of());
        return Listing.sign(
                version,
                new ServerSettings(servers, true, Set.of(), CapSplit.NONE.change(1, 1, 1), keys),
                Map.of(0, new CatalogPage(Map.of(0, title(0, name)), Map.of(), Set.of())),
                cluster.directorySigningKey(),
                null);
    }
}
