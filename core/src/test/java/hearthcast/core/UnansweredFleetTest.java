package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Topology;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.message.JoinDecoder;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What homes send while their shards answer little or nothing, and how soon they are back. */
@Tag("virtual-time")
class UnansweredFleetTest {
    /** Enough that each beats as seldom as in any fleet. */
    private static final int MANY = 3_200;

    private static final int SEGMENT_MS = 4_000;
    private static final List<Long> SHARDS = List.of(SHARD_A, SHARD_B);

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final SplittableRandom random = new SplittableRandom(1);
    private List<Shard> shards = startShards();
    private int played;

    @Test
    void manyBoxesThatGetNoAnswersSendNoMoreThanInCalm() {
        stage.lend(MANY, 1);
        stage.runMs(100_000);
        long inCalm = sentWithin(100_000);

        SHARDS.forEach(stage::stop);
        stage.runMs(100_000);

        assertThat(sentWithin(100_000)).isLessThan(inCalm * 11 / 10);
    }

    @Test
    void manyBoxesReturnToShardsThatDeliverLessAsTheyAreSentMore() {
        stage.lend(MANY, 1);
        stage.runMs(100_000);
        double usualPerS = (double) sentWithin(25_000) / 25;

        shards = startShards();
        double lostShare = 0;
        for (int quarter = 0; quarter < 4 * 120; quarter++) {
            double lost = lostShare;
            stage.lost = datagram -> isForShard(datagram) && random.nextDouble() < lost;
            double offeredPerS = 4.0 * (double) sentWithin(250);
            // A datagram costs as much to receive as to deliver.
            lostShare = 1 - (7 * usualPerS - offeredPerS) / Math.max(1, offeredPerS);
        }

        assertThat(atOwnShards(MANY)).isGreaterThan(MANY * 9 / 10);
    }

    @Test
    void aBoxThatItsShardHasForgottenDoesNotLeaveItForAFewLostHellos() {
        stage.lend(MANY, 1);
        stage.runMs(100_000);
        stage.sent.clear();

        shards = startShards();
        stage.lost = datagram -> isForShard(datagram) && random.nextBoolean();
        stage.runMs(40_000);

        assertThat(stage.sent(JoinDecoder.TEMPLATE_ID).stream()
                        .filter(join -> join.to() != SHARDS.get(stage.homeShard(serialAt(join.from()))))
                        .count())
                .isLessThan(MANY / 5);
    }

    @Test
    void aFewBoxesSoonFindTheirOwnShardsAfterALongOutage() {
        stage.lend(40, 1);
        SHARDS.forEach(stage::stop);
        stage.runMs(120_000);

        shards = startShards();
        stage.runMs(8_000);

        assertThat(IntStream.rangeClosed(1, 40))
                .allMatch(serial -> shards.stream()
                        .anyMatch(shard -> shard.explainBox(Stage.id(serial)).lending()));
        assertThat(atOwnShards(40)).isGreaterThan(30);
    }

    @Test
    void viewersThatGetNoAnswersAskNoMoreThanInCalm() {
        stage.catalog = Stage.film(40 * Shelf.RUN);
        SHARDS.forEach(stage::stop);
        IntStream.rangeClosed(1, 20).forEach(serial -> watch(stage.viewer(serial), 0));
        stage.runMs(100_000);
        stage.asks = 0;

        stage.runMs(100_000);

        assertThat(stage.asks).as("of twenty homes").isBetween(20L * 3, 20L * 5);
    }

    @Test
    void aFewViewersSoonPlayAgainAfterALongOutage() {
        stage.catalog = Stage.film(40 * Shelf.RUN);
        stage.transport.script = Scripted::flow;
        stage.origin(50_000_000);
        stage.lend(10, 4);
        IntStream.rangeClosed(50, 59).forEach(serial -> watch(stage.viewer(serial), 0));
        stage.runMs(20_000);
        SHARDS.forEach(stage::stop);
        stage.runMs(200_000);

        shards = startShards();
        stage.runMs(SEGMENT_MS);
        played = 0;
        stage.runMs(2 * SEGMENT_MS);

        assertThat(played).isEqualTo(20);
    }

    @Test
    void viewersWhoseRegionStaysDeadFindAnotherWithinOnePause() {
        List<Long> west = List.of(SHARD_B + 1, SHARD_B + 2);
        stage.topology = new Topology(
                List.of(new Region("east", SHARDS, Region.UNLIMITED), new Region("west", west, Region.UNLIMITED)),
                List.of(),
                stage.topology.ledgerGroups(),
                true);
        stage.catalog = Stage.film(40 * Shelf.RUN);
        SHARDS.forEach(stage::stop);
        IntStream.rangeClosed(1, 20).forEach(serial -> watch(stage.viewer(serial), 0));
        stage.runMs(100_000);
        stage.sent.clear();

        stage.runMs(35_000);

        List<Long> askers = stage.sent.stream()
                .filter(datagram -> west.contains(datagram.to()))
                .map(datagram -> datagram.from())
                .toList();
        assertThat(Set.copyOf(askers)).hasSize(20);
        assertThat(askers).as("at the pace of calm").hasSizeLessThanOrEqualTo(2 * 20);
    }

    @Test
    void aClockThatMovesBetweenTwoReadingsHoldsNoAskBack() {
        stage.catalog = Stage.film(40 * Shelf.RUN);
        stage.transport.script = Scripted::flow;
        stage.origin(50_000_000);
        stage.lend(10, 4);
        stage.runMs(60_000);
        stage.transport.transfers.clear();
        stage.readingTakesUs = 1;

        watch(stage.viewer(50), 0);
        stage.runMs(3 * SEGMENT_MS);

        assertThat(played).isEqualTo(3);
        assertThat(stage.transport.transfers)
                .filteredOn(transfer -> transfer.ticket.holder() == Stage.id(50))
                .isNotEmpty()
                .noneMatch(transfer -> transfer.address == Stage.ORIGIN);
    }

    private void watch(Home viewer, int sequence) {
        Ending ending = new Ending();
        viewer.request(SegmentKey.of(0, 0, sequence), SEGMENT_MS * 1_000, false, false, ending);
        stage.after(SEGMENT_MS * 1_000L, () -> {
            played += ending.played >= 0 ? 1 : 0;
            watch(viewer, sequence + 1);
        });
    }

    private List<Shard> startShards() {
        return SHARDS.stream().map(stage::shard).toList();
    }

    private long sentWithin(long ms) {
        stage.sent.clear();
        stage.runMs(ms);
        return stage.sent.stream().filter(UnansweredFleetTest::isForShard).count();
    }

    private long atOwnShards(int boxes) {
        return IntStream.rangeClosed(1, boxes)
                .filter(serial -> shards.get(stage.homeShard(serial))
                        .explainBox(Stage.id(serial))
                        .lending())
                .count();
    }

    private static int serialAt(long address) {
        return (int) ((address - Stage.address(0)) / (Stage.address(1) - Stage.address(0)));
    }

    private static boolean isForShard(Datagram datagram) {
        return SHARDS.contains(datagram.to());
    }
}
