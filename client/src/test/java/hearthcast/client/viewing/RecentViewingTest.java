package hearthcast.client.viewing;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.io.Json;
import org.junit.jupiter.api.Test;

class RecentViewingTest {
    private long nowMs;
    private final RecentViewing viewing = new RecentViewing(() -> nowMs);

    @Test
    void aSampleHasTheLastSecondsByTitleAndTheLastMinutes() {
        for (; nowMs < 599_000; nowMs += 1_000) {
            viewing.add(nowMs < 595_000 ? 7 : 8, ViewTally.WATCHED_MS, 1_000);
        }
        viewing.add(8, ViewTally.STALLS, 1);
        ViewSample sample = viewing.take().orElseThrow();

        assertThat(sample.intervalMs()).isEqualTo(ViewSample.LONGEST_INTERVAL_MS);
        assertThat(Json.MAPPER.writeValueAsString(sample.titles())).isEqualTo("[[8,4000,0,0,0,0,0,1],[7,5000]]");
        assertThat(sample.minutes().stream().map(minute -> minute.get(ViewTally.WATCHED_MS)))
                .containsExactly(59_000, 60_000, 60_000, 60_000, 60_000, 60_000);
    }

    @Test
    void nothingIsToldTwiceOrTooSoonAndAnIdleTimeStandsForNothing() {
        nowMs = 300_000;
        assertThat(viewing.take()).isEmpty();
        viewing.add(7, ViewTally.STALLS, 1);
        nowMs += 1_000;
        assertThat(viewing.take()).isEmpty();
        nowMs += 2_000;
        assertThat(viewing.take().orElseThrow().intervalMs()).isEqualTo(3_000);
        nowMs += 3_000;
        assertThat(viewing.take()).isEmpty();
    }

    @Test
    void aLaterReleasesTalliesAndALiarsAreCutToSize() {
        Stint stint = Json.MAPPER.readValue("[7,-5,1,0,0,0,0,0,0,0,0,0,0,9,9,9]", Stint.class);

        assertThat(stint.toNumbers()).containsExactly(7, 0, 1);
    }
}
