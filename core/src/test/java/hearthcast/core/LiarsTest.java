package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.JoinDecoder;
import hearthcast.wire.JoinEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import hearthcast.wire.Router;
import hearthcast.wire.StockEncoder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard among enrolled homes that send well-formed lies. */
class LiarsTest {
    private static final int LIAR = 500;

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

    @Test
    void asksForLiveSegmentsFarAheadDoNotHoldUpOthers() {
        Origin origin = stage.origin(50_000_000);
        lend(8);
        origin.onPublished(Stage.LIVE + 100);
        stage.runMs(1_000);
        for (int number = 1; number <= 100; number++) {
            liar.ask(
                    Stage.LIVE + 1_000 + number,
                    Purpose.RELAY,
                    ask -> ask.flags().central(true));
        }
        stage.runMs(10);
        assertThat(liar.runs).isEmpty();
        assertThat(shard.counters().get(ShardCounter.LEASES_CENTRAL)).isZero();
        assertThat(honestRequest(Stage.LIVE + 100).ends).containsExactly("PLAYED");
    }

    @Test
    void segmentsPastTheEndOfATitleGetNoLeasesAndNoRelays() {
        lend(8);
        for (int number = 1; number <= 24; number++) {
            liar.ask(
                    SEGMENT + (number > 20 ? Shelf.RUN * Shelf.STRIPES : Integer.MAX_VALUE - 1), Purpose.PLAY, _ -> {});
            stage.runMs(260);
        }
        assertThat(shard.counters().get(ShardCounter.NOW_RELAYS)).isZero();
        assertThat(shard.counters().get(ShardCounter.LEASES)).isZero();
    }

    @Test
    void faintPraiseRepeatedDoesNotBarABox() {
        lend(1);
        Puppet.Run run = liar.run(SEGMENT);
        for (int lie = 0; lie < 100; lie++) {
            liar.review(run, Outcome.DELIVERED, 1);
        }
        stage.runMs(60_000);
        assertThat(honestRequest(SEGMENT).ends).containsExactly("PLAYED");
        assertThat(stage.leases.getLast().chunks()).isEqualTo(32);
    }

    @ParameterizedTest
    @EnumSource(names = "NULL_VAL", mode = EnumSource.Mode.EXCLUDE)
    void givingGrantsUpWhileUsingThemDoesNotLiftTheLimit(Purpose purpose) {
        lend(200);
        for (int round = 0; round < 300; round++) {
            int known = liar.runs.size();
            liar.ask(SEGMENT, purpose, _ -> {});
            stage.runMs(9);
            for (Puppet.Run run : liar.runs.subList(known, liar.runs.size())) {
                liar.request(run, SEGMENT, 0, Chunks.COUNT);
                liar.review(run, Outcome.UNUSED, 0);
            }
        }
        assertThat(liar.runs.size()).as("128 runs, of which 16 have spares").isLessThanOrEqualTo(128 + 16 * 3);
        assertThat(honestRequest(SEGMENT).ends).containsExactly("PLAYED");
    }

    @ParameterizedTest
    @EnumSource(names = "NULL_VAL", mode = EnumSource.Mode.EXCLUDE)
    void oneHomeCannotBookEveryBoxWhateverItSaysItWantsThemFor(Purpose purpose) {
        stage.catalog = Stage.film(Shelf.RUN);
        lend(40);
        for (int round = 0; round < 900; round++) {
            liar.ask(SEGMENT, purpose, _ -> {});
            stage.runMs(3);
        }
        Ending.request(stage.viewer(501));
        stage.runMs(LEASE_MS);
        assertThat(stage.leases).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = "NULL_VAL", mode = EnumSource.Mode.EXCLUDE)
    void oneHomeCannotTakeAllOfTheCapWhateverItSaysItWantsItFor(Purpose purpose) {
        stage.origin(10_000_000);
        stage.runMs(2_000);
        for (int round = 0; round < 3_000; round++) {
            stage.after(
                    round * 3_000L,
                    () -> liar.ask(
                            SEGMENT, purpose, ask -> ask.flags().central(true).urgent(true)));
        }
        stage.runMs(4_000);
        assertThat(honestRequest(SEGMENT).ends).containsExactly("PLAYED");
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
        new Puppet(stage, 502).run(Stage.LIVE + 100);
        liar.ask(Stage.LIVE + 100, Purpose.PLAY, ask -> ask.lineBytesPerS(lineBytesPerS));
        stage.runMs(10);
        liar.runs.forEach(run -> liar.review(run, Outcome.UNUSED, 0));
        stage.runMs(5_000);
        assertThat(honestRequest(SEGMENT).played).isEqualTo(SEGMENT);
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
        long term = liar.run(SEGMENT).grant().term();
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
    }
}
