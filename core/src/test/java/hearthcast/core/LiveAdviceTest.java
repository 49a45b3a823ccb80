package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lone viewer of a channel, and its advice. Unless a test lends some, no box relays it. */
class LiveAdviceTest {
    private static final int TOP = 0;
    private static final int LOWEST = 1;

    @Test
    void itClimbsWhileTheCapIsFree() {
        assertThat(trackAfterAMinute(50_000_000)).isEqualTo(TOP);
    }

    @Test
    void itLeavesASmallCapToOthers() {
        assertThat(trackAfterAMinute(2_000_000)).isEqualTo(LOWEST);
    }

    @Test
    void itIsAdvisedTheMiddleRungWhileTheTopOnesEncoderIsDead() {
        Stage stage = new Stage(SHARD_A);
        int middle = 2;
        List<Track> tracks = List.of(
                new Track(4_000, 2_000_000, 4_000, 0, middle),
                new Track(400, 200_000, 4_000, 0, Track.NONE),
                new Track(2_000, 1_000_000, 4_000, 0, LOWEST));
        stage.catalog = Catalog.of(List.of(new Title(0, "match", tracks, true, 0, 0)));
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        Origin origin = stage.origin(5_000_000);
        stage.lend(8, 4);
        Home viewer = stage.viewer(50);
        viewer.readAhead(32_000_000);
        List<Integer> advice = new ArrayList<>();
        for (int sequence = 100; sequence < 140; sequence++) {
            for (int track = sequence >= 105 && sequence < 125 ? LOWEST : TOP; track <= middle; track++) {
                origin.onPublished(SegmentKey.of(0, track, sequence));
            }
            stage.runMs(2_000);
            viewer.request(SegmentKey.of(0, middle, sequence), 4_000_000, sequence == 100, false, new Ending());
            advice.add(viewer.outlook(SegmentKey.of(0, TOP, sequence + 1)));
            stage.runMs(2_000);
        }

        assertThat(advice.subList(10, 25)).as("of %s", advice).containsOnly(middle);
        assertThat(advice.getLast()).isEqualTo(TOP);
    }

    @Test
    void aCrowdIsNotPromisedWhatOnlyTheOriginHas() {
        Stage stage = new Stage(SHARD_A);
        stage.catalog = twoRungs();
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        Origin origin = stage.origin(50_000_000);
        stage.lend(200, 2);
        List<Home> crowd = IntStream.range(300, 360).mapToObj(stage::viewer).toList();
        crowd.forEach(viewer -> viewer.readAhead(32_000_000));
        // No relay gets the top rung, as when they are too new to have caught up.
        stage.transport.originLacks = segment -> SegmentKey.track(segment) == TOP;
        List<Integer> advice = new ArrayList<>();
        for (int sequence = 100; sequence < 104; sequence++) {
            long segment = SegmentKey.of(0, LOWEST, sequence);
            origin.onPublished(SegmentKey.onTrack(segment, TOP));
            origin.onPublished(segment);
            stage.runMs(1_000);
            crowd.forEach(viewer -> viewer.request(segment, 4_000_000, false, false, new Ending()));
            stage.runMs(3_000);
            advice.add(crowd.getLast().outlook(SegmentKey.of(0, TOP, sequence + 1)));
        }

        assertThat(advice).containsOnly(LOWEST);
    }

    @Test
    void aJoinerWhoseRelaysLackAnOlderSegmentSoonAsksForOthers() {
        Stage stage = new Stage(SHARD_A);
        stage.catalog = twoRungs();
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        Origin origin = stage.origin(5_000_000);
        stage.lend(100, 2);
        List<Home> crowd = IntStream.range(300, 360).mapToObj(stage::viewer).toList();
        long older = SegmentKey.of(0, TOP, 102);
        stage.transport.originLacks = segment -> segment == older;
        for (int sequence = 100; sequence < 105; sequence++) {
            long segment = SegmentKey.of(0, TOP, sequence);
            origin.onPublished(segment);
            origin.onPublished(SegmentKey.onTrack(segment, LOWEST));
            crowd.forEach(viewer -> Ending.request(viewer, segment));
            stage.runMs(4_000);
        }

        stage.viewer(400).request(older, 4_000_000, true, true, new Ending());
        stage.runMs(800);

        assertThat(stage.sent(AskDecoder.TEMPLATE_ID))
                .filteredOn(ask -> ask.from() == Stage.address(400))
                .hasSize(2);
    }

