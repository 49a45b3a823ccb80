package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Stage.Datagram;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.core.reach.Tips;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Address;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.LodgeDecoder;
import hearthcast.protocol.message.LodgedDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.PunchDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.TipDecoder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Box 1 holds the title behind a router, and box 2 is its porter. The viewer's second run is arranged ahead. */
class TipsTest {
    private static final long PORTER = Stage.address(2);
    private static final long STRANGER = Address.of(0x0e000001, 9);

    /** Each tip earns a shard's credit 1, and costs it 3. */
    private static final int RUNS_TO_DOUBT = 50;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private Home viewer;
    private Home porter;
    private int played;

    TipsTest() {
        stage.origin(0);
        stage.catalog = Stage.ladder(4 * Shelf.RUN);
        stage.transport.script = ScriptedTransport.Scripted::flow;
        stage.lost = TipsTest::isOrder;
    }

    @ParameterizedTest
    @CsvSource({
        "PORT_RESTRICTED,PORT_RESTRICTED",
        "PORT_RESTRICTED,OPEN",
        "RESTRICTED,SYMMETRIC",
        "SYMMETRIC,RESTRICTED",
        "SYMMETRIC,OPEN"
    })
    void theShardSendsNoticesOnlyForAStart(Router box, Router home) {
        start(box, home);
        play(1);
        assertThat(count(ShardCounter.NOTICES)).isOne();

        play(2 * Shelf.RUN);

        assertThat(count(ShardCounter.NOTICES)).isOne();
        assertThat(porter.counters().get(HomeCounter.TIPS_PASSED)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAskForMoreOfARunsBoxesGetsNoticesIfItIsUrgent(boolean isUrgent) {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);

        new Puppet(stage, 51)
                .ask(
                        SEGMENT,
                        ask -> ask.tips((short) 1).connected((short) 1).flags().urgent(isUrgent));
        stage.runMs(5);

        assertThat(count(isUrgent ? ShardCounter.NOTICES : ShardCounter.TIPS)).isOne();
    }

    @Test
    void aDeadPorterCostsNoSegmentAndIsReplaced() {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        Home other = emptyBox(3);
        stage.lost = datagram -> {
            if (datagram.type() == TipDecoder.TEMPLATE_ID && datagram.to() == PORTER) {
                stage.stop(PORTER);
            }
            return isOrder(datagram);
        };

        play(2 * Shelf.RUN + 1);

        assertThat(count(ShardCounter.TIPS_RETURNED)).isOne();
        assertThat(other.counters().get(HomeCounter.TIPS_PASSED)).isOne();
        Datagram tip = stage.sent(TipDecoder.TEMPLATE_ID).getFirst();
        assertThat(stage.sent.stream()
                        .dropWhile(datagram -> !datagram.equals(tip))
                        .takeWhile(datagram -> datagram.type() != PunchDecoder.TEMPLATE_ID))
                .as("a greeting before the punch would cost a bare router its port")
                .noneMatch(datagram -> datagram.type() == GreetDecoder.TEMPLATE_ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"suspended", "revoked", "marked", "walled", "its ward is walled"})
    void aBoxLeavesAPorterThatMayNotServeItThoughThereIsNoOther(String why) {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        long ward = stage.sent(LodgeDecoder.TEMPLATE_ID).getFirst().from();
        switch (why) {
            case "suspended" -> stage.suspended = Set.of(Stage.id(2));
            case "revoked" -> stage.keys = new Keyring(Map.of(0, new Key(11, 13)), 0, Set.of(Stage.id(2)));
            default ->
                stage.isps = IspTable.of(new TreeMap<>(Map.of(
                        Prefix.ofIpv4(Address.ipv4(why.startsWith("its") ? ward : PORTER), 32),
                        new Locality("other", Locality.NO_REGION, !why.equals("marked"), !why.endsWith("walled")))));
        }

        stage.runMs(30_000);
        stage.sent.clear();
        stage.runMs(60_000);

        assertThat(stage.sent(LodgeDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void aPorterThatHasStoppedLendingPassesNoTipOn() {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        play(1);
        stage.lost = datagram -> {
            if (datagram.type() == TipDecoder.TEMPLATE_ID) {
                porter.advertise(new Offer(0, Stage.UPLINK_BYTES_PER_S, 1));
            }
            return isOrder(datagram);
        };

        play(Shelf.RUN);

        assertThat(count(ShardCounter.TIPS)).isPositive();
        assertThat(porter.counters().get(HomeCounter.TIPS_PASSED)).isZero();
    }

    @Test
    void aShardWhoseTipsComeBackSendsMostNoticesItself() {
        stage.catalog = Stage.ladder(RUNS_TO_DOUBT * 2 * Shelf.RUN);
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        stage.lost =
                datagram -> isOrder(datagram) || (datagram.type() == TipDecoder.TEMPLATE_ID && datagram.to() == PORTER);
        play(RUNS_TO_DOUBT * Shelf.RUN);
        long tips = count(ShardCounter.TIPS);
        assertThat(count(ShardCounter.TIPS_RETURNED)).isEqualTo(tips).isEqualTo(RUNS_TO_DOUBT);

        play(3 * Shelf.RUN);

        assertThat(count(ShardCounter.TIPS)).as("after three more runs").isEqualTo(tips);
    }

    @Test
    void butOneTipThatComesBackManyTimesCountsOnce() {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        stage.lost =
                datagram -> isOrder(datagram) || (datagram.type() == TipDecoder.TEMPLATE_ID && datagram.to() == PORTER);
        play(Shelf.RUN);
        Datagram tip = stage.sent(TipDecoder.TEMPLATE_ID).getLast();
        assertThat(count(ShardCounter.TIPS_RETURNED)).isOne();
        stage.lost = datagram -> {
            for (int copy = 0;
                    datagram.type() == TipDecoder.TEMPLATE_ID && datagram.to() == tip.to() && copy < 48;
                    copy++) {
                stage.after(copy * 50_000L, () -> stage.deliver(datagram));
            }
            return isOrder(datagram) || datagram.type() == TipDecoder.TEMPLATE_ID;
        };

        play(2 * Shelf.RUN + 1);

        assertThat(count(ShardCounter.TIPS)).as("of three runs arranged ahead").isEqualTo(3);
    }

    @Test
    void aBoxPunchesOnlyToTheHostThatTheShardSaw() {
        Datagram tip = heldTip();
        int punches = stage.sent(PunchDecoder.TEMPLATE_ID).size();

        stage.deliver(new Datagram(STRANGER, PORTER, tip.bytes()));
        stage.deliver(new Datagram(STRANGER, SHARD_A, tip.bytes()));
        stage.runMs(10);
        assertThat(stage.sent(PunchDecoder.TEMPLATE_ID)).hasSize(punches);

        stage.deliver(tip);
        stage.runMs(10);
        assertThat(stage.sent(PunchDecoder.TEMPLATE_ID)).hasSize(punches + 1);
        assertThat(stage.sent(PunchDecoder.TEMPLATE_ID).getLast().to()).isEqualTo(tip.from());
    }

    @Test
    void aPorterCannotTellWhatIsWatchedAndPassesOnABoundedFlow() {
        Datagram tip = heldTip();
        assertThat(tip.read(new TipDecoder()).permit().segment() >>> Integer.SIZE)
                .isNotEqualTo(SEGMENT >>> Integer.SIZE);

        IntStream.range(0, 5_000).forEach(_ -> stage.deliver(tip));

        assertThat(stage.sent.stream().filter(sent -> sent.from() == PORTER && sent.type() == TipDecoder.TEMPLATE_ID))
                .hasSizeBetween(100, 300)
                .allMatch(sent -> sent.bytes().length == Tips.BYTES);
    }

    @Test
    void theShardTakesATipBackOnlySoOftenAndOnlyWhileItsGrantCanStart() {
        Datagram tip = heldTip();
        Datagram returned = new Datagram(tip.from(), SHARD_A, tip.bytes());

        IntStream.range(0, 500).forEach(_ -> stage.deliver(returned));
        assertThat(count(ShardCounter.TIPS_RETURNED)).isBetween(1L, 30L);

        stage.runMs(3_100);
        long before = count(ShardCounter.TIPS_RETURNED);
        stage.deliver(returned);
        assertThat(count(ShardCounter.TIPS_RETURNED)).isEqualTo(before);
    }

    @Test
    void aPorterTakesNoWardFromAnotherHostOrTwice() {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        Datagram lodge = stage.sent(LodgeDecoder.TEMPLATE_ID).getLast();
        int answers = stage.sent(LodgedDecoder.TEMPLATE_ID).size();

        stage.deliver(new Datagram(STRANGER, PORTER, lodge.bytes()));
        stage.deliver(new Datagram(lodge.from() + 1, PORTER, lodge.bytes()));

        assertThat(stage.sent(LodgedDecoder.TEMPLATE_ID)).hasSize(answers);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void homesOfAnEarlierReleaseGetNotices(boolean areBoxesOld) {
        stage.leaveOutFrom(
                areBoxesOld ? JoinDecoder.TEMPLATE_ID : AskDecoder.TEMPLATE_ID,
                areBoxesOld ? JoinDecoder.cutsEncodingOffset() : AskDecoder.outsidersEncodingOffset());
        stage.lost = stage.lost.or(TipsTest::isOrder);
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);

        play(Shelf.RUN + 1);

        assertThat(count(ShardCounter.TIPS)).isZero();
        assertThat(count(ShardCounter.NOTICES)).isEqualTo(2);
    }

    /** Returns as soon as the viewer has sent one, which is lost. */
    private Datagram heldTip() {
        start(Router.PORT_RESTRICTED, Router.PORT_RESTRICTED);
        stage.lost = datagram ->
                isOrder(datagram) || (datagram.type() == TipDecoder.TEMPLATE_ID && datagram.from() != PORTER);
        IntStream.range(0, Shelf.RUN)
                .forEach(at -> stage.after(at * 4_000_000L, () -> Ending.request(viewer, SEGMENT + at)));
        stage.runUntil(() -> count(ShardCounter.TIPS) > 0, 64_000);
        stage.runMs(5);
        return stage.sent(TipDecoder.TEMPLATE_ID).getFirst();
    }

    private void start(Router box, Router home) {
        stage.routers.add(box, 1);
        stage.routers.add(home, 50);
        stage.box(1, 1);
        porter = emptyBox(2);
        viewer = stage.viewer(50);
        viewer.readAhead(24_000_000);
        stage.runMs(60_000);
    }

    private Home emptyBox(int serial) {
        return stage.box(serial, new Offer(1, Stage.UPLINK_BYTES_PER_S, 1), new MemoryCache());
    }

    private void play(int segments) {
        for (int end = played + segments; played < end; played++) {
            Ending ending = Ending.request(viewer, SEGMENT + played);
            stage.runMs(4_000);
            assertThat(ending.ends).as("segment %d", played).isEqualTo(List.of("PLAYED"));
        }
    }

    private long count(ShardCounter counter) {
        return shard.counters().get(counter);
    }

    private static boolean isOrder(Datagram datagram) {
        return datagram.type() == FillDecoder.TEMPLATE_ID || datagram.type() == OrderDecoder.TEMPLATE_ID;
    }
}
