package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.ServerLink;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.FollowEncoder;
import hearthcast.wire.RecallDecoder;
import hearthcast.wire.RecalledEncoder;
import java.time.Duration;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A home among peers that lie and shards that err. */
class HomeTest {
    private final Stage stage = new Stage(SHARD_A);

    private Ticket lease() {
        Ending.request(stage.viewer(50));
        stage.runMs(10);
        return stage.leases.getLast();
    }

    private long termOfANewBox() {
        stage.box(1, 1);
        stage.runMs(13_000);
        long term = lease().term();
        stage.runMs(5_000);
        return term;
    }

    private Ticket resealed(Ticket real, long segment) {
        long seal = stage.link(1)
                .mac()
                .seal(
                        real.term(),
                        real.number(),
                        real.holder(),
                        segment,
                        real.expiresUs(),
                        Ticket.terms(real.chunks(), real.epoch()),
                        real.mint());
        return new Ticket(
                real.box(),
                real.term(),
                real.number(),
                real.holder(),
                segment,
                real.expiresUs(),
                real.chunks(),
                real.epoch(),
                real.mint(),
                seal);
    }

    @Test
    void aShardWhoseCalendarIsFarAheadDoesNotOutrankLaterTerms() {
        stage.shard(SHARD_A);
        stage.aheadMs.put(SHARD_A, Duration.ofDays(365).toMillis());
        long earlier = termOfANewBox();
        stage.aheadMs.clear();
        assertThat(termOfANewBox()).isGreaterThan(earlier);
    }

    @Test
    void aBoxWhoseCalendarIsWrongOrUnsetStillRaisesItsTerms() {
        stage.shard(SHARD_A);
        long term = termOfANewBox();
        for (long aheadMs : new long[] {Duration.ofDays(365).toMillis(), -1_800_000_000_000L, -600_000, 0}) {
            stage.aheadMs.put(Stage.address(1), aheadMs);
            long next = termOfANewBox();
            assertThat(next).isGreaterThan(term);
            term = next;
        }
    }

    @Test
    void aBoxLeavesItsTermForAHigherOneWhenTheLedgerKnowsBetter() {
        stage.shard(SHARD_A);
        long highest = termOfANewBox() + (1L << 50);
        Stage.Datagram recall = stage.sent(RecallDecoder.TEMPLATE_ID).getLast();
        Inbound inbound = new Inbound();
        inbound.frame(new UnsafeBuffer(recall.bytes()), recall.bytes().length);
        ServerLink ledger = new ServerLink(stage.env(recall.to()), () -> Stage.KEYS);
        long id = inbound.read(new RecallDecoder()).batch();
        ledger.send(
                recall.from(),
                Stage.id(1),
                0,
                ledger.begin(new RecalledEncoder()).batch(id).term(highest));
        stage.runMs(15_000);
        assertThat(lease().term()).isGreaterThan(highest);
    }

    @Test
    void aBoxIgnoresAnOrderToRelayASegmentThatDoesNotExist() {
        stage.shard(SHARD_A);
        long term = termOfANewBox();
        stage.sent.clear();
        ServerLink shard = new ServerLink(stage.env(SHARD_A), () -> Stage.KEYS);
        for (int sequence : new int[] {1, Integer.MAX_VALUE - 1}) {
            shard.send(
                    Stage.address(1),
                    Stage.id(1),
                    0,
                    shard.begin(new FollowEncoder())
                            .term(term)
                            .stampUs(stage.nowUs)
                            .spread(SegmentKey.withSequence(Stage.SEGMENT, sequence))
                            .keepFrom(sequence)
                            .startAt(sequence)
                            .last(sequence));
        }
        stage.runMs(100);
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID)).isEmpty();
    }

    @Test
    void aBoxDoesNotVouchForASegmentPastTheEndOfATitleOnItsShelf() {
        stage.shard(SHARD_A);
        Home box = stage.box(1, 1);
        stage.runMs(13_000);
        Ticket real = lease();
        long missing = SegmentKey.withSequence(Stage.SEGMENT, Shelf.STRIPES);
        assertThat(box.open(resealed(real, missing), 0, Chunks.COUNT, () -> {})).isNull();
        box.onLost(missing);
        assertThat(box.open(real, 0, Chunks.COUNT, () -> {})).isNotNull();
    }

    @Test
    void aSourceThatTricklesItsLastBytesIsReplacedInTime() {
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.box(2, 1);
        stage.runMs(13_000);
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(10);
        Scripted trickler = stage.transport.transfers.getFirst();
        while (trickler.chunks < Chunks.COUNT - 1) {
            stage.runMs(25);
            trickler.chunks++;
        }
        trickler.unverifiedBytes = Stage.SEGMENT_BYTES / Chunks.COUNT - 40;
        for (int step = 0; step < 10; step++) {
            stage.runMs(100);
            trickler.unverifiedBytes++;
        }
        assertThat(stage.transport.transfers).hasSize(2);
        stage.transport.transfers.getLast().complete();
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void oneVeryLateAnswerDoesNotStopLostAsksFromBeingRepeated() {
        stage.shard(SHARD_A);
        Home viewer = stage.viewer(50);
        stage.lost = _ -> true;
        Ending.request(viewer);
        stage.runMs(10_000);
        stage.lost = _ -> false;
        stage.deliver(stage.sent(AskDecoder.TEMPLATE_ID).getLast());
        stage.runMs(10);
        stage.lost = _ -> true;
        stage.sent.clear();
        Ending.request(viewer);
        stage.runMs(1_500);
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID)).hasSizeGreaterThan(1);
    }

    @Test
    void aViewerWhoseTimersAreLateStillEndsInTime() {
        for (int lateMs = 100; lateMs <= 500; lateMs += 20) {
            stage.lateUs.put(Stage.address(lateMs), lateMs * 1_000L);
            Ending ending = Ending.request(stage.viewer(lateMs));
            stage.runMs(3_999);
            assertThat(ending.ends).as("%d ms late", lateMs).hasSize(1);
        }
    }

    @Test
    void aViewerDoesNotBlameOthersForItsOwnLateness() {
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.runMs(13_000);
        stage.lateUs.put(Stage.address(50), 300_000L);
        Home viewer = stage.viewer(50);
        Ending ending = Ending.request(viewer);
        for (int turn = 0; turn < 3; turn++) {
            stage.runMs(500);
            stage.transport.transfers.getFirst().chunks += 10;
        }
        assertThat(viewer.counters().get(HomeCounter.SOURCES_SILENT)).isZero();
        stage.transport.transfers.getFirst().complete();
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void copiesLeaveRoomForTheHouseholdsOwnRequests() {
        HomeLink link = stage.link(1);
        Fetcher fetcher = new Fetcher(link, stage.transport);
        for (int copy = 0; copy < Fetcher.MAX_OPEN; copy++) {
            fetcher.stock(Stage.SEGMENT, new Ending());
        }
        Ending ending = new Ending();
        fetcher.request(Stage.SEGMENT, 4_000_000, false, true, ending);
        assertThat(ending.ends).isEmpty();
    }
}
