package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Counters;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static final int BOXES = 100_000;
    private static final int PASS_TICKS = 80;

    @Test
    void aViewerOfTheLastReleaseHoldsUpCutsThroughANightButNotForGood() {
        Census census = new Census(new Roster(1), new Counters<>(ShardCounter.class));
        census.onAsk(new Question());

        census.onTick(TimeUnit.HOURS.toMicros(23));
        assertThat(census.takesCuts()).isFalse();

        census.onTick(TimeUnit.HOURS.toMicros(24));
        assertThat(census.takesCuts()).isTrue();
    }

    @Test
    void aLargeShardIsCountedSlowlyUntilItsBoxesOrTheirLoadChange() {
        Roster roster = new Roster(1);
        Counters<ShardCounter> counters = new Counters<>(ShardCounter.class);
        Census census = new Census(roster, counters);
        IntStream.range(0, BOXES).forEach(id -> roster.place(roster.add(id + 1)));
        change(roster, BOXES, box -> box.slots = 2);
        tick(census, 2 * PASS_TICKS);
        assertThat(census.boxes()).isEqualTo(BOXES);

        change(roster, BOXES / 1_000, box -> box.doubted = true);
        tick(census, 2 * PASS_TICKS);
        assertThat(census.boxes()).isEqualTo(BOXES);

        change(roster, BOXES / 100, box -> box.doubted = true);
        tick(census, 2 * PASS_TICKS);
        assertThat(census.boxes()).isEqualTo(BOXES - BOXES / 100);

        change(roster, BOXES / 20, box -> box.load = 1);
        tick(census, 2 * PASS_TICKS);
        assertThat(counters.get(ShardCounter.NOW_LEASED_SLOTS)).isEqualTo(2 * (BOXES / 20 - BOXES / 100));
    }

    private static void change(Roster roster, int boxes, Consumer<Member> change) {
        for (int index = 0; index < boxes; index++) {
            change.accept(roster.at(index));
            roster.rescore(roster.at(index), 0);
        }
    }

    private static void tick(Census census, int ticks) {
        IntStream.range(0, ticks).forEach(_ -> census.onTick(0));
    }
}
