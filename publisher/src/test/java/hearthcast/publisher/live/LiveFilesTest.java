package hearthcast.publisher.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TrackLayout;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LiveFilesTest {
    @Test
    void whatAFileGainedIsOnItsTrackThoughTheNextSegmentIsALaterRange() {
        LiveFiles files = new LiveFiles();
        var first = files.placeSegment(Reference.whole(Kind.SEGMENT, "a.ts", null, ""), "a".getBytes(UTF_8), 2, 0);
        files.grow(first, "a+".getBytes(UTF_8), true);
        files.placeSegment(Reference.whole(Kind.SEGMENT, "b.ts", null, "").narrow(9, 1, ""), "b".getBytes(UTF_8), 2, 1);

        assertThat(files.takeUnsent())
                .filteredOn(part -> part.track() == 2)
                .map(part -> new String(part.content().get(), UTF_8))
                .containsExactly("a", "+", "b");
    }

    @Test
    void aFileThatSeemsLostStaysItsTimeAfterItsPlaylist() {
        LiveFiles files = new LiveFiles();
        var placed = files.placeSegment(Reference.whole(Kind.SEGMENT, "a.ts", null, ""), "a".getBytes(UTF_8), 2, 0);
        files.retained(0);

        files.setLost(Set.of(placed.first().key(0)), 0);

        assertThat(files.retained(100_000).loose()).containsKey("a.ts");
        files.endTracks();
        assertThat(files.retained(100_000).loose()).isEmpty();
    }

    @Test
    void boxesAreAskedForAFileThatOnlyAnMpdNames() {
        LiveFiles files = new LiveFiles();
        String name = TrackLayout.LIVE_MPD_FOLDER + "0/2/0.m4s";
        var placed = files.placeSegment(Reference.whole(Kind.SEGMENT, name, null, ""), "a".getBytes(UTF_8), 2, 0);

        files.setLost(Set.of(placed.first().key(0)), 0);

        assertThat(files.boxesMayRestore(placed.first().key(0))).isTrue();
    }
}
