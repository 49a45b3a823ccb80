package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.Batch;
import hearthcast.protocol.message.AnswerDecoder;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** How soon the boxes of a shard that has died or restarted are at work again, and what a shard that is behind leaves for later. */
class LostShardTest {
    /** So many that a shard hears each only every 25 s. */
    private static final int BOXES = 3_200;

    /** An empty batch, with a queue behind it. */
    private record Queued(int size, long waitedMs) implements Batch {
        @Override
        public DirectBuffer datagram(int index) {
            throw new IndexOutOfBoundsException(index);
        }
    }

    @Test
    void viewersSendTheBoxesOfADeadShardToAnother() {
        Stage stage = new Stage(SHARD_A, SHARD_B);
        stage.catalog = Stage.film(2 * Shelf.RUN);
        stage.transport.script = Scripted::flow;
        stage.origin(50_000_000);
        stage.shard(SHARD_A);
        Shard survivor = stage.shard(SHARD_B);
        stage.lend(BOXES, 1);
        stage.runMs(15_000);
        List<Home> viewers = IntStream.range(0, 10)
                .mapToObj(nth -> stage.viewer(9_000 + nth))
                .toList();

        // They ask for their next run 12 s after the death, and the test ends 8 s later.
        stage.after(16_000_000, () -> stage.stop(SHARD_A));
        for (int sequence = 2; sequence <= 10; sequence++) {
            for (Home viewer : viewers) {
                Ending.request(viewer, SEGMENT + sequence);
            }
            stage.runMs(4_000);
        }

        assertThat(IntStream.rangeClosed(1, BOXES)
                        .filter(serial -> stage.homeShard(serial) == 0)
                        .mapToObj(Stage::id)
                        .filter(box -> stage.leases.stream().anyMatch(lease -> lease.box() == box)))
                .isNotEmpty()
                .allMatch(box -> survivor.explainBox(box).lending());
    }

    @Test
    void aShardThatOnlyRestartsSendsNoBoxesElsewhere() {
        Stage stage = new Stage(SHARD_A, SHARD_B);
        stage.origin(50_000_000);
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.runMs(30_000);
        stage.stop(SHARD_B);
        stage.runMs(6_000);

        assertThat(callsBoxes(stage)).isFalse();
    }

    @Test
    void aNewShardCallsItsBoxesOnlyWhileItKeepsUp() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        shard.expect(new Queued(0, 500));
        stage.runMs(500);
        shard.expect(new Queued(0, 0));
        assertThat(callsBoxes(stage)).isFalse();

        stage.runMs(2_000);
        assertThat(callsBoxes(stage)).isTrue();
    }

    @Test
    void aShardPlansItsShelvesOnlyWhileItKeepsUp() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        shard.expect(new Queued(0, 500));
        stage.runMs(500);
        Catalog next = Stage.film(Shelf.RUN);
        List<String> calls = new ArrayList<>();
        stage.catalog = (Catalog) Proxy.newProxyInstance(
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (self, method, arguments) -> {
                    calls.add(method.getName());
                    return method.getName().equals("equals") ? self == arguments[0] : method.invoke(next, arguments);
                });
        stage.runMs(500);
        assertThat(calls).doesNotContain("title");

        shard.expect(new Queued(0, 0));
        stage.runMs(2_000);
        assertThat(calls).contains("title");
    }

    private static boolean callsBoxes(Stage stage) {
        new Puppet(stage, 50 + stage.sent(AnswerDecoder.TEMPLATE_ID).size()).list(SEGMENT, _ -> {});
        return stage.sent(AnswerDecoder.TEMPLATE_ID)
                .getLast()
                .read(new AnswerDecoder())
                .flags()
                .young();
    }
}
