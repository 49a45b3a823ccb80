package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.message.KnockDecoder;
import hearthcast.protocol.message.Need;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many homes want an origin that serves none of them. Each bid costs its link a connection. */
class FloodedOriginTest {
    private static final int FIRST_VIEWER = 200;

    /** An origin with this share says that it can turn away so many bids. */
    private static final long SMALL_SHARE = 200_000;

    private static final int BIDS_PER_S = 42;
    private static final int STRANDED = 10;

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private Origin origin;
    private List<Home> crowd;
    private int sequence;

    @ParameterizedTest
    @CsvSource({"40, silent", "160, silent", "160, full", "160, lacking", "160, one shard dead", "160, both shards dead"
    })
    void viewersOfAFilmThatNoBoxHasBidNoMoreThanItCanAffordHoweverManyTheyAre(int viewers, String trouble) {
        start(SMALL_SHARE, 0, viewers);
        switch (trouble) {
            case "full" -> stage.transport.script = transfer -> transfer.finish(Transfer.End.BROKEN);
            case "lacking" -> stage.transport.emptyOrigins.add(Stage.ORIGIN);
            default -> stage.transport.silentOrigins.add(Stage.ORIGIN);
        }
        watch(Stage.SEGMENT, 2);
        if (trouble.endsWith("dead")) {
            stage.stop(SHARD_A);
            stage.stop(trouble.startsWith("both") ? SHARD_B : SHARD_A);
        }
        stage.transport.transfers.clear();
        watch(Stage.SEGMENT, 3);

        assertThat(stage.transport.transfers.size() / 12).as("bids a second").isBetween(1, BIDS_PER_S);
    }

    @Test
    void aCrowdLeavesAFloodedLinkToTheRootsAndPlaysAgainAsSoonAsTheyAreServed() {
        start(2_000_000, 120, 80);
        watch(Stage.LIVE, 4);
        stage.transport.silentOrigins.add(Stage.ORIGIN);
        stage.lost = datagram -> datagram.to() == Stage.ORIGIN;
        watch(Stage.LIVE, 3);
        stage.transport.transfers.clear();
        watch(Stage.LIVE, 4);

        assertThat(stage.transport.transfers.stream()
                                .filter(bid -> bid.ticket.isCentral())
                                .count()
                        / 16)
                .as("bids a second with those of roots, of 424 that the origin could afford if its link were clear")
                .isLessThan(424 / 8);

        stage.transport.silentOrigins.clear();
        stage.lost = _ -> false;
        watch(Stage.LIVE, 2);
        assertThat(watch(Stage.LIVE, 3)).flatMap(ending -> ending.ends).containsOnly("PLAYED");
    }

    @Test
    void aRootKnocksForItsFirstCopyAtTheShardThatKnowsItThoughItsLesserNeedsWereTurnedAway() {
        start(SMALL_SHARE, 120, 160);
        watch(Stage.LIVE, 2);
        stage.transport.silentOrigins.add(Stage.ORIGIN);
        watch(Stage.LIVE, 6);

        assertThat(stage.sent(KnockDecoder.TEMPLATE_ID).stream()
                        .filter(knock -> knock.read(new KnockDecoder()).need() == Need.FIRST_COPY)
                        .collect(Collectors.groupingBy(
                                knock -> knock.from(), Collectors.mapping(knock -> knock.to(), Collectors.toSet())))
                        .values())
                .isNotEmpty()
                .allMatch(shards -> shards.size() == 1);
    }

    @Test
    void rootsOutlastAQueueAtTheOriginThatViewersGiveUpOn() {
        start(4_000_000, 100, 20);
        watch(Stage.LIVE, 4);
        stage.transport.originQueueUs = 1_200_000;
        watch(Stage.LIVE, 4);

        assertThat(watch(Stage.LIVE, 3)).flatMap(ending -> ending.ends).containsOnly("PLAYED");
    }

