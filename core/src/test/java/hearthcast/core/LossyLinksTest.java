package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.message.BeatDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.PublishedDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Boxes that are all there, but whose datagrams or transfers do not get through. */
class LossyLinksTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final List<Home> boxes = new ArrayList<>();
    private final Map<Long, MemoryCache> caches = new HashMap<>();
    private int viewers = 1_000;

    @Test
    void noTicketNamesAPartThatARelayLacksOrHasDroppedWhenItsOrdersAreLost() {
        Origin origin = stage.origin(50_000_000);
        for (int serial = 1; serial <= 30; serial++) {
            MemoryCache cache = new MemoryCache();
            caches.put(Stage.id(serial), cache);
            boxes.add(stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, Stage.SEGMENT_BYTES / 2), cache));
        }
        stage.runMs(14_000);
        stage.transport.script = transfer -> {
            assertThat(transfer.ticket.isCentral()
                            || caches.get(transfer.ticket.box()).relayed.stream()
                                    .anyMatch(part -> covers(part, transfer)))
                    .isTrue();
            stage.after(50_000, transfer::complete);
        };
        crowd(origin, 100, 8);
        assertThat(total(HomeCounter.COPIES_RELAYED)).as("relays have segments").isPositive();

        stage.lost = datagram -> datagram.type() == OrderDecoder.TEMPLATE_ID
                || datagram.type() == BeatDecoder.TEMPLATE_ID
                || (datagram.type() == PublishedDecoder.TEMPLATE_ID && datagram.to() != SHARD_A);
        long uploads = total(HomeCounter.UPLOADS);
        crowd(origin, 102, 20);
        assertThat(total(HomeCounter.UPLOADS)).isGreaterThan(uploads);
        assertThat(total(HomeCounter.LEASES_NOT_HELD)).isZero();
    }

    @Test
    void complaintsOfBoxesThatAllAnswerRaiseNoRollCall() {
        stage.lend(400, 1);
        complain();
        assertThat(shard.counters().get(ShardCounter.BOXES_CALLED)).isGreaterThan(400);
        assertThat(shard.counters().get(ShardCounter.ROLL_CALLS)).isZero();
    }

    @Test
    void rollCallsThatFindEveryOtherBoxPresentSoonStop() {
        stage.lend(400, 1);
        stage.lost = datagram -> datagram.from() <= Stage.address(200);
        complain();
        assertThat(shard.counters().get(ShardCounter.ROLL_CALLS)).isBetween(1L, 12L);
        assertThat(shard.counters().get(ShardCounter.NOW_BOXES)).isBetween(180L, 200L);
    }

    /** Fifty viewers a second say that their box fell silent. */
    private void complain() {
        for (int step = 0; step < 1_000; step++) {
            Puppet viewer = new Puppet(stage, viewers++);
            viewer.review(viewer.grant(SEGMENT), Outcome.SILENT, 0);
            stage.runMs(10);
        }
    }

    /** Ten new viewers a second, each of the newest segment or one of those before it. */
    private void crowd(Origin origin, int edge, int seconds) {
        for (int step = 0; step < 10 * seconds; step++) {
            origin.onPublished(LIVE + edge + step / 40);
            stage.runMs(100);
            Ending.request(stage.viewer(viewers++), LIVE + edge + step / 40 - step % 3);
        }
    }

    private static boolean covers(List<Long> part, Scripted transfer) {
        return part.get(0) == transfer.ticket.segment() && part.get(1) <= transfer.first && transfer.end <= part.get(2);
    }

    private long total(HomeCounter counter) {
        return boxes.stream().mapToLong(box -> box.counters().get(counter)).sum();
    }
}
