package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.auth.Ticket;
import hearthcast.core.box.Offer;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.core.transfer.Source;
import hearthcast.harness.world.TokenCache;
import hearthcast.wire.FollowDecoder;
import hearthcast.wire.HaveDecoder;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A shard whose boxes are all there, but whose datagrams or transfers do not get through. */
class LossyLinksTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Map<Long, Home> boxes = new HashMap<>();
    private int viewers = 1_000;
    private int served;

    @Test
    void noLeaseNamesASegmentThatARelayHasDroppedForLackOfOrders() {
        boxes.put(Stage.id(1), stage.box(1, 2));
        for (int serial = 2; serial <= 30; serial++) {
            boxes.put(Stage.id(serial), emptyBox(serial));
        }
        stage.runMs(14_000);
        crowd(8);
        assertThat(total(HomeCounter.COPIES)).as("relays have the segment").isPositive();

        stage.lost = datagram -> datagram.from() == Stage.address(1)
                || datagram.type() == FollowDecoder.TEMPLATE_ID
                || datagram.type() == HaveDecoder.TEMPLATE_ID;
        crowd(20);
        assertThat(total(HomeCounter.LEASES_NOT_HELD)).isZero();
    }

    @Test
    void rollCallsThatFindEveryBoxPresentSoonStop() {
        for (int serial = 1; serial <= 400; serial++) {
            stage.box(serial, 1);
        }
        stage.runMs(14_000);
        for (int step = 0; step < 1_000; step++) {
            Ending.request(stage.viewer(viewers++));
            stage.runMs(20);
        }
        assertThat(shard.counters().get(ShardCounter.ROLL_CALLS)).isBetween(1L, 12L);
    }

    /** Ten new viewers a second. Each lease is shown to its box 100 ms later at most, and then served at once. */
    private void crowd(int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            Ending.request(stage.viewer(viewers++));
            stage.runMs(100);
            while (served < stage.transport.transfers.size()) {
                Scripted transfer = stage.transport.transfers.get(served++);
                Ticket ticket = transfer.ticket;
                Source.Upload upload = boxes.get(ticket.box()).open(ticket, transfer.first, transfer.end, () -> {});
                if (upload != null && transfer.provenBytes < 0) {
                    transfer.complete();
                }
                if (upload != null) {
                    upload.end(0, 0);
                }
            }
        }
    }

    /** Too small for a shelf, so it can hold the segment only as a relay. */
    private Home emptyBox(int serial) {
        return stage.home(
                serial,
                new Home.Box(
                        new Offer(2, 2_500_000, Stage.SEGMENT_BYTES / 2),
                        new TokenCache(stage.catalog()),
                        new UptimeHistory(),
                        new MemoryReceiptStore()));
    }

    private long total(HomeCounter counter) {
        return boxes.values().stream()
                .mapToLong(box -> box.counters().get(counter))
                .sum();
    }
}
