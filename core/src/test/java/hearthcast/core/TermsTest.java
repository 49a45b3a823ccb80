package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.HomeId;
import hearthcast.core.box.Offer;
import hearthcast.core.scheduler.Shard;
import hearthcast.wire.LendDecoder;
import hearthcast.wire.RecallEncoder;
import hearthcast.wire.RenewDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermsTest {
    private static final long TERM_MS = Tuning.DEFAULT.termUs() / 1_000;
    private static final long BOX = Stage.id(1);

    @Test
    void aBoxThatHasJustStartedWaitsOutTheTermThatItMayHavePromised() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(TERM_MS - 1);
        assertThat(stage.sent).allMatch(datagram -> datagram.type() == RecallEncoder.TEMPLATE_ID);
        stage.runMs(500);
        assertThat(shard.explainBox(BOX).lending()).isTrue();
        assertThat(shard.explainBox(BOX).shelves()).isOne();
    }

    @Test
    void renewalsThatWaitedInABufferGiveNoTime() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(TERM_MS + 500);
        stage.lost = _ -> true;
        stage.runMs(40_000);
        List<Stage.Datagram> waiting = stage.sent(RenewDecoder.TEMPLATE_ID);
        assertThat(waiting).isNotEmpty();
        waiting.forEach(stage::deliver);
        stage.sent(LendDecoder.TEMPLATE_ID).forEach(stage::deliver);
        assertThat(shard.explainBox(BOX).lending()).isFalse();
    }

    @Test
    void aRestartedShardIsAStrangerUntilTheOldTermHasRunOut() {
        Stage stage = new Stage(SHARD_A);
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(TERM_MS + 500);
        Shard restarted = stage.shard(SHARD_A);
        stage.sent(LendDecoder.TEMPLATE_ID).forEach(stage::deliver);
        stage.runMs(TERM_MS - 1_000);
        assertThat(restarted.explainBox(BOX).known()).isFalse();
        stage.runMs(TERM_MS);
        assertThat(restarted.explainBox(BOX).lending()).isTrue();
    }

    @Test
    void aBoxThatCannotHearItsShardNeverLendsToTwoAndComesHomeAfterwards() {
        Stage stage = new Stage(SHARD_A, SHARD_B);
        List<Shard> shards = List.of(stage.shard(SHARD_A), stage.shard(SHARD_B));
        int home = HomeId.homeShard(BOX, 2);
        stage.box(1, 1);
        stage.runMs(TERM_MS + 500);
        stage.lost = datagram -> datagram.from() == SHARD_A + home;
        for (int step = 0; step < 900; step++) {
            if (step == 300) {
                assertThat(shards.get(1 - home).explainBox(BOX).lending()).isTrue();
                stage.lost = _ -> false;
            }
            stage.runMs(100);
            assertThat(shards)
                    .filteredOn(shard -> shard.explainBox(BOX).lending())
                    .hasSizeLessThan(2);
        }
        assertThat(shards.get(home).explainBox(BOX).lending()).isTrue();
    }

    @Test
    void aBoxThatHasLeftStopsCountingAsAHolderAfterAMinuteAndCountsAgainOnItsReturn() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(TERM_MS + 500);
        stage.lost = _ -> true;
        stage.runMs(60_000);
        assertThat(shard.explainBox(BOX).shelves()).isOne();
        stage.runMs(TERM_MS + 500);
        assertThat(shard.explainBox(BOX).shelves()).isZero();
        stage.lost = _ -> false;
        stage.runMs(6_000);
        assertThat(shard.explainBox(BOX).shelves()).isOne();
    }

    @Test
    void fewerSlotsTakeEffectWithTheNextTerm() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        Home box = stage.box(1, 2);
        stage.runMs(TERM_MS + 500);
        box.advertise(new Offer(1, 2_500_000, 1L << 30));
        stage.runMs(TERM_MS / 2);
        assertThat(shard.explainBox(BOX).slots()).isEqualTo(2);
        stage.runMs(TERM_MS);
        assertThat(shard.explainBox(BOX).slots()).isOne();
    }

    @Test
    void aDrainingShardsBoxesMoveOn() {
        Stage stage = new Stage(SHARD_A, SHARD_B);
        List<Shard> shards = List.of(stage.shard(SHARD_A), stage.shard(SHARD_B));
        int home = HomeId.homeShard(BOX, 2);
        stage.box(1, 1);
        stage.runMs(TERM_MS + 500);
        shards.get(home).drain(true);
        stage.runMs(45_000);
        assertThat(shards.get(home).explainBox(BOX).lending()).isFalse();
        assertThat(shards.get(1 - home).explainBox(BOX).lending()).isTrue();
    }
}
