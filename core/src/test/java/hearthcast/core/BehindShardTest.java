package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.Batch;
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
