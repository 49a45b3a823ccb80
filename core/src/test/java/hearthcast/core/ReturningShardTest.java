package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.message.AnswerDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard that viewers were told is down, and that is back, as after its scheduler's upgrade. */
class ReturningShardTest {
    private final Stage stage = new Stage(SHARD_A, SHARD_B);

    @Test
    void itsBoxesAreFoundAsSoonAsTheOtherShardNoLongerCallsItDown() {
        stage.catalog = Stage.film(8 * Shelf.RUN);
        stage.transport.script = Scripted::flow;
        long returning = List.of(SHARD_A, SHARD_B).get(stage.homeShard(1));
        stage.shard(returning == SHARD_A ? SHARD_B : SHARD_A);
        stage.origin(50_000_000);
        stage.runMs(13_000);
        Home viewer = stage.viewer(50);
        play(viewer, 0);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID))
                .anyMatch(answer -> answer.read(new AnswerDecoder()).down() != 0);

        stage.shard(returning);
        stage.lend(1, 4);
        Ending ending = play(viewer, 4 * Shelf.RUN);

        assertThat(ending.played).isNotNegative();
        assertThat(ending.centralBytes).isZero();
    }

    private Ending play(Home viewer, int sequence) {
        Ending ending = new Ending();
        viewer.request(SegmentKey.of(0, 0, sequence), 4_000_000, false, false, ending);
        stage.runMs(4_000);
        return ending;
    }
}
