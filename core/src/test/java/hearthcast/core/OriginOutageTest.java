package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.ORIGIN;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.origin.Origin;
import hearthcast.core.origin.OriginCounter;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.wire.ServerLink;
import java.util.List;
import java.util.stream.IntStream;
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
        kill(refusesConnections);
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
    void anOriginThatIsKilledInMidSegmentIsNotSaidToBeSlow() {
        stage.transport.script = _ -> {};
        Ending ending = Ending.request(viewer);
        stage.runUntil(() -> stage.transport.transfers.stream().anyMatch(Scripted::isOpen), 1_000);
        kill(true);
        stage.transport.transfers.getLast().finish(Transfer.End.BROKEN);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatOnlyALongDeadOriginHasIsRefusedWithinTwoSeconds(boolean refusesConnections) {
        kill(refusesConnections);
        stage.runMs(10_000);
        Ending ending = new Ending();
        viewer.request(SEGMENT, 20_000_000, true, false, ending);
        stage.runMs(2_000);
        assertThat(ending.ends).containsExactly("UNAVAILABLE");
    }

    @Test
    void shardsThatStartedAfterTheOriginDiedRefuseAsSoon() {
        kill(true);
        stage.runMs(1_000);
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.runMs(30_000);
        Ending ending = new Ending();
        viewer.request(SEGMENT, 20_000_000, true, false, ending);
        stage.runMs(2_000);
        assertThat(ending.ends).containsExactly("UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000, -3_600_000})
    void aRequestWaitsForAnOriginThatStartsJustAfterItsShardsWhateverTheirCalendars(long aheadMs) {
        kill(true);
        stage.runMs(1_000);
        stage.aheadMs.put(SHARD_A, aheadMs);
        stage.aheadMs.put(SHARD_B, aheadMs);
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.runMs(3_000);
        Ending ending = new Ending();
        viewer.request(SEGMENT, 20_000_000, false, false, ending);
        stage.runMs(8_000);
        stage.lost = _ -> false;
        stage.transport.deadOrigins.clear();
        stage.runMs(12_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void anOriginThatNoShardHasEverHeardStillServes() {
        stage.lost = datagram -> datagram.to() == ORIGIN;
        stage.runMs(1_000);
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        stage.runMs(10_000);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aLongDeadOriginDoesNotCostTheLowestRungThatBoxesHave() {
        for (int serial = 1; serial <= 4; serial++) {
            MemoryCache cache = new MemoryCache();
            cache.saveShelf(Shelf.of(SEGMENT), Reel.of(stage.catalog, SEGMENT).cell(0));
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 40), cache);
        }
        kill(true);
        stage.runMs(13_000);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.played).isEqualTo(Stage.LOW);
    }

    @Test
    void anOriginThatOnlyShardsCannotHearStillServes() {
        stage.lost = datagram -> datagram.to() == ORIGIN;
        stage.runMs(10_000);
        stage.transport.script = transfer -> transfer.flow(700_000);
        Ending ending = new Ending();
        viewer.request(SEGMENT, 6_000_000, true, false, ending);
        stage.runMs(6_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aRequestWaitsForAnOriginThatIsRestarting() {
        kill(true);
        Ending ending = new Ending();
        viewer.request(SEGMENT, 20_000_000, false, false, ending);
        stage.runMs(12_000);
        stage.lost = _ -> false;
        stage.transport.deadOrigins.clear();
        stage.runMs(8_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void ticketsThatOvertakeEachOtherCostOnlyARetry() {
        stage.catalog = Stage.film(64);
        Origin roomy = stage.origin(10_000_000_000L);
        Ending.request(viewer);
        stage.runMs(3_000);
        stage.path =
                arrival -> stage.after(Math.max(4_000, 50_000 - 1_000L * stage.transport.transfers.size()), arrival);
        List<Ending> endings = IntStream.range(1, 40)
                .mapToObj(sequence -> Ending.request(viewer, SEGMENT + sequence % Shelf.RUN))
                .toList();
        stage.runMs(4_000);
        assertThat(roomy.counters().get(OriginCounter.LEASES_STALE)).isPositive();
        assertThat(endings).flatMap(ending -> ending.ends).hasSize(39).containsOnly("PLAYED");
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

    private void kill(boolean refusesConnections) {
        stage.lost = datagram -> datagram.to() == ORIGIN;
        (refusesConnections ? stage.transport.deadOrigins : stage.transport.silentOrigins).add(ORIGIN);
    }

    private List<Long> reportedDown() {
        ServerLink link = new ServerLink(stage.env(SHARD_A), () -> Stage.KEYS);
        return stage.sent(CapacityDecoder.TEMPLATE_ID).stream()
                .filter(datagram -> link.open(new UnsafeBuffer(datagram.bytes()), datagram.bytes().length, ORIGIN))
                .map(_ -> link.inbound().read(new CapacityDecoder()).down())
                .toList();
    }
}
