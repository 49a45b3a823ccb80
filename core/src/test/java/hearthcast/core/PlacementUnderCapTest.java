package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.wire.ServerLink;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlacementUnderCapTest {
    private static final long SHARE = 1_000_000;

    private final Stage stage = new Stage(Stage.SHARD_A, Stage.SHARD_B);
    private long onTheWire;
    private int nextSerial = 50;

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
            room += (SHARE - origin.lessPlacement(SHARE, 0, 1)) / 10;
        }
        assertThat(room).isPositive().isBetween(onTheWire, 4 * onTheWire);
        assertThat(origin.lessPlacement(100, 0, 1)).isEqualTo(50);

        assertThat(origin.lessPlacement(SHARE, 300, 1)).isEqualTo(origin.lessPlacement(SHARE, 0, 1) - 300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itStillDoesWhileTheShardIsCutOffFromItButNotOnceThatIsRemoved(boolean isOneWay) {
        Origin origin = cutOffAfterTenHomes(isOneWay);
        long sent = bytesPerSWith(10, 10);
        assertThat(SHARE - origin.lessPlacement(SHARE, 0, 1)).isPositive().isGreaterThanOrEqualTo(sent);

        Topology old = stage.topology;
        Region without = new Region("east", List.of(Stage.SHARD_B), Region.UNLIMITED);
        stage.topology = new Topology(List.of(without), old.origins(), old.ledgerGroups(), true);
        assertThat(origin.lessPlacement(SHARE, 0, 1)).isEqualTo(SHARE);
    }

    @Test
    @ExpectedToFail(value = "a cut-off shard cannot tell the origins of a rise", withExceptions = AssertionError.class)
    void andForACrowdThatComesDuringTheCut() {
        Origin origin = cutOffAfterTenHomes(false);
        long sent = bytesPerSWith(100, 2);
        assertThat(SHARE - origin.lessPlacement(SHARE, 0, 1)).isGreaterThanOrEqualTo(sent);
    }

    private Origin cutOffAfterTenHomes(boolean isOneWay) {
        stage.catalog = Stage.film(30);
        stage.shard(Stage.SHARD_A);
        Origin origin = stage.origin(SHARE);
        bytesPerSWith(10, 10);
        stage.lost = datagram -> {
            if (datagram.from() == Stage.SHARD_A && datagram.to() != Stage.SHARD_B && datagram.to() != Stage.ORIGIN) {
                onTheWire += datagram.bytes().length + ServerLink.HEADER_BYTES;
            }
            return (datagram.from() == Stage.ORIGIN && datagram.to() == Stage.SHARD_A)
                    || (!isOneWay && datagram.from() == Stage.SHARD_A && datagram.to() == Stage.ORIGIN);
        };
        return origin;
    }

    /** What the cut-off shard sends while so many more homes ask. */
    private long bytesPerSWith(int homes, int seconds) {
        for (int home = 0; home < homes; home++) {
            Ending.request(stage.viewer(nextSerial++));
            stage.runMs(1_000 * seconds / homes);
        }
        return onTheWire / seconds;
    }
}
