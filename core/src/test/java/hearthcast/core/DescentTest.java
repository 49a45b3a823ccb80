package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Transfer.End;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A player that needs several segments to change rung, while sources have no room for some rungs. */
class DescentTest {
    private static final int TOP = 0;
    private static final int MIDDLE = 1;
    private static final int LOWEST = 2;

    private final Stage stage = new Stage(SHARD_A);
    private final Home viewer = stage.viewer(50);
    private int sequence = -1;
    private boolean wasInHand;

    DescentTest() {
        List<Track> rungs = List.of(track(4_000, MIDDLE), track(2_000, LOWEST), track(1_000, Track.NONE));
        stage.catalog = Catalog.of(List.of(new Title(0, "film", rungs, false, 1, 0)));
        stage.shard(SHARD_A);
        stage.lend(20, 1);
        refuse(_ -> false);
        viewer.readAhead(32_000_000);
        viewer.followsSlowly(SEGMENT);
    }

    @Test
    void inPlentyItIsNeverWarnedNotEvenAtItsStart() {
        assertThat(play(TOP, 20)).containsOnly(TOP);
    }

    @Test
    void itIsWarnedWhileTheTopIsInHandAndFindsTheNextRungReadyEvenForTheSameSegment() {
        play(TOP, 8);
        runShort();
        while (ask(TOP, sequence + 1) == TOP) {
            assertThat(wasInHand).isTrue();
        }

        assertThat(play(TOP, 3)).containsOnly(MIDDLE);
        assertThat(wasInHand).isTrue();
        ask(MIDDLE, sequence);
        assertThat(wasInHand).isTrue();
    }

    @Test
    void oneThatStaysOnTheTopIsSoonReadAheadForOnThatAlone() {
        play(TOP, 8);
        runShort();
        play(TOP, 16);
        int before = stage.transport.transfers.size();
        play(TOP, 4);

        assertThat(stage.transport.transfers.subList(before, stage.transport.transfers.size()))
                .isNotEmpty()
                .allMatch(transfer -> SegmentKey.track(transfer.ticket.segment()) == TOP);
    }

    @Test
    void itIsHeldOnItsRungUntilThereIsRoomAgain() {
        play(LOWEST, 8);
        refuse(_ -> true);
        play(LOWEST, 2);
        assertThat(play(LOWEST, 3)).containsOnly(LOWEST);

        refuse(_ -> false);
        assertThat(play(LOWEST, 3)).endsWith(TOP);
    }

    @ParameterizedTest
    @ValueSource(ints = {MIDDLE, LOWEST})
    void anotherPlayerFurtherBackDoesNotMoveItsOpenRequestToAnotherRung(int otherTrack) {
        play(TOP, 8);
        runShort();
        play(TOP, 4);
        Ending open = new Ending();
        viewer.request(SEGMENT + 40, 20_000_000, false, false, open);
        play(otherTrack, 2);
        refuse(_ -> false);
        stage.runMs(12_000);

        assertThat(open.played).isEqualTo(SEGMENT + 40);
    }

    @Test
    void nothingIsFetchedOnceItHasLeftInTheMidstOfAShortage() {
        play(TOP, 8);
        refuse(_ -> true);
        play(TOP, 4);
        stage.runMs(40_000);
        stage.transport.transfers.clear();
        stage.runMs(1_000);
        Ending other = new Ending();
        viewer.request(SEGMENT + 50, 4_000_000, true, false, other);
        refuse(_ -> false);
        stage.runMs(4_000);

        assertThat(stage.transport.transfers)
                .allMatch(transfer -> transfer.ticket.segment() >= SEGMENT + 50
                        && SegmentKey.track(transfer.ticket.segment()) == TOP);
        assertThat(other.played).isEqualTo(SEGMENT + 50);
    }

    /** The top is never to be had, and each other segment only at the second try. */
    private void runShort() {
        Set<Long> tried = new HashSet<>();
        refuse(segment -> SegmentKey.track(segment) == TOP || tried.add(segment));
    }

    private void refuse(LongPredicate segments) {
        stage.transport.script = transfer -> {
            if (segments.test(transfer.ticket.segment())) {
                stage.after(1_000, () -> transfer.finish(End.TURNED_AWAY));
            } else {
                transfer.flow();
            }
        };
    }

    private List<Integer> play(int track, int segments) {
        List<Integer> advice = new ArrayList<>();
        for (int left = segments; left > 0; left--) {
            advice.add(ask(track, sequence + 1));
        }
        return advice;
    }

    /** Returns the advice that the gateway would pace this segment by. */
    private int ask(int track, int next) {
        sequence = next;
        Ending ending = new Ending();
        viewer.request(SegmentKey.of(0, track, sequence), 4_000_000, sequence == 0, false, ending);
        wasInHand = !ending.ends.isEmpty();
        int advice = viewer.outlook(SEGMENT + sequence + 1);
        stage.runMs(4_000);
        return advice;
    }

    private static Track track(int kbps, int lower) {
        return new Track(kbps, kbps * 500, 4_000, 64, lower, kbps * 500);
    }
}
