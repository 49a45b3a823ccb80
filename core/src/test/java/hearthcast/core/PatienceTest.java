package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.HomeId;
import hearthcast.core.scheduler.Shard;
import hearthcast.wire.AckDecoder;
import hearthcast.wire.RenewDecoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private static final int MANY = 2_200;

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final List<Shard> shards = List.of(stage.shard(SHARD_A), stage.shard(SHARD_B));

    @Test
    void aLargeShardAcksOneIdleRenewalInFourAndKeepsItsBoxesThroughout() {
        start(MANY);
        for (int second = 0; second < 110; second++) {
            stage.runMs(1_000);
            assertThat(lendingTo(0, MANY) + lendingTo(1, MANY)).isEqualTo(MANY);
        }
        assertThat(acksPerRenewal()).isBetween(0.23, 0.27);
    }

    @Test
    void aSmallShardAcksThemAll() {
        start(20);
        stage.runMs(60_000);
        assertThat(acksPerRenewal()).isOne();
    }

    @Test
    void patientBoxesThatCannotHearTheirShardLeaveItInTheEndAndNeverLendToTwo() {
        start(MANY);
        stage.lost = datagram -> datagram.from() == SHARD_A;
        for (int step = 0; step < 42 * 4; step++) {
            stage.runMs(250);
            assertThat(IntStream.rangeClosed(1, MANY).filter(serial -> lends(serial, 0) && lends(serial, 1)))
                    .isEmpty();
        }
        assertThat(lendingTo(1, MANY)).isEqualTo(MANY);
    }

    @Test
    void patientBoxesReturnToARestartedShardWithinARenewalAndATerm() {
        start(MANY);
        Shard restarted = stage.shard(SHARD_A);
        stage.runMs(19_500);
        assertThat(IntStream.rangeClosed(1, MANY).mapToLong(Stage::id).filter(id -> HomeId.homeShard(id, 2) == 0))
                .allMatch(id -> restarted.explainBox(id).lending());
    }

    private void start(int boxes) {
        IntStream.rangeClosed(1, boxes).forEach(serial -> stage.box(serial, 1));
        stage.runMs(30_000);
        stage.sent.clear();
    }

    private boolean lends(int serial, int shard) {
        return shards.get(shard).explainBox(Stage.id(serial)).lending();
    }

    private long lendingTo(int shard, int boxes) {
        return IntStream.rangeClosed(1, boxes)
                .filter(serial -> lends(serial, shard))
                .count();
    }

    private double acksPerRenewal() {
        return (double) stage.sent(AckDecoder.TEMPLATE_ID).size()
                / stage.sent(RenewDecoder.TEMPLATE_ID).size();
    }
}
