package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LeftoversTest {
    private static final int STORED_BY_AN_OLD_VERSION = 0;
    private static final int REPLACED = 1;
    private static final int UNPUBLISHED = 3;
    private static final int DRAFT = 4;

    /** The film runs for an hour. */
    private final Map<Integer, Duration> candidates = Leftovers.of(List.of(new CatalogPage(
            Map.of(2, title(2, "film")),
            Map.of(STORED_BY_AN_OLD_VERSION, "film", REPLACED, "film", UNPUBLISHED, "other"),
            Set.of(),
            Map.of(REPLACED, title(REPLACED, "film")),
            Map.of(),
            Map.of(DRAFT, new Publication("new", "", false, 0)),
            Map.of())));

    private final Leftovers leftovers = new Leftovers();

    @Test
    void anOldEditionGoesOnceNobodyHasPlayedItForItsRunningTime() {
        assertThat(unusedAt(0)).isEmpty();
        assertThat(unusedAt(59, REPLACED)).isEmpty();
        assertThat(unusedAt(118)).isEmpty();
        assertThat(unusedAt(119)).containsExactly(REPLACED);
    }

    @Test
    void anAbandonedUploadGoesAfterADayAndNeitherACurrentNorAnUnpublishedTitleEver() {
        assertThat(unusedAt(0)).isEmpty();
        assertThat(unusedAt(23 * 60)).containsExactlyInAnyOrder(STORED_BY_AN_OLD_VERSION, REPLACED);
        assertThat(unusedAt(1_000 * 60)).containsExactlyInAnyOrder(STORED_BY_AN_OLD_VERSION, REPLACED, DRAFT);
    }

    @Test
    void timeThatAnEditionWasIdleAsAnUploadDoesNotCountOnceItIsReplaced() {
        assertThat(leftovers.unused(Map.of(REPLACED, candidates.get(DRAFT)), Set.of(), 0))
                .isEmpty();

        assertThat(unusedAt(100)).isEmpty();
        assertThat(unusedAt(159)).isEmpty();
        assertThat(unusedAt(160)).containsExactly(REPLACED);
    }

    private List<Integer> unusedAt(int minute, Integer... busy) {
        return leftovers.unused(
                candidates, Set.of(busy), Duration.ofMinutes(minute).toNanos());
    }
}
