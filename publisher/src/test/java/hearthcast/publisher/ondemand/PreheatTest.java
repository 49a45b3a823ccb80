package hearthcast.publisher.ondemand;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.TitleReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PreheatTest {
    private final Region region = new Region("north", List.of(1L, 2L, 3L, 4L), Region.UNLIMITED);
    private final Catalog catalog = Catalog.of(
            List.of(new Title(0, "film", List.of(new Track(600, 300_000, 4_000, 512, Track.NONE)), false, 0, 0)));

    @Test
    void everyShelfNeedsAShardThatHasBoxesAndAnswers() {
        assertThat(isAllKept(1, 1, 0, 0)).isFalse();
        assertThat(isAllKept(1, 1)).isFalse();
        assertThat(isAllKept(1, 1, 0, 1)).isTrue();
    }

    @Test
    void aRegionWithoutBoxesIsLeftOut() {
        assertThat(isAllKept(0, 0, 0, 0)).isTrue();
    }

    @Test
    void aSilentRegionIsNot() {
        assertThat(isAllKept()).isFalse();
        assertThat(isAllKept(0, 0, 0)).isFalse();
    }

    private boolean isAllKept(int... boxes) {
        Map<Server, TitleReport[]> answers = new HashMap<>();
        for (int index = 0; index < boxes.length; index++) {
            answers.put(
                    new Server(Role.SCHEDULER, "north", index, "127.0.0.1", 7000 + index, 0, 0, 0),
                    new TitleReport[] {new TitleReport(true, 16, 16, 1, 0, boxes[index], false, 0)});
        }
        return Preheat.isAllKept(region, catalog, 0, answers);
    }
}
