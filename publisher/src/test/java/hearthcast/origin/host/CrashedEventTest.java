package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.upload.ClusterDestination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every origin crashes under an event whose standby has died. The publisher's clock goes by its polls. */
class CrashedEventTest {
    @TempDir
    Path folder;

    private long nowMs;

    @Test
    void itsRecordingIsWholeOnBothOrigins() throws Exception {
        Files.createDirectory(folder.resolve("tv"));
        append("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n");
        encode(0);
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ClusterDestination destination = new ClusterDestination(cluster.dir, cluster.control)) {
            LiveChannel channel =
                    new LiveChannel(destination, "tv", Input.of(folder.resolve("tv/v.m3u8")), 0, false, _ -> {});
            eventually("it is on air", () -> poll(channel) == State.PUBLISHING);
            int first = destination.catalogue().currentNow("tv").id();
            destination.fence().standBy(first);
            for (int origin = 0; origin < 2; origin++) {
                cluster.stop(origin);
                try (var files = Files.walk(cluster.data(origin, ""))) {
                    Files.delete(files.filter(file -> file.endsWith("clean-stop.json"))
                            .findAny()
                            .orElseThrow());
                }
            }
            cluster.startBoth();
            encode(1);
            eventually(
                    "it goes on",
                    () -> poll(channel) == State.PUBLISHING
                            && destination.catalogue().currentNow("tv").id() != first);
            assertThat(index(destination).playlists().get("v.m3u8")).contains("MEDIA-SEQUENCE:1000", "\n0.ts");

            append("#EXT-X-ENDLIST\n");
            eventually("it has ended", () -> poll(channel) == State.ENDED);
            destination.awaitSecondCopy("tv", _ -> {});

            TitleIndex recording = index(destination);
            assertThat(recording.playlists().get("v.m3u8")).contains("\n0.ts", "\n1.ts", "ENDLIST");
            long start = recording
                    .files()
                    .get("0.ts")
                    .getFirst()
                    .key(destination.catalogue().currentNow("tv").id());
            assertThat(cluster.file(0, start)).exists();
            assertThat(cluster.file(1, start)).exists();
        }
    }

    /** A failure counts as no progress. */
    private State poll(LiveChannel channel) {
        try {
            return channel.poll(nowMs += 500);
        } catch (IOException _) {
            return State.STARTING;
        }
    }

    private static TitleIndex index(ClusterDestination destination) throws IOException {
        int edition = destination.catalogue().currentNow("tv").id();
        return TitleIndex.fromBytes(
                destination.store().read(destination.store().newest(edition).get(TrackLayout.INDEX_TRACK)));
    }

    private void encode(int number) throws IOException {
        Files.writeString(folder.resolve("tv/" + number + ".ts"), "\0video " + number);
        append("#EXTINF:2,\n" + number + ".ts\n");
    }

    private void append(String lines) throws IOException {
        Files.writeString(folder.resolve("tv/v.m3u8"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
