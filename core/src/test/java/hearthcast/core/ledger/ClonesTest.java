package hearthcast.core.ledger;

import static hearthcast.core.ledger.LedgerWorld.SECOND;
import static hearthcast.core.ledger.TotalsTest.play;
import static hearthcast.core.ledger.TotalsTest.prove;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.core.ledger.LedgerWorld.Box;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.Verdict;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Each proved lease is paid once, whichever copy of a box's disk sends it. */
class ClonesTest {
    private record Lease(long term, int number) {}

    private final LedgerEntry claims = new LedgerEntry();
    private final LedgerWorld world = new LedgerWorld(1);
    private final Box box = world.new Box(10);

    @Property(tries = 60, seed = "1")
    void clonesOfARunningDiskAreTogetherPaidEveryByteOnce(@ForAll long seed) {
        LedgerWorld faulty = new LedgerWorld(seed);
        List<Box> clones = new ArrayList<>(List.of(faulty.new Box(10)));
        List<Long> terms = new ArrayList<>(List.of(begin(faulty, clones.getFirst())));
        int[] grants = new int[1 + OpenStarts.KEPT];
        long bytes = 0;
        for (int step = 0; step < 80; step++) {
            if (clones.size() < grants.length && faulty.random.nextInt(12) == 0) {
                faulty.faultRate = 0;
                clones.add(clones.get(faulty.random.nextInt(clones.size())).cloneAt(20 + step));
                terms.add(begin(faulty, clones.getLast()));
            }
            faulty.faultRate = 0.15;
            int which = faulty.random.nextInt(clones.size());
            bytes += play(faulty, clones.get(which).outbox, terms.get(which), grants[which]++);
            faulty.run(faulty.random.nextLong(8 * SECOND));
        }
        faulty.faultRate = 0;
        faulty.run(400 * SECOND);

        assertThat(faulty.accounts.bytes()).isEqualTo(bytes);
    }

    @Property(tries = 100, seed = "4", shrinking = ShrinkingMode.OFF)
    void eachProvedLeaseIsPaidOnceThroughForksRollbacksAndRestoresOfTheLedger(@ForAll long seed) {
        new CloneStory(seed).run();
    }

    @Test
    void andNeverTwiceThoughStartsAreForgottenBetweenABackupAndItsRestore() {
        assertThat(LongStream.range(0, Integer.getInteger("seeds", 30))
                        .map(seed -> new CloneStory(seed).runForMonths())
                        .sum())
                .isPositive();
    }

    @Property(tries = 200, seed = "2")
    void noLeaseIsPaidTwiceInAnyMixOfStartsFormsVersionsAndSnapshots(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> paid = new HashSet<>();
        for (int step = 0; step < 2_000; step++) {
            long term = 64L * (step / 100 + random.nextInt(14)) + 62 + random.nextInt(3);
            int number = Run.number(random.nextInt(4) * 15, random.nextInt(4));
            int form = random.nextInt(100) == 0 ? Receipt.SINGLE : random.nextInt(Receipt.OF_RUN, Receipt.TOTAL + 1);
            byte[] entry = claim(term, random.nextInt(2), number, form);
            entry[0] = random.nextInt(100) == 0 ? LedgerEntry.PREVIOUS_VERSION : LedgerEntry.VERSION;
            if (apply(accounts, entry).isFresh()) {
                for (int back = form == Receipt.TOTAL ? Run.index(number) : 0; back >= 0; back--) {
                    assertThat(paid.add(new Lease(term, number - back))).isTrue();
                }
            }
            accounts = step % 500 == 0 ? EarlierRelease.copy(accounts) : accounts;
        }
        assertThat(paid).hasSizeGreaterThan(50);
    }

    @Property(tries = 100, seed = "5")
    void noLeaseIsPaidTwiceWhenThereAreMoreStartsOfEitherKindThanRoom(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> paid = new HashSet<>();
        // The clock starts at any step, or never, and then runs a week in 85 of them.
        int firstTick = Math.floorMod(seed, 5_000);
        for (int step = 0; step < 4_000; step++) {
            for (int minute = 0; step >= firstTick && minute < 120; minute++) {
                accounts.apply(ByteBuffer.wrap(LedgerEntry.ticking(accounts.ticks())));
            }
            long start = 1L + step / 40 + random.nextInt(random.nextBoolean() ? 5 : 2 * Retention.ByCount.MOST);
            boolean isBlind = random.nextBoolean();
            long term = (isBlind ? TermIds.firstOf(start) : 64 * start) + (random.nextInt(20) == 0 ? 1 : 0);
            int number = Run.number(random.nextInt(3) * 15, random.nextInt(4));
            int form = random.nextInt(Receipt.OF_RUN, Receipt.TOTAL + 1);
            byte[] entry = claim(term, random.nextInt(2), number, form);
            entry[0] = isBlind && random.nextInt(20) == 0 ? LedgerEntry.PREVIOUS_VERSION : LedgerEntry.VERSION;
            if (apply(accounts, entry).isFresh()) {
                for (int back = form == Receipt.TOTAL ? Run.index(number) : 0; back >= 0; back--) {
                    assertThat(paid.add(new Lease(term, number - back))).isTrue();
                }
            }
            accounts = step % 500 == 0 ? EarlierRelease.copy(accounts) : accounts;
        }
        assertThat(paid).hasSizeGreaterThan(500);
    }

