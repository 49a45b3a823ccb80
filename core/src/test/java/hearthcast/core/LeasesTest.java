package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.protocol.wire.Sizes;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LeasesTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Home box = stage.box(1, 1);
    private final Home viewer = stage.viewer(50);
    private final Puppet holder = new Puppet(stage, 55);

    private Ticket lease() {
        stage.runMs(stage.leases.isEmpty() ? 13_000 : 0);
        Ending.request(viewer);
        stage.runMs(LEASE_MS);
        return stage.leases.getLast();
    }

    /** One that the box would honour, and has not been shown. */
    private Ticket ticket() {
        stage.runMs(13_000);
        return holder.ticket(holder.meet(SEGMENT), SEGMENT, Rank.NEEDED, 1_000_000);
    }

    private Source.Upload open(Ticket ticket) {
        return box.open(ticket, 0, Chunks.COUNT, () -> {});
    }

    @Test
    void aLeasedSlotIsNotLeasedAgainUntilItIsSpent() {
        Bid first = holder.show(ticket());
        Puppet other = new Puppet(stage, 51);
        Granted waiting = other.meet(SEGMENT);
        assertThat(other.bid(waiting, SEGMENT).isLeased()).isFalse();
        assertThat(first.cutOff).isFalse();
        first.upload.end(Proof.NONE);
        assertThat(other.bid(waiting, SEGMENT).isLeased()).isTrue();
    }

    @Test
    void aRepeatedReleaseFreesNothingElse() {
        stage.runMs(13_000);
        Granted granted = holder.meet(SEGMENT);
        Bid spent = holder.bid(granted, SEGMENT);
        spent.prove(1_000);
        Bid next = holder.bid(granted, SEGMENT);
        assertThat(Run.index(next.ticket.number())).isOne();
        spent.prove(1_000);
        assertThat(holder.bid(holder.meet(SEGMENT), SEGMENT).isLeased()).isFalse();
        assertThat(next.cutOff).isFalse();
        assertThat(stage.receipts).hasSize(1);
    }

    @Test
    void noReplayYieldsASecondGrantOrLease() {
        Ticket spent = lease();
        stage.transport.transfers.getLast().complete();
        stage.runMs(10);
        int haves = stage.sent(HaveDecoder.TEMPLATE_ID).size();
        int asks = stage.sent(AskDecoder.TEMPLATE_ID).size();
        Stream.of(
                        AskDecoder.TEMPLATE_ID,
                        AnswerDecoder.TEMPLATE_ID,
                        NoticeDecoder.TEMPLATE_ID,
                        GreetDecoder.TEMPLATE_ID,
                        HaveDecoder.TEMPLATE_ID)
                .flatMap(type -> stage.sent(type).stream())
                .toList()
                .forEach(stage::deliver);
        assertThat(open(spent)).isNull();
        stage.runMs(10);
        assertThat(stage.leases).hasSize(1);
        assertThat(stage.sent(HaveDecoder.TEMPLATE_ID)).hasSize(haves);
        assertThat(shard.counters().get(ShardCounter.LEASES)).isOne();
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_REPLAYED)).isEqualTo(asks);
    }

    @Test
    void aTicketThatWasTurnedAwayCannotBeShownAgain() {
        Bid first = holder.show(ticket());
        Bid refused = holder.bid(holder.meet(SEGMENT), SEGMENT);
        first.upload.end(Proof.NONE);
        assertThat(refused.isLeased()).isFalse();
        assertThat(open(refused.ticket)).isNull();
    }

    @Test
    void aBoxHonoursALeaseOnceAndOnlyAsItWasWritten() {
        Ticket ticket = ticket();
        for (int at = 0; at < Ticket.BYTES; at++) {
            byte[] altered = ticket.toBytes();
            altered[at] ^= 1;
            assertThat(box.secret(Ticket.fromBytes(altered))).isNull();
            assertThat(open(Ticket.fromBytes(altered)))
                    .as("byte %d changed", at)
                    .isNull();
        }
        assertThat(box.counters().get(HomeCounter.LEASES_FORGED)).isEqualTo(Ticket.BYTES);
        assertThat(box.secret(ticket)).isEqualTo(new Source.Secret(ticket.secret(), Stage.address(55)));
        open(ticket).end(Proof.NONE);
        assertThat(open(ticket)).isNull();
    }

    @Test
    void anUploadIsCutOffWhenItsLeaseExpires() {
        Bid bid = holder.show(ticket());
        stage.runMs(Tuning.DEFAULT.maxLeaseUs() / 1_000 - 1);
        assertThat(bid.isLeased() && !bid.cutOff).isTrue();
        stage.runMs(1);
        assertThat(bid.cutOff).isTrue();
    }

    @Test
    void oneHomeCannotHoardSlots() {
        hoard();
        Home other = stage.viewer(51);
        Ending.request(other);
        stage.runMs(LEASE_MS);
        // A box that it finds full costs one more round trip.
        for (int full = 0; full < other.counters().get(HomeCounter.SOURCES_TURNED_AWAY); full++) {
            stage.runMs(LEASE_MS / 3);
        }
        assertThat(other.counters().get(HomeCounter.SOURCES_TURNED_AWAY)).isLessThanOrEqualTo(3);
        assertThat(stage.leases).extracting(Ticket::holder).contains(Stage.id(51));
    }

    @Test
    @ExpectedToFail(value = "a first lease takes three round trips, not one", withExceptions = AssertionError.class)
    void aRequestHasItsLeaseWithinTenMilliseconds() {
        stage.runMs(13_000);
        Ending.request(viewer);
        stage.runMs(10);
        assertThat(stage.leases).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "a shard names boxes that it does not know to be full",
            withExceptions = AssertionError.class)
    void aHoarderDelaysNoOtherHomesLease() {
        hoard();
        for (int serial = 60; serial < 68; serial++) {
            Ending.request(stage.viewer(serial));
            stage.runMs(LEASE_MS);
            assertThat(stage.leases).extracting(Ticket::holder).contains(Stage.id(serial));
        }
    }

    /** The viewer asks for far more than it may hold. */
    private void hoard() {
        for (int serial = 2; serial <= 40; serial++) {
            stage.box(serial, 1);
        }
        stage.runMs(13_000);
        for (int i = 0; i < 30; i++) {
            Ending.request(viewer);
        }
        long most = 0;
        for (int ms = 0; ms < 3_000; ms++) {
            stage.runMs(1);
            most = Math.max(
                    most,
                    stage.transport.transfers.stream().filter(Scripted::isOpen).count());
        }
        assertThat(most).isEqualTo(12);
    }

    @Test
    void oneViewersLiesDoNotBarABox() {
        stage.runMs(13_000);
        for (int lie = 0; lie < 20; lie++) {
            holder.review(holder.meet(SEGMENT), Outcome.CORRUPT, 0);
            stage.runMs(4_000);
        }
        assertThat(shard.counters().get(ShardCounter.REVIEWS)).isEqualTo(20);
        Ending.request(viewer);
        stage.runMs(LEASE_MS);
        assertThat(stage.leases).extracting(Ticket::holder).containsExactly(Stage.id(50));
    }

    @Test
    void severalViewersFindingCorruptionDo() {
        stage.runMs(13_000);
        for (int serial = 60; serial < 63; serial++) {
            int before = stage.transport.transfers.size();
            Ending.request(stage.viewer(serial));
            stage.runMs(LEASE_MS);
            if (stage.transport.transfers.size() > before) {
                stage.transport.transfers.getLast().finish(Transfer.End.CORRUPT);
            }
            stage.runMs(10);
        }
        assertThat(stage.leases).hasSize(2);
    }

    @Test
    void noReplyIsLargerThanItsRequest() {
        for (int serial = 2; serial <= 20; serial++) {
            stage.box(serial, 1);
        }
        stage.runMs(13_000);
        viewer.request(Stage.SEGMENT, 2_000_000, true, true, new Ending());
        stage.runMs(LEASE_MS);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID)
                        .getFirst()
                        .read(new AnswerDecoder())
                        .grants()
                        .count())
                .isGreaterThanOrEqualTo(4);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID).getFirst().bytes())
                .hasSizeLessThanOrEqualTo(
                        stage.sent(AskDecoder.TEMPLATE_ID).getFirst().bytes().length);
        assertThat(stage.sent(HaveDecoder.TEMPLATE_ID).getFirst().bytes())
                .hasSizeLessThanOrEqualTo(
                        stage.sent(GreetDecoder.TEMPLATE_ID).getFirst().bytes().length);
        assertThat(2 * stage.sent(WelcomeDecoder.TEMPLATE_ID).getFirst().bytes().length)
                .isLessThanOrEqualTo(
                        stage.sent(HelloDecoder.TEMPLATE_ID).getFirst().bytes().length);
    }

    @Test
    void anAskThatIsPaddedLessGetsAShorterAnswerWhateverItAsksFor() {
        stage.origin(50_000_000);
        stage.lend(20, 1);
        holder.askBytes = Sizes.answerBytes(2);
        assertThat(holder.list(SEGMENT, _ -> {})).hasSize(2);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID).getLast().bytes()).hasSizeLessThanOrEqualTo(holder.askBytes);
    }
}
