package hearthcast.core;

import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.ledger.Accounts;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets a full box's slot, and what becomes of the lease that is cut off. The stage checks promise 3 throughout. */
class PreemptionTest {
    private static final int DUE_US = 2_000_000;

    private final Stage stage = new Stage(SHARD_A);
    private int homes = 100;

    PreemptionTest() {
        stage.catalog = Stage.ladder(Shelf.RUN);
        stage.shard(SHARD_A);
    }

    @ParameterizedTest
    @EnumSource
    void onlyAHigherRankCutsALeaseOff(Rank held) {
        stage.lend(1, 1);
        for (Rank next : Rank.values()) {
            Bid first = bid(LOW, held, DUE_US);
            Bid second = bid(LOW, next, DUE_US);
            assertThat(first.isLeased()).isTrue();
            assertThat(List.of(first.cutOff, second.isLeased())).as(next.name()).containsOnly(next.isAbove(held));
            stage.runMs(5_000);
        }
    }

    @Test
    void aFreeSlotGoesFirstAndThenThatOfTheLowestRank() {
        stage.lend(1, 3);
        List<Bid> held = Stream.of(Rank.SOON, Rank.BACKGROUND, Rank.NEEDED)
                .map(rank -> bid(LOW, rank, DUE_US))
                .toList();
        assertThat(held).allMatch(bid -> bid.isLeased() && !bid.cutOff);
        assertThat(bid(LOW, Rank.RESCUE, DUE_US).isLeased()).isTrue();
        assertThat(held).map(bid -> bid.cutOff).containsExactly(false, true, false);
    }

    @ParameterizedTest
    @EnumSource(names = "BACKGROUND", mode = EnumSource.Mode.EXCLUDE)
    void withinARankOnlyAMuchEarlierDeadlineWins(Rank rank) {
        stage.lend(1, 1);
        Bid first = bid(LOW, rank, 12_000_000);
        assertThat(bid(LOW, rank, 11_500_000).isLeased()).isFalse();
        assertThat(bid(LOW, rank, 1_000_000).isLeased()).isTrue();
        assertThat(first.cutOff).isTrue();
    }

    @Test
    void anUpperRungIsNeverARescue() {
        stage.lend(1, 1);
        bid(SEGMENT, Rank.NEEDED, DUE_US);
        assertThat(bid(SEGMENT, Rank.RESCUE, DUE_US).isLeased()).isFalse();
    }

    @Test
    void aCopyOfAnUpperRungNeverOutranksAPlayerThatIsBoundToIt() {
        stage.lend(1, 1);
        Puppet copier = new Puppet(stage, 50);
        Granted granted = copier.list(SEGMENT, ask -> ask.flags().forCopy(true)).getFirst();
        copier.greet(granted, _ -> {});
        stage.runMs(10);
        Bid copy = copier.bid(granted, SEGMENT, Rank.RESCUE, DUE_US);
        assertThat(bid(SEGMENT, Rank.NEEDED, DUE_US).isLeased()).isTrue();
        assertThat(copy.cutOff).isTrue();
    }

    @Test
    void aLeaseThatWasCutOffIsCreditedOnceForWhatIsProvenLate() {
        Accounts accounts = stage.ledger();
        stage.lend(1, 1);
        Bid first = bid(SEGMENT, Rank.AHEAD, DUE_US);
        Bid second = bid(LOW, Rank.RESCUE, DUE_US);
        first.upload.end(Proof.NONE);
        stage.runMs(1_000);
        first.prove(125_000);
        first.prove(250_000);
        assertThat(bid(SEGMENT, Rank.AHEAD, DUE_US).isLeased())
                .as("the proof frees no slot")
                .isFalse();
        second.prove(Stage.LOW_BYTES);
        stage.runMs(200_000);
        assertThat(stage.receipts).map(Receipt::bytes).containsExactly(125_000, Stage.LOW_BYTES);
        assertThat(accounts.receipts()).isEqualTo(2);
    }

    @Test
    void aProofThatComesAfterAnOutageOfItsHoldersLineIsCredited() {
        Accounts accounts = stage.ledger();
        stage.lend(1, 1);
        Bid late = bid(SEGMENT, Rank.AHEAD, DUE_US);
        late.upload.end(Proof.NONE);
        bid(LOW, Rank.AHEAD, DUE_US).prove(1_000);
        stage.runMs(29_000);
        late.prove(20);
        stage.runMs(100_000);
        assertThat(accounts.bytes()).isEqualTo(1_020);
    }

