package hearthcast.publisher.parts;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which manifest leads a track's parts, and what the index then states. */
class LivePartsTest {
    private static final int TRACK = 2;
    private static final Title TITLE = new Title(
            0, "tv", Collections.nCopies(3, new Track(8, 2_000, 2_000, 0, Track.NONE).withPartMs(500)), true, 0, 0);

    private final LiveParts parts = new LiveParts(_ -> {});

    private record Source(int targetUs, boolean isTargetBinding) implements PartSource {
        @Override
        public String name() {
            return "";
        }

        @Override
        public long read(Sink sink) {
            throw new AssertionError("nothing is read before an edition is open");
        }

        @Override
        public PartSource next(long length) {
            return this;
        }
    }

    @Test
    void aPlaylistLeadsThoughTheMpdCameFirst() {
        parts.expect(TRACK, "v", 1, true, new Source(700_000, false));
        parts.expect(TRACK, "v", 1, false, new Source(600_000, true));
        parts.expect(TRACK, "v", 2, true, new Source(100_000, false));

        assertThat(targetUs()).isEqualTo(600_000);
    }

    @Test
    void aPlaylistsTargetChangesOnlyToAllowLongerParts() {
        parts.expect(TRACK, "v", 1, false, new Source(234_000, true));
        parts.expect(TRACK, "v", 2, false, new Source(200_000, true));
        assertThat(targetUs()).isEqualTo(234_000);
        parts.expect(TRACK, "v", 3, false, new Source(267_000, true));

        assertThat(targetUs()).isEqualTo(267_000);
    }

    private int targetUs() {
        return parts.stated(TITLE, List.of(TRACK), 0).get(TRACK).targetUs();
    }
}
