package hearthcast.core;

import static hearthcast.core.Stage.LOW_BYTES;
import static hearthcast.core.Stage.SEGMENT_BYTES;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.Accounts;
import hearthcast.protocol.message.FillEncoder;
import hearthcast.protocol.message.OrderEncoder;
import org.junit.jupiter.api.Test;

/** In a shard that is large enough to judge receipts, the only box with a film is credited all that it sends, whatever the player does. */
class HonestPayTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Accounts accounts = stage.ledger();

    @Test
    void whenItResumesLateInARunAndGoesBack() {
        Home viewer = open();
        play(viewer, 0, 14, 15);
        play(viewer, 0, 11, 16);
        assertAllIsCredited();
    }

    @Test
    void whenItGoesBackToTheRunsStart() {
        Home viewer = open();
        play(viewer, 0, 14, 15);
        play(viewer, 0, 0, 16);
        assertAllIsCredited();
    }

    @Test
    void whenItChangesRungAfterTheHomeHasReadAhead() {
        Home viewer = open();
        viewer.readAhead(20_000_000);
        play(viewer, 1, 0, 7);
        play(viewer, 0, 7, 16);
        assertAllIsCredited();
    }

    private Home open() {
        stage.catalog = Stage.catalog(
                new Track(4_000, SEGMENT_BYTES, 4_000, 16, 1, SEGMENT_BYTES),
                new Track(3_000, SEGMENT_BYTES * 3 / 4, 4_000, 16, 2, SEGMENT_BYTES * 3 / 4),
                new Track(400, LOW_BYTES, 4_000, 16, Track.NONE, LOW_BYTES));
        stage.shard(SHARD_A);
        stage.transport.script = Scripted::flow;
        stage.lost = each -> each.type() == FillEncoder.TEMPLATE_ID || each.type() == OrderEncoder.TEMPLATE_ID;
        stage.box(1, 2);
        for (int serial = 2; serial <= 70; serial++) {
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1_000), new MemoryCache());
        }
        stage.runMs(13_000);
        return stage.viewer(100);
    }

    private void play(Home viewer, int track, int from, int end) {
        for (int sequence = from; sequence < end; sequence++) {
            Ending ending = new Ending();
            viewer.request(SegmentKey.of(0, track, sequence), 4_000_000, false, false, ending);
            stage.runMs(4_000);
            assertThat(ending.ends).containsExactly("PLAYED");
        }
    }

    private void assertAllIsCredited() {
        stage.runMs(150_000);
        assertThat(accounts.bytes())
                .isPositive()
                .isEqualTo(stage.transport.transfers.stream()
                        .mapToLong(Scripted::verifiedBytes)
                        .sum());
    }
}
