package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.link.HomeLink;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.AskEncoder;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.StockEncoder;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard among enrolled homes that send well-formed lies. */
class LiarsTest {
    private static final int LIAR = 500;

    /** What an ask may say that it is for. */
    enum Claim {
        PLAY,
        URGENT,
        COPY;

        void write(AskEncoder ask) {
            ask.flags().urgent(this == URGENT).thin(this == URGENT).forCopy(this == COPY);
        }
    }

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Puppet liar = new Puppet(stage, LIAR);

    private void lend(int boxes) {
        stage.lend(boxes, 1);
        stage.runMs(2_000);
    }

    private Ending honestRequest(long segment) {
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(stage.viewer(501), segment);
        stage.runMs(4_000);
        return ending;
    }

    /** Asks again and again, bids under every grant, says that it is done with it, and returns the leases that it holds. */
    private List<Bid> hoard(int rounds, Claim claim) {
        List<Bid> bids = new ArrayList<>();
        for (int round = 0; round < rounds; round++) {
            List<Granted> list = liar.list(SEGMENT, claim::write);
            list.forEach(granted -> liar.greet(granted, _ -> {}));
            stage.runMs(9);
            for (Granted granted : list) {
                bids.add(liar.bid(granted, SEGMENT));
                liar.review(granted, Outcome.DELIVERED, Stage.UPLINK_BYTES_PER_S);
            }
        }
        return bids.stream().filter(bid -> bid.isLeased() && !bid.cutOff).toList();
    }

    private long slotsUnderAllGrants() {
        return liar.grants.stream()
                .filter(granted -> liar.bid(granted, SEGMENT).isLeased())
                .count();
    }

    @Test
    void oneRelayCannotFillTheQueueThatOthersWaitIn() {
        Origin origin = stage.origin(50_000_000);
        lend(3);
        origin.onPublished(LIVE + 100);
        stage.runMs(1_000);
        Puppet relay = new Puppet(stage, 1);
        Puppet other = new Puppet(stage, 2);
        relay.list(LIVE + 100, Claim.COPY::write);
        other.list(LIVE + 100, Claim.COPY::write);
        for (int number = 1; number <= 100; number++) {
            assertThat(relay.bidAtOrigin(LIVE + 1_000 + number, Rank.RESCUE).isLeased())
                    .isFalse();
        }
        assertThat(other.bidAtOrigin(LIVE + 100, Rank.RESCUE).isLeased()).isTrue();
    }

