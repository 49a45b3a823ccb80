package hearthcast.box;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.Fetched;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.ViewerClient;
import hearthcast.common.io.Hours;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.server.control.ControlClient;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With more titles than a home keeps. The others are channels, which no shard puts on shelves. */
class LargeCatalogTest {
    private static final int CHANNELS = 2_000;
    private static final Duration DEADLINE = Duration.ofSeconds(4);

    @TempDir
    Path folder;

    @Test
    void aHomeFetchesTheTitlesThatItNeedsAndKeepsThoseOfItsCache() throws Exception {
        try (Neighbourhood cluster = new Neighbourhood(folder.resolve("cluster"), Wiring.DIRECT)) {
            ControlClient control = cluster.cluster().control();
            List<Track> tracks = List.of(new Track(400, 200_000, 4_000, 0, Track.NONE));
            control.load(IntStream.range(0, CHANNELS)
                    .mapToObj(id -> new Title(id, "channel-" + id, tracks, true, 0, 0))
                    .toList());
            int film = cluster.publish("film", 2, false);
            long segment = SegmentKey.of(film, 0, 1);
            eventually(
                    "the scheduler has them",
                    () -> cluster.status(cluster.scheduler()).sum("directory_version")
                            >= (double) control.newestChange());

            try (BoxProcess box = box(cluster)) {
                eventually(
                        "it takes an order for a title that it had never heard of",
                        () -> ShelfFile.read(folder.resolve("box/cache/shelves")).length > 0);
                assertThat(box.fetcher().catalog().titles())
                        .extracting(Title::name)
                        .containsExactly("film");
            }

            double termsBefore = cluster.status(cluster.scheduler()).sum("scheduler_terms");
            cluster.stopOrigin();
            Files.delete(folder.resolve("box/directory-titles"));
            try (BoxProcess box = box(cluster);
                    ViewerClient viewer =
                            ViewerClient.connect(cluster.dir().joinFile(), folder.resolve("viewer"), null)) {
                eventually("it has kept its cache", () -> from(box.fetcher(), segment) == Fetched.From.CACHE);
                eventually(
                        "it has joined at its new port",
                        () -> cluster.status(cluster.scheduler()).sum("scheduler_terms") > termsBefore);
                eventually("it lends to one who asks by id", () -> from(viewer, segment) == Fetched.From.PEER);
                eventually("it finds a name", () -> box.fetcher().findTitle("channel-7") != null);
                eventually("an application can list them all", () -> listsAll(viewer));
            }

            cluster.stopScheduler();
            cluster.cluster().stopControl();
            try (BoxProcess box = box(cluster)) {
                assertThat(box.fetcher().lookUpTitle("channel-7")).isNotNull();
                eventually("it plays what it holds", () -> from(box.fetcher(), segment) == Fetched.From.CACHE);
                assertThatThrownBy(() -> box.fetcher().lookUpTitle("channel-8")).isInstanceOf(RefusedException.class);
            }
        }
    }

    private BoxProcess box(Neighbourhood cluster) throws IOException {
        Household household = new Household(2, 5_000_000, 100_000_000, Hours.ALWAYS, Household.UNLIMITED);
        return BoxProcess.start(new BoxSettings(
                cluster.dir().joinFile(), folder.resolve("box"), null, Addresses.LOOPBACK, null, null, household));
    }

    private static boolean listsAll(ViewerClient viewer) {
        try {
            assertThat(viewer.catalog().titles()).hasSize(CHANNELS + 1);
            return true;
        } catch (RefusedException slow) {
            return false;
        }
    }

    private static Fetched.From from(SegmentFetcher fetcher, long segment) {
        return fetcher.fetch(segment, DEADLINE, true, false)
                .handle((fetched, _) -> fetched == null ? null : fetched.from())
                .join();
    }
}
