package hearthcast.core.ledger;

import static hearthcast.core.ledger.LedgerWorld.SECOND;
import static hearthcast.core.ledger.LedgerWorld.ofRun;
import static hearthcast.core.ledger.LedgerWorld.proven;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.LedgerWorld.Box;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.wire.Sizes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outbox, front and accounts together, on the receipts of runs. */
class RunCreditTest {
    private final LedgerWorld world = new LedgerWorld(1);
    private final Box box = world.new Box(10);

    @Property(tries = 60, seed = "8")
    void noReceiptExpiresBecauseOfALaterRunThroughOutagesRestartsAndLostAnswers(@ForAll long seed) {
        LedgerWorld faulty = new LedgerWorld(seed);
        Box honest = faulty.new Box(10);
        faulty.faultRate = 0.1;
        List<Receipt> earned = new ArrayList<>();
        long term = honest.outbox.terms().next(0);
        for (int grant = 0; grant < 500; grant++) {
            faulty.leader = grant / 100 == 2 ? CreditLog.NO_LEADER : grant / 50 % 3;
            if (faulty.random.nextInt(80) == 0) {
                honest.restart();
                faulty.run(12 * SECOND);
                term = honest.outbox.terms().next(0);
            }
            if (faulty.random.nextInt(60) == 0) {
                term = honest.outbox.terms().next(0);
            }
            playRun(faulty, honest, term, grant, earned);
            faulty.run(faulty.random.nextLong(2 * SECOND));
        }
        faulty.faultRate = 0;
        faulty.run(300 * SECOND);
        assertThat(honest.verdicts.values()).hasSize(earned.size()).containsOnly(Verdict.CREDITED);
        assertThat(faulty.accounts.receipts()).isEqualTo(earned.size()).isGreaterThan(1_000);
    }

    @Property(tries = 12, seed = "9")
    void everyReceiptOfAPoolIsCreditedOnceHoweverManyGrantsAreOpenOrUnheardOf(@ForAll long seed) {
        LedgerWorld faulty = new LedgerWorld(seed);
        Box relay = faulty.new Box(10);
        faulty.faultRate = 0.1;
        // Without a leader at first, the box makes a blind start.
        faulty.leader = faulty.random.nextInt(3) == 0 ? CreditLog.NO_LEADER : 0;
        faulty.run(60 * SECOND);
        long gapUs = 100 * SECOND / List.of(30, 256, 1_500).get(faulty.random.nextInt(3));
        long term = relay.outbox.terms().next(0);
        List<Receipt> earned = new ArrayList<>();
        for (int grant = 0; grant < 2_000; grant++) {
            faulty.leader = grant / 100 == 7 ? CreditLog.NO_LEADER : grant / 300 % 3;
            playPooled(faulty, relay.outbox, term, grant, earned);
            faulty.run(faulty.random.nextLong(2 * gapUs));
        }
        faulty.faultRate = 0;
        faulty.run(300 * SECOND);
        assertThat(relay.verdicts.values()).hasSize(earned.size()).containsOnly(Verdict.CREDITED);
        assertThat(faulty.accounts.receipts()).isEqualTo(earned.size()).isGreaterThan(1_000);
    }

    @Test
    void runsThatInterleaveAreCreditedWithinThirtySecondsAndOnlyManyCostMemory() {
        for (int grant = 0; grant < 1_000; grant++) {
            assertThat(box.outbox.mayLease(1, grant, 100 * SECOND)).isTrue();
            box.outbox.add(ofRun(1, grant, 0, 16, false));
        }
        world.run(30 * SECOND);
        assertThat(world.accounts.receipts()).isEqualTo(1_000);
        assertThat(world.accounts.scan().next().olderMarks[0]).hasSizeLessThan(1_000);

        world.run(80 * SECOND);
        box.outbox.mayLease(1, 1_000, 300 * SECOND);
        box.outbox.add(ofRun(1, 1_000, 0, 16, false));
        world.run(30 * SECOND);
        assertThat(world.accounts.receipts()).isEqualTo(1_001);
        assertThat(world.accounts.scan().next().olderMarks[0]).isEmpty();
    }

