package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A viewer whose pool loses its last box. */
class LastBoxTest {
    private final Stage stage = new Stage(SHARD_A);

    @Test
    void anotherIsFoundEvenIfTheRestOfTheRunShouldHaveBeenReadAheadByNow() {
        stage.catalog =
                Stage.catalog(new Track(1_000, 250_000, 2_000, 64, 1), new Track(250, 62_500, 2_000, 64, Track.NONE));
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.transport.script = Scripted::flow;
        stage.lend(1, 4);
        Home viewer = stage.viewer(50);
        viewer.readAhead(32_000_000);
        play(viewer, 1, 0);
        stage.box(2, 4);
        for (int sequence = 1; sequence < 7; sequence++) {
            play(viewer, 1, sequence);
        }

        stage.stop(Stage.address(1));
        List<Ending> onTop = new ArrayList<>();
        for (int sequence = 7; sequence < Shelf.RUN; sequence++) {
            onTop.add(play(viewer, 0, sequence));
        }

        assertThat(onTop).allMatch(ending -> ending.played >= 0);
        assertThat(onTop.stream().filter(ending -> ending.centralBytes > 0).count())
                .isLessThanOrEqualTo(1);
    }

    private Ending play(Home viewer, int track, int sequence) {
        Ending ending = new Ending();
        viewer.request(SegmentKey.of(0, track, sequence), 4_000_000, false, false, ending);
        stage.runMs(2_000);
        return ending;
    }
}
