package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A viewer whose own processor is overloaded, among boxes that are well. */
class StrainTest {
    private static final int VIEWER = 50;
    private static final String TOP = "top";
    private static final String LOWEST = "lowest";

    private final Stage stage = new Stage(SHARD_A);
    private Home viewer;
    private int sequence;

    @BeforeEach
    void watch() {
        stage.catalog = Stage.ladder(200);
        stage.shard(SHARD_A);
        stage.lend(30, 2);
        stage.transport.script = Scripted::flow;
        viewer = stage.viewer(VIEWER);
        assertThat(play(3)).containsOnly(TOP);
    }

    @Test
    void lateTimersLowerTheRungUntilTheyArePunctualAgain() {
        lateMs(60);
        play(2);
        assertThat(play(3)).containsOnly(LOWEST);
        lateMs(0);
        assertThat(play(12)).containsOnly(LOWEST, TOP).endsWith(TOP, TOP);
    }

    @Test
    void onePauseLowersNothing() {
        stage.after(4_100_000, () -> lateMs(400));
        stage.after(4_500_000, () -> lateMs(0));
        assertThat(play(5)).containsOnly(TOP);
    }

    @Test
    void aStrainedViewerThatIsNotServedTriesLessOftenThanItIsAskedAndComesBack() {
        lateMs(60);
        play(2);
        stage.transport.script = transfer -> stage.after(1_000, () -> transfer.finish(Transfer.End.BROKEN));
        play(4);
        int before = stage.transport.transfers.size();
        play(10);
        assertThat(stage.transport.transfers.size() - before).isBetween(3, 9);
        stage.transport.script = Scripted::flow;
        play(3);
        assertThat(play(5)).containsOnly(LOWEST);
    }

    @Test
    void strainedViewersPlayAChannelAgainAsSoonAsItsRelaysHaveIt() {
        Origin origin = stage.origin(20_000_000);
        List<Home> crowd = IntStream.range(100, 112).mapToObj(stage::viewer).toList();
        IntStream.range(100, 112).forEach(serial -> stage.lateUs.put(Stage.address(serial), 60_000L));
        watchLive(origin, crowd, 4);
        stage.transport.silentOrigins.add(Stage.ORIGIN);
        watchLive(origin, crowd, 6);
        stage.transport.silentOrigins.clear();
        watchLive(origin, crowd, 1);

        assertThat(watchLive(origin, crowd, 3)).flatMap(ending -> ending.ends).containsOnly("PLAYED");
    }

    /** No record could show that its box had a slot for it. */
    @Test
    void aLeaseWhoseFirstBytesComeOnlyOnceItIsOverIsNotUsed() {
        stage.transport.script = Scripted::complete;
        lateMs(10_000);
        int before = stage.transport.transfers.size();
        int leases = stage.leases.size();
        stage.path = arrival -> stage.after(2_200_000, arrival);
        viewer.request(SegmentKey.of(0, 0, sequence), 20_000_000, false, true, new Ending());
        stage.runMs(5_000);

        assertThat(stage.leases).hasSize(leases);
        assertThat(stage.transport.transfers.subList(before, stage.transport.transfers.size()))
                .isNotEmpty()
                .allMatch(transfer -> transfer.provenBytes <= 0);
    }

    private List<Ending> watchLive(Origin origin, List<Home> crowd, int segments) {
        List<Ending> endings = new ArrayList<>();
        for (int left = segments; left > 0; left--, sequence++) {
            origin.onPublished(SegmentKey.of(1, 0, sequence));
            origin.onPublished(SegmentKey.of(1, 1, sequence));
            crowd.forEach(home -> endings.add(Ending.request(home, Stage.LIVE + sequence)));
            stage.runMs(4_000);
        }
        return endings;
    }

    private void lateMs(long lateMs) {
        stage.lateUs.put(Stage.address(VIEWER), lateMs * 1_000);
    }

    private List<String> play(int segments) {
        List<String> played = new ArrayList<>();
        while (played.size() < segments) {
            long asked = SegmentKey.of(0, 0, sequence++);
            Ending ending = Ending.request(viewer, asked);
            stage.runMs(4_000);
            played.add(ending.played < 0 ? ending.ends.toString() : ending.played == asked ? TOP : LOWEST);
        }
        return played;
    }
}
