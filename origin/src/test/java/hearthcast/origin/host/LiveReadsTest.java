package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.Server;
import hearthcast.protocol.transfer.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LiveReadsTest {
    private static final List<Server> KEEPERS = KeepersTest.origins(3, "a");
    private static final Segment SEGMENT = new Segment(new byte[1], new byte[1]);

    private final CompletableFuture<Segment> hung = new CompletableFuture<>();

    @AfterEach
    void release() {
        hung.complete(SEGMENT);
    }

    @Test
    void allRequestsForASegmentCostOneFetch() {
        AtomicInteger fetches = new AtomicInteger();
        LiveReads reads = new LiveReads(
                _ -> KEEPERS.subList(0, 1),
                (_, _) -> {
                    fetches.incrementAndGet();
                    return hung.join();
                },
                1 << 20);

        var waiting = List.of(reads.read(7), reads.read(7));
        hung.complete(SEGMENT);

        assertThat(waiting).allMatch(one -> one.join().isPresent());
        assertThat(reads.read(7).join()).isPresent();
        assertThat(fetches).hasValue(1);
    }

    @Test
    void aKeeperThatHangsAndOneThatLacksItArePassedOver() {
        LiveReads reads = new LiveReads(
                _ -> KEEPERS,
                (keeper, _) -> switch (keeper.index()) {
                    case 0 -> hung.join();
                    case 1 -> null;
                    default -> SEGMENT;
                },
                1 << 20);

        assertThat(reads.read(7).join()).isPresent();
    }

    @Test
    void requestsFarFromTheEdgeCrowdOutNoneNearIt() {
        LiveReads reads =
                new LiveReads(_ -> KEEPERS.subList(0, 1), (_, key) -> key < 100 ? SEGMENT : hung.join(), 1 << 20);
        reads.onPublished(7);

        var far = LongStream.range(100, 1_000).mapToObj(reads::read).toList();

        assertThat(far.getLast().join()).isEmpty();
        assertThat(reads.read(8).join()).isPresent();
    }
}
