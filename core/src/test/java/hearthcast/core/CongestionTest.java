package hearthcast.core;

import static hearthcast.core.Stage.LEASE_MS;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one viewer takes for congestion, and what it does not. */
class CongestionTest {
    private static final int TOP = 0;
    private static final int LOWEST = 1;

    private final Stage stage = new Stage(SHARD_A);
    private final List<Scripted> transfers = stage.transport.transfers;
    private Shard shard;
    private Home viewer;

    @BeforeEach
    void lend() {
        Track top = new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 2 * Shelf.RUN, LOWEST);
        Track lowest = new Track(400, Stage.SEGMENT_BYTES / 10, 4_000, 2 * Shelf.RUN, Track.NONE);
        stage.catalog = Catalog.of(List.of(new Title(0, "film", List.of(top, lowest), false, 1, 0)));
        shard = stage.shard(SHARD_A);
        for (int serial = 1; serial <= 30; serial++) {
            stage.box(serial, 2);
        }
        stage.runMs(13_000);
        viewer = stage.viewer(50);
    }

    @Test
    void aLongPathIsNotAQueue() {
        roundTripMs(500);
        assertThat(List.of(play(), play(), play())).containsOnly(TOP);
    }

    @Test
    void oneSlowAnswerLowersNothingButASecondDoes() {
        play();
        roundTripMs(350);
        assertThat(List.of(play(), play())).containsExactly(TOP, LOWEST);
    }

    @Test
    void aStandingQueueLowersTheRungUntilItHasGone() {
        play();
        roundTripMs(350);
        play();
        assertThat(play()).isEqualTo(LOWEST);
        roundTripMs(8);
        stage.runMs(12_000);
        assertThat(play()).isEqualTo(TOP);
    }

    @Test
    void oneSlowSourceLowersNothingButANarrowLineDoes() {
        play();
        stage.transport.script = transfer -> {
            transfer.flow(Stage.SEGMENT_BYTES / 20);
            stage.transport.script = Scripted::flow;
        };
        assertThat(List.of(request(), playNarrowly(), playNarrowly())).containsExactly(TOP, LOWEST, LOWEST);
    }

    @Test
    void afterTwoSegmentsThatTheLineDidNotCarryTheTopRungIsNotTried() {
        play();
        playNarrowly();
        playNarrowly();
        transfers.clear();
        playNarrowly();
        assertThat(transfers).allMatch(transfer -> track(transfer) == LOWEST);
    }

    @Test
    void aTryThatFindsEveryBoxFullForAWhileStillGetsTheTopRung() {
        play();
        stage.transport.script = transfer -> {
            if (track(transfer) == TOP) {
                transfer.finish(Transfer.End.TURNED_AWAY);
            } else {
                transfer.flow();
            }
        };
        stage.after(1_500_000, () -> stage.transport.script = Scripted::flow);
        assertThat(request()).isEqualTo(TOP);
    }

    @Test
    void aQueueThatDoesNoHarmLowersNothing() {
        play();
        roundTripMs(200);
        assertThat(List.of(play(), play(), play(), play())).containsOnly(TOP);
    }

    @Test
    void nothingIsGivenUpWhileTheLowestRungArrivesInGoodTime() {
        play();
        roundTripMs(500);
        for (int request = 0; request < 20; request++) {
            play();
        }
        assertThat(viewer.counters().get(HomeCounter.REFUSED)).isZero();
    }

    @Test
    void oneStallThatDelaysSeveralAnswersLowersNothing() {
        play();
        transfers.clear();
        stage.sent.clear();
        roundTripMs(200);
        Ending.request(viewer, SEGMENT + Shelf.RUN);
        stage.runMs(600);
        assertThat(stage.sent(AnswerDecoder.TEMPLATE_ID)).hasSizeGreaterThan(2);
        assertThat(transfers).isNotEmpty().allMatch(transfer -> track(transfer) == TOP);
    }

    @Test
    void aRepeatedAskThatAPausedShardAnswersMuchLaterLowersNothing() {
        play();
        stage.sent.clear();
        stage.lost =
                datagram -> stage.sent(AskDecoder.TEMPLATE_ID).size() == 1 && datagram.type() == AskDecoder.TEMPLATE_ID;
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(viewer, SEGMENT + Shelf.RUN);
        stage.runMs(2_900);
        assertThat(ending.played).isEqualTo(SEGMENT + Shelf.RUN);
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID)).hasSizeGreaterThan(1);
        stage.deliver(stage.sent(AskDecoder.TEMPLATE_ID).getFirst());
        stage.runMs(100);
        assertThat(play()).isEqualTo(TOP);
    }

    @Test
    void aHomeThatWasIdleStartsAfresh() {
        play();
        roundTripMs(500);
        play();
        assertThat(play()).isEqualTo(LOWEST);
        roundTripMs(8);
        stage.runMs(60_000);
        assertThat(play()).isEqualTo(TOP);
    }

    @Test
    void soDoesOneWhoseLineWasNarrow() {
        play();
        playNarrowly();
        assertThat(playNarrowly()).isEqualTo(LOWEST);
        stage.runMs(60_000);
        assertThat(play()).isEqualTo(TOP);
    }

    @Test
    void answersThatWaitBehindTheHomesOwnDownloadLowerNothing() {
        play();
        Ending.request(viewer);
        stage.runMs(LEASE_MS);
        Scripted download = transfers.getLast();
        roundTripMs(450);
        stage.transport.script = Scripted::flow;
        Ending second = Ending.request(viewer);
        for (int step = 0; step < 10; step++) {
            download.chunks += 2;
            stage.runMs(100);
        }
        download.complete();
        stage.runMs(3_000);
        assertThat(second.ends).containsExactly("PLAYED");
        assertThat(transfers).hasSizeGreaterThan(2).allMatch(transfer -> track(transfer) == TOP);
    }

    @Test
    void sourcesThatFallSilentInCongestionAreNotBlamed() {
        play();
        roundTripMs(150);
        Ending ending = Ending.request(viewer);
        stage.runMs(5_000);
        assertThat(ending.ends).containsExactly("TOO_SLOW");
        assertThat(viewer.counters().get(HomeCounter.SOURCES_SILENT)).isPositive();
        assertThat(shard.counters().get(ShardCounter.REVIEWS_BAD)).isZero();
    }

    @Test
    void sourcesThatFallSilentOnAClearPathAreBlamedAndLowerNothing() {
        play();
        Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(shard.counters().get(ShardCounter.REVIEWS_BAD)).isPositive();
        assertThat(play()).isEqualTo(TOP);
    }

    @Test
    void asksThatNobodyAnswersComeEverMoreSlowly() {
        List<Long> askedUs = new ArrayList<>();
        stage.lost = datagram -> datagram.type() != AskDecoder.TEMPLATE_ID || askedUs.add(stage.nowUs);
        Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(stage.sent(AskDecoder.TEMPLATE_ID)).hasSizeBetween(8, 24);
        assertThat(askedUs.get(7) - askedUs.get(6)).isGreaterThan(2 * (askedUs.get(2) - askedUs.get(1)));
    }

    private void roundTripMs(long ms) {
        stage.path = arrival -> stage.after(ms * 500, arrival);
    }

    /** Makes a request whose sources deliver at their full speed, and returns the track that it got. */
    private int play() {
        stage.transport.script = Scripted::flow;
        return request();
    }

    /** The same, where all sources together get a fifth of the top rung through. */
    private int playNarrowly() {
        stage.transport.script = _ -> {};
        int bytesPerStep = Stage.SEGMENT_BYTES / 5 / 400;
        for (int step = 0; step < 400; step++) {
            stage.after(step * 10_000L, () -> {
                List<Scripted> open =
                        transfers.stream().filter(Scripted::isOpen).toList();
                open.forEach(transfer -> transfer.receive(bytesPerStep / open.size()));
            });
        }
        return request();
    }

    private int request() {
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        stage.transport.script = _ -> {};
        assertThat(ending.ends).containsExactly("PLAYED");
        return SegmentKey.track(ending.played);
    }

    private static int track(Scripted transfer) {
        return SegmentKey.track(transfer.ticket.segment());
    }
}
