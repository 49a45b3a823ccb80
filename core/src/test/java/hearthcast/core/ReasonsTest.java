package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.origin.Origin;
import org.junit.jupiter.api.Test;

/** A refusal says no more than the home knows. */
class ReasonsTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Origin origin = stage.origin(20_000_000);
    private final Home viewer = stage.viewer(50);

    ReasonsTest() {
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.runMs(2_000);
    }

    @Test
    void aSegmentThatIsDueIsNotDeniedWhileNeitherTheHomeNorItsShardHearsTheOrigin() {
        origin.onPublished(LIVE);
        Ending.request(viewer, LIVE);
        stage.runMs(4_000);

        stage.lost = datagram -> datagram.from() == ORIGIN;
        stage.transport.silentOrigins.add(ORIGIN);
        stage.runMs(4_000);
        origin.onPublished(LIVE + 2);
        Ending ending = Ending.request(viewer, LIVE + 2);
        stage.runMs(4_000);

        assertThat(ending.ends).hasSize(1).doesNotContain("NOT_PUBLISHED");
    }
}
