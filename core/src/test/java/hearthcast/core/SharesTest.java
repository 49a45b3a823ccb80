package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.message.CapacityDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharesTest {
    private final Stage stage = new Stage(Stage.SHARD_A, Stage.SHARD_B);
    private List<Shard> shards;

    @Test
    void shardsCountOnlyOnWhatTheOriginCanSend() {
        Origin origin = stage.origin(100_000_000);
        shards = List.of(stage.shard(Stage.SHARD_A), stage.shard(Stage.SHARD_B));
        assertThat(lentBytesPerS()).isEqualTo(97_500_000);

        origin.canSend(10_000_000);
        assertThat(lentBytesPerS()).isEqualTo(10_000_000);

        origin.canSend(1_000_000_000);
        assertThat(lentBytesPerS()).isEqualTo(97_500_000);
    }

    @Test
    void anOriginThatIsShortOfCpuAsksForFewerBids() {
        Origin origin = stage.origin(1_000_000_000);
        stage.shard(Stage.SHARD_A);
        assertThat(toldBidsPerS()).isGreaterThan(30_000);

        origin.canSend(200_000_000);
        assertThat(toldBidsPerS()).isEqualTo(6_250);
    }

    private long toldBidsPerS() {
        stage.runMs(1_000);
        return stage.sent(CapacityDecoder.TEMPLATE_ID)
                .getLast()
                .read(new CapacityDecoder())
                .bidsPerS();
    }

    private long lentBytesPerS() {
        stage.runMs(1_000);
        return shards.stream()
                .mapToLong(shard -> shard.counters().get(ShardCounter.NOW_CENTRAL_BYTES_PER_S))
                .sum();
    }
}