    @Test
    void aViewerThatIsServedKeepsItsTurnWhileACrowdIsKeptWaiting() {
        start(SMALL_SHARE, 0, 120);
        stage.transport.silentTo = (_, holder) -> holder > Stage.id(FIRST_VIEWER);
        Ending.request(crowd.getFirst(), Stage.LOW + sequence++);
        stage.runMs(4_000);
        stage.lost = datagram ->
                datagram.type() == KnockDecoder.TEMPLATE_ID && datagram.from() == Stage.address(FIRST_VIEWER);

        List<Ending> endings = watch(Stage.LOW, 5);

        assertThat(IntStream.range(0, 5).mapToObj(nth -> endings.get(nth * crowd.size())))
                .flatMap(ending -> ending.ends)
                .containsOnly("PLAYED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inALargeCalmFleetAViewerGetsItsTurnWithItsPassOrFromTheShardThatIsLeft(boolean isOneDead) {
        start(SMALL_SHARE, 0, 120);
        stage.transport.silentOrigins.add(Stage.ORIGIN);
        watch(Stage.LOW, 1);
        crowd.forEach(home -> home.abandon(Stage.LOW));
        IntStream.range(0, crowd.size()).forEach(nth -> stage.stop(Stage.address(FIRST_VIEWER + nth)));
        stage.transport.silentOrigins.clear();
        stage.runMs(5_000);
        if (isOneDead) {
            stage.stop(SHARD_A);
        }
        stage.sent.clear();

        Ending ending = Ending.request(stage.viewer(1), Stage.LOW);
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(stage.sent(KnockDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void inASmallFleetViewersStillBidOnceEveryShardIsDead() {
        assertThat(biddersOnceShardsAndBoxesDie(100)).isEqualTo(STRANDED);
    }

    /** This origin has standing turns for 170 homes, where a large one has them for 8,000. */
    @Test
    @ExpectedToFail(value = "standing turns are further apart than a request", withExceptions = AssertionError.class)
    void inALargeFleetViewersStillBidOnceEveryShardIsDead() {
        // The last few of one crowd can all be lucky.
        assertThat(IntStream.of(560, 600, 640)
                        .mapToLong(viewers -> new FloodedOriginTest().biddersOnceShardsAndBoxesDie(viewers)))
                .containsOnly((long) STRANDED);
    }

    /** All play from boxes. Only the last few then want another segment, so the origin's link is clear. */
    private long biddersOnceShardsAndBoxesDie(int viewers) {
        int boxes = 20;
        start(SMALL_SHARE, boxes, viewers);
        for (Home home : crowd) {
            Ending.request(home, Stage.LOW);
            stage.runMs(20);
        }
        stage.runMs(3_000);
        stage.stop(SHARD_A);
        stage.stop(SHARD_B);
        IntStream.rangeClosed(1, boxes).forEach(box -> stage.stop(Stage.address(box)));
        stage.transport.transfers.clear();
        crowd.subList(viewers - STRANDED, viewers).forEach(home -> Ending.request(home, Stage.LOW + 1));
        stage.runMs(4_000);
        return stage.transport.transfers.stream()
                .filter(bid -> bid.ticket.isCentral())
                .map(bid -> bid.ticket.holder())
                .distinct()
                .count();
    }

    private void start(long shareBytesPerS, int boxes, int viewers) {
        stage.catalog = Stage.ladder(200);
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.lend(boxes, 2);
        stage.transport.script = Scripted::flow;
        origin = stage.origin(shareBytesPerS);
        crowd = IntStream.range(FIRST_VIEWER, FIRST_VIEWER + viewers)
                .mapToObj(stage::viewer)
                .toList();
        stage.runMs(2_000);
    }

    private List<Ending> watch(long first, int segments) {
        List<Ending> endings = new ArrayList<>();
        for (int left = segments; left > 0; left--, sequence++) {
            origin.onPublished(SegmentKey.of(1, 0, sequence));
            origin.onPublished(SegmentKey.of(1, 1, sequence));
            crowd.forEach(home -> endings.add(Ending.request(home, first + sequence)));
            stage.runMs(4_000);
        }
        return endings;
    }
}
