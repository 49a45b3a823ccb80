package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Stage.Datagram;
import hearthcast.core.auth.Ticket;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transfer;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.HelloDecoder;
import hearthcast.wire.RequestDecoder;
import hearthcast.wire.StatusDecoder;
import hearthcast.wire.WelcomeDecoder;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeasesTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Home box = stage.box(1, 1);
    private final Home viewer = stage.viewer(50);

    private Ticket lease() {
        stage.runMs(stage.leases.isEmpty() ? 13_000 : 0);
        Ending.request(viewer);
        stage.runMs(LEASE_MS);
        return stage.leases.getLast();
    }

    private Source.Upload open(Ticket ticket) {
        return box.open(ticket, 0, Chunks.COUNT, () -> {});
    }

    @Test
    void aLeasedSlotIsNotGrantedAgainUntilItIsSpent() {
        Source.Upload upload = open(lease());
        Ending.request(stage.viewer(51));
        stage.runMs(100);
        assertThat(stage.leases).hasSize(1);
        upload.end(0, 0);
        stage.runMs(100);
        assertThat(stage.leases).extracting(Ticket::holder).containsExactly(Stage.id(50), Stage.id(51));
    }

    @Test
    void aRepeatedWithdrawalFreesNothingElse() {
        stage.runMs(13_000);
        Puppet holder = new Puppet(stage, 60);
        Puppet.Run run = holder.run(SEGMENT);
        holder.lease(run, SEGMENT);
        holder.request(run, SEGMENT, 0, 0);
        Datagram withdrawal = stage.sent.getLast();
        Ticket next = holder.lease(run, SEGMENT);
        stage.deliver(withdrawal);
        Ending.request(viewer);
        stage.runMs(100);
        assertThat(stage.leases).isEmpty();
        assertThat(open(next)).isNotNull();
    }

    @Test
    void noReplayYieldsASecondLease() {
        open(lease()).end(0, 0);
        stage.runMs(10);
        Stream.of(
                        AskDecoder.TEMPLATE_ID,
                        AnswerDecoder.TEMPLATE_ID,
                        RequestDecoder.TEMPLATE_ID,
                        StatusDecoder.TEMPLATE_ID)
                .flatMap(type -> stage.sent(type).stream())
                .toList()
                .forEach(stage::deliver);
        stage.runMs(LEASE_MS);
        assertThat(stage.leases).hasSize(1);
        assertThat(stage.sent(StatusDecoder.TEMPLATE_ID))
                .map(status -> status.read(new StatusDecoder()).seal())
                .isSubsetOf(0L, stage.leases.getFirst().seal());
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_REPLAYED)).isOne();
    }

    @Test
    void aBoxHonoursALeaseOnceAndOnlyAsItWasWritten() {
        Ticket ticket = lease();
        for (int at = 0; at < Ticket.BYTES; at++) {
            byte[] altered = ticket.toBytes();
            altered[at] ^= 1;
            assertThat(box.secret(Ticket.fromBytes(altered))).isNull();
            assertThat(open(Ticket.fromBytes(altered)))
                    .as("byte %d changed", at)
                    .isNull();
        }
        assertThat(box.counters().get(HomeCounter.LEASES_FORGED)
                        + box.counters().get(HomeCounter.LEASES_STALE))
                .isEqualTo(Ticket.BYTES);
        assertThat(box.secret(ticket)).isEqualTo(new Source.Secret(ticket.secret(), Stage.address(50)));
        open(ticket).end(0, 0);
        assertThat(open(ticket)).isNull();
    }

    @Test
    void anUploadIsCutOffWhenItsLeaseExpires() {
        AtomicBoolean cut = new AtomicBoolean();
        assertThat(box.open(lease(), 0, Chunks.COUNT, () -> cut.set(true))).isNotNull();
        stage.runMs(3_000);
        assertThat(cut).isFalse();
        stage.runMs(1_200);
        assertThat(cut).isTrue();
    }

    @Test
    void oneHomeCannotHoardSlots() {
        for (int serial = 2; serial <= 40; serial++) {
            stage.box(serial, 1);
        }
        stage.runMs(13_000);
        for (int i = 0; i < 30; i++) {
            Ending.request(viewer);
        }
        stage.runMs(200);
        assertThat(stage.leases).hasSizeBetween(1, 12);
        Ending.request(stage.viewer(51));
        stage.runMs(LEASE_MS);
        assertThat(stage.leases.getLast().holder()).isEqualTo(Stage.id(51));
    }

    @Test
    void oneViewersLiesDoNotBarABox() {
        for (int lie = 0; lie < 20; lie++) {
            lease();
            stage.transport.transfers.getLast().finish(Transfer.End.CORRUPT);
            stage.runMs(4_000);
        }
        assertThat(stage.leases).hasSize(20);
        Ending.request(stage.viewer(51));
        stage.runMs(LEASE_MS);
        assertThat(stage.leases.getLast().holder()).isEqualTo(Stage.id(51));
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
            stage.runMs(LEASE_MS);
        }
        assertThat(stage.leases).hasSize(2);
    }

    @Test
    void noReplyIsLargerThanItsRequest() {
        for (int serial = 2; serial <= 8; serial++) {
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
                .isGreaterThan(1);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID).getFirst().bytes())
                .hasSizeLessThanOrEqualTo(
                        stage.sent(AskDecoder.TEMPLATE_ID).getFirst().bytes().length);
        assertThat(stage.sent(StatusDecoder.TEMPLATE_ID).getFirst().bytes())
                .hasSizeLessThanOrEqualTo(
                        stage.sent(RequestDecoder.TEMPLATE_ID).getFirst().bytes().length);
        assertThat(2 * stage.sent(WelcomeDecoder.TEMPLATE_ID).getFirst().bytes().length)
                .isLessThanOrEqualTo(
                        stage.sent(HelloDecoder.TEMPLATE_ID).getFirst().bytes().length);
    }
}