    @Test
    void aThrongsJoinerIsPromisedItsSecondSegmentBeforeItsRelaysHaveAnswered() {
        assertThat(adviceForAJoinerAfter(4)).containsExactly(LOWEST, TOP);
    }

    @Test
    void butNotWhileTheRelaysAreNew() {
        assertThat(adviceForAJoinerAfter(0)).containsExactly(LOWEST, LOWEST);
    }

    /** On its first two segments, when it has heard only from its shard and the throng came so many segments ago. */
    private static List<Integer> adviceForAJoinerAfter(int segments) {
        Stage stage = new Stage(SHARD_A);
        stage.catalog = twoRungs();
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        Origin origin = stage.origin(5_000_000);
        stage.lend(200, 2);
        int edge = 100 + segments;
        for (int sequence = 99; sequence <= edge; sequence++) {
            long segment = SegmentKey.of(0, TOP, sequence);
            origin.onPublished(segment);
            origin.onPublished(SegmentKey.onTrack(segment, LOWEST));
            stage.runMs(3_500);
            for (int serial = 300; serial < 360 && sequence == 100; serial++) {
                new Puppet(stage, serial)
                        .list(segment, ask -> ask.lineBytesPerS(5e6f).flags().urgent(false));
            }
        }
        Home joiner = stage.viewer(400);
        joiner.readAhead(32_000_000);
        joiner.prepare(SegmentKey.of(0, TOP, 0));
        stage.runMs(10);

        int first = joiner.outlook(SegmentKey.of(0, TOP, edge - 2));
        joiner.request(SegmentKey.of(0, first, edge - 2), 4_000_000, true, false, new Ending());
        return List.of(first, joiner.outlook(SegmentKey.of(0, TOP, edge - 1)));
    }

    @Test
    void relaysThatAreFullInASegmentsFirstSecondsCostItNoRung() {
        Watching watching = new Watching();
        watching.stage.transport.script = transfer -> {
            if (transfer.ticket.holder() == Stage.id(Watching.VIEWER)) {
                transfer.finish(Transfer.End.TURNED_AWAY);
            } else {
                transfer.flow();
            }
        };

        assertThat(watching.adviceAfter(3_000)).isEqualTo(TOP);
    }

    @Test
    void aSegmentThatIsStillComingDownTheTreesIsPromised() {
        assertThat(new Watching().adviceAfter(0)).isEqualTo(TOP);
    }

    @Test
    void butNotJustAfterBoxesHaveFallenSilentTogether() {
        Watching watching = new Watching();
        int[] silent = {3};
        watching.stage.transport.silentTo = (_, holder) -> holder == Stage.id(Watching.VIEWER) && silent[0]-- > 0;
        watching.adviceAfter(3_000);
        watching.stage.runMs(1_000);

        assertThat(watching.adviceAfter(0)).isEqualTo(LOWEST);
    }

    @Test
    void inAThrongItIsPromisedWhileRelaysHaveItsLowestRung() {
        Watching watching = new Watching().inAThrong();
        watching.stage.transport.originLacks = segment -> segment == SegmentKey.of(0, TOP, watching.sequence + 1);

        assertThat(watching.adviceAfter(2_500)).isEqualTo(TOP);
    }

