package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.Shard;
import java.util.List;
import org.junit.jupiter.api.Test;

class DrainedShardsTest {
    @Test
    void aViewerFindsTheBoxesThatBothShardsOfAShelfHaveSentAway() {
        List<Long> shards = List.of(SHARD_A, SHARD_B, SHARD_B + 100);
        Stage stage = new Stage(shards.toArray(Long[]::new));
        stage.transport.script = Scripted::flow;
        Region region = stage.topology.regions().getFirst();
        int shelf = Shelf.of(SEGMENT);
        for (int place = 0; place < shards.size(); place++) {
            Shard shard = stage.shard(shards.get(place));
            shard.drain(region.keeps(shelf, place));
            shard.passOver(1L << region.choice(shelf, 0) | 1L << region.choice(shelf, 1));
        }
        stage.lend(3, 2);
        stage.runMs(30_000);

        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
    }
}
