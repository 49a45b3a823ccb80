package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Counters;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CensusTest {
    @Test
    void aViewerOfTheLastReleaseHoldsUpCutsThroughANightButNotForGood() {
        Census census = new Census(new Roster(1), new Counters<>(ShardCounter.class));
        census.onAsk(new Question());

        census.onTick(TimeUnit.HOURS.toMicros(23));
        assertThat(census.takesCuts()).isFalse();

        census.onTick(TimeUnit.HOURS.toMicros(24));
        assertThat(census.takesCuts()).isTrue();
    }
}
