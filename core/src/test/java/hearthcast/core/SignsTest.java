package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SEGMENT_BYTES;
import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.origin.Origin;
import hearthcast.core.reach.Reach;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Batch;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.WelcomeDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway goes by to tell an outage from a shortage, and to say where a segment came from. */
class SignsTest {
    /** An empty batch, with a long queue behind it. */
    private record Queued(int size, long waitedMs) implements Batch {
        @Override
        public DirectBuffer datagram(int index) {
            throw new IndexOutOfBoundsException(index);
        }
    }

    private Stage stage = new Stage(SHARD_A);

    @Test
    void aShardThatShedsAsksStillAnswersGreetings() {
        Shard shard = stage.shard(SHARD_A);
        Puppet home = new Puppet(stage, 50);
        shard.expect(new Queued(0, 500));
        home.ask(SEGMENT, _ -> {});
        new Reach(home.link, 0).hello(SHARD_A, false);
        stage.runMs(10);

        assertThat(shard.counters().get(ShardCounter.ASKS_SHED)).isOne();
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(stage.sent(WelcomeDecoder.TEMPLATE_ID)).hasSize(1);
    }

    @Test
    void anAnswerLeavesBeforeItsNoticesSoThatAFullQueueDropsThoseFirst() {
        stage.shard(SHARD_A);
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        stage.box(1, 2);
        stage.runMs(13_000);
        stage.sent.clear();
        new Puppet(stage, 50).ask(SEGMENT, _ -> {});
        stage.runMs(5);

        assertThat(stage.sent.stream().map(Stage.Datagram::type))
                .containsSubsequence(AnswerDecoder.TEMPLATE_ID, NoticeDecoder.TEMPLATE_ID);
    }

    @Test
    void aLongerRouteToTheOriginIsNotTakenForTheShardsOwnQueue() {
        Stage town = new Stage(SHARD_A);
        Shard shard = town.shard(SHARD_A);
        town.origin(50_000_000);
        shard.expect(new Queued(0, 0));
        town.runMs(3_000);
        town.path = arrival -> town.after(64_000, arrival);
        town.runMs(3_000);
        new Puppet(town, 50).ask(Stage.SEGMENT, _ -> {});
        town.runMs(200);

        assertThat(town.sent(AnswerDecoder.TEMPLATE_ID)
                        .getLast()
                        .read(new AnswerDecoder())
                        .flags()
                        .congested())
                .isFalse();
    }

    @Test
    void aBusyShardHeedsAQueueOutsideItsSocketUntilThatProvesToBeTheRoute() {
        Stage town = new Stage(SHARD_A);
        Shard shard = town.shard(SHARD_A);
        town.origin(50_000_000);
        shard.expect(new Queued(0, 0));
        town.runMs(3_000);
        Puppet home = new Puppet(town, 50);
        List<Boolean> congested = new ArrayList<>();
        for (int ms = 0; ms < 15_000; ms += 10) {
            if (ms == 1_000) {
                town.path = arrival -> town.after(64_000, arrival);
            }
            home.ask(SEGMENT, _ -> {});
            town.runMs(10);
            if (ms == 900 || ms == 2_500 || ms == 14_000) {
                congested.add(town.sent(AnswerDecoder.TEMPLATE_ID)
                        .getLast()
                        .read(new AnswerDecoder())
                        .flags()
                        .congested());
            }
        }

        assertThat(congested).containsExactly(false, true, false);
    }

