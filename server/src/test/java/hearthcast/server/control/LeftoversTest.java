package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.Keepers;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
            Map.of(),
            Map.of(),
            Map.of())));

    private final Leftovers leftovers = new Leftovers();

    @Test
    void anOldEditionGoesOnceNobodyHasPlayedItForThreeHours() {
        assertThat(unusedAt(0)).isEmpty();
        assertThat(unusedAt(59, REPLACED)).isEmpty();
        assertThat(unusedAt(238)).doesNotContain(REPLACED);
        assertThat(unusedAt(239)).containsExactlyInAnyOrder(STORED_BY_AN_OLD_VERSION, REPLACED);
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
        assertThat(unusedAt(279)).isEmpty();
        assertThat(unusedAt(280)).containsExactlyInAnyOrder(STORED_BY_AN_OLD_VERSION, REPLACED);
    }

    @Test
    void nothingGoesWhileASchedulerIsSilentThoughItsNeighbourAnswers() {
        Server heard = new Server(Role.SCHEDULER, "north", 0, "127.0.0.1", 7000, 7001, 7002, 0);
        Server cutOff = new Server(Role.SCHEDULER, "north", 1, "127.0.0.1", 7010, 7011, 7012, 0);
        List<Server> asked = List.of(heard, cutOff);
        long pauseNs = Duration.ofHours(3).toNanos();
        int[] none = {};

        assertThat(leftovers.unused(candidates, asked, Map.of(heard, none), 0)).isEmpty();
        assertThat(leftovers.unused(candidates, asked, Map.of(heard, none), pauseNs))
                .isEmpty();
        assertThat(leftovers.unused(candidates, asked, Map.of(heard, none, cutOff, none), pauseNs))
                .containsExactlyInAnyOrder(STORED_BY_AN_OLD_VERSION, REPLACED);
    }

    @Test
    void aChannelsEarlierEditionsStayWhileOneOfItsKeepersIsSilent() {
        List<Server> origins = TestCluster.builder().origins(5).build().origins();
        Title tv = new Title(2, "tv", title(2, "tv").tracks(), true, 0, 0);
        List<CatalogPage> pages =
                List.of(new CatalogPage(Map.of(2, tv, 3, title(3, "film")), Map.of(0, "tv", 1, "film"), Set.of()));
        List<Server> keepers = Keepers.of(tv.id(), origins);
        Set<Server> others = new HashSet<>(origins);
        others.remove(keepers.getLast());

        assertThat(Leftovers.mayBeListed(pages, origins, others)).containsExactly(0);
        assertThat(Leftovers.mayBeListed(pages, origins, Set.copyOf(keepers))).isEmpty();
    }

    /** Editions 0 and 1 are of one event, 2 is unfinished, 3 and 4 are the next two events, and 5 and 6 are on air. */
    @ParameterizedTest
    @CsvSource({"0, 0 1", "1, 0 1", "2, 2 3", "3, 2 3", "4, 4", "5, 5", "6, 6"})
    void aReplacedRecordingIsInUseAsAWhole(int played, String inUse) {
        long[] programmes = {10, 10, 11, 12, 13, 14, 14};
        Map<Integer, Title> replaced = new HashMap<>();
        for (int id = 0; id < programmes.length; id++) {
            replaced.put(id, new Title(id, "tv", title(id, "tv").tracks(), true, 0, 0).withProgramme(programmes[id]));
        }
        Map<Integer, Title> listed = Map.of(6, replaced.remove(6));
        Publication ended = new Publication("tv", "", false, 0).withEnd();
        CatalogPage page = new CatalogPage(
                listed,
                Map.of(),
                Set.of(),
                replaced,
                Map.of(1, ended, 3, ended),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of());

        assertThat(Leftovers.accompanied(new int[] {played}, Leftovers.companions(List.of(page))))
                .containsExactlyInAnyOrder(
                        Stream.of(inUse.split(" ")).mapToInt(Integer::parseInt).toArray());
    }

    private List<Integer> unusedAt(int minute, Integer... busy) {
        return leftovers.unused(
                candidates, Set.of(busy), Duration.ofMinutes(minute).toNanos());
    }
}
