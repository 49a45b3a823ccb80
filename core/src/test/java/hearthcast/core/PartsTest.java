package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.BeatDecoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A live match in parts of half a second, and players that ask for each part before it is made. */
class PartsTest {
    private static final long TOP = SegmentKey.onTrack(Stage.LIVE, Track.partsOf(0));
    private static final long LOWEST = SegmentKey.onTrack(Stage.LIVE, Track.partsOf(1));
    private static final int PART_MS = 500;
    private static final int PER_SEGMENT = 8;
    private static final int FIRST_VIEWER = 1_000;

    private final Stage stage = new Stage(Stage.SHARD_A);
    private final List<Player> players = new ArrayList<>();
    private final List<Refusal> refusals = new ArrayList<>();
    private Origin origin;
    private int edge = 800;
    private int partMs = PART_MS;

    PartsTest() {
        Catalog plain = Stage.ladder(1);
        Title match = plain.title(1);
        stage.catalog = Catalog.of(List.of(
                plain.title(0),
                match.withTracks(match.tracks().stream()
                        .map(track -> track.withPartMs(PART_MS))
                        .toList())));
        stage.transport.script = Scripted::flow;
        stage.shard(Stage.SHARD_A);
        origin = stage.origin(4_000_000);
    }

    @Test
    void relaysHandOverEachPartBeforeTheNextIsMadeAndFewAsksKeepThemGoing() {
        start(40, 4);
        stage.sent.clear();
        for (int part = 0; part < 240; part++) {
            publish(1);
            assertThat(players).allMatch(player -> player.next > edge);
        }
        assertAllPlay(TOP);
        assertThat(bids(each -> isViewers(each) && each.ticket.isCentral())).isZero();
        long asks = stage.sent(AskDecoder.TEMPLATE_ID).stream()
                .filter(ask -> ask.from() >= Stage.address(FIRST_VIEWER))
                .count();
        assertThat(asks / 4.0 / 30).as("asks for each viewer in 4 s").isLessThan(0.2);
    }

    @Test
    void rootsBeatOftenEnoughToLeaveADeadShardBeforeTheirChildrensGrantsRunOut() {
        // So many boxes are told to beat every 8 s.
        start(480, 12);
        publish(20);
        stage.sent.clear();
        stage.transport.transfers.clear();
        publish(48);

        assertThat(roots())
                .isNotEmpty()
                .allSatisfy(root -> assertThat(stage.sent(BeatDecoder.TEMPLATE_ID))
                        .filteredOn(beat -> beat.from() == Stage.address((int) (root - Stage.id(0))))
                        .hasSizeGreaterThanOrEqualTo(5));
    }

