package hearthcast.origin.host;

import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FenceTest {
    private static final int TV = 1;

    @TempDir
    Path folder;

    @Test
    void aPublisherIsNotConfirmedByDisksThatMayAllBeFromBeforeATakeover() throws IOException {
        try (OriginStore first = beforeTheTakeover("first");
                OriginStore second = beforeTheTakeover("second")) {
            Fence restarted = new Fence(first);
            Fence other = new Fence(second);
            assertThat(restarted.confirm(TV, 0, List.of(other.word(TV, 2)))).isFalse();

            other.putCopies(List.of(segment(SegmentKey.of(TV, TrackLayout.INDEX_TRACK, 1), 10)), 0);
            assertThat(restarted.confirm(TV, 0, List.of(other.word(TV, 2)))).isTrue();
        }
    }

    private OriginStore beforeTheTakeover(String disk) throws IOException {
        OriginStore store = new OriginStore(folder.resolve(disk), VERIFIER, List::of, _ -> false);
        new Fence(store).put(List.of(segment(SegmentKey.of(TV, TrackLayout.INDEX_TRACK, 0), 10)), 0);
        return store;
    }
}
