package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An origin that answers its shards, while no connection to it is made in time. Each bid costs its link a new one. */
class SilentOriginTest {
    private static final int FIRST_VIEWER = 200;
    private static final int VIEWERS = 40;

    private final Stage stage = new Stage(SHARD_A);
    private Origin origin;
    private List<Home> crowd;
    private int sequence;

    @Test
    void aCrowdLeavesItToTheRoots() {
        int requests = watchThroughSilence();

        assertThat(stage.transport.transfers.stream()
                        .filter(bid -> bid.ticket.isCentral() && bid.ticket.holder() >= Stage.id(FIRST_VIEWER))
                        .count())
                .isLessThan(requests / 4);
    }

    @Test
    void aCrowdPlaysAgainAsSoonAsTheRootsAreServed() {
        watchThroughSilence();

        stage.transport.silentOrigins.clear();
        watch(2);
        assertThat(watch(3)).flatMap(ending -> ending.ends).containsOnly("PLAYED");
    }

    /** Returns how many requests were made since the transfers were last forgotten. */
    private int watchThroughSilence() {
        stage.catalog = Stage.ladder(200);
        stage.shard(SHARD_A);
        stage.lend(100, 2);
        stage.transport.script = Scripted::flow;
        origin = stage.origin(4_000_000);
        crowd = IntStream.range(FIRST_VIEWER, FIRST_VIEWER + VIEWERS)
                .mapToObj(stage::viewer)
                .toList();
        watch(4);
        stage.transport.silentOrigins.add(Stage.ORIGIN);
        watch(6);
        stage.transport.transfers.clear();
        return watch(8).size();
    }

    @Test
    @ExpectedToFail(
            value = "turns bound a fleet's bids, and leave a few homes all that they want",
            withExceptions = AssertionError.class)
    void viewersOfAFilmThatNoBoxHasDialItNoMoreOftenThanTheyAsk() {
        stage.catalog = Stage.ladder(200);
        stage.shard(SHARD_A);
        stage.origin(4_000_000);
        Home viewer = stage.viewer(FIRST_VIEWER);
        stage.transport.silentOrigins.add(Stage.ORIGIN);
        stage.runMs(2_000);
        for (; sequence < 15; sequence++) {
            Ending.request(viewer, SegmentKey.of(0, 0, sequence));
            stage.runMs(4_000);
        }

        assertThat(stage.transport.transfers).hasSizeBetween(1, sequence);
    }

    private List<Ending> watch(int segments) {
        List<Ending> endings = new ArrayList<>();
        for (int left = segments; left > 0; left--, sequence++) {
            origin.onPublished(SegmentKey.of(1, 0, sequence));
            origin.onPublished(SegmentKey.of(1, 1, sequence));
            crowd.forEach(home -> endings.add(Ending.request(home, Stage.LIVE + sequence)));
            stage.runMs(4_000);
        }
        return endings;
    }
}
