package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.Origin;
import hearthcast.protocol.wire.ServerLink;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementUnderCapTest {
    private static final long SHARE = 1_000_000;

    private final Stage stage = new Stage(Stage.SHARD_A, Stage.SHARD_B);
    private long onTheWire;

    @Test
    void anOriginLeavesRoomForWhatShardsSendHomesUpToHalfOfItsShare() {
        List<Long> shards = List.of(Stage.SHARD_A, Stage.SHARD_B);
        stage.catalog = Stage.film(30);
        shards.forEach(stage::shard);
        Origin origin = stage.origin(SHARE);
        List<Home> homes = IntStream.range(50, 100).mapToObj(stage::viewer).toList();
        stage.lost = datagram -> {
            if (shards.contains(datagram.from()) && !shards.contains(datagram.to()) && datagram.to() != Stage.ORIGIN) {
                onTheWire += datagram.bytes().length + ServerLink.HEADER_BYTES;
            }
            return false;
        };

        long room = 0;
        for (int step = 0; step < 200; step++) {
            Ending.request(homes.get(step % homes.size()), Stage.SEGMENT + step / 10);
            stage.runMs(100);
            room += (SHARE - origin.lessPlacement(SHARE, 1)) / 10;
        }
        assertThat(room).isPositive().isBetween(onTheWire, 4 * onTheWire);
        assertThat(origin.lessPlacement(100, 1)).isEqualTo(50);

        shards.forEach(stage::stop);
        stage.runMs(2_000);
        assertThat(origin.lessPlacement(SHARE, 1)).isEqualTo(SHARE);
    }
}