    @Test
    void andNotIfTheyShouldHaveThatAndDoNot() {
        Watching watching = new Watching().inAThrong();
        watching.stage.transport.originLacks = segment -> SegmentKey.sequence(segment) > watching.sequence;

        assertThat(watching.adviceAfter(2_500)).isEqualTo(LOWEST);
    }

    @Test
    void aViewerGetsTheTwoRelaysThatAPromiseNeedsFromAShardThatIsBehind() {
        Watching watching = new Watching().inAThrong();
        watching.shard.expect(new BehindShardTest.Queued(0, 150));
        watching.stage.runMs(900);
        watching.shard.expect(new BehindShardTest.Queued(0, 0));
        watching.viewer = watching.stage.viewer(Watching.VIEWER + 1);
        watching.viewer.readAhead(32_000_000);
        watching.adviceAfter(0);
        watching.stage.runMs(4_000);

        assertThat(watching.adviceAfter(0)).isEqualTo(TOP);
    }

    /** A viewer that has played the top rung from relays for a while, one segment behind the edge. */
    private static final class Watching {
        static final int VIEWER = 500;

        final Stage stage = new Stage(SHARD_A);
        private final Origin origin;
        private final Shard shard;
        private Home viewer;
        private int sequence = 100;
        private int advised = LOWEST;

        Watching() {
            stage.catalog = twoRungs();
            stage.transport.script = Scripted::flow;
            shard = stage.shard(SHARD_A);
            origin = stage.origin(5_000_000);
            stage.lend(40, 4);
            viewer = stage.viewer(VIEWER);
            viewer.readAhead(32_000_000);
            watchUntil(112);
        }

        /** It learns of the others as it renews its grants. */
        Watching inAThrong() {
            while (sequence < 128) {
                for (int serial = 0; serial < 5; serial++) {
                    new Puppet(stage, 5 * sequence + serial).list(SegmentKey.of(0, TOP, sequence), _ -> {});
                }
                watchUntil(sequence + 1);
            }
            return this;
        }

        private void watchUntil(int end) {
            while (sequence < end) {
                adviceAfter(3_000);
                stage.runMs(1_000);
            }
            assertThat(advised).isEqualTo(TOP);
        }

        /** On the next segment, this long after it is published. */
        int adviceAfter(int ms) {
            origin.onPublished(SegmentKey.of(0, TOP, sequence + 1));
            origin.onPublished(SegmentKey.of(0, LOWEST, sequence + 1));
            stage.runMs(ms + 50);
            viewer.request(SegmentKey.of(0, advised, sequence), 4_000_000, sequence == 100, false, new Ending());
            advised = viewer.outlook(SegmentKey.of(0, TOP, ++sequence));
            return advised;
        }
    }

    private static Catalog twoRungs() {
        List<Track> tracks =
                List.of(new Track(4_000, 2_000_000, 4_000, 0, LOWEST), new Track(1_000, 500_000, 4_000, 0, Track.NONE));
        return Catalog.of(List.of(new Title(0, "match", tracks, true, 0, 0)));
    }

    private static int trackAfterAMinute(long capBytesPerS) {
        Stage stage = new Stage(SHARD_A);
        stage.catalog = twoRungs();
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        Origin origin = stage.origin(capBytesPerS);
        stage.runMs(20_000);
        Home viewer = stage.viewer(50);
        viewer.readAhead(32_000_000);
        int advised = LOWEST;
        for (int sequence = 100; sequence < 115; sequence++) {
            origin.onPublished(SegmentKey.of(0, TOP, sequence));
            origin.onPublished(SegmentKey.of(0, LOWEST, sequence));
            stage.runMs(1_000);
            long segment = SegmentKey.of(0, advised, sequence);
            Ending ending = new Ending();
            viewer.request(segment, 4_000_000, sequence == 100, false, ending);
            stage.runMs(3_000);
            assertThat(ending.played).isEqualTo(segment);
            advised = viewer.outlook(SegmentKey.of(0, TOP, sequence + 1));
        }
        return advised;
    }
}
