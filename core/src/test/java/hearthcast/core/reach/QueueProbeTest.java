package hearthcast.core.reach;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueueProbeTest {
    private static final long SHARD = 1;
    private static final long ORIGIN = 2;
    private static final long ASKED_US = 1_000_000;

    private final List<Long> greeted = new ArrayList<>();
    private final QueueProbe probe = new QueueProbe(greeted::add);
    private final List<Long> queuesUs = new ArrayList<>();

    @BeforeEach
    void learnTheWayToTheServers() {
        probe.onWelcome(SHARD, 0, 20_000);
    }

    @Test
    void noOriginIsAskedUnlessTheShardShowsAQueue() {
        ask(21_000, 300_000);
        assertThat(queuesUs).containsExactly(1_000L);
        assertThat(greeted).containsExactly(SHARD);
    }

    @Test
    void aSlowShardMakesNoQueue() {
        ask(300_000, 21_000);
        assertThat(queuesUs).containsExactly(1_000L);
        assertThat(greeted).containsExactly(SHARD, ORIGIN);
    }

    @Test
    void neitherARepeatNorAnOlderAnswerStandsForTheOrigins() {
        probe.begin(SHARD, ORIGIN, queuesUs::add, ASKED_US);
        probe.onWelcome(SHARD, ASKED_US, ASKED_US + 220_000);
        probe.onWelcome(SHARD, ASKED_US, ASKED_US + 221_000);
        probe.onWelcome(ORIGIN, 0, ASKED_US + 222_000);
        assertThat(queuesUs).isEmpty();
        probe.onWelcome(ORIGIN, ASKED_US + 220_000, ASKED_US + 450_000);
        assertThat(queuesUs).containsExactly(200_000L);
    }

    @Test
    void aLongerWayIsAcceptedAfterTwoPeriodsOrAMove() {
        probe.beginPeriod();
        ask(120_000, 120_000);
        probe.beginPeriod();
        ask(120_000, 120_000);
        probe.onMoved();
        ask(600_000, 600_000);
        assertThat(queuesUs).containsExactly(100_000L, 0L, 0L);
    }

    private void ask(long shardUs, long originUs) {
        probe.begin(SHARD, ORIGIN, queuesUs::add, ASKED_US);
        probe.onWelcome(SHARD, ASKED_US, ASKED_US + shardUs);
        probe.onWelcome(ORIGIN, ASKED_US + shardUs, ASKED_US + shardUs + originUs);
    }
}
