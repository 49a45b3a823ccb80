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
import hearthcast.protocol.message.AskDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        lendAt(1);
        stage.lost = datagram -> datagram.type() == AckDecoder.TEMPLATE_ID;
        drain(1);

        assertThat(play(50)).containsExactly("PLAYED");
    }

    @Test
    void aViewerFindsTheBoxesThatAreYetToMoveWhenOneDrainFollowsAnotherAtOnce() {
        lendAt(1);
        stage.lost = datagram -> datagram.type() == AckDecoder.TEMPLATE_ID;
        drain(1);
        drain(0);

        assertThat(play(50)).containsExactly("PLAYED");
    }

    @Test
    void aViewerFindsTheBoxesThatHaveMovedWhenTwoDrainsArriveAsOne() {
        lendAt(1);
        drain(0, 1);
        stage.runMs(30_000);

        assertThat(play(50)).containsExactly("PLAYED");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000, 15_000})
    void viewersFindTheBoxAtEveryMomentOfTwoDrains(int apartMs) {
        lendAt(1);
        drain(1);
        stage.runMs(apartMs);
        drain(0);

        for (int serial = 50; serial < 70; serial++) {
            assertThat(play(serial)).containsExactly("PLAYED");
        }
    }

    @Test
    void aViewerFindsTheBoxesThatAreYetToReturnWhenBothDrainsAreUndone() {
        lendAt(1);
        drain(0, 1);
        stage.runMs(70_000);
        shards.forEach(shard -> shard.drain(false));
        shards.forEach(shard -> shard.onDrained(0));

        assertThat(play(50)).containsExactly("PLAYED");
    }

    @Test
    void aSchedulerThatWasDrainedAndStoppedIsNotAskedWhileAnotherHasTheBoxes() {
        stage.origin(0);
        drain(1);
        stage.lend(8, 2);
        stage.runMs(30_000);
        long stopped = ADDRESSES.get(region.choice(Shelf.of(SEGMENT), 1));
        stage.stop(stopped);
        stage.runMs(3_000);
        drain(0);
        stage.runMs(30_000);

        assertThat(play(50)).containsExactly("PLAYED");
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID))
                .noneMatch(ask -> ask.from() == Stage.address(50) && ask.to() == stopped);
    }

    /** Starts a box whose first choice is the shelf's shard of this rank, and waits until it has joined. */
    private void lendAt(int rank) {
        int serial = 1;
        while (stage.homeShard(serial) != region.choice(Shelf.of(SEGMENT), rank)) {
            serial++;
        }
        stage.box(serial, 2);
        stage.runMs(30_000);
    }

    /** The shelf's first or second shard, or both in one change of the directory. */
    private void drain(int... ranks) {
        for (int rank : ranks) {
            int place = region.choice(Shelf.of(SEGMENT), rank);
            shards.get(place).drain(true);
            drained |= 1L << place;
        }
        shards.forEach(shard -> shard.onDrained(drained));
    }

    private List<String> play(int serial) {
        Ending ending = Ending.request(stage.viewer(serial));
        stage.runMs(4_000);
        return ending.ends;
    }
}
