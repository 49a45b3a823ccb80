package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.origin.Origin;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.wire.ServerLink;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin that is dead or paused costs only what it would have sent. */
class OriginOutageTest {
    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final Origin origin = stage.origin(50_000_000);
    private final Home viewer = stage.viewer(50);

    OriginOutageTest() {
        stage.catalog = Stage.ladder(16);
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.runMs(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStartThatNothingCanSupplyDoesNotHoldUpATitleThatBoxesHave(boolean refusesConnections) {
        stage.lend(8, 4);
        origin.onPublished(LIVE);
        stage.lost = datagram -> datagram.to() == ORIGIN;
        (refusesConnections ? stage.transport.deadOrigins : stage.transport.silentOrigins).add(ORIGIN);
        viewer.request(LIVE, 20_000_000, true, false, new Ending());
        stage.runMs(1_000);

        Ending film = new Ending();
        viewer.request(SEGMENT, 6_000_000, true, false, film);
        stage.runMs(3_000);

        assertThat(film.ends).containsExactly("PLAYED");
    }

    @Test
    void anOriginThatTakesNoConnectionIsNotSaidToBeAtItsCap() {
        stage.transport.deadOrigins.add(ORIGIN);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("UNAVAILABLE");
    }

    @Test
    void aRequestWaitsForAnOriginThatIsRestarting() {
        stage.transport.deadOrigins.add(ORIGIN);
        Ending ending = new Ending();
        viewer.request(SEGMENT, 20_000_000, false, false, ending);
        stage.runMs(12_000);
        stage.transport.deadOrigins.clear();
        stage.runMs(8_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void anOriginThatWasCutOffBlamesOnlyAShardThatStaysSilent() {
        stage.lost = datagram -> datagram.to() == ORIGIN;
        stage.runMs(5_000);
        stage.lost = _ -> false;
        stage.runMs(3_000);
        assertThat(reportedDown()).containsOnly(0L);

        stage.stop(SHARD_B);
        stage.runMs(2_500);
        assertThat(reportedDown().getLast()).isEqualTo(2);
    }

    private List<Long> reportedDown() {
        ServerLink link = new ServerLink(stage.env(SHARD_A), () -> Stage.KEYS);
        return stage.sent(CapacityDecoder.TEMPLATE_ID).stream()
                .filter(datagram -> link.open(new UnsafeBuffer(datagram.bytes()), datagram.bytes().length, ORIGIN))
                .map(_ -> link.inbound().read(new CapacityDecoder()).down())
                .toList();
    }
}
