package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A player that downloads, or fills a long buffer, reaches each run long before it was expected. */
class FastPlayerTest {
    private static final int SEGMENTS = 64;
    private static final int BOXES = 4;

    @ParameterizedTest
    @CsvSource({"0, 32", "1, 32", "2, 32", "4, 32", "0, 20", "2, 20", "0, 0", "2, 0"})
    void itTakesNothingFromAnOriginThatEitherShardsBoxesHold(int onFirstShard, int aheadS) {
        Stage stage = new Stage(SHARD_A, SHARD_B);
        stage.catalog = Stage.catalog(
                new Track(1_000, 250_000, 2_000, SEGMENTS, 1, 250_000),
                new Track(250, 62_500, 2_000, SEGMENTS, Track.NONE, 62_500));
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.origin(25_000_000);
        stage.transport.script = Scripted::flow;
        for (int shard = 0; shard < 2; shard++) {
            int own = shard;
            IntStream.range(1, 50)
                    .filter(serial -> stage.homeShard(serial) == own)
                    .limit(shard == 0 ? onFirstShard : BOXES - onFirstShard)
                    .forEach(serial -> stage.box(serial, 2));
        }
        stage.runMs(30_000);

        for (int serial = 50; serial < 58; serial++) {
            Home viewer = stage.viewer(serial);
            viewer.readAhead(aheadS * 1_000_000);
            for (int nth = 0; nth < 2 * SEGMENTS; nth++) {
                Ending ending = new Ending();
                viewer.request(SegmentKey.of(0, nth / SEGMENTS, nth % SEGMENTS), 4_000_000, false, false, ending);
                stage.runMs(100);
                stage.runUntil(() -> !ending.ends.isEmpty(), 4_000);
                assertThat(ending.ends).containsExactly("PLAYED");
            }
        }
        assertThat(stage.transport.transfers).noneMatch(each -> each.ticket.isCentral());
    }
}
