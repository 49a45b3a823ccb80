package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Ticket;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transfer;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.HelloDecoder;
import hearthcast.wire.RenewDecoder;
import hearthcast.wire.WelcomeDecoder;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LeasesTest {
    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);
    private final Home box = stage.box(1, 1);
    private final Home viewer = stage.viewer(50);

    private Ticket lease() {
        stage.runMs(stage.leases.isEmpty() ? 13_000 : 0);
        Ending.request(viewer);
        stage.runMs(10);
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
    void aRepeatedReleaseFreesNothingElse() {
        open(lease()).end(0, 0);
        stage.transport.transfers.getLast().complete();
        stage.runMs(10);
        Stage.Datagram spent = stage.sent(RenewDecoder.TEMPLATE_ID).getLast();
        assertThat(lease().number()).isOne();
        stage.deliver(spent);
        assertThat(shard.explainBox(Stage.id(1)).leased()).isOne();
    }

    @Test
    void aReplayedAskOrAnswerYieldsNoSecondLease() {
        open(lease()).end(0, 0);
        stage.runMs(10);
        stage.deliver(stage.sent(AskDecoder.TEMPLATE_ID).getFirst());
        stage.deliver(stage.sent(AnswerDecoder.TEMPLATE_ID).getFirst());
        stage.runMs(10);
        assertThat(stage.leases).hasSize(1);
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_REPLAYED)).isOne();
    }

    @Test
    void aBoxHonoursALeaseOnceAndOnlyAsItWasWritten() {
        Ticket ticket = lease();
        for (int at = 0; at < Ticket.BYTES; at++) {
            byte[] altered = ticket.toBytes();
            altered[at] ^= 1;
            assertThat(open(Ticket.fromBytes(altered)))
                    .as("byte %d changed", at)
                    .isNull();
        }
        assertThat(box.counters().get(HomeCounter.LEASES_FORGED)).isEqualTo(Ticket.BYTES);
        open(ticket).end(0, 0);
        assertThat(open(ticket)).isNull();
    }

    @Test
    void anUploadIsCutOffWhenItsLeaseExpires() {
        AtomicBoolean cut = new AtomicBoolean();
        assertThat(box.open(lease(), 0, Chunks.COUNT, () -> cut.set(true))).isNotNull();
        stage.runMs(3_000);
        assertThat(cut).isFalse();
        stage.runMs(1_000);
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
        assertThat(stage.leases).hasSize(12);
        Ending.request(stage.viewer(51));
        stage.runMs(10);
        assertThat(stage.leases.getLast().holder()).isEqualTo(Stage.id(51));
    }

    @Test
    void oneViewersLiesDoNotBarABox() {
        for (int lie = 0; lie < 20; lie++) {
            lease();
            stage.transport.transfers.getLast().listener.onEnd(Transfer.End.CORRUPT);
            stage.runMs(4_000);
        }
        assertThat(stage.leases).hasSize(20);
        Ending.request(stage.viewer(51));
        stage.runMs(10);
        assertThat(stage.leases.getLast().holder()).isEqualTo(Stage.id(51));
    }

    @Test
    void severalViewersFindingCorruptionDo() {
        stage.runMs(13_000);
        for (int serial = 60; serial < 63; serial++) {
            int before = stage.transport.transfers.size();
            Ending.request(stage.viewer(serial));
            stage.runMs(10);
            if (stage.transport.transfers.size() > before) {
                stage.transport.transfers.getLast().listener.onEnd(Transfer.End.CORRUPT);
            }
            stage.runMs(10);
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
        stage.runMs(10);
        assertThat(stage.leases).hasSize(4);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID).getFirst().bytes())
                .hasSizeLessThanOrEqualTo(
                        stage.sent(AskDecoder.TEMPLATE_ID).getFirst().bytes().length);
        assertThat(stage.sent(WelcomeDecoder.TEMPLATE_ID).getFirst().bytes())
                .hasSizeLessThanOrEqualTo(
                        stage.sent(HelloDecoder.TEMPLATE_ID).getFirst().bytes().length);
    }
}
