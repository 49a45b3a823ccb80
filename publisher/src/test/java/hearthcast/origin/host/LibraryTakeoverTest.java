package hearthcast.origin.host;

import static hearthcast.client.index.TrackLayout.FIRST_MEDIA_TRACK;
import static hearthcast.client.index.TrackLayout.INDEX_TRACK;
import static hearthcast.server.control.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.RefusedException;
import hearthcast.client.ViewerClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.Played;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.ClusterDestination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Applications play behind the edge while another publisher takes over in a new edition. Publishers' clocks go by their polls. */
class LibraryTakeoverTest {
    private static final Duration DEADLINE = Duration.ofSeconds(2);

    @TempDir
    Path folder;

    private long nowMs;

    @Test
    void oneThatIsBehindAndOneThatJoinsAfterwardsBothGetEverySegmentOnce() throws Exception {
        Files.createDirectory(folder.resolve("tv"));
        append("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        encode(0, 4);
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control);
                ViewerClient behind = connect(cluster, "behind")) {
            LiveChannel first = publisher(destination);
            Title old = find(behind, first);
            List<Long> before = order(behind, old, first, 4);
            List<String> played = play(behind, before.subList(0, 1));

            encode(4, 6);
            LiveChannel second = publisher(destination);
            List<Long> after = order(behind, old, second, 6);
            played.addAll(play(behind, after.subList(after.indexOf(before.getFirst()) + 1, after.size())));

            assertThat(played).containsExactly("0", "1", "2", "3", "4", "5");
            try (ViewerClient joiner = connect(cluster, "joiner")) {
                Title now = find(joiner, second);
                assertThat(play(joiner, order(joiner, now, second, 6))).isEqualTo(played);
            }
            assertThat(SegmentKey.title(after.getLast())).isNotEqualTo(old.id());
        }
    }

    @Test
    void aPublisherThatFirstLooksAfterAnUnpublishExitsAndALaterOneGoesOnAir() throws Exception {
        Files.createDirectory(folder.resolve("tv"));
        append("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        encode(0, 4);
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ClusterDestination first = new ClusterDestination(cluster.dir, cluster.control);
                ClusterDestination slow = new ClusterDestination(cluster.dir, cluster.control)) {
            assertThat(publisher(first).poll(nowMs)).isEqualTo(LiveChannel.State.PUBLISHING);
            cluster.control.awaitPlayers(cluster.control.unpublish("tv"));

            assertThat(publisher(slow).poll(nowMs)).isEqualTo(LiveChannel.State.WITHDRAWN);
            assertThat(cluster.control.listing().titles()).isEmpty();
            try (ClusterDestination later = new ClusterDestination(cluster.dir, cluster.control)) {
                assertThat(publisher(later).poll(nowMs)).isEqualTo(LiveChannel.State.PUBLISHING);
            }
        }
    }

    @Test
    void onlyWhatTheApplicationIsGivenCountsAsPlayed() throws Exception {
        Files.createDirectory(folder.resolve("tv"));
        append("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        encode(0, 4);
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control);
                ViewerClient app = connect(cluster, "app")) {
            LiveChannel channel = publisher(destination);
            assertThat(play(app, order(app, find(app, channel), channel, 4))).hasSize(4);

            int given = 4 * "\0video 0".length();
            eventually("it has reported", () -> playedBytes(cluster) >= given);
            assertThat(playedBytes(cluster)).isEqualTo(given);
        }
    }

    @Test
    void pagesAreReadToPlaceWhatAFileGained() throws Exception {
        Files.createDirectory(folder.resolve("tv"));
        append("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n");
        for (int number = 0; number < 50; number++) {
            append("#EXT-X-VENDOR:" + "x".repeat(9_000) + "\n");
            encode(number, number + 1);
        }
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control);
                ViewerClient app = connect(cluster, "app")) {
            LiveChannel channel = publisher(destination);
            Title title = find(app, channel);
            assertThat(order(app, title, channel, 50)).hasSize(50);
            Files.writeString(folder.resolve("tv/49.ts"), "+", StandardOpenOption.APPEND);
            encode(50, 51);

            assertThat(play(app, order(app, title, channel, 52).subList(49, 52)))
                    .containsExactly("49", "+", "50");
            byte[] index = app.fetchNewest(SegmentKey.of(title.id(), INDEX_TRACK, 0), Duration.ofSeconds(30))
                    .join()
                    .content();
            assertThat(TitleIndex.fromBytes(index).pages().texts()).isNotEmpty();
        }
    }

    @Test
    void aFinishedRecordingIsListedThoughOneOriginOfTwoIsDead() throws Exception {
        Files.createDirectory(folder.resolve("tv"));
        append("#EXTM3U\n#EXT-X-TARGETDURATION:1\n");
        encode(0, 4);
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control);
                ViewerClient app = connect(cluster, "app")) {
            LiveChannel channel = publisher(destination);
            Title title = find(app, channel);
            append("#EXT-X-ENDLIST\n");
            eventually("it has ended", () -> channel.poll(nowMs += 1_000) == LiveChannel.State.ENDED);
            cluster.stop(1);
            eventually(
                    "nobody vouches for its edge",
                    () -> app.fetchNewest(SegmentKey.of(title.id(), INDEX_TRACK, 0), DEADLINE)
                            .handle((_, failure) -> failure != null
                                    && (failure instanceof CompletionException ? failure.getCause() : failure)
                                            instanceof RefusedException refused
                                    && refused.reason() == Refusal.UNAVAILABLE)
                            .join());

            assertThat(order(app, title, channel, 4)).hasSize(4);
        }
    }

    private static long playedBytes(TwoOrigins cluster) throws IOException {
        return (long) cluster.admin
                .get(cluster.scheduler, "/status", ServerStatus.class)
                .sum(Played.BYTES);
    }

    private Title find(ViewerClient app, LiveChannel publisher) throws Exception {
        AtomicReference<Title> found = new AtomicReference<>();
        eventually("it is on air", () -> {
            poll(publisher);
            found.set(app.findTitle("tv"));
            return found.get() != null;
        });
        return found.get();
    }

    private List<Long> order(ViewerClient app, Title title, LiveChannel publisher, int segments) throws Exception {
        AtomicReference<List<Long>> order = new AtomicReference<>(List.of());
        eventually(segments + " segments are offered", () -> {
            poll(publisher);
            app.refreshCatalog();
            try {
                order.set(app.liveOrder(title, FIRST_MEDIA_TRACK, DEADLINE));
            } catch (RefusedException _) {
                // The servers have yet to hear of it.
            }
            return order.get().size() == segments;
        });
        return order.get();
    }

    private static List<String> play(ViewerClient app, List<Long> keys) throws Exception {
        List<String> played = new ArrayList<>();
        for (long key : keys) {
            eventually(SegmentKey.format(key) + " plays", () -> {
                try {
                    byte[] content =
                            app.fetch(key, DEADLINE, true, false).join().content();
                    return played.add(new String(content, UTF_8).replace("\0video ", ""));
                } catch (CompletionException _) {
                    return false;
                }
            });
        }
        return played;
    }

    private ViewerClient connect(TwoOrigins cluster, String name) throws IOException {
        return ViewerClient.connect(cluster.dir.joinFile(), folder.resolve(name), "north");
    }

    private LiveChannel publisher(ClusterDestination destination) {
        return new LiveChannel(destination, "tv", Input.of(folder.resolve("tv/v.m3u8")), 0, false, _ -> {});
    }

    private void poll(LiveChannel channel) {
        try {
            var _ = channel.poll(nowMs += 100);
        } catch (IOException _) {
            // It counts as no progress.
        }
    }

    private void encode(int from, int until) throws IOException {
        for (int number = from; number < until; number++) {
            Files.writeString(folder.resolve("tv/" + number + ".ts"), "\0video " + number);
            append("#EXTINF:2,\n" + number + ".ts\n");
        }
    }

    private void append(String lines) throws IOException {
        Files.writeString(folder.resolve("tv/v.m3u8"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
