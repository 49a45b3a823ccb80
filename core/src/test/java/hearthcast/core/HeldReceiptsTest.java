package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.box.Offer;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.transfer.Chunks;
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

    @Test
    void aFormerIdIsCreditedItsOwnReceiptsAndOneWhoseKeyIsLostHoldsUpNobody() {
        Accounts accounts = stage.ledger();
        Credentials former = Stage.KEYS.credentials(Stage.id(7));
        Credentials lost = new Credentials(Stage.id(8), 9, former.key());
        MemoryReceiptStore disk = new MemoryReceiptStore(former, lost);
        Receipt stuck = new Receipt(lost.id(), 1, 0, 9, 9, 1_000, 0, 0);
        disk.add(stuck);
        disk.add(receipt(former.id()));
        disk.add(receipt(Stage.id(1)));
        stage.home(
                1,
                new Home.Box(new Offer(2, 1_000_000, 0), MemoryCache.full(stage.catalog), new UptimeHistory(), disk));
        stage.runMs(60_000);
        assertThat(accounts.balance(former.id()).receipts()).isOne();
        assertThat(accounts.balance(Stage.id(1)).receipts()).isOne();
        assertThat(disk.load()).containsExactly(stuck);
    }

    @Test
    void aReceiptUnderAKeyThatTheLedgerHasLostHoldsUpNoOtherOfItsBox() {
        Accounts accounts = stage.ledger();
        MemoryReceiptStore disk = new MemoryReceiptStore();
        disk.add(new Receipt(Stage.id(1), 1, 0, 9, 1, 1_000, 0, 0));
        disk.add(receipt(Stage.id(1)));
        stage.home(
                1,
                new Home.Box(new Offer(2, 1_000_000, 0), MemoryCache.full(stage.catalog), new UptimeHistory(), disk));
        stage.runMs(120_000);
        assertThat(accounts.balance(Stage.id(1)).receipts()).isOne();
    }

    private static Receipt receipt(long box) {
        Mac mac = new Mac();
        mac.useMasterKey(Stage.KEYS, 0);
        long mint = mac.mintRun(box, 2, 0, 9, Worth.of(1_000, Chunks.COUNT), 16, false);
        mac.useHomeKey(Stage.KEYS, 0, 9);
        return new Receipt(box, 2, 0, 9, 0, 1_000, mint, mac.proof(mint, 0, 1_000), Receipt.OF_RUN);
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
