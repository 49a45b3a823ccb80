package hearthcast.core.ledger;

import static hearthcast.core.ledger.LedgerWorld.SECOND;
import static hearthcast.core.ledger.LedgerWorld.ofRun;
import static hearthcast.core.ledger.LedgerWorld.receipt;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.LedgerWorld.Box;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.SubmitEncoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Outbound;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Outbox, front and accounts together. */
class CreditTest {
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final long YEAR_MS = 31_536_000_000L;

    private final LedgerWorld world = new LedgerWorld(1);
    private final Box box = world.new Box(10);

    @Test
    void aHealthyBoxFindsTheLeaderAndIsAnsweredWithinThirtySeconds() {
        world.run(5 * SECOND);
        world.datagramsToLedger = 0;
        box.earn(1, 0);
        box.earn(1, 5);
        world.run(30 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED, Verdict.CREDITED);
        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 2, 2_000));
        assertThat(box.store.isEmpty()).isTrue();

        box.earn(1, 6);
        world.run(30 * SECOND);
        assertThat(world.datagramsToLedger)
                .as("one redirect, then straight to the leader")
                .isEqualTo(3);
    }

    @Test
    void nothingIsAnsweredBeforeItCommits() {
        world.commitUs = 100 * SECOND;
        box.earn(1, 0);
        world.run(120 * SECOND);
        assertThat(box.verdicts).isEmpty();
        world.run(200 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
        assertThat(world.accounts.receipts()).isEqualTo(1);
    }

    @Property(tries = 40, seed = "4")
    void anHonestBoxLosesNothingToAnHoursOutageShortTermsOrLostAnswers(@ForAll long seed) {
        LedgerWorld faulty = new LedgerWorld(seed);
        Box honest = faulty.new Box(10);
        faulty.faultRate = 0.1;
        int earned = 0;
        long term = 1;
        int number = 0;
        for (int second = 0; second < 4_400; second++) {
            faulty.leader = second > 400 && second < 4_000 ? CreditLog.NO_LEADER : second / 100 % 3;
            if (faulty.random.nextInt(12) == 0) {
                term += 1 + faulty.random.nextInt(1_000);
                number = 0;
            }
            if (faulty.random.nextInt(500) == 0) {
                faulty.run(12 * SECOND);
                honest.restart();
            }
            for (int uploads = faulty.random.nextInt(3); uploads > 0; uploads--, earned++) {
                number += 1 + faulty.random.nextInt(40);
                Receipt receipt = receipt(10, term, number);
                faulty.after(faulty.random.nextLong(5 * SECOND), () -> honest.outbox.add(receipt));
            }
            faulty.run(SECOND);
        }
        faulty.faultRate = 0;
        faulty.run(300 * SECOND);
        assertThat(honest.verdicts.values()).hasSize(earned).containsOnly(Verdict.CREDITED);
        assertThat(faulty.accounts.receipts()).isEqualTo(earned);
    }

    @Test
    void aFleetKnocksGentlyDuringAnOutageAndDrainsWithinAMinuteThoughAReplicaStaysDead() {
        world.down.addAll(List.of(0L, 1L, 2L));
        List<Box> fleet = new ArrayList<>();
        for (int id = 1_000; id < 2_000; id++) {
            fleet.add(world.new Box(id));
            for (int number = 0; number < 100; number++) {
                fleet.getLast().earn(1, number);
            }
        }
        world.run(200 * SECOND);
        long before = world.datagramsToLedger;
        world.run(100 * SECOND);
        assertThat(world.datagramsToLedger - before).as("knocks in 100 s").isLessThan(7_500);

        world.down.removeAll(List.of(1L, 2L));
        for (int second = 0; second < 60; second++) {
            long credited = world.accounts.receipts();
            world.run(SECOND);
            assertThat(world.accounts.receipts() - credited).isLessThan(10_000);
        }
        assertThat(fleet).allMatch(each -> each.store.isEmpty());
        assertThat(world.accounts.receipts()).isEqualTo(100_000);
    }

    @Test
    void aDiskThatGoesBackInTimeEarnsNothingTwice() {
        MemoryReceiptStore old = new MemoryReceiptStore();
        for (int term = 1; term <= 4; term++) {
            box.earn(term, 0);
            old.add(receipt(10, term, 0));
        }
        world.run(60 * SECOND);
        box.store = old;
        box.restart();
        box.earn(5, 0);
        world.run(60 * SECOND);
        assertThat(old.isEmpty()).isTrue();
        assertThat(world.accounts.receipts()).isEqualTo(5);
        assertThat(box.verdicts.get(receipt(10, 1, 0))).isEqualTo(Verdict.EXPIRED);
        assertThat(box.verdicts.get(receipt(10, 4, 0))).isEqualTo(Verdict.CREDITED);
    }

    @Property(tries = 200, seed = "5")
    void noSkewBetweenSchedulersExpiresAReceiptWhateverBecomesOfTheDisk(@ForAll long seed) {
        LedgerWorld skewed = new LedgerWorld(seed);
        Box honest = skewed.new Box(10);
        List<MemoryReceiptStore> disks = new ArrayList<>(List.of(new MemoryReceiptStore()));
        Set<Receipt> earned = new HashSet<>();
        int blindStarts = 0;
        for (int start = 0; start < 8; start++) {
            boolean keepsDisk = skewed.random.nextBoolean();
            honest.store = keepsDisk ? honest.store : disks.remove(skewed.random.nextInt(disks.size()));
            boolean isBlind = skewed.random.nextInt(3) > 0 && ++blindStarts <= BlindStarts.KEPT;
            skewed.leader = isBlind ? CreditLog.NO_LEADER : 1;
            honest.restart();
            for (int terms = 0; terms < 3; terms++) {
                skewed.run(12 * SECOND);
                honest.lend(NOW_MS + skewed.random.nextLong(-YEAR_MS, YEAR_MS));
            }
            MemoryReceiptStore old = new MemoryReceiptStore();
            honest.store.load().forEach(old::add);
            disks.add(old);
            skewed.leader = 1;
            skewed.run(100 * SECOND);
            honest.verdicts.forEach((receipt, verdict) -> {
                if (earned.add(receipt)) {
                    assertThat(verdict).isEqualTo(Verdict.CREDITED);
                }
            });
        }
        assertThat(earned).hasSize(24);
        assertThat(skewed.accounts.receipts()).isEqualTo(24);
    }

    @Test
    void twoStartsWithoutTheLedgerLoseNothingToAnOldDiskAndCalendarsThatAreBehind() {
        for (long shardMs : new long[] {NOW_MS, NOW_MS - 600_000}) {
            box.store = new MemoryReceiptStore();
            startBlind(shardMs);
            box.lend(shardMs);
            world.run(30 * SECOND);
        }
        assertThat(box.verdicts.values()).hasSize(6).containsOnly(Verdict.CREDITED);
    }

    @Test
    void aBatchThatArrivesAfterItsBoxHasReturnedWithAnOldDiskExpiresNothingOfTheNewTerm() {
        for (int start = 0; start < 20; start++) {
            long nowMs = NOW_MS + start * 100_000L;
            box.restart();
            world.run(12 * SECOND);
            TermIds terms = box.outbox.terms();
            List<Receipt> delayed = List.of(receipt(10, terms.next(nowMs), 0), receipt(10, terms.next(nowMs), 0));
            box.store = new MemoryReceiptStore();
            box.restart();
            world.run(12 * SECOND);
            submit(box.me, delayed);
            box.verdicts.clear();
            box.lend(nowMs + 6_000);
            world.run(60 * SECOND);
            assertThat(box.verdicts.values()).isNotEmpty().containsOnly(Verdict.CREDITED);
        }
    }

    @Test
    void aBoxThatKeepsItsDiskMayStartWithoutTheLedgerAnyNumberOfTimesWhileCalendarsGoBack() {
        for (int start = 0; start < 20; start++) {
            startBlind(NOW_MS - start * YEAR_MS);
        }
        assertThat(box.verdicts.values()).hasSize(40).containsOnly(Verdict.CREDITED);
    }

    @Test
    void aBlindStartBehindThreeOthersIsCredited() {
        earnBlindlyBehind(3);

        assertThat(box.outbox.terms().isOutranked()).isFalse();
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
    }

    @Test
    void aBlindStartThatTheLedgerTakesForAnOldOneEndsWithItsFirstExpiry() {
        earnBlindlyBehind(3 + Retention.ByCount.MOST);

        assertThat(box.outbox.terms().isOutranked()).isTrue();
        box.verdicts.clear();
        box.lend(NOW_MS);
        world.run(60 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
        assertThat(box.outbox.terms().isOutranked()).isFalse();
    }

    private void earnBlindlyBehind(int starts) {
        world.leader = CreditLog.NO_LEADER;
        box.restart();
        long term = box.outbox.terms().next(NOW_MS);
        world.leader = 2;
        for (long start = 0; start < starts; start++) {
            submit(box.me, List.of(receipt(10, term + (start << 20), 9)));
            world.run(30 * SECOND);
        }
        assertThat(box.outbox.terms().isOutranked()).isFalse();
        box.earn(term, 0);
        world.run(60 * SECOND);
    }

    @Test
    void aBoxThatATwinAtAnotherShardOvertakesLosesOnlyWhatItHeldThen() {
        world.run(5 * SECOND);
        long twins = box.outbox.terms().next(NOW_MS);
        for (int round = 0; round < 5; round++) {
            twins += 1L << 40;
            box.lend(NOW_MS);
            submit(box.me, List.of(receipt(10, twins, 0), receipt(10, twins + 1, 0)));
            world.run(60 * SECOND);
        }
        assertThat(box.verdicts.values()).hasSize(5).containsOnlyOnce(Verdict.EXPIRED);
        assertThat(world.accounts.receipts()).isEqualTo(14);
    }

    @Test
    void aTwinAtAnotherShardExpiresNoReceipt() {
        world.run(5 * SECOND);
        long twins = box.outbox.terms().next(NOW_MS) + (1L << 40);
        box.outbox.add(ofRun(box.outbox.terms().next(NOW_MS), 0, 0, 1, false));
        submit(box.me, List.of(ofRun(twins, 0, 0, 1, false)));
        world.run(60 * SECOND);

        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
    }

    @Test
    void aBoxWhoseTermsWereOvertakenMovesAboveThem() {
        world.run(5 * SECOND);
        submit(box.me, List.of(receipt(10, 1L << 50, 0), receipt(10, 1L << 51, 0)));
        box.lend(NOW_MS);
        world.run(60 * SECOND);
        assertThat(box.outbox.terms().isOutranked()).isTrue();
        box.verdicts.clear();
        box.lend(NOW_MS);
        world.run(30 * SECOND);
        assertThat(box.outbox.terms().isOutranked()).isFalse();
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED);
    }

    @Test
    void aBatchWithoutFormsIsCredited() {
        Receipt receipt = receipt(10, 1, 0);
        ByteBuffer datagram = ByteBuffer.allocate(200).order(ByteOrder.LITTLE_ENDIAN);
        datagram.putLong(10).put((byte) 0).putShort((short) 70);
        datagram.putShort((short) 8).putShort((short) 30).putShort((short) 1).putShort((short) 1);
        datagram.putLong(5).put((byte) 41).put((byte) 1);
        datagram.putLong(1)
                .putInt(0)
                .putLong(77)
                .put((byte) 0)
                .putInt(1_000)
                .putLong(receipt.mint())
                .putLong(receipt.proof());
        UnsafeBuffer bytes = new UnsafeBuffer(datagram.array());
        datagram.putLong(new Mac().use(box.me.key()).of(bytes, datagram.position()));
        world.env(10).send(2, bytes, datagram.position());
        world.run(SECOND);
        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 1, 1_000));
    }

    @Test
    void aRecallOpensNoAccount() {
        world.run(5 * SECOND);
        assertThat(world.count(FrontCounter.RECALLED)).isEqualTo(1);
        assertThat(world.accounts.boxes()).isZero();
    }

    @Property(tries = 300, seed = "6")
    void aLeaseEarnsAnyRangeThatItCoversAndLittleMore(@ForAll long seed) {
        LedgerWorld fresh = new LedgerWorld(seed);
        Box claimant = fresh.new Box(10);
        int size = fresh.random.nextInt(1, 2 << fresh.random.nextInt(29));
        int chunks = fresh.random.nextInt(1, Chunks.COUNT + 1);
        int covered = size - Chunks.offset(size, Chunks.COUNT - chunks);
        claimant.outbox.add(receipt(10, 1, 0, Worth.of(size, chunks), covered));
        claimant.outbox.add(receipt(10, 1, 1, Worth.of(size, chunks), covered + covered / 8 + 10));
        claimant.outbox.add(receipt(10, 1, 2, Worth.of(size, chunks), Integer.MAX_VALUE));
        fresh.run(30 * SECOND);
        assertThat(fresh.count(FrontCounter.RECEIPTS_REJECTED)).isEqualTo(2);
        assertThat(fresh.accounts.balance(10)).isEqualTo(new Balance(10, 1, covered));
    }

    @Test
    void aHolderCannotRaiseTheWorthOfItsLease() {
        box.outbox.add(proven(0, receipt(10, 1, 0).mint() | 0xff, 2_000_000));
        world.run(30 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.REJECTED);
    }

    @Test
    void aLeaseMintedWithoutAWorthEarnsAtMostTheLargestSegment() {
        Mac mac = new Mac();
        mac.useMasterKey(LedgerWorld.KEYS, 0);
        for (int number = 0; number < 2; number++) {
            ByteBuffer words = ByteBuffer.allocate(40).order(ByteOrder.LITTLE_ENDIAN);
            words.putLong(-4).putLong(10).putLong(1).putLong(number).putLong(77);
            long mint = mac.of(new UnsafeBuffer(words.array()), 40);
            box.outbox.add(proven(number, mint, Worth.UNKNOWN_SEGMENT_BYTES + number));
        }
        world.run(30 * SECOND);
        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 1, Worth.UNKNOWN_SEGMENT_BYTES));
    }

    @Test
    void forgedReceiptsAreRejectedAndDoNotAgeGoodOnes() {
        Receipt good = receipt(10, 1, 0);
        Receipt inflated = edited(receipt(10, 1, 1), 1, 0, 2_000);
        Receipt renumbered = edited(good, 500, 0, 1_000);
        Receipt stolen = edited(receipt(11, 1, 2), 2, 0, 1_000);
        Receipt retired = edited(receipt(10, 1, 3), 3, 255, 1_000);
        List.of(inflated, renumbered, stolen, retired).forEach(box.outbox::add);
        world.run(60 * SECOND);
        box.outbox.add(good);
        world.run(30 * SECOND);
        assertThat(List.of(inflated, renumbered, stolen)).map(box.verdicts::get).containsOnly(Verdict.REJECTED);
        assertThat(box.verdicts.get(retired)).isEqualTo(Verdict.EXPIRED);
        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 1, 1_000));
    }

    @Test
    void aReceiptUnderANewerKeyWaitsUntilTheLedgerLearnsIt() {
        box.earn(1, 0);
        box.outbox.add(edited(receipt(10, 1, 1), 1, 1, 1_000));
        world.run(60 * SECOND);
        assertThat(box.verdicts).isEmpty();
        world.keys = new Keyring(Map.of(0, new Key(11, 12), 1, new Key(11, 12)), 1, Set.of());
        world.run(60 * SECOND);
        assertThat(box.verdicts.values()).containsExactly(Verdict.CREDITED, Verdict.CREDITED);
        assertThat(world.accounts.receipts()).isEqualTo(2);
    }

    @Test
    void strangersAndNonsenseAreCountedAndGetNoAnswer() {
        long elsewhere = HomeId.of(1, 0, 5);
        submit(new Credentials(12, 0, new Key(1, 2)), List.of(receipt(12, 1, 0)));
        submit(LedgerWorld.KEYS.credentials(666), List.of(receipt(666, 1, 0)));
        submit(LedgerWorld.KEYS.credentials(elsewhere), List.of(receipt(elsewhere, 1, 0)));
        submit(box.me, List.of());
        Outbound outbound = new Outbound();
        SubmitEncoder overstated = outbound.begin(new SubmitEncoder());
        overstated.receiptsCount(20);
        outbound.send(world.env(10), 2, overstated, 10, 0, new Mac().use(box.me.key()));
        world.run(SECOND);
        assertThat(world.count(FrontCounter.UNAUTHENTIC)).isEqualTo(2);
        assertThat(world.count(FrontCounter.WRONG_GROUP)).isEqualTo(1);
        assertThat(world.count(FrontCounter.MALFORMED)).isEqualTo(2);
        assertThat(world.count(FrontCounter.SETTLED)).isZero();
    }

    @Test
    void aStalledLogShedsBatchesInsteadOfQueueingThem() {
        world.commitUs = 1_000 * SECOND;
        for (int number = 0; number < 1_000; number++) {
            submit(box.me, List.of(receipt(10, 1, number)));
            world.run(10_000);
        }
        assertThat(world.count(FrontCounter.SHED)).isGreaterThan(800);
    }

    @Test
    void theOutboxIsBoundedAndWarnsBeforeItDrops() {
        world.leader = CreditLog.NO_LEADER;
        int number = 0;
        while (!box.outbox.isFull()) {
            box.earn(1, number++);
        }
        assertThat(box.outbox.size()).isEqualTo(number).isLessThan(Outbox.CAPACITY);
        while (number < 2 * Outbox.CAPACITY) {
            box.earn(1, number++);
        }
        assertThat(box.store.load()).hasSize(Outbox.CAPACITY);
        world.leader = 1;
        world.run(60 * SECOND);
        assertThat(world.accounts.receipts()).isEqualTo(Outbox.CAPACITY);
    }

    private void startBlind(long shardMs) {
        world.leader = CreditLog.NO_LEADER;
        box.restart();
        box.lend(shardMs);
        box.lend(shardMs);
        world.leader = 0;
        world.run(60 * SECOND);
    }

    private void submit(Credentials from, List<Receipt> receipts) {
        new Submitter().send(world.env(from.id()), 2, from, 1, receipts);
    }

    private static Receipt proven(int number, long mint, int bytes) {
        Mac holder = new Mac().use(LedgerWorld.KEYS.credentials(77).key());
        return new Receipt(10, 1, number, 77, 0, bytes, mint, holder.proof(mint, bytes));
    }

    private static Receipt edited(Receipt r, int number, int epoch, int bytes) {
        return new Receipt(10, r.term(), number, r.holder(), epoch, bytes, r.mint(), r.proof());
    }
}
