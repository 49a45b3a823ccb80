package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.box.playback.MemoryCluster;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenTitlesTest {
    @Test
    void aSecondLookUpIsNotBegunIfItCouldOutlastTheRequest() {
        try (MemoryCluster cluster = new MemoryCluster()) {
            cluster.list(new Title(0, "film", List.of(new Track(1, 1, 1_000, 1, Track.NONE)), false, 0, 0));
            OpenTitles titles = new OpenTitles(cluster, new Memory(1), 1, System::nanoTime);
            Patience late = new Patience(
                    System.nanoTime() - Duration.ofSeconds(5).toNanos(), Duration.ZERO, Patience.LONGEST_SILENCE);

            assertThatThrownBy(() -> titles.title(Target.parse("/film/0.ts?hearthcast-edition=1"), late))
                    .isInstanceOf(Unavailable.class);
        }
    }
}