    @Property(tries = 50, seed = "3")
    void startsThatTakeTurnsAgreeWithAFullMemoryOfMarksAndGaps(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> paid = new HashSet<>();
        for (int step = 0; step < 2_000; step++) {
            long term = 1_000L * (1 + random.nextInt(1 + Math.min(step / 400, OpenStarts.KEPT)));
            int number = Run.number(random.nextInt(100), random.nextInt(4) * 21);
            Outcome outcome = apply(accounts, claim(term, 4, number, Receipt.OF_RUN));

            assertThat(outcome.isFresh() ? Outcome.FRESH : outcome)
                    .isEqualTo(paid.add(new Lease(term, number)) ? Outcome.FRESH : Outcome.REPEAT);
            accounts = step % 500 == 0 ? EarlierRelease.copy(accounts) : accounts;
        }
    }

    @Test
    void theRestOfATotalThatACopyHasClaimedInPartIsPaidLeaseByLease() {
        long term = begin(world, box);
        box.outbox.mayLease(term, 0, world.nowUs + 100 * SECOND);
        for (int index = 0; index < 10; index++) {
            prove(box.outbox, term, 0, index);
            if (index == 2) {
                box.cloneAt(20);
            }
            world.run(4 * SECOND);
        }
        world.run(100 * SECOND);

        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 8, 10_000));
    }

    @Test
    void theEarlierOfTwoClonesStandsBackAndLendsAgainOnceTheOtherHasGone() {
        long term = begin(world, box);
        earn(box, term, 0);
        Box later = box.cloneAt(20);
        earn(later, begin(world, later), 0);
        earn(box, term, 1);
        assertThat(box.outbox.standsBack()).isTrue();
        assertThat(later.outbox.standsBack()).isFalse();

        world.run(TwinWatch.QUIET_US);
        assertThat(box.outbox.terms().isOutranked()).isTrue();
        earn(box, begin(world, box), 0);
        assertThat(box.outbox.standsBack()).isFalse();
        assertThat(box.verdicts.values()).hasSize(3).containsOnly(Verdict.CREDITED);
    }

    @Test
    void ofAnOrdinaryCloneAndOneThatStartedBlindOneStandsBackWithinAnHour() {
        long term = begin(world, box);
        Box blind = box.cloneAt(20);
        earn(blind, blind.outbox.terms().next(0), 0);
        earn(box, term, 0);
        assertThat(blind.outbox.terms().isOutranked()).isFalse();

        world.run(3_600 * SECOND);
        assertThat(blind.outbox.terms().isOutranked()).isTrue();
        earn(blind, begin(world, blind), 0);
        earn(box, term, 1);
        assertThat(box.outbox.standsBack()).isTrue();
        assertThat(world.accounts.receipts()).isEqualTo(4);
    }

    @Test
    void receiptsThatComeBackAfterLaterStartsArePaidAndStopNoLending() {
        prove(box.outbox, begin(world, box), 0, 0);
        MemoryReceiptStore unreadable = box.store;
        box.store = new MemoryReceiptStore();
        for (int start = 0; start < OpenStarts.KEPT; start++) {
            box.restart();
            earn(box, begin(world, box), 0);
        }
        unreadable.load().forEach(box.store::add);
        box.restart();
        earn(box, begin(world, box), 0);

        assertThat(world.accounts.receipts()).isEqualTo(2 + OpenStarts.KEPT);
        assertThat(box.outbox.standsBack()).isFalse();
    }

    @Test
    void aBoxThatCannotReadItsReceiptsLendsApartFromThem() {
        prove(box.outbox, begin(world, box), 0, 0);
        for (int start = 0; start <= Retention.ByCount.MOST; start++) {
            box.outbox = new Outbox(world.env(box.address), box.me, world, unreadable(), box);
            box.outbox.onWake();
            world.run(12 * SECOND);
            earn(box, box.outbox.terms().next(world.nowUs / 1_000), 0);
        }
        box.restart();
        world.run(60 * SECOND);

        assertThat(world.accounts.receipts()).isEqualTo(2 + Retention.ByCount.MOST);
    }

    @Test
    void aReceiptIsPaidBehindAnyNumberOfLaterStarts() {
        Accounts accounts = new Accounts();
        accounts.apply(ByteBuffer.wrap(LedgerEntry.ticking(0)));
        for (long start = 1; start <= Retention.ByCount.MOST + 2; start++) {
            apply(accounts, claim(1_000 * start, 0, Run.number(0, 0), Receipt.OF_RUN));
        }

        assertThat(apply(accounts, claim(1_000, 0, Run.number(0, 1), Receipt.OF_RUN)))
                .isNotEqualTo(Outcome.TOO_OLD);
    }

    @Test
    void receiptsOfABlindStartOutlastManyStartsThatCannotReadThem() {
        long term = box.outbox.terms().next(0);
        earn(box, term, 0);
        prove(box.outbox, term, 1, 0);
        for (int start = 0; start < 10; start++) {
            box.outbox = new Outbox(world.env(box.address), box.me, world, unreadable(), box);
            earn(box, box.outbox.terms().next(world.nowUs / 1_000), 0);
        }
        box.restart();
        world.run(60 * SECOND);

        assertThat(world.accounts.receipts()).isEqualTo(12);
    }

    @Test
    void aTotalOfWhichAForgottenPeriodPaidAPartKeepsTheRest() {
        long term = begin(world, box);
        Accounts forgotten = new Accounts();
        claims.claim(10, term, 0, Run.number(0, 2), 3_000, Receipt.TOTAL, false);
        apply(forgotten, claims.take());
        world.accounts.doubted(false, false);
        for (int index = 0; index < 10; index++) {
            prove(box.outbox, term, 0, index);
        }
        world.run(60 * SECOND);
        assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 1, 10_000));

        for (int times = 0; times < 2; times++) {
            world.accounts.apply(
                    ByteBuffer.wrap(LedgerEntry.adopting(forgotten.scan().next(), 0, 0)));
            assertThat(world.accounts.balance(10)).isEqualTo(new Balance(10, 8, 10_000));
        }
    }

    @Test
    void untilTheFirstTickStartsBeyondTheFewAreKeptOnlyWhileTheyAreRecentAndNeverWithoutBound() {
        Records account = new Records(1);
        for (long start = 1; start <= 100; start++) {
            OpenStarts.remember(account, 0, 1_000 * start, 0, 0, Receipt.OF_RUN, Retention.of(0, 0));
        }
        int wordsEach = Credited.WORDS + 2;
        assertThat(account.starts[0]).hasSize(1 + Retention.ByCount.MOST * wordsEach);

        Retention later = Retention.of(0, 2 * Retention.ByCount.RECENT_RECEIPTS);
        OpenStarts.remember(account, 0, 200_000, 0, 0, Receipt.OF_RUN, later);
        assertThat(account.starts[0]).hasSize(1 + Retention.KEPT_FOR_GOOD * wordsEach);
        assertThat(OpenStarts.remember(account, 0, 80_000, 0, 0, Receipt.OF_RUN, later))
                .isEqualTo(Outcome.TOO_OLD);
    }

    /** Empty, and aware that it should not be. */
    private static ReceiptStore unreadable() {
        ReceiptStore empty = new MemoryReceiptStore();
        return (ReceiptStore) Proxy.newProxyInstance(
                ReceiptStore.class.getClassLoader(),
                new Class<?>[] {ReceiptStore.class},
                (_, method, arguments) ->
                        method.getName().equals("mayLackReceipts") ? true : method.invoke(empty, arguments));
    }

    private void earn(Box earner, long term, int grant) {
        prove(earner.outbox, term, grant, 0);
        world.run(60 * SECOND);
    }

    private static long begin(LedgerWorld world, Box box) {
        world.run(12 * SECOND);
        long term = box.outbox.terms().next(world.nowUs / 1_000);
        assertThat(TermIds.isBlind(term)).isFalse();
        return term;
    }

    private byte[] claim(long term, int depth, int number, int form) {
        claims.claim(10, term, depth, number, 100, form, false);
        return claims.take();
    }

    private static Outcome apply(Accounts accounts, byte[] entry) {
        return Outcome.values()[accounts.apply(ByteBuffer.wrap(entry))[0]];
    }
}
