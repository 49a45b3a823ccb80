package hearthcast.server.origin;

import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FenceTest {
    private static final int TV = 1;

    @TempDir
    Path folder;

    @Test
    @ExpectedToFail(value = "no old disk knows of the takeover", withExceptions = AssertionError.class)
    void aKeyGetsNoOtherBytesAfterEveryOriginReturnsOnADiskFromBeforeATakeover() throws IOException {
        long key = SegmentKey.of(TV, TrackLayout.FIRST_MEDIA_TRACK, 0);
        Segment played = segment(key, 100);
        try (OriginStore present = beforeTheTakeover("present")) {
            Fence fence = new Fence(present);
            fence.claim(TV, 1);
            fence.put(List.of(played), 1);
        }

        try (OriginStore first = beforeTheTakeover("first");
                OriginStore second = beforeTheTakeover("second")) {
            Fence restarted = new Fence(first);
            if (restarted.confirm(TV, 0, List.of(new Fence(second).word(TV, 2)), 1)) {
                restarted.put(List.of(segment(key, 200)), 0);
                assertThat(first.read(key).content()).hasSameSizeAs(played.content());
            }
        }
    }

    private OriginStore beforeTheTakeover(String disk) throws IOException {
        OriginStore store = new OriginStore(folder.resolve(disk), VERIFIER, List::of, _ -> false);
        new Fence(store).put(List.of(segment(SegmentKey.of(TV, TrackLayout.INDEX_TRACK, 0), 10)), 0);
        return store;
    }
}