    @Test
    void segmentsPastTheEndOfATitleGetNoLeasesAndNoRelays() {
        lend(8);
        for (int number = 1; number <= 24; number++) {
            liar.ask(SEGMENT + (number > 20 ? Shelf.RUN * Shelf.STRIPES : Integer.MAX_VALUE - 1), _ -> {});
            stage.runMs(260);
        }
        assertThat(stage.sent(OrderDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(shard.counters().get(ShardCounter.LEASES)).isZero();
    }

    @Test
    void faintPraiseRepeatedDoesNotBarABox() {
        lend(1);
        Granted granted = liar.meet(SEGMENT);
        for (int lie = 0; lie < 100; lie++) {
            liar.review(granted, Outcome.DELIVERED, 1);
        }
        stage.runMs(60_000);
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(stage.viewer(501));
        stage.runMs(LEASE_MS);
        assertThat(stage.leases.getLast().holder()).isEqualTo(Stage.id(501));
        assertThat(stage.leases.getLast().chunks()).isEqualTo(32);
        stage.runMs(4_000 - LEASE_MS);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @ParameterizedTest
    @EnumSource
    void oneHomeCannotLeaseMoreThanThirtySlotsAtOnce(Claim claim) {
        lend(200);
        assertThat(hoard(60, claim).size()).isBetween(20, 30);
    }

    @Test
    void norCanOneThatSavesItsGrantsUpForAMinute() {
        lend(200);
        for (int round = 0; round < 60; round++) {
            liar.list(SEGMENT, _ -> {}).forEach(granted -> liar.greet(granted, _ -> {}));
            stage.runMs(1_000);
        }
        assertThat(liar.grants).hasSizeGreaterThan(200);
        assertThat(liar.grants
                        .getFirst()
                        .haves
                        .getLast()
                        .read(new HaveDecoder())
                        .stripe())
                .as("the holder is told")
                .isZero();
        assertThat(slotsUnderAllGrants()).isBetween(20L, 30L);
    }

    @Test
    void norCanOneThatShowsItsGrantsOnlyOnceTheOldestHaveBeenWithdrawn() {
        lend(200);
        for (int round = 0; round < 60; round++) {
            liar.list(SEGMENT, _ -> {});
        }
        liar.grants.forEach(granted -> liar.greet(granted, _ -> {}));
        stage.runMs(10);
        assertThat(slotsUnderAllGrants()).isBetween(20L, 30L);
    }

    @Test
    @ExpectedToFail(value = "any of a home's 30 open grants can hold a slot", withExceptions = AssertionError.class)
    void aLiarHoldsNoMoreSlotsThanAnHonestHomesTwelve() {
        lend(200);
        assertThat(hoard(60, Claim.PLAY)).hasSizeLessThanOrEqualTo(12);
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAY", "URGENT"})
    void givingGrantsUpWhileUsingThemDoesNotLiftTheLimit(Claim claim) {
        lend(200);
        hoard(300, claim);
        assertThat(liar.grants.size()).isLessThanOrEqualTo(176);
        assertThat(honestRequest(SEGMENT).ends).containsExactly("PLAYED");
    }

    @Test
    void aHomeThatIsNoBoxGetsNoMoreGrantsByClaimingToCopy() {
        givingGrantsUpWhileUsingThemDoesNotLiftTheLimit(Claim.COPY);
    }

    @ParameterizedTest
    @EnumSource
    void oneHomeCannotUseUpEveryBoxsGrantsWhateverItSaysItWantsThemFor(Claim claim) {
        stage.catalog = Stage.film(Shelf.RUN);
        lend(4);
        for (int round = 0; round < 900; round++) {
            liar.ask(SEGMENT, claim::write);
            stage.runMs(3);
        }
        Ending.request(stage.viewer(501));
        stage.runMs(LEASE_MS);
        assertThat(stage.leases).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAY", "URGENT"})
    void oneHomeCannotTakeAllOfTheCapWhateverItSaysItWantsItFor(Claim claim) {
        stage.catalog = Stage.film(3_000);
        stage.origin(10_000_000);
        stage.lost =
                datagram -> datagram.type() == FillDecoder.TEMPLATE_ID || datagram.type() == OrderDecoder.TEMPLATE_ID;
        stage.box(1, new Offer(1, Stage.UPLINK_BYTES_PER_S, 1), new MemoryCache());
        stage.runMs(13_000);
        Puppet box = new Puppet(stage, 1);
        box.list(SEGMENT, claim::write);
        for (int round = 0; round < 3_000; round++) {
            long segment = SEGMENT + round;
            stage.after(round * 3_000L, () -> box.bidAtOrigin(segment, Rank.RESCUE));
        }
        stage.runMs(4_000);
        assertThat(honestRequest(SEGMENT).ends).containsExactly("PLAYED");
    }

    @Test
    void oneBoxCannotTakeAllOfTheCapByClaimingToCopy() {
        oneHomeCannotTakeAllOfTheCapWhateverItSaysItWantsItFor(Claim.COPY);
    }

    @ParameterizedTest
    @ValueSource(floats = {Float.MIN_VALUE, 1, Float.NaN, Float.POSITIVE_INFINITY, -1})
    void aWildClaimAboutAHomesLineCostsNobodyElseTheirRung(float lineBytesPerS) {
        stage.catalog = Stage.catalog(
                new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 1, 1), new Track(400, 200_000, 4_000, 1, Track.NONE));
        Origin origin = stage.origin(50_000_000);
        lend(20);
        origin.onPublished(Stage.LIVE + 100);
        stage.runMs(100);
        new Puppet(stage, 502).grant(Stage.LIVE + 100);
        liar.ask(Stage.LIVE + 100, ask -> ask.lineBytesPerS(lineBytesPerS));
        stage.runMs(10);
        stage.runMs(5_000);
        assertThat(honestRequest(SEGMENT).played).isEqualTo(SEGMENT);
        assertThat(stage.leases).anyMatch(lease -> lease.holder() == Stage.id(501));
        assertThat(liar.list(LIVE + 100, _ -> {})).isNotEmpty();
    }

    @Test
    void aBoxThatNamesNoKindOfRouterIsNotTakenIn() {
        stage.lost = datagram -> datagram.type() == JoinDecoder.TEMPLATE_ID;
        stage.box(1, 1);
        while (stage.sent(JoinDecoder.TEMPLATE_ID).isEmpty()) {
            stage.runMs(100);
        }
        JoinDecoder real = stage.sent(JoinDecoder.TEMPLATE_ID).getFirst().read(new JoinDecoder());
        HomeLink box = stage.link(1);
        JoinEncoder join = box.begin(new JoinEncoder())
                .term(real.term())
                .stampUs(real.stampUs())
                .cookie(real.cookie())
                .slots((short) 1)
                .uplinkBytesPerS(1_000_000);
        join.candidates().router(Router.NULL_VAL);
        box.send(SHARD_A, join);
        stage.deliver(stage.sent.getLast());
        stage.runMs(3_000);
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_MALFORMED)).isOne();
    }

    @Test
    void aBoxThatListsOneShelfManyTimesCountsOnce() {
        lend(1);
        long term = liar.grant(SEGMENT).grant.term();
        HomeLink box = stage.link(1);
        for (int page = 1; page <= 7; page++) {
            StockEncoder stock = box.begin(new StockEncoder())
                    .term(term)
                    .sequence(1_000 + page)
                    .page((short) page)
                    .usedBytes(0)
                    .idle((short) 1);
            StockEncoder.ShelvesEncoder shelves = stock.shelvesCount(Sizes.SHELVES_PER_PAGE);
            for (int i = 0; i < Sizes.SHELVES_PER_PAGE; i++) {
                shelves.next().shelf(Shelf.of(SEGMENT)).cells(1);
            }
            box.send(SHARD_A, stock);
        }
        stage.runMs(10);
        assertThat(shard.explainTitle(0).leastCopies()).isOne();
        assertThat(shard.explainBox(Stage.id(1)).shelves()).isOne();
    }
}
