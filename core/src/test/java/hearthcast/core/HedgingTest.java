package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.protocol.transfer.Chunks;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HedgingTest {
    private final Stage stage = new Stage(SHARD_A);
    private final List<Scripted> transfers = stage.transport.transfers;

    @BeforeEach
    void lend() {
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.box(2, 1);
        stage.runMs(13_000);
    }

    @Test
    void aRequestEndsOnceAndInTimeWithNoSchedulerAtAll() {
        stage.lost = _ -> true;
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(3_900);
        assertThat(ending.ends).containsExactly("NO_SCHEDULER");
        stage.runMs(10_000);
        assertThat(ending.ends).hasSize(1);
    }

    @Test
    void aStalledSourceIsPaidForWhatItSentAndAnotherSendsOnlyTheRest() {
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(100);
        transfers.getFirst().chunks = 10;
        stage.runUntil(() -> stage.leases.size() > 1, 400);
        assertThat(transfers).hasSize(2);
        assertThat(transfers.getFirst().provenBytes).isEqualTo(Chunks.offset(Stage.SEGMENT_BYTES, 10));
        assertThat(transfers.getLast().first).isEqualTo(10);
        assertThat(transfers.getLast().ticket.box())
                .isNotEqualTo(transfers.getFirst().ticket.box());
        transfers.getLast().complete();
        stage.runMs(1);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aCrawlingSourceKeepsTheHeadAndAnotherTakesTheTail() {
        stage.transport.script = transfer -> transfer.flow(transfers.size() == 1 ? Stage.SEGMENT_BYTES / 5 : 1_000_000);
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(400);
        assertThat(transfers).hasSize(2).allMatch(Scripted::isOpen);
        assertThat(transfers.getFirst().end)
                .isEqualTo(transfers.getLast().first)
                .isBetween(12, 26);
        assertThat(transfers.getLast().end).isEqualTo(Chunks.COUNT);
        transfers.getLast().complete();
        stage.runMs(1);
        assertThat(ending.ends).isEmpty();
        transfers.getFirst().complete();
        stage.runMs(1);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aViewerWhoseTimersAreLateStillRacesACrawlingSource() {
        stage.lateUs.put(Stage.address(50), 40_000L);
        Ending.request(stage.viewer(50));
        stage.transport.script = transfer -> transfer.flow(transfers.size() == 1 ? 330_000 : Stage.UPLINK_BYTES_PER_S);
        stage.runMs(1_140);
        assertThat(transfers).map(transfer -> transfer.ticket.box()).contains(Stage.id(1), Stage.id(2));
        assertThat(transfers.getFirst().isOpen()).isTrue();
    }

    @Test
    void aSourceWellAheadOfScheduleIsLeftAlone() {
        assertThat(transfersIfASegmentTakes(1_500)).isOne();
    }

    @Test
    void aSourceOnScheduleIsLeftAlone() {
        assertThat(transfersIfASegmentTakes(2_400)).isOne();
    }

    private int transfersIfASegmentTakes(int ms) {
        stage.transport.script = transfer -> transfer.flow(Stage.SEGMENT_BYTES * 1_000L / ms);
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(ms + 200);
        assertThat(ending.ends).containsExactly("PLAYED");
        return transfers.size();
    }
}