    @Test
    void welcomesThatItsCoreDidNotAskForLeaveAHomeLendingAndPlaying() {
        stage = new Stage(SHARD_A, SHARD_B);
        List<Shard> shards = List.of(stage.shard(SHARD_A), stage.shard(SHARD_B));
        List<Home> homes = List.of(stage.box(1, 2), stage.viewer(2));
        stage.transport.script = Scripted::flow;
        stage.runMs(13_000);
        stage.sent.clear();
        Ending ending = Ending.request(homes.getLast());
        for (int round = 0; round < 50; round++) {
            for (int serial = 1; serial <= homes.size(); serial++) {
                new Reach(stage.link(serial), 0).hello(round % 2 == 0 ? SHARD_A : SHARD_B, false);
            }
            stage.runMs(200);
        }

        assertThat(stage.sent(WelcomeDecoder.TEMPLATE_ID)).hasSizeGreaterThanOrEqualTo(100);
        assertThat(stage.sent(JoinDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(shards.get(stage.homeShard(1)).explainBox(Stage.id(1)).lending())
                .isTrue();
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(homes).allMatch(home -> home.counters().get(HomeCounter.DATAGRAMS_REFUSED) == 0);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2500, false", "25000, false", "0, true", "1, true", "2500, true", "25000, true"
    })
    void aCapThatIsTooSmallRefusesForWantOfCapacity(long capBytesPerS, boolean live) {
        stage.catalog = Stage.ladder(8);
        stage.shard(SHARD_A);
        Origin origin = stage.origin(capBytesPerS);
        stage.transport.script = transfer -> transfer.flow(Math.max(40, capBytesPerS));
        stage.runMs(2_000);
        origin.onPublished(LIVE + 7);
        origin.onPublished(SegmentKey.of(1, 1, 7));
        Home viewer = stage.viewer(50);
        for (int sequence = 4; sequence < 8; sequence++) {
            Ending ending = Ending.request(viewer, (live ? LIVE : SEGMENT) + sequence);
            stage.runMs(4_100);
            assertThat(ending.ends).as("segment %d", sequence).containsExactly("NO_CAPACITY");
        }
    }

    @Test
    void aSlowPathToAnOriginWithRoomIsNotBlamedOnTheCap() {
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.transport.script = transfer -> transfer.flow(25_000);
        stage.runMs(2_000);
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(4_100);

        assertThat(ending.ends).containsExactly("TOO_SLOW");
    }

    @Test
    void aHomeThatTunesInLearnsHowLongTheEdgeHasStoodStill() {
        stage.shard(SHARD_A);
        Origin origin = stage.origin(50_000_000);
        stage.runMs(2_000);
        origin.onPublished(LIVE + 7);
        stage.runMs(30_000);
        Home viewer = stage.viewer(50);
        Ending.request(viewer, SegmentKey.of(1, 0, Integer.MAX_VALUE));
        stage.runMs(20);

        assertThat(viewer.newestForUs(LIVE + 7)).isBetween(29_900_000L, 30_020_000L);
        assertThat(viewer.newestForUs(LIVE + 6)).isZero();
    }

    @Test
    void theHighestSequenceOnlyAsksForTheLiveEdge() {
        stage.shard(SHARD_A);
        Origin origin = stage.origin(50_000_000);
        stage.runMs(2_000);
        origin.onPublished(LIVE + 7);
        stage.runMs(10);
        Home viewer = stage.viewer(50);
        Ending ending = Ending.request(viewer, SegmentKey.of(1, 0, Integer.MAX_VALUE));
        stage.runMs(20);

        assertThat(ending.ends).containsExactly("NOT_PUBLISHED");
        assertThat(viewer.liveEdge(SegmentKey.rendition(LIVE))).isEqualTo(7);
        assertThat(viewer.counters().get(HomeCounter.REFUSED)).isZero();
        assertThat(stage.transport.transfers).isEmpty();

        stage.catalog = Catalog.of(List.of(stage.catalog.title(1).withNonce(new Nonce(1, 1))));
        assertThat(viewer.liveEdge(SegmentKey.rendition(LIVE)))
                .as("of another edition with that id")
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void onlyAnOriginsBytesCountAsCentral(int boxes) {
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.lend(boxes, 2);
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(ending.centralBytes).isEqualTo(boxes == 0 ? SEGMENT_BYTES : 0);
    }
}