    @Test
    void aShardOrdersNoRootsBesideThoseOfADeadOneWhoseTreesStillWork() {
        stage.topology = new Stage(Stage.SHARD_A, Stage.SHARD_B).topology;
        origin = stage.origin(4_000_000);
        List<Long> shards = List.of(Stage.SHARD_A, Stage.SHARD_B);
        shards.forEach(stage::shard);
        start(120, 12);
        publish(120);
        stage.stop(shards.get(stage.topology.regions().getFirst().choice(~SegmentKey.title(TOP), 0)));
        stage.sent.clear();
        publish(30);

        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID))
                .anyMatch(answer -> answer.to() >= Stage.address(FIRST_VIEWER));
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID))
                .noneMatch(order -> order.read(new OrderDecoder()).root() == 1);
        publish(90);
        assertAllPlay(TOP);
    }

    @Test
    void boxesOfAnOlderReleaseAreNotToldToRelayThem() {
        stage.leaveOutFrom(JoinEncoder.TEMPLATE_ID, JoinEncoder.cutsEncodingOffset());
        start(40, 4);
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void withNoBoxesTheOriginSendsEachPartAsItIsMade() {
        origin = stage.origin(40_000_000);
        start(0, 1);
        publish(40);
        assertAllPlay(TOP);
        assertThat(bids(_ -> true)).isLessThan(3 * 40);
    }

    @Test
    void soItDoesIfTheyAreShorterThanTheirTarget() {
        origin = stage.origin(40_000_000);
        start(0, 1);
        partMs = PART_MS * 85 / 100;
        int late = 0;
        for (int part = 0; part < 200; part++) {
            publish(1);
            late += players.getFirst().next > edge ? 0 : 1;
        }
        assertAllPlay(TOP);
        assertThat(late).as("parts that came only after the next was made").isLessThan(20);
        assertThat(bids(_ -> true)).isLessThan(2 * 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6})
    void noPartIsRefusedWhenHalfTheBoxesGoAtOnce(int partsBefore) {
        start(80, 8);
        publish(partsBefore);
        IntStream.rangeClosed(1, 40).forEach(serial -> stage.stop(Stage.address(serial)));
        publish(5 * PER_SEGMENT);
        assertAllPlay(TOP);
    }

    @Test
    void aThrongLeavesTheOriginAloneWhileTheEncoderStallsAndThenGoesOn() {
        start(80, 24);
        stage.runMs(10_000);
        assertThat(refusals).isNotEmpty().containsOnly(Refusal.NOT_PUBLISHED);
        // The first to join have not heard that they are a throng.
        assertThat(bids(each -> each.ticket.holder() > Stage.id(FIRST_VIEWER + 20) && each.ticket.isCentral()))
                .isZero();
        publish(1);
        refusals.clear();
        publish(3 * PER_SEGMENT);
        assertAllPlay(TOP);
    }

    @Test
    void relaysFollowNumbersThatJumpAhead() {
        start(40, 8);
        edge += 10_000;
        players.forEach(player -> player.next = edge + 1);
        publish(2 * PER_SEGMENT);
        refusals.clear();
        stage.transport.transfers.clear();
        publish(2 * PER_SEGMENT);
        assertAllPlay(TOP);
        assertThat(bids(each -> isViewers(each) && each.ticket.isCentral())).isZero();
    }

    @Test
    void aRungThatFailsItsTrialsIsNeverPromisedUntilOneSucceeds() {
        stage.transport.script = each -> each.flow(isViewers(each) ? 40_000 : Stage.UPLINK_BYTES_PER_S);
        stage.transport.sizes = part -> stage.catalog.track(part).segmentBytes() / (part >= LOWEST ? 4 : 1);
        start(40, 4);
        publish(6 * PER_SEGMENT);
        assertAllPlay(LOWEST);
        stage.transport.script = Scripted::flow;
        publish(10 * PER_SEGMENT);
        assertAllPlay(TOP);
    }

    @Test
    void rootsWhoseHouseholdsTakeTheUplinkAreReplaced() {
        origin = stage.origin(1_000_000);
        start(40, 8);
        publish(1);
        Set<Long> roots = roots();
        stage.transport.script =
                each -> each.flow(roots.contains(each.ticket.box()) ? 150_000 : Stage.UPLINK_BYTES_PER_S);
        publish(PER_SEGMENT);
        refusals.clear();
        publish(2 * PER_SEGMENT);
        stage.transport.transfers.clear();
        publish(PER_SEGMENT);

        assertThat(roots()).isNotEmpty().doesNotContainAnyElementsOf(roots);
        assertAllPlay(TOP);
    }

    @Test
    void childrenOfAFullRootTurnToTheOriginWithinAPart() {
        start(40, 4);
        publish(1);
        Set<Long> roots = roots();
        stage.transport.transfers.clear();
        stage.transport.script = each -> {
            if (roots.contains(each.ticket.box())) {
                each.finish(Transfer.End.BROKEN);
            } else {
                each.flow();
            }
        };
        publish(2);

        assertThat(roots()).anyMatch(box -> !roots.contains(box));
    }

    @Test
    void aDeepRelayThatHasAParentIsNotGivenARootWhenItAsksForMore() {
        origin = stage.origin(1_000_000);
        start(40, 8);
        publish(1);
        Set<Long> roots = roots();
        Set<Long> deep = IntStream.rangeClosed(1, 40)
                .filter(serial -> stage.sent(OrderDecoder.TEMPLATE_ID).stream()
                        .anyMatch(order -> order.to() == Stage.address(serial)
                                && order.read(new OrderDecoder()).pressing() > 1))
                .mapToObj(Stage::id)
                .collect(Collectors.toSet());
        stage.transport.script = each -> {
            if (deep.contains(each.ticket.holder())) {
                each.finish(Transfer.End.BROKEN);
            } else {
                each.flow();
            }
        };
        publish(PER_SEGMENT);

        assertThat(deep).isNotEmpty();
        assertThat(bids(each -> roots.contains(each.ticket.box()) && deep.contains(each.ticket.holder())))
                .isZero();
    }

    @Test
    void everythingStopsOnceNobodyWatches() {
        start(40, 4);
        players.clear();
        publish(300);
        stage.transport.transfers.clear();
        publish(10);
        assertThat(bids(_ -> true)).isZero();
    }

    private void start(int boxes, int viewers) {
        for (int serial = 1; serial <= boxes; serial++) {
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), MemoryCache.full(stage.catalog));
        }
        stage.runMs(20_000);
        for (int nth = 0; nth < viewers; nth++) {
            publish(nth % 4 == 0 ? 1 : 0);
            players.add(new Player(stage.viewer(FIRST_VIEWER + nth)));
            players.getLast().ask();
        }
        publish(3 * PER_SEGMENT);
        stage.transport.transfers.clear();
    }

    private void publish(int parts) {
        for (int left = parts; left > 0; left--) {
            origin.onPublished(LOWEST + ++edge);
            origin.onPublished(TOP + edge);
            stage.runMs(partMs);
        }
    }

    private void assertAllPlay(long rendition) {
        assertThat(refusals).isEmpty();
        assertThat(players).allMatch(player -> player.rendition == rendition, "on that rung");
        assertThat(players).allMatch(player -> player.next >= edge - 1, "at the edge");
    }

    private static boolean isViewers(Scripted transfer) {
        return transfer.ticket.holder() >= Stage.id(FIRST_VIEWER);
    }

    private Set<Long> roots() {
        return stage.transport.transfers.stream()
                .filter(each -> !isViewers(each) && each.ticket.isCentral())
                .map(each -> each.ticket.holder())
                .collect(Collectors.toSet());
    }

    private long bids(Predicate<Scripted> which) {
        return stage.transport.transfers.stream().filter(which).count();
    }

    /** Takes the advice at each segment's start, and asks again for a part that was refused. */
    private final class Player implements Requester {
        private final Home home;
        private long rendition;
        private int next = edge;

        Player(Home home) {
            this.home = home;
            home.readAhead(12_000_000);
        }

        void ask() {
            if (players.contains(this)) {
                if (rendition == 0 || next % PER_SEGMENT == 0) {
                    rendition = SegmentKey.onTrack(TOP, home.outlook(TOP + next));
                }
                home.request(rendition + next, 2_000_000, false, false, this);
            }
        }

        @Override
        public void onPlayed(long part, Segment content, int centralBytes) {
            next += part == rendition + next ? 1 : 0;
            ask();
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            refusals.add(reason);
            ask();
        }
    }
}
