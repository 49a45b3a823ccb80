package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.message.AckDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainedShardsTest {
    private static final List<Long> ADDRESSES = List.of(SHARD_A, SHARD_B, SHARD_B + 100);

    private final Stage stage = new Stage(ADDRESSES.toArray(Long[]::new));
    private final List<Shard> shards = ADDRESSES.stream().map(stage::shard).toList();
    private final Region region = stage.topology.regions().getFirst();
    private long drained;

    DrainedShardsTest() {
        stage.transport.script = Scripted::flow;
        shards.forEach(shard -> shard.onDrained(0));
    }

    @Test
    void aViewerFindsTheBoxesThatBothShardsOfAShelfHaveSentAway() {
        drain(0);
        drain(1);
        stage.lend(3, 2);
        stage.runMs(30_000);

        assertThat(play(50)).containsExactly("PLAYED");
    }

    @Test
    void andThoseThatTheSecondHasYetToSendAway() {
        drain(0);
        int serial = 1;
        while (stage.homeShard(serial) != region.choice(Shelf.of(SEGMENT), 1)) {
            serial++;
        }
        stage.box(serial, 2);
        stage.runMs(30_000);
        stage.lost = datagram -> datagram.type() == AckDecoder.TEMPLATE_ID;
        drain(1);

        assertThat(play(50)).containsExactly("PLAYED");
    }

    /** The shelf's first or second shard. */
    private void drain(int rank) {
        int place = region.choice(Shelf.of(SEGMENT), rank);
        shards.get(place).drain(true);
        drained |= 1L << place;
        shards.forEach(shard -> shard.onDrained(drained));
    }

    private List<String> play(int serial) {
        Ending ending = Ending.request(stage.viewer(serial));
        stage.runMs(4_000);
        return ending.ends;
    }
}
