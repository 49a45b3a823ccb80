package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.ViewerClient;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.common.tls.Tls;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import hearthcast.server.scheduler.SchedulerProcess;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three origins with a meter on each, and viewers who want more than the cap. No origin's word is taken for anything. */
@Tag("real-time")
class MovingShareTest {
    private static final long CAP = 1_500_000;
    private static final long SECOND_NS = 1_000_000_000;
    private static final int SEGMENTS = 400;
    private static final int SEGMENT_BYTES = 75_000;
    private static final int VIEWERS = 12;

    private final List<NavigableMap<Long, Long>> meters = Stream.<NavigableMap<Long, Long>>generate(
                    ConcurrentSkipListMap::new)
            .limit(3)
            .toList();

    @Test
    void theOthersSendTheShareOfOneThatIsCutOffAndAllTogetherNeverPassTheCap(@TempDir Path folder) throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(
                    folder.resolve("cluster"),
                    TestCluster.builder().capBytesPerS(CAP).origins(3).build()));
            ClusterDir dir = cluster.dir();
            for (Server witness : dir.spec().witnesses()) {
                running.add(
                        witness.role() == Role.SCHEDULER
                                ? SchedulerProcess.start(dir, witness, dir.dataDir(witness), Wiring.DIRECT)
                                : cluster.follow(witness));
            }
            ClusterDir ofFirst = ClusterDir.open(dir.path());
            for (Server origin : dir.spec().origins()) {
                running.add(metered(origin.index() == 0 ? ofFirst : dir, origin));
            }
            int film = publish(cluster);
            ExecutorService players = Executors.newVirtualThreadPerTaskExecutor();
            for (int home = 0; home < VIEWERS; home++) {
                ViewerClient viewer = running.add(ViewerClient.connect(
                        dir.joinFile(),
                        folder.resolve("home-" + home),
                        dir.spec().regionNames().getFirst()));
                var _ = players.submit(() -> play(viewer, film));
            }
            running.add(players::shutdownNow);
            eventually("the first sends most of its third", () -> lately(0) > CAP / 5);

            // Servers call each other over TLS and homes do not, so this cuts it off from them while homes still come.
            Tls sound = new Tls(ofFirst.tls().keyManager(), ofFirst.tls().trustManager());
            ofFirst.tls()
                    .replaceWith(NewCluster.init(folder.resolve("foreign"), dir.spec())
                            .tls());
            eventually("the others send more than their thirds", () -> lately(1) + lately(2) > CAP * 3 / 4);
            assertThat(lately(0)).isZero();

            ofFirst.tls().replaceWith(sound);
            eventually("the first sends again", () -> lately(0) > CAP / 5);
        }
        assertThat(meters.stream()
                        .flatMap(meter -> meter.keySet().stream())
                        .mapToLong(fromNs -> IntStream.range(0, meters.size())
                                .mapToLong(origin -> inSecond(origin, fromNs))
                                .sum())
                        .max()
                        .orElseThrow())
                .isLessThanOrEqualTo(CAP);
    }

    private OriginProcess metered(ClusterDir dir, Server origin) throws IOException {
        return OriginProcess.start(
                dir,
                origin,
                dir.dataDir(origin),
                new OriginProcess.Hooks(
                        Wiring.DIRECT,
                        UnaryOperator.identity(),
                        bytes -> meters.get(origin.index()).merge(System.nanoTime(), bytes, Long::sum),
                        1));
    }

    private long lately(int origin) {
        return inSecond(origin, System.nanoTime() - SECOND_NS);
    }

    private long inSecond(int origin, long fromNs) {
        return meters.get(origin).subMap(fromNs, fromNs + SECOND_NS).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static int publish(TestCluster cluster) throws IOException {
        int id = cluster.control().begin("film", "", false);
        Signer signer = Signer.of(cluster.dir().manifestSigningKey());
        try (OriginClient publisher = OriginClient.open(cluster.dir())) {
            publisher.put(IntStream.range(0, SEGMENTS)
                    .mapToObj(sequence -> signer.sign(SegmentKey.of(id, 0, sequence), new byte[SEGMENT_BYTES]))
                    .toList());
        }
        cluster.control()
                .commit(new Title(
                        id, "film", List.of(new Track(600, SEGMENT_BYTES, 1_000, SEGMENTS, Track.NONE)), false, 0, 0));
        return id;
    }

    /** Seeks about until it is interrupted, so that nothing is in its memory. */
    private static Void play(ViewerClient viewer, int film) throws Exception {
        for (int sequence = 0; ; sequence = (sequence + 37) % SEGMENTS) {
            viewer.fetch(SegmentKey.of(film, 0, sequence), Duration.ofSeconds(2), true, false)
                    .handle((_, _) -> true)
                    .get();
            Thread.sleep(20);
        }
    }
}
