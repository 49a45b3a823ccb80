package hearthcast.core;

import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Receipt;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tracks' mean sizes only plan. Memory and credit go by the bytes that segments really have. */
class RealSizesTest {
    private static final int MIB = 1 << 20;
    private static final int FAST_BYTES_PER_S = 100_000_000;

    private final Stage stage = new Stage(SHARD_A);
    private final Home viewer = stage.viewer(50);

    @Test
    void goingFromTitleToTitleHoldsNoMoreThanFourStreamsMay() {
        List<Track> track = List.of(new Track(6_000, 3_000_000, 4_000, 64, Track.NONE));
        begin(Catalog.of(IntStream.range(0, 14)
                .mapToObj(id -> new Title(id, "film-" + id, track, false, 1, 0))
                .toList()));
        for (int title = 0; title < 14; title++) {
            play(SegmentKey.of(title, 0, 0), true, 2_000);
            assertThat(viewer.unplayedBytes()).isBetween(20L * MIB, 96L * MIB);
        }

        Ending back = new Ending();
        viewer.request(SegmentKey.of(12, 0, 1), 4_000_000, true, false, back);
        assertThat(back.ends).as("what was left last is still in hand").containsExactly("PLAYED");
    }

    @Test
    void aBusySceneIsReadAheadOnlyAsFarAsItsRealBytesFitAndLittleOfItTwice() {
        begin(Stage.film(64));
        stage.transport.sizes = segment -> SegmentKey.sequence(segment) < 12 ? 10 * MIB : 300_000;
        for (int sequence = 0; sequence < 12; sequence++) {
            play(SEGMENT + sequence, sequence == 0, 4_000);
            assertThat(viewer.unplayedBytes()).isBetween(sequence < 10 ? 20L * MIB : 1, 24L * MIB);
        }

        assertThat(stage.transport.transfers.stream()
                        .mapToLong(Scripted::receivedBytes)
                        .sum())
                .isLessThan(12L * 10 * MIB * 12 / 10);
    }

    @Test
    void aLowerRungsPeakIsPaidEvenIfNoSegmentOfTheGrantedRungIsAsLarge() {
        begin(Stage.catalog(
                new Track(200, 100_000, 4_000, 16, 1, 100_000),
                new Track(100, 50_000, 4_000, 16, Track.NONE, 130_000)));
        Puppet holder = new Puppet(stage, 60);
        Granted granted = holder.meet(SEGMENT);
        holder.bid(granted, LOW).prove(130_000);
        holder.bid(granted, LOW + 1).prove(150_000);

        assertThat(stage.receipts).extracting(Receipt::bytes).containsExactly(130_000);
    }

    private void begin(Catalog catalog) {
        stage.catalog = catalog;
        stage.shard(SHARD_A);
        for (int serial = 1; serial <= 20; serial++) {
            stage.box(serial, new Offer(2, FAST_BYTES_PER_S, 1L << 40), MemoryCache.full(catalog));
        }
        stage.runMs(13_000);
        stage.transport.script = transfer -> transfer.flow(FAST_BYTES_PER_S);
        viewer.readAhead(32_000_000);
    }

    private void play(long segment, boolean startup, int forMs) {
        Ending ending = new Ending();
        viewer.request(segment, 4_000_000, startup, false, ending);
        stage.runMs(forMs);
        assertThat(ending.played).isEqualTo(segment);
    }
}
