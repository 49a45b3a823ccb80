package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.Puppet.Granted;
import hearthcast.core.box.Offer;
import hearthcast.protocol.Tuning;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Promise 3, which the stage checks at every lease, under the faults that could break it. */
class SlotsTest {
    @Test
    void aRestartedBoxLeasesNothingWhileItsEarlierLeaseMayBeInUse() {
        Stage stage = new Stage(SHARD_A);
        stage.shard(SHARD_A);
        stage.lend(1, 1);
        Puppet first = new Puppet(stage, 50);
        assertThat(first.bid(first.meet(SEGMENT), SEGMENT).isLeased()).isTrue();
        long expiresUs = stage.nowUs + Tuning.DEFAULT.maxLeaseUs();
        stage.box(1, 1);
        for (int serial = 100; stage.leases.isEmpty(); serial++) {
            assertThat(serial).as("the box is back within 13 s").isLessThan(230);
            Ending.request(stage.viewer(serial));
            stage.runMs(100);
        }
        assertThat(stage.nowUs - 100_000).isGreaterThan(expiresUs);
    }

    @Test
    void aLeaseEndsAheadOfItsBoxsBacklog() {
        Stage stage = new Stage(SHARD_A);
        stage.shard(SHARD_A);
        stage.lend(1, 1);
        Puppet holder = new Puppet(stage, 50);
        Granted granted = holder.meet(SEGMENT);
        stage.backlogged.add(Stage.address(1));
        Bid bid = holder.bid(granted, SEGMENT);
        stage.runMs(Tuning.DEFAULT.maxLeaseUs() / 1_000);

        assertThat(bid.cutOff).isTrue();
    }

    @Test
    void leavingDoesNotFreeASlotWhoseUploadGoesOn() {
        Stage stage = new Stage(SHARD_A);
        stage.shard(SHARD_A);
        stage.lend(1, 1);
        Puppet holder = new Puppet(stage, 50);
        Granted granted = holder.meet(SEGMENT);
        stage.runMs(2_000);
        Bid bid = holder.bid(granted, SEGMENT);
        holder.greet(granted, greet -> greet.stage(hearthcast.protocol.message.Stage.LEFT));
        stage.runMs(2_000);
        assertThat(bid.isLeased() && !bid.cutOff).isTrue();
        assertThat(holder.bid(holder.meet(SEGMENT), SEGMENT).isLeased()).isFalse();
    }

    /** Datagrams are lost, repeated and delayed by up to 3 s; boxes restart, change their slots and flee their shards. */
    @Property(seed = "5", tries = 25)
    void noBoxHasMoreLeasesThanSlotsAndEveryRequestEndsOnceAndInTime(@ForAll long seed) {
        Random random = new Random(seed);
        Stage stage = new Stage(SHARD_A, SHARD_B);
        List<Long> shards = List.of(SHARD_A, SHARD_B);
        stage.catalog = Stage.ladder(64);
        shards.forEach(stage::shard);
        stage.ledger();
        Home[] boxes = {stage.box(1, 1), stage.box(2, 2), stage.box(3, 3)};
        List<Home> viewers = IntStream.range(50, 62).mapToObj(stage::viewer).toList();
        stage.runMs(13_000);
        stage.path = arrival -> {
            for (int copies = random.nextInt(10) == 0 ? random.nextInt(3) : 1; copies > 0; copies--) {
                stage.after(random.nextInt(random.nextInt(15) == 0 ? 3_000_000 : 10_000), arrival);
            }
        };
        stage.transport.script = transfer -> {
            if (random.nextInt(5) > 0) {
                transfer.flow(random.nextInt(300_000, 4_000_000));
            }
        };
        for (int step = 0; step < 400; step++) {
            int box = random.nextInt(boxes.length);
            long shard = shards.get(random.nextInt(2));
            switch (random.nextInt(80)) {
                case 0 -> boxes[box] = stage.box(box + 1, random.nextInt(1, 4));
                case 1, 2 -> boxes[box].advertise(new Offer(random.nextInt(1, 4), Stage.UPLINK_BYTES_PER_S, 1L << 40));
                case 3 -> stage.shard(shard);
                case 4 -> stage.lost = datagram -> datagram.from() == shard && datagram.to() <= Stage.address(3);
                case 5, 6 -> stage.lost = _ -> false;
                default -> {}
            }
            Ending ending = Ending.request(viewers.get(step % viewers.size()), SEGMENT + step / viewers.size());
            stage.after(4_000_000, () -> assertThat(ending.ends).hasSize(1));
            stage.after(12_000_000, () -> assertThat(ending.ends).hasSize(1));
            stage.runMs(330);
        }
        stage.runMs(12_000);
        assertThat(stage.leases).hasSizeGreaterThan(50);
        assertThat(stage.receipts)
                .map(receipt -> List.of(receipt.box(), receipt.term(), (long) receipt.number()))
                .doesNotHaveDuplicates();
    }
}
