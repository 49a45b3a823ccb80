package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.ServerLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.FollowDecoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.PublishedEncoder;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReportEncoder;
import hearthcast.wire.StockEncoder;
import org.junit.jupiter.api.Test;

/** A shard among enrolled homes that send well-formed lies. */
class LiarsTest {
    private static final int LIAR = 500;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);

    private void lend(int boxes) {
        for (int serial = 1; serial <= boxes; serial++) {
            stage.box(serial, 1);
        }
        stage.runMs(15_000);
    }

    private void report(Ticket ticket, Outcome outcome, float bytesPerS) {
        HomeLink liar = stage.link(LIAR);
        ReportEncoder report = liar.begin(new ReportEncoder());
        report.review()
                .box(ticket.box())
                .number(ticket.number())
                .mint(ticket.mint())
                .outcome(outcome)
                .bytesPerS(bytesPerS);
        liar.send(SHARD_A, report);
    }

    private void ask(int serial, long number, long segment, Purpose purpose) {
        HomeLink liar = stage.link(serial);
        AskEncoder ask = liar.begin(new AskEncoder())
                .number(number)
                .segment(segment)
                .chunks((short) 32)
                .purpose(purpose)
                .budgetUs(3_000_000)
                .leaseUs(4_000_000);
        ask.flags().clear().first(true).hot(true);
        ask.avoidCount(0);
        ask.reviewsCount(0);
        liar.sendPadded(SHARD_A, ask, Sizes.ASK_BYTES);
    }

    @Test
    void oneRelayCannotFillTheQueuesThatOthersWaitIn() {
        lend(3);
        stage.lost = datagram -> datagram.type() == FollowDecoder.TEMPLATE_ID;
        ServerLink origin = new ServerLink(stage.env(80), () -> Stage.KEYS);
        PublishedEncoder published = origin.begin(new PublishedEncoder());
        published.edgesCount(1).next().segment(Stage.LIVE + 100);
        origin.sendToServer(SHARD_A, published);
        stage.runMs(1_000);
        for (int number = 1; number <= 100; number++) {
            ask(1, number, Stage.LIVE + 1_000 + number, Purpose.FOLLOW);
        }
        ask(2, 1, Stage.LIVE + 100, Purpose.FOLLOW);
        stage.runMs(100);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID))
                .extracting(Stage.Datagram::to)
                .containsExactly(Stage.address(2));
    }

    @Test
    void segmentsPastTheEndOfATitleGetNoLeasesAndNoRelays() {
        lend(8);
        for (int number = 1; number <= 24; number++) {
            ask(LIAR, number, Stage.SEGMENT + (number > 20 ? Shelf.STRIPES : Integer.MAX_VALUE - 1), Purpose.PLAY);
            stage.runMs(260);
        }
        assertThat(stage.sent(FollowDecoder.TEMPLATE_ID)).isEmpty();
        assertThat(shard.counters().get(ShardCounter.LEASES)).isZero();
    }

    @Test
    void faintPraiseRepeatedDoesNotBarABox() {
        lend(1);
        Ending.request(stage.viewer(LIAR));
        stage.runMs(10);
        for (int lie = 0; lie < 100; lie++) {
            report(stage.leases.getFirst(), Outcome.DELIVERED, 1);
        }
        stage.runMs(60_000);
        Ending.request(stage.viewer(501));
        stage.runMs(10);
        assertThat(stage.leases.getLast().holder()).isEqualTo(Stage.id(501));
        assertThat(stage.leases.getLast().chunks()).isEqualTo(32);
    }

    @Test
    void givingLeasesUpWhileUsingThemDoesNotLiftTheLimit() {
        lend(200);
        Home liar = stage.viewer(LIAR);
        for (int round = 0; round < 60; round++) {
            liar.request(Stage.SEGMENT, 4_000_000, false, true, new Ending());
            stage.runMs(9);
            report(stage.leases.getLast(), Outcome.UNUSED, 0);
        }
        assertThat(stage.leases).hasSizeLessThanOrEqualTo(30);
    }

    @Test
    void aBoxThatListsOneShelfManyTimesCountsOnce() {
        lend(1);
        Ending.request(stage.viewer(50));
        stage.runMs(10);
        HomeLink liar = stage.link(1);
        for (int page = 1; page <= 7; page++) {
            StockEncoder stock = liar.begin(new StockEncoder())
                    .term(stage.leases.getFirst().term())
                    .sequence(1_000 + page)
                    .page((short) page)
                    .usedBytes(0)
                    .idle((short) 1);
            StockEncoder.ShelvesEncoder shelves = stock.shelvesCount(Sizes.SHELVES_PER_PAGE);
            for (int i = 0; i < Sizes.SHELVES_PER_PAGE; i++) {
                shelves.next().shelf(Shelf.of(Stage.SEGMENT)).titles(1);
            }
            liar.send(SHARD_A, stock);
        }
        stage.runMs(10);
        assertThat(shard.explainTitle(0).leastCopies()).isOne();
    }
}
