package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ledger.Accounts;
import hearthcast.protocol.message.HaveDecoder;
import org.junit.jupiter.api.Test;

/** A receipt that waits for an older grant is credited within 100 s, and the older grant loses no credit. */
class HeldReceiptsTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Puppet viewer = new Puppet(stage, 50);

    @Test
    void behindAGrantOfTheTermBefore() {
        Accounts accounts = stage.ledger();
        stage.shard(SHARD_A);
        stage.lend(1, 2);
        Granted old = viewer.meet(SEGMENT);
        stage.shard(SHARD_A);
        viewer.greet(old, greet -> greet.shardIsYoung((short) 1));
        stage.runMs(5_000);
        assertBothAreCredited(old, accounts);
    }

    @Test
    void behindMoreGrantsThanABlindStartRemembers() {
        stage.shard(SHARD_A);
        stage.lend(1, 2);
        Accounts accounts = stage.ledger();
        Granted old = viewer.meet(SEGMENT);
        for (int home = 100; home < 130; home++) {
            stage.runMs(90);
            new Puppet(stage, home).grant(SEGMENT);
        }
        assertBothAreCredited(old, accounts);
    }

    private void assertBothAreCredited(Granted old, Accounts accounts) {
        Puppet later = new Puppet(stage, 51);
        later.bid(later.meet(SEGMENT), SEGMENT).prove(1_000);
        stage.runMs(79_000);
        assertThat(accounts.receipts()).isZero();
        viewer.bid(old, SEGMENT).prove(20);
        stage.runMs(2_000);
        assertThat(old.haves.getLast().read(new HaveDecoder()).stripe())
                .as("its holder is told that it is over")
                .isZero();
        stage.runMs(19_000);
        assertThat(accounts.bytes()).isEqualTo(1_020);
    }
}
