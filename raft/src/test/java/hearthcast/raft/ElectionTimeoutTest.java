package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ElectionTimeoutTest {
    private record Usual(
            TimeDuration minRpcTimeout,
            TimeDuration maxRpcTimeout,
            TimeDuration rpcSleepTime,
            TimeDuration rpcSlownessTimeout)
            implements DivisionProperties {}

    private long nowNs;

    @Test
    void onePauseDoublesItOnceAndOnlyForAWhile() {
        TimeDuration second = TimeDuration.ONE_SECOND;
        ElectionTimeout timeout =
                new ElectionTimeout(new Usual(second, second, second, second), new RaftProperties(), () -> nowNs);
        nowNs = 9_000_000_000L;
        timeout.onAnswer(0);
        timeout.onAnswer(1);
        assertThat(timeout.minRpcTimeoutMs()).isEqualTo(2_000);

        nowNs += ElectionTimeout.HALVES_AFTER.toNanos();
        timeout.onAnswer(nowNs - 1);
        assertThat(timeout.minRpcTimeoutMs()).isEqualTo(1_000);
    }

    @Test
    void oneSlowVoteGivesTheNextAllTheTimeThatItTook() {
        TimeDuration second = TimeDuration.ONE_SECOND;
        ElectionTimeout timeout =
                new ElectionTimeout(new Usual(second, second, second, second), new RaftProperties(), () -> nowNs);
        nowNs = 9_000_000_000L;
        timeout.onVoted(0);
        assertThat(timeout.minRpcTimeoutMs()).isEqualTo(16_000);

        nowNs += 4 * ElectionTimeout.HALVES_AFTER.toNanos();
        assertThat(timeout.minRpcTimeoutMs()).isEqualTo(1_000);
    }

    @Test
    void aLeaderIsElectedThoughEveryVoteTakesLongerThanTheUsualTimeout(@TempDir Path dir) throws Exception {
        try (Group group = new Group(dir)) {
            group.wires.delayBy(220);
            group.startAll();
            group.commit(3);
            group.awaitAgreement(0, 1, 2);
            assertThat(group.acknowledged).hasSize(3);
        }
    }
}
