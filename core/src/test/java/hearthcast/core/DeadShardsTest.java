package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.message.AnswerDecoder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Homes that start while every shard is dead, and so pause for longest between their tries. */
@Tag("virtual-time")
class DeadShardsTest {
    private static final int HOMES = 30;
    private static final List<Long> SHARDS =
            LongStream.range(0, 4).map(place -> Stage.SHARD_A + place).boxed().toList();

    private final Stage stage = new Stage(SHARDS.toArray(Long[]::new));

    @Test
    void theyFindShardsThatHaveAllReturnedWithinHalfAMinute() {
        assertThat(answeredOnceBack(SHARDS)).isGreaterThanOrEqualTo(HOMES * 9 / 10);
    }

    @Test
    @ExpectedToFail(value = "each dead shard costs a home a whole pause", withExceptions = AssertionError.class)
    void andTheOnlyOneThatHas() {
        assertThat(answeredOnceBack(SHARDS.subList(0, 1))).isGreaterThanOrEqualTo(HOMES * 9 / 10);
    }

    private long answeredOnceBack(List<Long> returning) {
        stage.catalog = Stage.film(40 * Shelf.RUN);
        IntStream.rangeClosed(1, HOMES).forEach(serial -> watch(stage.viewer(serial), 0));
        stage.runMs(60_000);
        returning.forEach(stage::shard);
        stage.runMs(35_000);
        return stage.sent(AnswerDecoder.TEMPLATE_ID).stream()
                .map(Stage.Datagram::to)
                .distinct()
                .count();
    }

    private void watch(Home viewer, int sequence) {
        viewer.request(SegmentKey.of(0, 0, sequence), 4_000_000, false, false, new Ending());
        stage.after(4_000_000, () -> watch(viewer, sequence + 1));
    }
}
