package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.message.FillDecoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin's word that it lacks a segment holds only for the moment. */
class PassingMissesTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Origin origin = stage.origin(50_000_000);
    private final Home viewer = stage.viewer(50);

    PassingMissesTest() {
        stage.catalog = Stage.film(16);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.runMs(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 4_500, 7_000, 12_000})
    void aLiveSegmentThatWasReadAheadBeforeItCameIsPlayedOnceItIsAskedFor(int lateMs) {
        viewer.readAhead(20_000_000);
        for (int sequence = 0; sequence < 4; sequence++) {
            stage.runMs(sequence == 3 ? lateMs : 0);
            origin.onPublished(LIVE + sequence);
            Ending ending = Ending.request(viewer, LIVE + sequence);
            stage.runMs(4_000);
            assertThat(ending.ends).as("segment %d", sequence).containsExactly("PLAYED");
        }
    }

    @Test
    void aPatientRequestGetsALateLiveSegmentSoonAfterItComes() {
        origin.onPublished(LIVE);
        Ending ending = new Ending();
        viewer.request(LIVE + 1, 20_000_000, false, false, ending);
        stage.runMs(9_000);
        origin.onPublished(LIVE + 1);
        stage.runMs(2_500);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void whatOriginsLackedWhileItWasReadAheadIsAskedForAgainWithItsRequest() {
        viewer.readAhead(20_000_000);
        stage.transport.originLacks = segment -> segment > SEGMENT;
        Ending.request(viewer);
        stage.runMs(3_000);
        stage.transport.originLacks = _ -> false;
        Ending next = Ending.request(viewer, SEGMENT + 1);
        stage.runMs(4_000);
        assertThat(next.ends).containsExactly("PLAYED");
    }

    @Test
    void aCopyGoesOnWhenTheOriginHasItsSegmentsAgain() {
        MemoryCache cache = new MemoryCache();
        stage.transport.originLacks = _ -> true;
        stage.box(1, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), cache);
        stage.lost = datagram -> datagram.type() == FillDecoder.TEMPLATE_ID;
        stage.runMs(13_000);
        stage.order(1, SEGMENT);
        stage.runMs(2_000);
        stage.transport.originLacks = _ -> false;
        stage.runUntil(() -> cache.put.contains(SEGMENT), 50_000);
    }

    @Test
    void theOnlyOriginIsWaitedForWhileItStarts() {
        Ending.request(viewer);
        stage.runMs(4_000);
        origin.lend(false);
        Ending ending = Ending.request(viewer, SEGMENT + 1);
        stage.runMs(1_500);
        origin.lend(true);
        stage.runMs(2_500);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aRevocationThatWasUndoneIsNotBlamedForAnOutage() {
        stage.revoked = Stage.id(50);
        assertThat(Ending.request(viewer).ends).containsExactly("REVOKED");
        stage.revoked = -1;
        stage.lost = _ -> true;
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("NO_SCHEDULER");
    }
}
