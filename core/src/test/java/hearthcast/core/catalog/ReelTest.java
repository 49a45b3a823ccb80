package hearthcast.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReelTest {
    private final Catalog catalog = Catalog.of(List.of(new Title(
            0,
            "film",
            List.of(new Track(4_000, 2_000_000, 4_000, 40, 1), new Track(400, 200_000, 4_000, 40, Track.NONE)),
            false,
            1,
            0)));

    /** Servers look up a stranger's key, and then trust its rung. */
    @Test
    void anyKeyThatHasAReelIsOnOneOfItsRungs() {
        for (int bit = 0; bit < Long.SIZE; bit++) {
            long key = 1L << bit;
            Reel reel = Reel.of(catalog, key);
            assertThat(reel == null || reel.rung(key) >= 0).as("bit %d", bit).isTrue();
        }
    }

    @Test
    void theLastRunEndsWithItsTitle() {
        Reel last = Reel.of(catalog, SegmentKey.of(0, 1, 39));
        assertThat(List.of(last.first(), last.end(), last.top())).containsExactly(32, 40, 1);
        assertThat(last.spans(40)).isFalse();
    }
}
