package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.auth.Rank;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A player that names its own rung, with the viewer's advice or against it. */
class AdviceTest {
    private static final int SEGMENTS = 40;

    private final Stage stage = new Stage(SHARD_A);
    private final Home viewer = stage.viewer(50);
    private long playedBytes;

    AdviceTest() {
        stage.catalog = Stage.ladder(SEGMENTS);
        stage.shard(SHARD_A);
        stage.lend(20, 1);
        stage.transport.script = Scripted::flow;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void aPlayerThatFollowsIsSoonOnTheTopRungAndNothingIsFetchedInVain(int aheadS) {
        List<Integer> tracks = play(aheadS, (_, advised) -> advised);
        assertThat(tracks.subList(4, SEGMENTS)).containsOnly(0);
        assertThat(fetchedBytes()).isLessThan(playedBytes * 11 / 10);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "20, 0", "20, 1"})
    void aPlayerThatIgnoresAdviceGetsWhatItNamesAndWastesAtMostOneWindow(int aheadS, int track) {
        play(aheadS, (_, _) -> track);
        assertThat(fetchedBytes() - playedBytes).isLessThanOrEqualTo((1L + aheadS / 4) * Stage.SEGMENT_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void aPlayerThatKeepsChangingItsMindIsNeverRefused(int every) {
        play(20, (sequence, _) -> sequence / every % 2);
        assertThat(fetchedBytes()).isLessThan(3 * playedBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void aPlayerThatWasSlowToClimbIsNotSentBackByWhatWasReadAheadForIt(int lateBy) {
        List<Integer> tracks = play(20, (sequence, advised) -> sequence >= 10 && sequence < 10 + lateBy ? 1 : advised);
        assertThat(tracks.subList(10 + lateBy, SEGMENTS)).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"6000000, 0", "600000, 1"})
    void aNewHomeStartsOnTheTopRungIfAllItsNeighboursLinesCarryIt(float slowestBytesPerS, int track) {
        for (int serial = 100; serial < 120; serial++) {
            float line = serial == 105 ? slowestBytesPerS : 12_000_000;
            new Puppet(stage, serial)
                    .list(SEGMENT, ask -> ask.lineBytesPerS(line).flags().urgent(false));
        }
        viewer.readAhead(20_000_000);
        viewer.prepare(SEGMENT);
        stage.runMs(200);

        assertThat(stage.transport.transfers).isEmpty();
        assertThat(viewer.outlook(SEGMENT)).isEqualTo(track);
        viewer.request(SegmentKey.of(0, track, 0), 4_000_000, true, false, new Ending());
        assertThat(viewer.outlook(SEGMENT + 1)).isEqualTo(track);
    }

    /** Its pauses between unanswered asks, and its hold after them, are random. So it is judged over many starts. */
    @Test
    void aPlayerThatCannotReadAheadIsSoonBackOnTopOnceItsBoxesAre() {
        List<Integer> backOnTop = backOnTopAfterCuts();
        assertThat(backOnTop.get(29)).as("of %s", backOnTop).isLessThanOrEqualTo(12);
        assertThat(backOnTop).allMatch(request -> request <= 15);
    }

    @Test
    @ExpectedToFail(value = "a cut line is taken for a jam, which is held", withExceptions = AssertionError.class)
    void andAlwaysWithinSixteenSeconds() {
        assertThat(backOnTopAfterCuts()).allMatch(request -> request <= 12);
    }

    private static List<Integer> backOnTopAfterCuts() {
        return IntStream.range(0, 40)
                .mapToObj(start -> new AdviceTest().playThroughACut(start * 100).lastIndexOf(1) + 1)
                .sorted()
                .toList();
    }

    private List<Integer> playThroughACut(int afterMs) {
        stage.runMs(afterMs);
        stage.origin(60_000);
        int advised = viewer.outlook(SEGMENT);
        List<Integer> tracks = new ArrayList<>();
        for (int sequence = 0; sequence < 16; sequence++) {
            boolean areAway = sequence == 6 || sequence == 7;
            stage.lost = datagram -> areAway && datagram.to() == Stage.address(50);
            stage.transport.script = areAway ? _ -> {} : Scripted::flow;
            viewer.request(SegmentKey.of(0, advised, sequence), 4_000_000, sequence == 0, false, new Ending());
            tracks.add(advised);
            advised = viewer.outlook(SEGMENT + sequence + 1);
            stage.runMs(4_000);
        }
        assertThat(tracks.subList(7, 10)).contains(1);
        return tracks;
    }

    @Test
    void itIsLoweredAtItsNextRequestIfHalfOfItsBoxesHaveLeftSinceTheLast() {
        List<Integer> tracks = play(0, (sequence, advised) -> {
            if (sequence == 6) {
                stage.after(
                        2_500_000, () -> IntStream.rangeClosed(1, 10).forEach(box -> stage.stop(Stage.address(box))));
            }
            return advised;
        });
        assertThat(tracks.subList(4, 9)).containsExactly(0, 0, 0, 0, 1);
        assertThat(tracks.subList(12, SEGMENTS)).containsOnly(0);
    }

    @Test
    void aPlayerThatHasChosenIsReadAheadForAndRidesOutAGap() {
        stage.after(60_000_000, () -> stage.transport.script = _ -> {});
        stage.after(70_000_000, () -> stage.transport.script = Scripted::flow);
        play(20, (_, _) -> 1);
    }

    @Test
    void aRequestThatThePlayerHasLeftForALowerRungStandsAsideAtOnce() {
        play(0, (_, advised) -> advised);
        stage.transport.script = _ -> {};
        Ending left = new Ending();
        viewer.request(SEGMENT + 5, 20_000_000, false, false, left);
        stage.runMs(2_000);
        stage.transport.transfers.clear();
        stage.transport.script = transfer -> {
            if (SegmentKey.track(transfer.ticket.segment()) == 1) {
                transfer.flow();
            }
        };
        for (int sequence = 5; sequence < 10; sequence++) {
            Ending next = new Ending();
            viewer.request(SegmentKey.of(0, 1, sequence), 4_000_000, false, false, next);
            stage.runMs(4_000);
            assertThat(next.ends).containsExactly("PLAYED");
        }

        assertThat(stage.transport.transfers)
                .filteredOn(transfer -> transfer.ticket.segment() == SEGMENT + 5)
                .isNotEmpty()
                .allMatch(transfer -> transfer.ticket.plea().rank() == Rank.AHEAD);
        assertThat(left.ends).containsExactly("TOO_SLOW");
    }

    @ParameterizedTest
    @ValueSource(ints = {75_000, 100_000, 250_000})
    void onAThinLineARequestThatThePlayerHasLeftCostsNoLowerOne(int lineBytesPerS) {
        stage.transport.script = _ -> {};
        for (int step = 0; step < 3_000; step++) {
            stage.after(step * 10_000L, () -> {
                List<Scripted> open = stage.transport.transfers.stream()
                        .filter(Scripted::isOpen)
                        .toList();
                open.forEach(transfer -> transfer.receive(lineBytesPerS / 100 / open.size()));
            });
        }
        viewer.request(SEGMENT, 20_000_000, false, false, new Ending());
        viewer.outlook(SEGMENT + 1);
        stage.runMs(1_000);
        for (int sequence = 0; sequence < 5; sequence++) {
            Ending next = new Ending();
            viewer.request(Stage.LOW + sequence, 4_000_000, false, false, next);
            stage.runMs(4_000);
            assertThat(next.ends).as("segment %d", sequence).containsExactly("PLAYED");
        }
    }

    @Test
    void oneSegmentThatIsAskedForOnTwoRungsIsPlayedOnBoth() {
        play(0, (_, advised) -> advised);
        Ending upper = new Ending();
        Ending lower = new Ending();
        viewer.request(SEGMENT + 5, 30_000_000, false, false, upper);
        viewer.request(Stage.LOW + 5, 30_000_000, false, false, lower);
        stage.runMs(4_000);
        assertThat(List.of(upper.played, lower.played)).containsExactly(SEGMENT + 5, Stage.LOW + 5);
    }

    @Test
    void aRequestThatStoodAsideGetsItsTurnBackWhileAnotherTitleKeepsTheLine() {
        Origin origin = stage.origin(50_000_000);
        play(0, (_, advised) -> advised);
        origin.onPublished(Stage.LIVE);
        stage.transport.script = transfer ->
                transfer.flow(SegmentKey.title(transfer.ticket.segment()) == 1 ? 100_000 : Stage.UPLINK_BYTES_PER_S);
        viewer.request(Stage.LIVE, 20_000_000, true, false, new Ending());
        stage.runMs(2_000);
        Ending upper = new Ending();
        viewer.request(SEGMENT + 5, 20_000_000, false, false, upper);
        viewer.request(Stage.LOW + 5, 20_000_000, false, false, new Ending());
        stage.runMs(4_000);
        assertThat(upper.played).isEqualTo(SEGMENT + 5);
    }

    @Test
    void aRequestThatTakesAnyRungStaysInsuredWhenAnotherPlayerNamesItsOwn() {
        play(0, (_, advised) -> advised);
        stage.transport.script =
                transfer -> transfer.flow(SegmentKey.track(transfer.ticket.segment()) == 0 ? 20_000 : 2_000_000);
        Ending any = Ending.request(viewer, SEGMENT + 5);
        viewer.request(Stage.LOW + 2, 4_000_000, false, false, new Ending());
        stage.runMs(4_000);
        assertThat(any.played).isEqualTo(Stage.LOW + 5);
    }

    @Test
    void aDeadlineThatEndsWhileAFreeBoxIsAnsweringIsNotBlamedOnCapacity() {
        viewer.request(SEGMENT, 4_000_000, false, false, new Ending());
        stage.runMs(4_000);
        Ending hasty = new Ending();
        viewer.request(SEGMENT + 1, 3_000, false, false, hasty);
        stage.runMs(10);
        assertThat(hasty.ends).containsExactly("TOO_SLOW");
    }

    @Test
    void aRunThatHasBeenReadAheadIsNotAskedForAgainWhenItsGrantsEnd() {
        Stage two = new Stage(SHARD_A, Stage.SHARD_B);
        two.catalog = Stage.ladder(SEGMENTS);
        two.shard(SHARD_A);
        two.shard(Stage.SHARD_B);
        two.lend(40, 1);
        two.transport.script = Scripted::flow;
        Home watcher = two.viewer(50);
        watcher.readAhead(24_000_000);
        for (int sequence = 0; sequence < SEGMENTS; sequence++) {
            watcher.request(SEGMENT + sequence, 4_000_000, sequence == 0, true, new Ending());
            two.runMs(4_000);
        }

        assertThat(two.asks).isEqualTo(Math.ceilDiv(SEGMENTS, Shelf.RUN));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRungThatAPlayerOnlyTriedIsKeptOnlyIfTheTopCannotBeHad(boolean isTopToBeHad) {
        Stage cold = new Stage(SHARD_A);
        cold.catalog = Stage.ladder(SEGMENTS);
        cold.shard(SHARD_A);
        cold.origin(50_000_000);
        cold.transport.script = transfer ->
                transfer.flow(isTopToBeHad || SegmentKey.track(transfer.ticket.segment()) == 1 ? 10_000_000 : 20_000);
        Home mpv = cold.viewer(50);
        mpv.readAhead(32_000_000);
        cold.runMs(2_000);
        for (int sequence = 0; sequence < 2; sequence++) {
            mpv.request(Stage.LOW + sequence, 4_000_000, sequence == 0, false, new Ending());
            cold.runMs(2_000);
        }

        for (int sequence = 2; sequence < 12; sequence++) {
            Ending any = Ending.request(mpv, SEGMENT + sequence);
            while (any.ends.isEmpty()) {
                cold.runMs(10);
            }
            assertThat(any.played).isEqualTo((isTopToBeHad ? SEGMENT : Stage.LOW) + sequence);
        }
    }

    @Test
    void aPatientPlayersSegmentIsAsUrgentAsAnyOthers() {
        viewer.request(SegmentKey.of(0, 1, 0), 20_000_000, false, false, new Ending());
        stage.runMs(1_000);
        assertThat(stage.transport.transfers.getFirst().ticket.plea().dueUs()).isLessThanOrEqualTo(4_000_000);
    }

    /** Asks for advice after each request, as the gateway does. Every request must be played. */
    private List<Integer> play(int aheadS, IntBinaryOperator choice) {
        viewer.readAhead(aheadS * 1_000_000);
        List<Integer> tracks = new ArrayList<>();
        int advised = viewer.outlook(SEGMENT);
        for (int sequence = 0; sequence < SEGMENTS; sequence++) {
            long segment = SegmentKey.of(0, choice.applyAsInt(sequence, advised), sequence);
            Ending ending = new Ending();
            viewer.request(segment, 4_000_000, sequence == 0, false, ending);
            advised = viewer.outlook(SEGMENT + sequence + 1);
            stage.runMs(4_000);
            assertThat(ending.played).as("segment %d", sequence).isEqualTo(segment);
            tracks.add(SegmentKey.track(segment));
            playedBytes += stage.catalog.track(segment).segmentBytes();
        }
        return tracks;
    }

    private long fetchedBytes() {
        return stage.transport.transfers.stream()
                .mapToLong(Scripted::receivedBytes)
                .sum();
    }
}