    @Test
    void aProofLongAfterItsRunEndedIsCreditedAndARepeatIsNotSent() {
        box.outbox.mayLease(1, 0, SECOND);
        box.outbox.add(ofRun(1, 0, 1, 16, false));
        world.run(30 * SECOND);
        List.of(0, 1, 2).forEach(index -> box.outbox.add(ofRun(1, 0, index, 16, false)));
        world.run(30 * SECOND);
        assertThat(box.verdicts).hasSize(3);
        assertThat(world.accounts.receipts()).isEqualTo(3);
        assertThat(world.count(FrontCounter.RECEIPTS_REPEATED)).isZero();
    }

    @Test
    void aProofOfATermThatTheLedgerHasLeftBehindIsNotSent() {
        box.outbox.add(ofRun(2, 0, 0, 16, false));
        world.run(30 * SECOND);
        box.outbox.add(ofRun(1, 0, 0, 16, false));
        world.run(30 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
    }

    @Test
    void aProofThatReachesAReplacedOutboxIsSentByItsSuccessor() {
        Outbox replaced = box.outbox;
        box.restart();
        replaced.add(ofRun(1, 0, 0, 16, false));
        world.run(30 * SECOND);
        assertThat(world.accounts.receipts()).isOne();
        assertThat(box.store.load()).isEmpty();
    }

    @Test
    void aRunThatIsHeardOfTooLateIsNotLeasedAndAProofThatComesTooLateIsNotAcknowledged() {
        box.outbox.mayLease(1, Credited.GRANTS, 220 * SECOND);
        world.run(100 * SECOND);
        box.outbox.add(ofRun(1, Credited.GRANTS, 1, 16, false));
        world.run(30 * SECOND);
        assertThat(box.outbox.mayLease(1, 0, 300 * SECOND)).isFalse();
        assertThat(box.outbox.mayLease(1, 1, 220 * SECOND)).isTrue();
        box.outbox.add(ofRun(1, 0, 0, 16, false));
        world.run(30 * SECOND);
        assertThat(box.verdicts).hasSize(1);
        box.outbox.add(ofRun(1, Credited.GRANTS, 0, 16, false));
        world.run(30 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED, Verdict.CREDITED);
        assertThat(world.accounts.receipts()).isEqualTo(2);

        assertThat(box.outbox.mayLease(2, 0, 220 * SECOND)).isTrue();
        assertThat(box.outbox.mayLease(1, 0, 220 * SECOND)).isFalse();
        box.outbox.add(ofRun(2, 0, 0, 16, false));
        world.run(120 * SECOND);
        assertThat(box.outbox.mayLease(1, Credited.GRANTS + 1, 400 * SECOND)).isFalse();
    }

    @Test
    void aRunEarnsNoMoreThanWasGrantedAndACopyCannotPassForAViewing() {
        long mint = ofRun(1, 5, 0, 4, true).mint();
        List<Receipt> forged = List.of(
                proven(1, Run.number(5, 4), mint, 1_000, Receipt.OF_RUN),
                proven(1, Run.number(5, 5), mint | 0x3f00, 1_000, Receipt.OF_RUN),
                proven(1, Run.number(5, 2), mint & ~0x4000, 1_000, Receipt.OF_RUN),
                proven(1, Run.number(5, 3), mint, 1_200, Receipt.OF_RUN),
                proven(1, Run.number(6, 0), mint, 1_000, Receipt.OF_RUN),
                proven(2, Run.number(5, 0), mint, 1_000, Receipt.OF_RUN));
        forged.forEach(box.outbox::add);
        List.of(ofRun(1, 5, 0, 4, true), ofRun(1, 5, 1, 4, true), ofRun(1, 7, 63, 64, false))
                .forEach(box.outbox::add);
        world.run(60 * SECOND);
        assertThat(forged).map(box.verdicts::get).containsOnly(Verdict.REJECTED);
        assertThat(new Account(world.accounts.scan().next(), 0).total()).isEqualTo(new Earned(10, 3, 3_000, 2_000));
    }

    @Test
    void singleLeasesLeftOnTheDiskAreCreditedBeforeTheFirstRun() {
        box.earn(1, 900);
        box.earn(2, 3);
        box.restart();
        box.outbox.add(ofRun(3, 0, 0, 1, false));
        world.run(60 * SECOND);
        assertThat(box.verdicts.values()).hasSize(3).containsOnly(Verdict.CREDITED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBoxThatStartsAfreshUnderARestoredLedgerIsNotTakenForAReplay(boolean isReconciled) {
        LedgerWorld forgotten = new LedgerWorld(2);
        Box before = forgotten.new Box(10);
        for (int starts = 0; starts < 3; starts++) {
            before.restart();
            forgotten.run(12 * SECOND);
            before.lend(0);
            forgotten.run(40 * SECOND);
        }
        world.accounts.doubted(false, false);
        if (isReconciled) {
            Settlement word = new Settlement(
                    List.of(), Ancestry.EMPTY, List.of("lost"), UnreconciledRestore.Carried.UNKNOWN, true);
            world.accounts.apply(ByteBuffer.wrap(LedgerEntry.settling(word)));
        }
        world.run(12 * SECOND);
        box.lend(0);
        world.run(40 * SECOND);
        world.accounts.apply(
                ByteBuffer.wrap(LedgerEntry.adopting(forgotten.accounts.scan().next(), 1, 1)));
        assertThat(new Account(world.accounts.scan().next(), 0).in(0).receipts())
                .isOne();
    }

    @Property(tries = 20, seed = "3")
    void creditGivenAfterASecondRestoreOutlastsTheCloseThatFollowedTheFirst(@ForAll long seed) {
        LedgerWorld first = new LedgerWorld(seed);
        LedgerWorld second = new LedgerWorld(~seed);
        lendAfterARestore(first, 3);
        lendAfterARestore(second, 2);
        Records closed = first.accounts.scan().next();
        second.accounts.apply(ByteBuffer.wrap(LedgerEntry.adopting(closed, 0, 0)));
        assertThat(second.accounts.balance(10).receipts()).isEqualTo(5);
    }

    /** Each start has an empty disk, and the calendars of all restores read the same. */
    private static void lendAfterARestore(LedgerWorld restored, int starts) {
        restored.accounts.doubted(false, false);
        for (int start = 0; start < starts; start++) {
            Box empty = restored.new Box(10);
            restored.run(12 * SECOND);
            empty.lend(0);
            restored.run(40 * SECOND);
        }
    }

    @Test
    void aBoxReturnsToOrdinaryTermsOnceARestoredLedgerHasClosedAPeriod() {
        world.accounts.doubted(false, false);
        world.run(12 * SECOND);
        assertThat(TermIds.isBlind(box.outbox.terms().next(0))).isTrue();
        Settlement word =
                new Settlement(List.of(), Ancestry.EMPTY, List.of(), UnreconciledRestore.Carried.UNKNOWN, false);
        world.accounts.apply(ByteBuffer.wrap(LedgerEntry.settling(word)));
        world.accounts.apply(ByteBuffer.wrap(LedgerEntry.closing(new Periods.Closed("next", 0, 1), 0)));
        world.run(3_600 * SECOND);
        assertThat(TermIds.isBlind(box.outbox.terms().next(0))).isFalse();
    }

    @Test
    void anOrdinaryTermThatARestoredLedgerTakesForAnOldOneGivesWayToABlindStart() {
        world.run(12 * SECOND);
        long term = box.outbox.terms().next(0);
        box.outbox.add(ofRun(term + 1, 0, 0, 1, false));
        world.run(40 * SECOND);
        world.accounts.doubted(false, false);
        box.earn(term, 0);
        world.run(40 * SECOND);
        assertThat(box.outbox.terms().isOutranked()).isTrue();
        box.lend(0);
        world.run(40 * SECOND);
        assertThat(box.outbox.terms().isOutranked()).isFalse();
        assertThat(world.accounts.receipts()).isEqualTo(2);
    }

    @Test
    void aReceiptUnderANewerKeyWaitsWhileControlIsOutOfReach() {
        box.outbox.add(new Receipt(10, 1, 0, 77, 1, 1_000, 0, 0));
        world.run(600 * SECOND);
        assertThat(box.verdicts).isEmpty();
        assertThat(box.store.load()).hasSize(1);
    }

    @Test
    void twoShortSpellsWithoutAKeyDoNotAddUpToItsLoss() {
        world.hasEveryKey = true;
        box.outbox.add(new Receipt(10, 1, 0, 77, 1, 1_000, 0, 0));
        world.run(40 * SECOND);
        world.down.add(2L);
        world.run(300 * SECOND);
        world.down.clear();
        world.run(50 * SECOND);
        assertThat(box.verdicts).isEmpty();

        world.run(100 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.EXPIRED);
    }

    @Test
    void aReceiptOfALaterFormWaitsOnTheBox() {
        box.outbox.add(proven(1, 0, 123, 1_000, Receipt.TOTAL + 1));
        world.run(600 * SECOND);
        assertThat(box.verdicts).isEmpty();
        assertThat(box.store.load()).hasSize(1);
        assertThat(world.count(FrontCounter.KEYS_BEHIND)).isPositive();
    }

    /** A grant of 100 s whose notice may be lost, and whose holder greets in time and then calls at any times, or never. */
    private static void playPooled(LedgerWorld world, Outbox outbox, long term, int grant, List<Receipt> earned) {
        long untilUs = world.nowUs + 100 * SECOND;
        int leases = world.random.nextInt(100) == 0 ? Run.MAX_LEASES : Math.max(0, world.random.nextInt(-4, 5));
        if (world.random.nextInt(4) > 0) {
            assertThat(outbox.mayLease(term, grant, untilUs)).isTrue();
        } else if (leases > 0) {
            world.after(
                    world.random.nextLong(Sizes.GRANT_START_US),
                    () -> assertThat(outbox.mayLease(term, grant, untilUs)).isTrue());
        }
        long[] atUs = world.random.longs(leases, 0, 100 * SECOND).sorted().toArray();
        for (int index = 0; index < leases; index++) {
            Receipt receipt = ofRun(term, grant, index, Run.MAX_LEASES, false);
            earned.add(receipt);
            world.after(
                    atUs[index],
                    () -> assertThat(outbox.mayLease(term, grant, untilUs)).isTrue());
            world.after(atUs[index] + world.random.nextLong(4 * SECOND), () -> outbox.add(receipt));
        }
    }

    /** Up to 16 leases in two minutes, whose proofs may swap places, and which a restart cuts short. */
    private static void playRun(LedgerWorld world, Box box, long term, int grant, List<Receipt> earned) {
        Outbox outbox = box.outbox;
        assertThat(outbox.mayLease(term, grant, world.nowUs + 120 * SECOND)).isTrue();
        int leases = world.random.nextInt(17);
        long gapUs = world.random.nextLong(7 * SECOND);
        for (int index = 0; index < leases; index++) {
            Receipt receipt = ofRun(term, grant, index, 16, false);
            world.after(index * gapUs + world.random.nextLong(4 * SECOND), () -> {
                if (box.outbox == outbox) {
                    earned.add(receipt);
                    outbox.add(receipt);
                }
            });
        }
        if (world.random.nextInt(10) > 0) {
            world.after(leases * gapUs, () -> outbox.ended(term, grant));
        }
    }
}
