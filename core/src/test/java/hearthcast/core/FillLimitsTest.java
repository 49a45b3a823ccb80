package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.FillLimits;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.Shard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The operator says when and how fast origins fill a library into empty caches. */
class FillLimitsTest {
    private static final int SEGMENT_BYTES = 200_000;
    private static final int SEGMENTS = 32;
    private static final int TITLES = 40;

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final List<Shard> shards;

    FillLimitsTest() {
        List<Track> tracks = List.of(new Track(400, SEGMENT_BYTES, 4_000, SEGMENTS, Track.NONE));
        stage.catalog = Catalog.of(IntStream.range(0, TITLES)
                .mapToObj(id -> new Title(id, "t" + id, tracks, false, 0, 0))
                .toList());
        stage.transport.script = Scripted::flow;
        stage.origin(50_000_000);
        shards = List.of(stage.shard(SHARD_A), stage.shard(SHARD_B));
        for (int serial = 1; serial <= 8; serial++) {
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 30), new MemoryCache());
        }
    }

    @Test
    void allShardsTogetherKeepToTheBudgetAndUseIt() {
        stage.fillLimits = new FillLimits(null, 400_000);

        stage.runMs(160_000);

        // Each shard may be one title ahead.
        assertThat(fromOrigin()).isBetween(45_000_000L, 400_000L * 160 + 2L * SEGMENTS * SEGMENT_BYTES);
    }

    @Test
    void fillingWaitsForItsHours() {
        boolean[] isNight = {false};
        stage.fillLimits = new FillLimits(_ -> isNight[0], FillLimits.UNLIMITED);
        stage.runMs(60_000);
        assertThat(fromOrigin()).isZero();

        isNight[0] = true;
        stage.runMs(10_000);
        assertThat(fromOrigin()).isPositive();

        isNight[0] = false;
        stage.runMs(20_000);
        long atDawn = fromOrigin();
        stage.runMs(60_000);
        assertThat(fromOrigin()).isEqualTo(atDawn).isLessThan((long) TITLES * SEGMENTS * SEGMENT_BYTES);
    }

    @Test
    void aPreheatAndAViewerPassThem() {
        stage.fillLimits = new FillLimits(null, 0);
        for (int second = 0; second < 60; second++) {
            shards.forEach(shard -> shard.preheat(7));
            stage.runMs(1_000);
        }
        assertThat(shards)
                .map(shard -> shard.explainTitle(7))
                .allMatch(report -> report.leastCopies() >= Math.min(2, report.boxes()));
        assertThat(stage.transport.transfers).allMatch(each -> SegmentKey.title(each.ticket.segment()) == 7);

        Home viewer = stage.viewer(50);
        for (int sequence = 0; sequence < 8; sequence++) {
            Ending ending = Ending.request(viewer, SegmentKey.of(9, 0, sequence));
            stage.runMs(4_000);
            assertThat(ending.played).isEqualTo(SegmentKey.of(9, 0, sequence));
        }
        assertThat(stage.transport.transfers)
                .as("boxes copy what it watches")
                .anyMatch(each -> each.ticket.holder() != Stage.id(50) && SegmentKey.title(each.ticket.segment()) == 9);
    }

    private long fromOrigin() {
        return stage.transport.transfers.stream()
                .filter(each -> each.ticket.isCentral())
                .mapToLong(each -> (long) SEGMENT_BYTES * each.ticket.chunks() / 32)
                .sum();
    }
}
