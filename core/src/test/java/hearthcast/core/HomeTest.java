package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.viewer.Fetcher;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.AskHighestTermDecoder;
import hearthcast.protocol.message.EnvelopeEncoder;
import hearthcast.protocol.message.HighestTermEncoder;
import hearthcast.protocol.message.MessageHeaderEncoder;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.SubmitEncoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.ServerLink;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home among peers that lie and shards that err. */
class HomeTest {
    private final Stage stage = new Stage(SHARD_A);

    private Ticket lease() {
        Ending.request(stage.viewer(50));
        stage.runMs(LEASE_MS);
        return stage.leases.getLast();
    }

    private long termOfANewBox() {
        stage.box(1, 1);
        stage.runMs(13_000);
        long term = lease().term();
        stage.runMs(5_000);
        return term;
    }

    /** Each start earns one receipt, on a disk that the next start does not have. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noCalendarThatIsWrongOrUnsetCostsALaterStartItsCredit(boolean ledgerAnswersInTime) {
        stage.shard(SHARD_A);
        Accounts accounts = stage.ledger();
        stage.transport.script = Scripted::flow;
        long yearMs = Duration.ofDays(365).toMillis();
        for (long wrong : new long[] {SHARD_A, Stage.address(1)}) {
            for (long aheadMs : new long[] {yearMs, 0, -1_800_000_000_000L, -600_000, 0}) {
                long credited = accounts.receipts();
                stage.aheadMs.put(wrong, aheadMs);
                stage.lost = datagram -> !ledgerAnswersInTime && datagram.to() == Stage.LEDGER;
                termOfANewBox();
                stage.lost = _ -> false;
                stage.runMs(60_000);
                assertThat(accounts.receipts()).isEqualTo(credited + 1);
            }
        }
    }

    @Test
    void aBoxLeavesItsTermForAHigherOneWhenTheLedgerKnowsBetter() {
        stage.shard(SHARD_A);
        long highest = termOfANewBox() + (1L << 50);
        Stage.Datagram recall = stage.sent(AskHighestTermDecoder.TEMPLATE_ID).getLast();
        ServerLink ledger = new ServerLink(stage.env(recall.to()), () -> Stage.KEYS);
        long id = recall.read(new AskHighestTermDecoder()).batch();
        ledger.send(
                recall.from(),
                Stage.id(1),
                0,
                ledger.begin(new HighestTermEncoder()).batch(id).term(highest));
        stage.runMs(15_000);
        assertThat(lease().term()).isGreaterThan(highest);
    }

    @Test
    void theLongestBatchOfAReleasedBoxIsStillSettled() {
        stage.ledger();
        int receipts = 29;
        UnsafeBuffer datagram = new UnsafeBuffer(new byte[1_400]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        SubmitEncoder submit = new SubmitEncoder().wrapAndApplyHeader(datagram, EnvelopeEncoder.BLOCK_LENGTH, header);
        SubmitEncoder.ReceiptsEncoder group = submit.batch(1).receiptsCount(receipts);
        IntStream.range(0, receipts).forEach(number -> group.next().term(1).number(number));
        new EnvelopeEncoder().wrap(datagram, 0).home(Stage.id(1)).sealedBytes(submit.limit());
        datagram.putLong(submit.limit(), stage.link(1).mac().of(datagram, submit.limit()));
        assertThat(submit.limit()).isGreaterThan(Outbound.MAX_BYTES);

        stage.deliver(new Datagram(Stage.address(1), Stage.LEDGER, datagram.byteArray()));
        stage.runMs(1_000);
        assertThat(stage.sent(SettledDecoder.TEMPLATE_ID)
                        .getLast()
                        .read(new SettledDecoder())
                        .verdicts()
                        .count())
                .isEqualTo(receipts);
    }

    @Test
    void aSourceThatTricklesItsLastBytesIsReplacedInTime() {
        stage.shard(SHARD_A);
        stage.box(1, 1);
        stage.box(2, 1);
        stage.runMs(13_000);
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(LEASE_MS);
        Scripted trickler = stage.transport.transfers.getFirst();
        stage.transport.script = Scripted::flow;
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
    void oneBoxThatDiesInMidSegmentIsReplacedWithinASecondAndCostsNoRequest() {
        stage.shard(SHARD_A);
        stage.lend(3, 1);
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(LEASE_MS);
        Scripted upload = stage.transport.transfers.getFirst();
        stage.runUntil(() -> upload.chunks > 0, 1_000);
        assertThat(upload.isOpen()).isTrue();

        stage.stop(Stage.address((int) HomeId.serial(upload.ticket.box())));

        stage.runMs(1_000);
        assertThat(upload.provenBytes).as("the viewer has let go").isPositive();
        assertThat(stage.transport.transfers)
                .anyMatch(other -> other.ticket.box() != upload.ticket.box() && other.chunks > 0);
        stage.runMs(3_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aViewerDoesNotBlameOthersForItsOwnLateness() {
        stage.shard(SHARD_A);
        // A box that claims this speed is asked for the whole segment at once.
        stage.box(1, new Offer(1, 2 * Stage.UPLINK_BYTES_PER_S, 1L << 40), MemoryCache.full(stage.catalog));
        stage.runMs(13_000);
        stage.lateUs.put(Stage.address(50), 300_000L);
        Home viewer = stage.viewer(50);
        Ending ending = Ending.request(viewer);
        stage.runUntil(() -> !stage.leases.isEmpty(), 1_000);
        for (int turn = 0; turn < 3; turn++) {
            stage.transport.transfers.getFirst().chunks += 10;
            stage.runMs(500);
        }
        assertThat(viewer.counters().get(HomeCounter.SOURCES_SILENT)).isZero();
        stage.transport.transfers.getFirst().complete();
        stage.runMs(301);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(stage.transport.transfers).hasSize(1);
    }

    /** One late timer is too little to count as a strain. */
    @Test
    void aViewerThatHasJustBeenHeldUpWaitsLongerForItsSource() {
        stage.shard(SHARD_A);
        stage.lend(1, 1);
        Home viewer = stage.viewer(50);
        Ending.request(viewer);
        stage.runMs(LEASE_MS);
        stage.lateUs.put(Stage.address(50), 300_000L);
        stage.runMs(700);

        assertThat(viewer.counters().get(HomeCounter.SOURCES_SILENT)).isZero();
        stage.runMs(2_500);
        assertThat(viewer.counters().get(HomeCounter.SOURCES_SILENT)).isPositive();
    }

