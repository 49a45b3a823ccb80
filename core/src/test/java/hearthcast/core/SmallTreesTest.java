package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.OrderDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A live match on a shard that has few boxes to choose its relays from. */
class SmallTreesTest {
    private static final int FIRST_VIEWER = 1_000;
    private static final int TOP_BYTES_PER_S = Stage.SEGMENT_BYTES / 4;

    private final Stage stage = new Stage(SHARD_A);
    private final List<Home> boxes = new ArrayList<>();
    private final List<Home> viewers = new ArrayList<>();
    private final List<Ending> endings = new ArrayList<>();
    private Origin origin = stage.origin(20_000_000);
    private int crowd = 8;
    private int joined;
    private int edge = 100;

    SmallTreesTest() {
        stage.catalog = Stage.ladder(1);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
    }

    @ParameterizedTest
    @CsvSource({"14, 18", "14, 40", "14, 70", "60, 18", "60, 40", "60, 70"})
    void aRootIsReplacedWhileTheChannelsFirstShardIsDrained(int boxCount, int segmentsLater) {
        stage.topology = new Stage(SHARD_A, SHARD_B).topology;
        origin = stage.origin(20_000_000);
        List<Shard> shards = List.of(stage.shard(SHARD_A), stage.shard(SHARD_B));
        begin(boxCount);
        int first = stage.topology.regions().getFirst().choice(~SegmentKey.title(LIVE), 0);
        shards.get(first).drain(true);
        shards.forEach(shard -> shard.onDrained(1L << first));
        publish(segmentsLater);

        assertThatARootIsReplaced();
    }

    @Test
    void soItIsByARestartedShardThatNoViewerHasAsked() {
        begin(14);
        stage.lost = datagram -> datagram.to() == SHARD_A
                && datagram.from() >= Stage.address(FIRST_VIEWER)
                && datagram.from() < Stage.address(FIRST_VIEWER + joined);
        stage.shard(SHARD_A);
        publish(3);

        assertThatARootIsReplaced();
    }

