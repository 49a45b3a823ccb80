package hearthcast.lab.world;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenCacheTest {
    private static final int SIZE = 100;
    private static final Catalog CATALOG =
            Catalog.of(List.of(new Title(0, "t", List.of(new Track(2, SIZE, 4_000, 64, Track.NONE)), false, 1, 0)));

    private final TokenCache cache = new TokenCache(CATALOG, 3 * Shelf.RUN * SIZE);

    @Test
    void aRestartKeepsOnlyRunsThatWereSavedAndAreWhole() {
        List.of(0L, 16L, 32L).forEach(this::copy);
        cache.saveRun(16, false);
        cache.remove(40);

        TokenCache restarted = cache.durablePart();

        assertThat(restarted.runs()).containsExactly(0L);
        assertThat(Reel.run(CATALOG, 0)).hasSize(Shelf.RUN).allMatch(restarted::has);
        assertThat(List.of(16L, 32L)).noneMatch(restarted::has);
    }

    @Test
    void aRunOutlastsItsShelfAndStillTakesRoom() {
        copy(0);
        cache.saveShelf(Shelf.of(0), 1);
        cache.saveShelf(Shelf.of(0), 0);
        List.of(16L, 32L, 48L).forEach(this::copy);

        assertThat(cache.durablePart().runs()).containsExactly(0L, 16L, 32L);
    }

    private void copy(long first) {
        Reel.run(CATALOG, first).forEach(segment -> cache.put(segment, new Segment(new byte[0], new byte[SIZE])));
        cache.saveRun(first, true);
    }
}
