package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.common.process.Health;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class RejoinTest {
    private static final class Seen implements Outsiders {
        Optional<List<Sighting>> all = Optional.empty();

        @Override
        public Repute repute() {
            return Repute.HAS_RUN;
        }

        @Override
        public Optional<List<Sighting>> sightings() {
            return all;
        }
    }

    private final Rejoin whole = new Rejoin(List.of(1, 2), sound(2, 2, 1));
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
    void nobodyTakesPartUntilOtherServersHaveAnsweredAndOneDiskReachesWhatTheySaw() {
        Seen seen = new Seen();
        Rejoin old = new Rejoin(List.of(1, 2), sound(2, 2, 1), seen);
        old.onAnswers(Map.of(1, sound(3, 3, 80), 2, sound(3, 3, 70)));
        assertThat(old.floor()).isEmpty();
        assertThat(old.obstacle("recover")).contains("no other server says");

        seen.all = Optional.of(List.of(new Sighting(7, 3, 90), new Sighting(8, 5, 500)));
        old.onAnswers(Map.of(1, sound(3, 3, 80), 2, sound(3, 3, 70)));
        assertThat(old.floor()).isEmpty();
        assertThat(old.obstacle("recover")).contains("has lost changes", "`recover`");

        old.onAnswers(Map.of(1, sound(3, 3, 90), 2, sound(3, 3, 70)));
        assertThat(old.floor()).isPresent();
    }

    @Test
    void recoveryOnOneReplicaGivesUpASightingForAllThoughItIsOfAnEarlierRecovery() {
        Seen seen = new Seen();
        seen.all = Optional.of(List.of(new Sighting(7, 2 * Health.TERMS_PER_RECOVERY + 1, 90)));
        Rejoin first = new Rejoin(List.of(1, 2), sound(3, 3, 80), seen);
        Rejoin second = new Rejoin(List.of(0, 2), sound(3, 3, 80), seen);
        first.onAnswers(Map.of(1, sound(3, 3, 80), 2, sound(3, 3, 70)));

        assertThat(first.waive()).isTrue();
        second.onAnswers(Map.of(0, sound(first.term(), 3, 80), 2, sound(3, 3, 70)));

        assertThat(first.floor()).isPresent();
        assertThat(second.floor()).isPresent();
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
    void whatTheProcessRemembersStandsInForOnePeerThoughItsDiskIsOlder() {
        whole.remember(new Promised(7, 9, TermIndex.valueOf(3, 90)));
        assertThat(whole.floor()).isEmpty();

        whole.onAnswers(Map.of(1, sound(3, 3, 80)));

        assertThat(whole.floor()).contains(TermIndex.valueOf(3, 90));
        assertThat(whole.term()).isEqualTo(9);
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

    @Test
    void twoEmptyDisksCannotGoOnWithoutTheThird() {
        wiped.onAnswers(Map.of(1, lost()));

        assertThat(wiped.waive()).isFalse();
        assertThat(wiped.obstacle("recover")).contains("replica 2", "restore").doesNotContain("`recover`");

        wiped.onAnswers(Map.of(1, lost(), 2, sound(3, 3, 80)));
        assertThat(wiped.waive()).isTrue();
        assertThat(wiped.floor()).contains(TermIndex.valueOf(3, 80));
    }

    @Test
    void blankPeerThatWasHeardBeforeTheGroupWasSeenToHaveRunIsNoWitness() {
        wiped.onAnswers(Map.of(1, sound(1, 1, 0)));

        wiped.onAnswers(Map.of(2, sound(3, 3, 80)));

        assertThat(wiped.floor()).isEmpty();
    }

    @Test
    void twoBlankFoldersFoundNoGroupBesideADamagedDiskThatHasVoted() {
        Rejoin blank = new Rejoin(List.of(1, 2), sound(1, 1, 0));

        blank.onAnswers(Map.of(1, sound(1, 1, 0), 2, new Standing(4, Standing.NOTHING, -1, 0, true, 0)));

        assertThat(blank.floor()).isEmpty();
        assertThat(blank.waive()).isFalse();
        assertThat(blank.obstacle("recover")).contains("restore a backup").doesNotContain("`recover`");
    }

    @Test
    void replicaThatStartsLateInANewGroupNeedsNobody() {
        Rejoin late = new Rejoin(List.of(1, 2), sound(1, 1, 0));
        // The first is asked just before it votes for the second.
        late.onAnswers(Map.of(1, sound(1, 1, 0), 2, sound(2, 2, 1)));

        late.onAnswers(Map.of(1, sound(2, 1, 0), 2, sound(2, 2, 1)));

        assertThat(late.floor()).contains(TermIndex.valueOf(2, 1));
    }

    @Test
    void floorOfANewGroupOutlastsItsFirstEntries() {
        wiped.onAnswers(Map.of(1, sound(1, 1, 0), 2, sound(1, 1, 0)));

        wiped.onAnswers(Map.of(1, sound(1, 1, 0), 2, sound(2, 2, 1)));

        assertThat(wiped.floor()).contains(TermIndex.valueOf(1, 0));
    }

    @Test
    void operatorsWordLeapsPastAnyTermThatOnlyALostDiskSaw() {
        wiped.onAnswers(Map.of(2, sound(Health.TERMS_PER_RECOVERY + 3, 3, 80)));

        wiped.waive();

        assertThat(wiped.term()).isEqualTo(2 * Health.TERMS_PER_RECOVERY);
    }

    @Test
    void twoDisksFromBeforeARestoreDoNotOutvoteTheThird() {
        whole.onAnswers(Map.of(1, sound(9, 9, 80), 2, new Standing(2, TermIndex.valueOf(2, 5), 0, 8, false, 1)));
        assertThat(whole.floor()).isEmpty();

        whole.onAnswers(Map.of(1, sound(9, 9, 80), 2, lost()));

        assertThat(whole.floor()).contains(TermIndex.valueOf(9, 80));
    }

    @Test
    void emptyReplicaCopiesNeitherOfTwoLineages() {
        wiped.onAnswers(Map.of(1, sound(3, 3, 80), 2, new Standing(9, TermIndex.valueOf(9, 5), 0, 8, false, 0)));
        wiped.onAnswers(Map.of(1, sound(3, 3, 80)));

        assertThat(wiped.snapshotSource()).isEmpty();
        assertThat(wiped.obstacle("recover")).contains("founded from different data");
    }

    @Test
    void restoredReplicaAddsBothSharesOrGoesOnAtTheOperatorsWord() {
        whole.onAnswers(Map.of(1, Standing.ofNothing(10)));
        assertThat(whole.agreeOnLineage()).isEmpty();

        whole.waive();

        assertThat(whole.agreeOnLineage()).hasValue(18);
    }

    @Test
    void loneRestoredReplicaDoesNotKeepItsDraft() {
        whole.onAnswers(Map.of(1, lost(), 2, lost()));

        assertThat(whole.agreeOnLineage().orElseThrow())
                .isNotEqualTo(sound(1, 1, 0).lineage());
    }

    @Test
    void lateRestoredReplicaTakesTheLineageThatTheOthersAgreedWithoutIt() {
        int checksum = 1_000;
        Rejoin early = new Rejoin(List.of(1, 2), new Standing(1, TermIndex.valueOf(1, 0), 0, checksum + 10, false, 10));
        early.onAnswers(Map.of(1, Standing.ofNothing(20)));
        early.waive();
        int agreed = early.agreeOnLineage().orElseThrow();
        Rejoin late = new Rejoin(List.of(0, 1), new Standing(1, TermIndex.valueOf(1, 0), 0, checksum + 40, false, 40));

        late.onAnswers(Map.of(
                0, new Standing(5, TermIndex.valueOf(5, 9), 0, agreed, false, 10),
                1, new Standing(5, TermIndex.valueOf(5, 9), 0, agreed, false, 20)));

        assertThat(late.agreeOnLineage()).hasValue(agreed);
    }

    @Test
    void aStandingComesThroughItsBytes() throws IOException {
        assertThat(Standing.fromBytes(Standing.ofNothing(5).toBytes())).isEqualTo(Standing.ofNothing(5));
    }

    private static Standing sound(long term, long lastTerm, long lastIndex) {
        return new Standing(term, TermIndex.valueOf(lastTerm, lastIndex), 0, 7, false, 0);
    }

    private static Standing lost() {
        return Standing.ofNothing(0);
    }
}
