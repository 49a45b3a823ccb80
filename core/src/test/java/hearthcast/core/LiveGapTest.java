package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiveGapTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLowerRungStandsInUnlessItHasAGapThere(boolean isGap) {
        Stage stage = new Stage(SHARD_A);
        stage.catalog = Stage.ladder(1);
        stage.shard(SHARD_A);
        Origin origin = stage.origin(20_000_000);
        long lower = SegmentKey.onTrack(LIVE, 1);
        stage.transport.content = new byte[isGap ? Track.GAP_BYTES : 100];
        stage.transport.script = transfer -> {
            if (transfer.ticket.segment() == lower) {
                transfer.flow();
            }
        };
        Home viewer = stage.viewer(1);
        stage.runMs(20_000);
        origin.onPublished(LIVE);
        origin.onPublished(lower);
        stage.runMs(1_000);

        Ending ending = Ending.request(viewer, LIVE);
        stage.runMs(4_000);

        assertThat(ending.ends).hasSize(1);
        assertThat(ending.played).isEqualTo(isGap ? -1 : lower);
    }

    @ParameterizedTest
    @CsvSource({"6, true", "6, false", "40, true", "40, false"})
    void theRungThatWasAskedForIsPlayedWhereTheLowerHasFillerOrNothing(int behind, boolean hasFiller) {
        Stage stage = new Stage(SHARD_A);
        stage.catalog = Stage.ladder(1);
        stage.shard(SHARD_A);
        Origin origin = stage.origin(20_000_000);
        long lower = SegmentKey.onTrack(LIVE, 1);
        stage.transport.content = new byte[Track.GAP_BYTES];
        stage.transport.originLacks = segment -> segment == lower + 1 && !hasFiller;
        stage.transport.script = ScriptedTransport.Scripted::flow;
        Home viewer = stage.viewer(1);
        viewer.readAhead(4_000_000);
        stage.runMs(20_000);
        origin.onPublished(LIVE + behind);
        origin.onPublished(lower + behind);
        viewer.onPublished(LIVE + behind);
        Ending.request(viewer, lower);
        stage.runMs(6_000);

        Ending ending = Ending.request(viewer, LIVE + 1);
        stage.runMs(4_000);

        assertThat(stage.transport.transfers).anyMatch(bid -> bid.ticket.segment() == lower + 1);
        assertThat(ending.played).isEqualTo(LIVE + 1);
    }
}