    @Test
    void aViewerThatIsCutOffInEverySegmentPaysForEveryByteAndFinishesItsRunOnOneGrant() {
        stage.catalog = Stage.film(Shelf.RUN);
        stage.lend(1, 1);
        List<Puppet> rivals = IntStream.range(0, Shelf.RUN)
                .mapToObj(_ -> new Puppet(stage, homes++))
                .toList();
        rivals.forEach(rival -> rival.meet(SEGMENT));
        stage.transport.script = Scripted::flow;
        Home viewer = stage.viewer(50);
        for (int sequence = 0; sequence < Shelf.RUN; sequence++) {
            Ending ending = Ending.request(viewer, SEGMENT + sequence);
            stage.runMs(300);
            stage.stop(SHARD_A);
            Puppet rival = rivals.get(sequence);
            rival.bid(rival.grants.getFirst(), SEGMENT, Rank.RESCUE, 0).upload.end(Proof.NONE);
            stage.runMs(3_700);
            assertThat(ending.played).isEqualTo(SEGMENT + sequence);
        }
        assertThat(viewer.counters().get(HomeCounter.SOURCES_BROKEN)).isEqualTo(Shelf.RUN);
        assertThat(stage.receipts.stream().mapToInt(Receipt::bytes).sum()).isEqualTo(Shelf.RUN * Stage.SEGMENT_BYTES);
    }

    @Test
    void aViewerThatIsTurnedAwayMoreOftenThanItsGrantHasLeasesStillGetsOne() {
        stage.catalog = Stage.film(1);
        stage.lend(1, 1);
        Puppet rival = new Puppet(stage, 60);
        Granted granted = rival.meet(SEGMENT);
        Home viewer = stage.viewer(50);
        stage.transport.script = Scripted::flow;
        Bid held = null;
        for (int turn = 0; turn < 3; turn++) {
            held = rival.bid(granted, SEGMENT, Rank.RESCUE, 0);
            Ending.request(viewer);
            stage.runMs(20);
            stage.stop(SHARD_A);
            stage.runMs(3_980);
        }
        assertThat(viewer.counters().get(HomeCounter.SOURCES_TURNED_AWAY))
                .isGreaterThan(Run.leases(granted.grant.mint()));
        held.upload.end(Proof.NONE);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aHomeThatCallsEveryFetchUrgentIsSoonNotBelievedAndLaterIsAgain() {
        stage.lend(1, 1);
        Puppet liar = new Puppet(stage, 50);
        Granted granted = liar.meet(LOW);
        assertThat(winsOfTwenty(() -> liar.bid(granted, LOW, Rank.RESCUE, 0), Stage.LOW_BYTES))
                .isBetween(1, 6);
        stage.runMs(60_000);
        bid(LOW, Rank.NEEDED, DUE_US);
        assertThat(liar.bid(granted, LOW, Rank.RESCUE, 0).isLeased()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void provingLittleOrNothingDoesNotSpareAHomesAllowance(int provenBytes) {
        stage.lend(1, 1);
        Puppet liar = new Puppet(stage, 50);
        Granted granted = liar.meet(LOW);
        assertThat(winsOfTwenty(() -> liar.bid(granted, LOW, Rank.RESCUE, 0), provenBytes))
                .isBetween(1, 6);
    }

    @Test
    void aNewGrantDoesNotRenewAHomesAllowance() {
        stage.lend(1, 1);
        Puppet liar = new Puppet(stage, 50);
        assertThat(winsOfTwenty(() -> liar.bid(liar.meet(LOW), LOW, Rank.RESCUE, 0), Stage.LOW_BYTES))
                .isBetween(1, 6);
    }

    @Property(seed = "3", tries = 20)
    void everyProvenLeaseIsCreditedOnceHoweverLeasesCutEachOtherOff(@ForAll long seed) {
        new PreemptionTest().contend(new Random(seed));
    }

    private void contend(Random random) {
        Accounts accounts = stage.ledger();
        stage.lend(1, 1 + random.nextInt(3));
        List<Puppet> holders =
                IntStream.range(0, 40).mapToObj(_ -> new Puppet(stage, homes++)).toList();
        holders.forEach(holder -> holder.meet(SEGMENT));
        List<Bid> leased = new ArrayList<>();
        for (int step = 0; step < 600; step++) {
            Puppet holder = holders.get(random.nextInt(holders.size()));
            Bid bid = holder.bid(holder.grants.getFirst(), LOW, Rank.of(random.nextInt(6)), random.nextInt(9_000_000));
            if (bid.isLeased()) {
                leased.add(bid);
                stage.after(random.nextInt(2_000_000), () -> bid.prove(1_000));
                stage.after(random.nextInt(4_000_000), () -> bid.prove(1_000));
            }
            stage.runMs(random.nextInt(200));
        }
        stage.runMs(300_000);
        assertThat(leased).anyMatch(bid -> bid.cutOff);
        assertThat(accounts.receipts()).isEqualTo(leased.size());
    }

    /** How often in ten seconds a home takes the slot from a player that is bound to its segment. */
    private int winsOfTwenty(Supplier<Bid> urgent, int provenBytes) {
        int wins = 0;
        for (int turn = 0; turn < 20; turn++) {
            Bid honest = bid(LOW, Rank.NEEDED, DUE_US);
            Bid bid = urgent.get();
            stage.runMs(460);
            honest.upload.end(Proof.NONE);
            if (bid.isLeased()) {
                wins++;
                bid.prove(provenBytes);
            }
        }
        return wins;
    }

    /** From a new home. */
    private Bid bid(long segment, Rank rank, int dueUs) {
        Puppet holder = new Puppet(stage, homes++);
        return holder.bid(holder.meet(segment), segment, rank, dueUs);
    }
}