    @Test
    void workInARequestsLastMillisecondNeitherDelaysItsEndNorMakesTheViewerSpin() {
        Home viewer = stage.viewer(50);
        for (int timeUs = 100; timeUs <= 20_000; timeUs += 100) {
            Ending ending = new Ending();
            viewer.request(Stage.SEGMENT, timeUs, false, true, ending);
            stage.after(timeUs, () -> assertThat(ending.ends).hasSize(1));
            stage.runMs(21);
        }
    }

    @Test
    void aLongRequestThatCanOnlyWaitSleeps() {
        Ending ending = new Ending();
        stage.viewer(50).request(Stage.SEGMENT, 60_000_000, false, true, ending);
        stage.runMs(60_000);
        assertThat(ending.ends).containsExactly("NO_SCHEDULER");
        assertThat(stage.wakes).isLessThan(500);
    }

    @Test
    void aFirstAnswerThatComesLateDoesNotHurryTheRequestsToItsBox() {
        stage.shard(SHARD_A);
        stage.lend(1, 1);
        stage.path = arrival -> stage.after(200_000, arrival);
        stage.transport.script = Scripted::flow;
        Home viewer = stage.viewer(50);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(viewer.counters().get(HomeCounter.SOURCES_UNREACHABLE)).isZero();
    }