    @Test
    void aChannelKeepsItsTreesWhenItsFirstShardReturns() {
        stage.topology = new Stage(SHARD_A, SHARD_B).topology;
        origin = stage.origin(20_000_000);
        List<Long> shards = List.of(SHARD_A, SHARD_B);
        shards.forEach(stage::shard);
        long first = shards.get(stage.topology.regions().getFirst().choice(~SegmentKey.title(LIVE), 0));
        begin(40);
        stage.stop(first);
        publish(60);
        List<Long> roots = roots();

        stage.shard(first);
        stage.sent.clear();
        publish(40);

        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID)).noneMatch(order -> order.from() == first);
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID))
                .noneMatch(
                        ask -> ask.to() == first && ask.read(new AskDecoder()).count() > 0);
        assertThat(roots()).hasSameElementsAs(roots);
        assertThatRelaysCarry(LIVE);
    }

    @Test
    void relaysThatARestartedShardInheritsStopOnceNobodyWatches() {
        begin(14);
        viewers.clear();
        stage.shard(SHARD_A);
        publish(1);
        stage.stop(address(roots().getFirst()));
        publish(60);
        stage.transport.transfers.clear();
        publish(3);

        assertThat(stage.transport.transfers).isEmpty();
    }

    @Test
    void rootsThatGetHalfTheChannelsRateFromTheOriginAreReplaced() {
        origin = stage.origin(5 * TOP_BYTES_PER_S / 2);
        begin(10);
        Set<Long> slow = stage.transport.transfers.stream()
                .filter(each -> !isViewers(each) && each.ticket.isCentral())
                .map(each -> each.ticket.holder())
                .collect(Collectors.toSet());
        stage.transport.script = each -> each.flow(
                each.ticket.isCentral() && slow.contains(each.ticket.holder())
                        ? TOP_BYTES_PER_S / 2
                        : Stage.UPLINK_BYTES_PER_S);
        publish(10);

        assertThatRelaysCarry(LIVE);
    }

    @Test
    void rootsStayIfItIsTheOriginThatIsTooSlow() {
        origin = stage.origin(TOP_BYTES_PER_S / 2);
        stage.transport.script =
                each -> each.flow(each.ticket.isCentral() ? TOP_BYTES_PER_S / 2 : Stage.UPLINK_BYTES_PER_S);
        begin(10);
        publish(15);

        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .isNotEmpty()
                .noneMatch(order -> order.read(new OrderDecoder()).stripe() == Reel.DISMISSED);
    }

    @ParameterizedTest
    @CsvSource({"16, 15", "16, 10", "16, 6", "15, 16", "15, 40"})
    void newViewersGetRelaysAfterTheCountOfBoxesHasCrossedThatForStripes(int before, int after) {
        origin = stage.origin(7 * TOP_BYTES_PER_S / 4);
        crowd = 24;
        begin(before);
        for (int serial = after + 1; serial <= before; serial++) {
            stage.stop(Stage.address(serial));
        }
        lend(after);
        publish(10);
        join(4);
        publish(3);

        assertThatRelaysCarry(LIVE);
    }

    @Test
    void stripesOutlastTheSixteenthBox() {
        begin(16);
        stage.stop(Stage.address(16));
        publish(10);
        join(4);
        publish(1);

        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .noneMatch(order -> order.read(new OrderDecoder()).stripe() == -1);
        assertThatRelaysCarry(LIVE);
    }

    @Test
    void rootsThatAShardOrdersWhileItHearsNoOriginFindTheEdge() {
        lend(10);
        publish(5);
        stage.lost = datagram -> datagram.from() == Stage.ORIGIN && datagram.to() == SHARD_A;
        stage.transport.originLacks = segment -> SegmentKey.sequence(segment) < edge - 6;
        publish(20);
        join(crowd);
        publish(6);

        assertThatRelaysCarry(LIVE);
    }

    @Test
    void aRelayOffersNoSegmentThatItsBoxHasDropped() {
        begin(10);
        long dropped = LIVE + edge - 1;
        boxes.forEach(box -> box.onLost(dropped));
        stage.runMs(100);
        stage.transport.transfers.clear();
        Ending ending = Ending.request(viewers.getFirst(), dropped);
        stage.runMs(4_000);

        assertThat(ending.played).isEqualTo(dropped);
        assertThat(stage.transport.transfers)
                .filteredOn(each -> each.ticket.segment() == dropped)
                .first()
                .matches(each -> each.ticket.isCentral());
    }

    @Test
    void newViewersGetTheLowestRungFromRelaysAfterItHasBeenRelistedAsSmall() {
        Catalog usual = stage.catalog;
        List<Track> slate = List.of(
                new Track(1_000, 2 * Stage.LOW_BYTES, 4_000, 0, 1, Stage.SEGMENT_BYTES),
                usual.title(1).track(1));
        stage.catalog = Catalog.of(List.of(usual.title(0), new Title(1, "match", slate, true, 0, 0)));
        begin(40);
        stage.catalog = usual;
        publish(3);
        viewers.clear();
        join(4);
        long lowest = SegmentKey.onTrack(LIVE, 1);
        publish(3, lowest);

        assertThatRelaysCarry(lowest);
        assertThat(boxes).allMatch(box -> box.counters().get(HomeCounter.LEASES_NOT_HELD) == 0);
    }

    private void begin(int count) {
        lend(count);
        stage.runMs(20_000);
        join(crowd);
        publish(6);
    }

    private void lend(int count) {
        while (boxes.size() < count) {
            boxes.add(stage.box(boxes.size() + 1, 4));
        }
    }

    private void join(int count) {
        for (int left = count; left > 0; left--) {
            viewers.add(stage.viewer(FIRST_VIEWER + joined++));
        }
    }

    private void publish(int segments) {
        publish(segments, LIVE);
    }

    /** Each viewer asks for each segment of this rendition between one and three seconds after it is published. */
    private void publish(int segments, long rendition) {
        for (int left = segments; left > 0; left--) {
            long segment = rendition + ++edge;
            origin.onPublished(SegmentKey.onTrack(segment, 0));
            origin.onPublished(SegmentKey.onTrack(segment, 1));
            for (int nth = 0; nth < viewers.size(); nth++) {
                Home viewer = viewers.get(nth);
                stage.after(
                        1_000_000 + 2_000_000L * nth / viewers.size(),
                        () -> endings.add(Ending.request(viewer, segment)));
            }
            stage.runMs(4_000);
        }
    }

    private void assertThatRelaysCarry(long rendition) {
        stage.transport.transfers.clear();
        endings.clear();
        publish(4, rendition);
        stage.runMs(3_000);

        assertThat(endings).allMatch(ending -> SegmentKey.rendition(ending.played) == SegmentKey.rendition(rendition));
        assertThat(bytes(each -> isViewers(each) && each.ticket.isCentral()))
                .isLessThan(bytes(SmallTreesTest::isViewers) / 10);
    }

    private void assertThatARootIsReplaced() {
        List<Long> before = roots();
        stage.stop(address(before.getFirst()));
        publish(2);

        assertThat(roots()).hasSameSizeAs(before);
    }

    private static long address(long box) {
        return Stage.address((int) (box - Stage.id(0)));
    }

    /** The boxes that take the next segment's top rung from the origin. */
    private List<Long> roots() {
        stage.transport.transfers.clear();
        publish(1);
        return stage.transport.transfers.stream()
                .filter(each -> !isViewers(each) && each.ticket.isCentral() && each.ticket.segment() == LIVE + edge)
                .map(each -> each.ticket.holder())
                .distinct()
                .toList();
    }

    private static boolean isViewers(Scripted transfer) {
        return transfer.ticket.holder() >= Stage.id(FIRST_VIEWER);
    }

    private long bytes(Predicate<Scripted> which) {
        return stage.transport.transfers.stream()
                .filter(which)
                .mapToLong(Scripted::receivedBytes)
                .sum();
    }
}
