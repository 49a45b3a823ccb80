package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class RejoinTest {
    private final Rejoin whole = new Rejoin(List.of(1, 2), sound(1, 1, 0));
    private final Rejoin wiped = new Rejoin(List.of(1, 2), lost());

    @Test
    void floorIsTheFurtherLogOfBothPeersByTermThenIndex() {
        whole.onAnswers(Map.of(1, sound(7, 3, 90)));
        assertThat(whole.floor()).isEmpty();

        whole.onAnswers(Map.of(2, sound(5, 4, 60)));

        assertThat(whole.floor()).contains(TermIndex.valueOf(4, 60));
        assertThat(whole.term()).isEqualTo(7);
    }

    @Test
    void floorDoesNotChaseTheLeaderButFollowsADroppedTail() {
        whole.onAnswers(Map.of(1, sound(3, 3, 90), 2, sound(3, 3, 80)));
        whole.onAnswers(Map.of(1, sound(3, 3, 500), 2, sound(3, 3, 490)));
        assertThat(whole.floor()).contains(TermIndex.valueOf(3, 90));

        whole.onAnswers(Map.of(1, sound(3, 3, 85)));

        assertThat(whole.floor()).contains(TermIndex.valueOf(3, 85));
    }

    @Test
    void peerThatLosesItsDiskDoesNotLowerTheFloor() {
        whole.onAnswers(Map.of(1, sound(3, 3, 90), 2, sound(3, 3, 80)));

        whole.onAnswers(Map.of(1, lost(), 2, sound(3, 3, 80)));

        assertThat(whole.floor()).contains(TermIndex.valueOf(3, 90));
        assertThat(whole.obstacle("recover")).contains("replica 1 has lost data", "`recover`");
    }

    @Test
    void oneLostDiskNeedsNobodyAndTwoNeedTheOperator() {
        Map<Integer, Standing> answers = Map.of(1, lost(), 2, sound(3, 3, 80));
        whole.onAnswers(answers);
        wiped.onAnswers(answers);
        assertThat(whole.floor()).isPresent();
        assertThat(wiped.floor()).isEmpty();

        assertThat(wiped.waive()).isTrue();

        assertThat(wiped.floor()).contains(TermIndex.valueOf(3, 80));
        assertThat(wiped.snapshotSource()).contains(2);
    }

    @Test
    void operatorCannotWaiveBothPeers() {
        whole.onAnswers(Map.of());

        assertThat(whole.waive()).isFalse();
        assertThat(whole.floor()).isEmpty();
    }

    private static Standing sound(long term, long lastTerm, long lastIndex) {
        return new Standing(term, TermIndex.valueOf(lastTerm, lastIndex), 0, 7, false);
    }

    private static Standing lost() {
        return new Standing(0, Standing.NOTHING, -1, 0, true);
    }
}
