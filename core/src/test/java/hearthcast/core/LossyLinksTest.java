package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A shard whose boxes are all there, but whose datagrams or transfers do not get through. */
class LossyLinksTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final List<Home> boxes = new ArrayList<>();
    private final Map<Long, Set<List<Long>>> relayed = new HashMap<>();
    private int viewers = 1_000;

    @Test
    void noLeaseNamesAPartThatItsRelayLacksEvenWhenTheOnlyHolderIsCutOff() {
        boxes.add(stage.box(1, 2));
        for (int serial = 2; serial <= 30; serial++) {
            boxes.add(emptyBox(serial));
        }
        stage.runMs(14_000);
        stage.transport.script = transfer -> {
            Set<List<Long>> parts = relayed.get(transfer.ticket.box());
            assertThat(parts == null || parts.stream().anyMatch(part -> covers(part, transfer)))
                    .isTrue();
            stage.after(50_000, transfer::complete);
        };
        crowd(8);
        assertThat(total(HomeCounter.COPIES_RELAYED))
                .as("relays have the segment")
                .isPositive();

        stage.lost = datagram -> datagram.from() == Stage.address(1);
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
        assertThat(shard.counters().get(ShardCounter.BOXES_CALLED)).isPositive();
        assertThat(shard.counters().get(ShardCounter.ROLL_CALLS)).isLessThanOrEqualTo(12);
    }

    /** Ten new viewers a second. */
    private void crowd(int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            Ending.request(stage.viewer(viewers++));
            stage.runMs(100);
        }
    }

    private static boolean covers(List<Long> part, Scripted transfer) {
        return part.get(0) == transfer.ticket.segment() && part.get(1) <= transfer.first && transfer.end <= part.get(2);
    }

    /** Too small for a shelf, so it can hold the segment only as a relay. */
    private Home emptyBox(int serial) {
        MemoryCache cache = new MemoryCache();
        relayed.put(Stage.id(serial), cache.relayed);
        return stage.box(serial, new Offer(2, 2_500_000, Stage.SEGMENT_BYTES / 2), cache);
    }

    private long total(HomeCounter counter) {
        return boxes.stream().mapToLong(box -> box.counters().get(counter)).sum();
    }
}
