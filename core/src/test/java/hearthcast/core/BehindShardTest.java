package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Batch;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.BeatDecoder;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** What a shard that is behind leaves for later, as it is just after a restart. */
class BehindShardTest {
    /** An empty batch, with a queue behind it. */
    record Queued(int size, long waitedMs) implements Batch {
        @Override
        public DirectBuffer datagram(int index) {
            throw new IndexOutOfBoundsException(index);
        }
    }

    @Test
    void aShardThatShedsAsksKeepsItsBoxesAndTakesNewOnesOnlyOnceItKeepsUp() {
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        stage.box(1, 2);
        stage.runMs(13_000);
        long renewals = shard.counters().get(ShardCounter.RENEWALS);

        shard.expect(new Queued(0, 500));
        stage.box(2, 2);
        stage.runMs(13_000);
        assertThat(shard.counters().get(ShardCounter.TERMS)).isOne();
        assertThat(shard.counters().get(ShardCounter.RENEWALS)).isGreaterThan(renewals);

        shard.expect(new Queued(0, 0));
        stage.runUntil(() -> shard.counters().get(ShardCounter.TERMS) == 2, 60_000);
    }

    @Test
    void norDoesItCallBackTheBoxesOfItsEarlierRun() {
        Stage stage = new Stage(SHARD_A);
        stage.shard(SHARD_A);
        stage.box(1, 2);
        stage.runMs(13_000);

        stage.shard(SHARD_A).expect(new Queued(0, 500));
        stage.sent.clear();
        stage.runUntil(() -> !stage.sent(BeatDecoder.TEMPLATE_ID).isEmpty(), 30_000);
        stage.runMs(100);

        assertThat(stage.sent(AckDecoder.TEMPLATE_ID)).isEmpty();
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
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, (_, method, arguments) -> {
                    calls.add(method.getName());
                    return method.getName().equals("equals")
                            ? Proxy.isProxyClass(arguments[0].getClass())
                            : method.invoke(next, arguments);
                });
        stage.runMs(500);
        assertThat(calls).doesNotContain("title");

        shard.expect(new Queued(0, 0));
        stage.runMs(2_000);
        assertThat(calls).contains("title");
    }
}
