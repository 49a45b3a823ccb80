package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.transfer.Transfer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Once trouble is over, a player that follows advice is soon on the top rung again. */
class RecoveryTest {
    private static final int TOP = 0;
    private static final int SEGMENTS = 8 * Shelf.RUN;
    private static final long ELSEWHERE = SEGMENT + 6 * Shelf.RUN;

    private final Stage stage = new Stage(SHARD_A);
    private final Home viewer = stage.viewer(500);
    private final Shard shard;
    private int sequence;
    private int advised;

    RecoveryTest() {
        stage.catalog = Stage.ladder(SEGMENTS);
        shard = stage.shard(SHARD_A);
        stage.transport.script = Scripted::flow;
    }

    @Test
    void aHomeThatBeganAmongFewBoxesAndHasSinceFoundPlentyStartsOnTheTopRung() {
        stage.lend(2, 1);
        play(2, 4_000);
        IntStream.rangeClosed(3, 20).forEach(serial -> stage.box(serial, 1));
        stage.runMs(13_000);
        sequence = Shelf.RUN;
        play(9, 4_000);

        assertThat(viewer.outlook(ELSEWHERE)).isEqualTo(TOP);
    }

    @Test
    void wordThatShelvesAreBareLapsesInAHomeThatHasKnownThemFull() {
        stage.lend(20, 1);
        stage.runMs(20_000);
        play(4, 4_000);
        Title film = stage.catalog.title(0);
        stage.catalog =
                Catalog.of(List.of(film, stage.catalog.title(1), new Title(2, "new", film.tracks(), false, 0, 0)));
        for (int serial = 100; serial < 104; serial++) {
            new Puppet(stage, serial)
                    .list(SegmentKey.of(2, TOP, 0), ask -> ask.flags().fresh(true));
        }
        sequence = Shelf.RUN;
        play(2, 4_000);
        assertThat(viewer.outlook(ELSEWHERE)).isNotEqualTo(TOP);
        play(7, 4_000);

        assertThat(viewer.outlook(ELSEWHERE + Shelf.RUN)).isEqualTo(TOP);
    }

    @Test
    void theOnlyHolderIsUsedSoonAfterARestartDuringWhichItWasGranted() {
        stage.lend(1, 1);
        stage.stop(Stage.address(1));
        Ending.request(viewer);
        stage.runMs(4_000);
        stage.box(1, 1);
        for (int tries = 0; tries < 5; tries++) {
            Ending.request(viewer);
            stage.runMs(4_000);
        }
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void soDoesOneWhoseOnlyPoolWasThinAndHasFilled() {
        stage.lend(2, 1);
        play(2, 4_000);
        IntStream.rangeClosed(3, 20).forEach(serial -> stage.box(serial, 1));
        play(7, 4_000);

        assertThat(viewer.outlook(ELSEWHERE)).isEqualTo(TOP);
    }

    @Test
    void oneSlowBoxThatStillDeliversEarlyCostsNoStartItsTopRung() {
        playThroughSlowBoxes(1);
        assertThat(viewer.outlook(ELSEWHERE)).isEqualTo(TOP);
    }

    @Test
    void norDoTwoInARow() {
        playThroughSlowBoxes(2);
        assertThat(viewer.outlook(ELSEWHERE)).isEqualTo(TOP);
    }

    @Test
    void boxesThatTogetherAreTooSlowForAStartDo() {
        playThroughSlowBoxes(0);
        stage.transport.script = each -> each.flow(Stage.SEGMENT_BYTES / 20);
        play(2, 4_000);
        assertThat(viewer.outlook(ELSEWHERE)).isNotEqualTo(TOP);
    }

    @Test
    void aPlayerThatCannotReadAheadClimbsBackThroughLongSegmentsInFortySeconds() {
        playLongSegmentsWhileTransfersBreak(2_800_000);
        assertThat(advised).isNotEqualTo(TOP);
        play(4, 6_000);
        assertThat(advised).isEqualTo(TOP);
    }

    @Test
    void aSecondOfBrokenTransfersCostsItNoSegmentAndNoRung() {
        playLongSegmentsWhileTransfersBreak(1_000_000);
        assertThat(advised).isEqualTo(TOP);
        play(4, 6_000);
        assertThat(advised).isEqualTo(TOP);
    }

    private void playLongSegmentsWhileTransfersBreak(int forUs) {
        int[] kbps = {4_000, 2_000, 1_000, 400};
        stage.catalog = Stage.catalog(IntStream.range(0, kbps.length)
                .mapToObj(track ->
                        new Track(kbps[track], kbps[track] * 750, 6_000, SEGMENTS, track < 3 ? track + 1 : Track.NONE))
                .toArray(Track[]::new));
        stage.lend(40, 1);
        play(4, 6_000);
        assertThat(advised).isEqualTo(TOP);

        stage.transport.script = each -> each.finish(Transfer.End.BROKEN);
        stage.after(forUs, () -> stage.transport.script = Scripted::flow);
        play(2, 6_000);
    }

    @Test
    void fullBoxesThatDelayNothingCostAPlayerThatCannotReadAheadNoRung() {
        stage.lend(40, 1);
        play(4, 4_000);
        stage.transport.script = each -> {
            if (stage.transport.transfers.indexOf(each) % 3 == 0) {
                each.flow();
            } else {
                each.finish(Transfer.End.BROKEN);
            }
        };
        for (int left = 10; left > 0; left--) {
            play(1, 4_000);
            assertThat(advised).isEqualTo(TOP);
        }
    }

    @Test
    void aBoxThatMostlyDeliversIsNotReportedForABadChunk() {
        stage.lend(1, 1);
        play(4, 4_000);
        stage.transport.script = each -> {
            each.finish(Transfer.End.CORRUPT);
            stage.transport.script = Scripted::flow;
        };
        play(8, 4_000);
        assertThat(shard.explainBox(Stage.id(1)).trust()).isEqualTo(1);
    }

    /** Each takes nearly as long as a fetch puts up with, and the segment is in well before it is needed. */
    private void playThroughSlowBoxes(int segments) {
        stage.lend(20, 1);
        viewer.readAhead(4_000_000);
        play(6, 4_000);
        assertThat(viewer.outlook(ELSEWHERE)).isEqualTo(TOP);
        stage.transport.script = each -> each.flow(Stage.SEGMENT_BYTES * 10L / 38);
        play(segments, 4_000);
    }

    private void play(int segments, int segmentMs) {
        advised = sequence % Shelf.RUN == 0 ? viewer.outlook(SEGMENT + sequence) : advised;
        for (int left = segments; left > 0; left--, sequence++) {
            long segment = SegmentKey.of(0, advised, sequence);
            Ending ending = new Ending();
            viewer.request(segment, 4_000_000, sequence == 0, false, ending);
            advised = viewer.outlook(SEGMENT + sequence + 1);
            stage.runMs(4_000);
            assertThat(ending.played)
                    .as("segment %d, at its deadline", sequence)
                    .isEqualTo(segment);
            stage.runMs(segmentMs - 4_000);
        }
    }
}