    @Test
    void aSourceThatUsesUpItsLeaseIsPaidAndNotBlamed() {
        stage.shard(SHARD_A);
        stage.lend(1, 1);
        Home viewer = stage.viewer(50);
        stage.transport.script = transfer -> transfer.flow(Stage.SEGMENT_BYTES / 5);
        Ending ending = new Ending();
        viewer.request(Stage.SEGMENT, 12_000_000, false, false, ending);
        stage.runMs(12_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(stage.receipts.stream().mapToInt(Receipt::bytes).sum()).isEqualTo(Stage.SEGMENT_BYTES);
        assertThat(viewer.counters().get(HomeCounter.SOURCES_BROKEN)).isZero();
    }

    @Test
    void aSegmentThatNoOriginHasEndsQuicklyAsUnavailable() {
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.runMs(2_000);
        stage.transport.originLacks = _ -> true;
        Ending ending = Ending.request(stage.viewer(50));
        stage.runMs(500);
        assertThat(ending.ends).containsExactly("UNAVAILABLE");
        assertThat(stage.transport.transfers).hasSizeLessThanOrEqualTo(4);
    }

    /** The gateway asks twice, and answers within two seconds. */
    @Test
    void aPassForAnotherOriginIsAwaitedOnlyOnce() {
        stage.shard(SHARD_A);
        stage.origin(50_000_000, List.of(Stage.ORIGIN, Stage.ORIGIN + 1));
        stage.runMs(2_000);
        stage.transport.originLacks = _ -> true;
        Home viewer = stage.viewer(50);
        Ending first = Ending.request(viewer);
        stage.runMs(400);
        assertThat(first.ends).isEmpty();
        stage.runMs(400);
        assertThat(first.ends).containsExactly("UNAVAILABLE");

        Ending second = Ending.request(viewer);
        stage.runMs(400);
        assertThat(second.ends).containsExactly("UNAVAILABLE");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 60})
    void aSegmentThatNoOriginHasCostsAHandfulOfTriesHoweverLongItsCallerWaits(int seconds) {
        stage.catalog = Stage.ladder(1);
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.runMs(2_000);
        stage.transport.originLacks = _ -> true;
        Ending ending = new Ending();
        stage.viewer(50).request(SEGMENT, seconds * 1_000_000, false, true, ending);
        stage.runMs(3_000);
        assertThat(ending.ends).containsExactly("UNAVAILABLE");
        stage.runMs(60_000);
        assertThat(stage.transport.transfers.size() + stage.asks).isLessThanOrEqualTo(16);
        assertThat(stage.transport.transfers).hasSizeLessThanOrEqualTo(8);
    }

    @Test
    void aRevokedHomeStopsPlayingAndItsGrantsAreNoLongerHonoured() {
        stage.shard(SHARD_A);
        stage.transport.script = Scripted::flow;
        Home box = stage.box(1, 1);
        stage.runMs(13_000);
        Home viewer = stage.viewer(50);
        Ending.request(viewer);
        stage.runMs(5_000);
        long uploads = stage.leases.size();

        // This request is under way before either home hears.
        Ending.request(viewer);
        stage.revoked = stage.leases.getLast().holder();
        stage.runMs(LEASE_MS);

        assertThat(box.counters().get(HomeCounter.LEASES_STALE)).isPositive();
        assertThat(stage.leases).hasSize((int) uploads);
        assertThat(Ending.request(viewer).ends).containsExactly("REVOKED");
    }

    @Test
    void requestsBeyondTheLimitAreRefusedAtOnce() {
        Home viewer = stage.viewer(50);
        for (int open = 0; open < Fetcher.MAX_OPEN; open++) {
            assertThat(Ending.request(viewer).ends).isEmpty();
        }
        assertThat(Ending.request(viewer).ends).containsExactly("OVER_LIMIT");
    }

    @Test
    void copiesLeaveRoomForTheHouseholdsOwnRequests() {
        stage.catalog = Stage.film(Fetcher.MAX_OPEN * Shelf.RUN);
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        Home box = stage.box(1, new Offer(1, Stage.UPLINK_BYTES_PER_S, 1L << 40), new MemoryCache());
        stage.runMs(13_000);
        stage.transport.script = transfer -> transfer.flow(50_000);
        for (int run = 0; run < Fetcher.MAX_OPEN; run++) {
            stage.order(1, SEGMENT + (long) run * Shelf.RUN);
        }
        stage.runUntil(() -> stage.transport.transfers.stream().anyMatch(Scripted::isOpen), 10_000);

        stage.transport.script = Scripted::flow;
        List<Ending> endings = Stream.generate(() -> Ending.request(box))
                .limit(Fetcher.MAX_OPEN)
                .toList();
        assertThat(endings).allMatch(ending -> ending.ends.isEmpty());
        stage.runMs(4_000);
        assertThat(endings.getFirst().ends).containsExactly("PLAYED");
    }
}
