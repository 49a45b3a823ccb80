package hearthcast.core.ledger;

import static hearthcast.core.ledger.EarlierRelease.copy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class AccountsTest {
    private final LedgerEntry entry = new LedgerEntry();

    private record Lease(long box, long term, int number) {}

    @Property(tries = 200, seed = "1")
    void noLeaseIsCreditedTwiceOrAcknowledgedWithoutCreditInAnyOrder(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> credited = new HashSet<>();
        for (int step = 0; step < 2_000; step++) {
            Lease lease = new Lease(1 + random.nextInt(3), step / 200 - random.nextInt(4), random.nextInt(150));
            switch (claim(accounts, lease.box(), lease.term(), lease.number())) {
                case FRESH, OVERTAKEN -> assertThat(credited.add(lease)).isTrue();
                case REPEAT -> assertThat(credited.contains(lease)).isTrue();
                case TOO_OLD, NOT_NOW, NO_ROOM -> {}
                case PARTLY_CREDITED -> throw new AssertionError("a single lease has no parts");
            }
        }
        assertThat(accounts.receipts()).isEqualTo(credited.size());
        assertThat(accounts.bytes()).isEqualTo(100L * credited.size());
    }

    @Property(tries = 200, seed = "7")
    void noLeaseOfABlindStartIsCreditedTwiceThroughSnapshots(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> credited = new HashSet<>();
        for (int step = 0; step < 1_000; step++) {
            long start = step / 100L + random.nextInt(2 * BlindStarts.KEPT);
            Lease lease =
                    new Lease(1 + random.nextInt(2), 1L << 62 | start << 20 | random.nextInt(2), random.nextInt(80));
            switch (claim(accounts, lease.box(), lease.term(), lease.number())) {
                case FRESH, OVERTAKEN -> assertThat(credited.add(lease)).isTrue();
                case REPEAT -> assertThat(credited.contains(lease)).isTrue();
                case TOO_OLD, NOT_NOW, NO_ROOM -> {}
                case PARTLY_CREDITED -> throw new AssertionError("a single lease has no parts");
            }
            if (step == 500) {
                accounts = copy(accounts);
            }
        }
        assertThat(accounts.receipts()).isEqualTo(credited.size()).isGreaterThan(100);
        assertThat(accounts.boxes()).isEqualTo(2);
        assertThat(balances(accounts)).hasSize(2);
    }

    @Test
    void restoredAccountsCloseNothingUntilToldWhatWasPaidAndKeepLaterCredit() {
        for (List<String> paid : List.of(List.<String>of(), List.of("old"), List.of("old", "lost"))) {
            Accounts accounts = EarlierRelease.founded();
            close(accounts, "old");
            claim(accounts, 1, 1, 0);
            claim(EarlierRelease.doubted(accounts, false), 1, 1, 1);
            accounts = copy(accounts);
            close(accounts, "next");
            assertThat(accounts.periods().knows("next")).isFalse();

            accounts.apply(ByteBuffer.wrap(EarlierRelease.reconciling(paid, EarlierReconciler.Carried.UNKNOWN)));
            claim(accounts, 1, 1, 2);
            accounts.apply(ByteBuffer.wrap(EarlierRelease.reconciling(paid, EarlierReconciler.Carried.UNKNOWN)));
            for (String name : paid) {
                close(accounts, name);
            }
            close(accounts, "next");
            long owed = paid.contains("lost") ? 2 : 3;
            assertThat(new Account(accounts.scan().next(), 0)
                            .in(accounts.periods().find("next")))
                    .isEqualTo(new Earned(1, owed, 100 * owed, 100 * owed));
            assertThat(accounts.receipts()).isEqualTo(3);
        }
    }

    /** Each restore is of the latest backup, and the box replays what any earlier ledger had credited. */
    @Property(tries = 300, seed = "10")
    void noLeaseIsPaidTwiceAndNoneThatIsKeptGoesUnpaidThroughRestoresOfRestores(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long term = random.nextBoolean() ? 7 : 1L << 62 | 1L << 20;
        Accounts accounts = EarlierRelease.founded();
        Accounts saved = copy(accounts);
        Accounts latestClose = copy(accounts);
        Set<Integer> open = new HashSet<>();
        Set<Integer> openInBackup = Set.of();
        Set<Integer> paid = new HashSet<>();
        List<String> names = new ArrayList<>();
        for (int step = 0, leases = 0; step < 60; step++) {
            switch (random.nextInt(6)) {
                case 0 -> {
                    saved = copy(accounts);
                    openInBackup = Set.copyOf(open);
                }
                case 1 -> {
                    boolean readsPayouts = random.nextBoolean();
                    accounts = EarlierRelease.doubted(copy(saved), readsPayouts);
                    open = new HashSet<>(openInBackup);
                    if (readsPayouts) {
                        teach(accounts, latestClose);
                    }
                }
                case 2 -> {
                    teach(accounts, latestClose);
                    accounts.apply(
                            ByteBuffer.wrap(EarlierRelease.reconciling(names, EarlierReconciler.Carried.CHECKED)));
                    names.add("p" + step);
                    close(accounts, names.getLast());
                    latestClose = copy(accounts);
                    open.removeAll(paid);
                    assertThat(receiptsIn(accounts, names.getLast())).isEqualTo(open.size());
                    paid.addAll(open);
                    open.clear();
                }
                default -> {
                    int lease = random.nextBoolean() || paid.isEmpty() ? leases++ : random.nextInt(leases);
                    if ((lease == leases - 1 || paid.contains(lease))
                            && claim(accounts, 1, term, Run.number(0, lease), true) == Outcome.FRESH) {
                        open.add(lease);
                    }
                }
            }
        }
    }

    @Test
    void creditBetweenTwoRestoresIsNeitherPaidNorWrittenOffOnAGuess() {
        for (boolean hadNotes : List.of(true, false)) {
            for (EarlierReconciler.Carried word :
                    List.of(EarlierReconciler.Carried.PAID, EarlierReconciler.Carried.UNPAID)) {
                Accounts first = EarlierRelease.founded();
                claim(first, 1, 1, 0);
                claim(EarlierRelease.doubted(first, false), 1, 1, 1);
                Scan scan = first.scan();
                UnreconciledRestore doubt = scan.preamble().doubt();
                UnreconciledRestore ofVersion2 =
                        new UnreconciledRestore(doubt.open(), UnreconciledRestore.Limit.FORGOTTEN, List.of());
                Accounts second = new OldAccounts(
                        new Preamble(scan.preamble().periods(), hadNotes ? doubt : ofVersion2, List.of()), false);
                second.restore(scan.next());
                claim(EarlierRelease.doubted(second, false), 1, 1, 2);

                EarlierReconciler.Carried tooLittle =
                        hadNotes ? EarlierReconciler.Carried.UNKNOWN : EarlierReconciler.Carried.CHECKED;
                second.apply(ByteBuffer.wrap(EarlierRelease.reconciling(List.of("lost"), tooLittle)));
                assertThat(second.periods().inDoubt()).isTrue();
                second.apply(ByteBuffer.wrap(EarlierRelease.reconciling(List.of("lost"), word)));
                close(second, "next");
                assertThat(receiptsIn(second, "next")).isEqualTo(word == EarlierReconciler.Carried.PAID ? 1 : 2);
            }
        }
    }

    @Test
    void aRestoredLedgerThatCannotNoteMoreLeasesLetsThemWaitUnlessItKnowsWhichWerePaid() {
        for (boolean knows : List.of(true, false)) {
            Accounts accounts = EarlierRelease.doubted(EarlierRelease.founded(), knows);
            for (int number = 0; number < UnreconciledRestore.MAX_NOTES; number++) {
                entry.claim(1, 1, 0, number, 100, Receipt.SINGLE, false);
                if ((number + 1) % LedgerEntry.MAX_CLAIMS == 0) {
                    EarlierRelease.apply(accounts, entry.take());
                }
            }
            assertThat(claim(accounts, 2, 1, 0)).isEqualTo(knows ? Outcome.FRESH : Outcome.NOT_NOW);
            accounts.apply(ByteBuffer.wrap(EarlierRelease.reconciling(List.of(), EarlierReconciler.Carried.UNKNOWN)));
            assertThat(claim(accounts, 2, 1, 0)).isEqualTo(knows ? Outcome.REPEAT : Outcome.FRESH);
        }
    }

    @Property(tries = 200, seed = "8")
    void noLeaseIsCreditedTwiceInAnyMixOfRunsSinglesAndStarts(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> credited = new HashSet<>();
        for (int step = 0; step < 3_000; step++) {
            long start = random.nextInt(4) > 0 ? 0 : 1L << 62 | (long) random.nextInt(12) << 20;
            int number = Run.number(step % 300 / 4 + random.nextInt(40), random.nextInt(4) * 21);
            Lease lease = new Lease(1, start + 3 + step / 300 - random.nextInt(3), number);
            if (claim(accounts, 1, lease.term(), number, random.nextInt(8) > 0).isFresh()) {
                assertThat(credited.add(lease)).isTrue();
            }
        }
        assertThat(accounts.receipts()).isEqualTo(credited.size()).isGreaterThan(20);
    }

    @Property(tries = 100, seed = "9")
    void marksOfAnyDepthAgreeWithAFullMemoryThroughSnapshots(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = EarlierRelease.founded();
        Map<Integer, Integer> reached = new HashMap<>();
        int top = -1;
        int floor = 0;
        for (int step = 0; step < 3_000; step++) {
            int grant = Math.max(0, top + random.nextInt(-300, step % 500 == 0 ? 1_500 : 60));
            int index = random.nextInt(Run.MAX_LEASES);
            int depth = random.nextInt(20) == 0 ? random.nextInt(4) : 8 + random.nextInt(24);
            if (grant > top) {
                top = grant;
                floor = Math.max(floor, grant - Depth.grants(depth) + 1);
            }
            Outcome expected = grant < floor
                    ? Outcome.TOO_OLD
                    : index <= reached.getOrDefault(grant, -1) ? Outcome.REPEAT : Outcome.FRESH;
            assertThat(claim(accounts, 1, 7, depth, Run.number(grant, index), true))
                    .isEqualTo(expected);
            reached.merge(grant, index, Math::max);
            if (step % 700 == 0) {
                accounts = copy(accounts);
            }
        }
    }

    @Property(tries = 100, seed = "9")
    void marksAndGapsOfAnyDepthAgreeWithAFullMemoryThroughSnapshots(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Integer> seen = new HashSet<>();
        int top = -1;
        int floor = 0;
        for (int step = 0; step < 3_000; step++) {
            int grant = Math.max(0, top + random.nextInt(-300, step % 500 == 0 ? 1_500 : 60));
            int number = Run.number(grant, random.nextInt(Run.MAX_LEASES));
            int depth = random.nextInt(20) == 0 ? random.nextInt(4) : 8 + random.nextInt(24);
            if (grant > top) {
                top = grant;
                floor = Math.max(floor, grant - Depth.grants(depth) + 1);
            }
            Outcome expected = grant < floor ? Outcome.TOO_OLD : seen.add(number) ? Outcome.FRESH : Outcome.REPEAT;
            assertThat(claim(accounts, 1, 7, depth, number, true)).isEqualTo(expected);
            if (step % 700 == 0) {
                accounts = copy(accounts);
            }
        }
    }

    @Property(tries = 100, seed = "11")
    void aLeaseOfARunIsARepeatOnlyIfItWasCreditedInAnyOrderAndStart(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Set<Lease> credited = new HashSet<>();
        for (int step = 0; step < 3_000; step++) {
            long start = random.nextBoolean() ? 0 : 1L << 62 | (1L + step / 500 + random.nextInt(2)) << 20;
            int grant = step % 1_000 / 20 + random.nextInt(3);
            Lease lease = new Lease(1, start + 1 + step / 1_000, Run.number(grant, random.nextInt(8) * 9));
            Outcome outcome = claim(accounts, 1, lease.term(), random.nextInt(2), lease.number(), true);
            if (start == 0 || outcome != Outcome.TOO_OLD) {
                assertThat(start != 0 && outcome.isFresh() ? Outcome.FRESH : outcome)
                        .isEqualTo(credited.add(lease) ? Outcome.FRESH : Outcome.REPEAT);
            }
            if (step % 700 == 0) {
                accounts = copy(accounts);
            }
        }
        assertThat(accounts.receipts()).isEqualTo(credited.size()).isGreaterThan(1_000);
    }

    @Test
    void aMigratedGroupCreditsALeaseThatComesAfterALaterOneOfItsRun() {
        Accounts accounts = EarlierRelease.migrated(EarlierRelease.founded(), false);
        claim(accounts, 1, 7, Run.number(0, 1), true);

        assertThat(claim(accounts, 1, 7, Run.number(0, 0), true)).isEqualTo(Outcome.FRESH);
    }

    @Test
    void anOldLogIsReplayedWithoutGapsUntilTheEntryThatBeganThem() {
        Accounts accounts = EarlierRelease.founded();
        List<Outcome> outcomes = new ArrayList<>();
        for (long box = 1; box <= 2; box++) {
            claim(accounts, box, 7, Run.number(0, 1), true);
            outcomes.add(claim(accounts, box, 7, Run.number(0, 0), true));
            for (long start = 100; start > 50; start--) {
                claim(accounts, box, 1L << 62 | start << 20, 0);
            }
            outcomes.add(claim(accounts, box, 1L << 62 | 1L << 20, 0));
            accounts.apply(ByteBuffer.wrap(new byte[] {4, 8}));
        }
        assertThat(outcomes).containsExactly(Outcome.REPEAT, Outcome.TOO_OLD, Outcome.FRESH, Outcome.FRESH);
    }

    @Test
    void aBlindStartIsNewHoweverManyEarlierOnesReadALaterCalendar() {
        Accounts accounts = new Accounts();
        for (int round = 0; round < 2; round++) {
            for (long start = 100; start > 2; start--) {
                assertThat(claim(accounts, 1, 1L << 62 | start << 20, 0) == Outcome.FRESH)
                        .isEqualTo(round == 0);
            }
            accounts = copy(accounts);
        }
        assertThat(accounts.receipts()).isEqualTo(98);
    }

    @Test
    void aCloseIsIgnoredIfAnotherCameFirst() {
        Accounts accounts = new Accounts();
        for (String name : List.of("one", "two", "three")) {
            accounts.apply(ByteBuffer.wrap(LedgerEntry.closing(new Periods.Closed(name, 0, 1), 0)));
        }
        assertThat(accounts.periods().names()).containsExactly("one");
    }

    @Test
    void aRunIsCreditedUntilItsGrantLeavesTheWindow() {
        Accounts accounts = new Accounts();
        for (int index = 0; index < Run.MAX_LEASES; index++) {
            for (int grant = 100 + Credited.GRANTS - 1; grant >= 100; grant--) {
                assertThat(claim(accounts, 1, 7, Run.number(grant, index), true))
                        .isEqualTo(Outcome.FRESH);
                assertThat(claim(accounts, 1, 7, Run.number(grant, index), true))
                        .isEqualTo(Outcome.REPEAT);
            }
        }
        assertThat(claim(accounts, 1, 7, Run.number(100 + Credited.GRANTS, 0), true))
                .isEqualTo(Outcome.FRESH);
        assertThat(claim(accounts, 1, 7, Run.number(100, 0), true)).isEqualTo(Outcome.TOO_OLD);
        assertThat(claim(accounts, 1, 7, Run.number(101, 0), true)).isEqualTo(Outcome.REPEAT);
    }

    @Test
    void aGapIsCreditedLateUntilItLeavesTheWindow() {
        Accounts accounts = new Accounts();
        claim(accounts, 1, 7, 100);
        assertThat(claim(accounts, 1, 7, 37)).isEqualTo(Outcome.FRESH);
        assertThat(claim(accounts, 1, 7, 37)).isEqualTo(Outcome.REPEAT);
        assertThat(claim(accounts, 1, 7, 36)).isEqualTo(Outcome.TOO_OLD);
        assertThat(claim(accounts, 1, 7, 164)).isEqualTo(Outcome.FRESH);
        assertThat(claim(accounts, 1, 7, 101)).isEqualTo(Outcome.FRESH);
        assertThat(claim(accounts, 1, 7, 100)).isEqualTo(Outcome.TOO_OLD);
    }

    @Test
    void aTermBetweenTheRememberedOnesIsNewAndALowerOneIsTooOld() {
        Accounts accounts = new Accounts();
        claim(accounts, 1, 30, 0);
        assertThat(claim(accounts, 1, 10, 0)).isEqualTo(Outcome.FRESH);
        assertThat(claim(accounts, 1, 20, 0)).isEqualTo(Outcome.FRESH);
        assertThat(claim(accounts, 1, 10, 0)).isEqualTo(Outcome.TOO_OLD);
        assertThat(claim(accounts, 1, 30, 0)).isEqualTo(Outcome.REPEAT);
    }

    @Property(tries = 10, seed = "2")
    void aScanShowsOneMomentWhileCreditingGoesOn(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        for (int box = 1; box <= 6_000; box++) {
            claim(accounts, box, 1, 0);
        }
        Set<Balance> before = balances(accounts);
        Scan scan = accounts.scan();
        Accounts copy = new Accounts(scan.preamble());
        int number = 1;
        for (Records chunk = scan.next(); chunk.size() > 0; chunk = scan.next()) {
            copy.restore(chunk);
            for (int writes = random.nextInt(1_500); writes > 0; writes--) {
                claim(accounts, 1 + random.nextInt(7_000), 1, number++);
            }
        }
        assertThat(copy.boxes()).isEqualTo(6_000);
        assertThat(balances(copy).equals(before)).isTrue();
        assertThat(claim(copy, 5, 1, 0)).isEqualTo(Outcome.REPEAT);
    }

    @Property(tries = 100, seed = "3")
    void everyCreditFallsInThePeriodThatWasOpen(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        List<Integer> expected = new ArrayList<>(List.of(1));
        claim(accounts, 1, 1, 0);
        for (int number = 1; number < 30; number++) {
            if (random.nextBoolean()) {
                byte[] closing = LedgerEntry.closing(new Periods.Closed("p" + number, number, 1), expected.size() - 1);
                accounts.apply(ByteBuffer.wrap(closing));
                accounts.apply(ByteBuffer.wrap(closing));
                expected.add(0);
            } else {
                claim(accounts, 1, 1, number);
                expected.add(expected.removeLast() + 1);
            }
            Account account = new Account(accounts.scan().next(), 0);
            assertThat(accounts.periods().open()).isEqualTo(expected.size() - 1);
            for (int period = expected.size() - 1;
                    period >= 0 && accounts.periods().isKept(period);
                    period--) {
                assertThat(account.in(period).receipts()).isEqualTo((long) expected.get(period));
                assertThat(account.in(period).bytes()).isEqualTo(100L * expected.get(period));
                assertThat(account.in(period).copyBytes()).isEqualTo(100L * expected.get(period));
            }
        }
    }

    @Test
    void anEntryOfAnotherVersionStopsTheReplica() {
        assertThatThrownBy(() -> new Accounts().apply(ByteBuffer.wrap(new byte[] {9, 1})))
                .hasMessageContaining("version 9");
    }

    private Outcome claim(Accounts accounts, long box, long term, int number) {
        return claim(accounts, box, term, number, false);
    }

    private Outcome claim(Accounts accounts, long box, long term, int number, boolean ofRun) {
        return claim(accounts, box, term, 0, number, ofRun);
    }

    private Outcome claim(Accounts accounts, long box, long term, int depth, int number, boolean ofRun) {
        entry.claim(box, term, depth, number, 100, ofRun ? Receipt.OF_RUN : Receipt.SINGLE, true);
        return Outcome.values()[EarlierRelease.apply(accounts, entry.take())[0]];
    }

    private static void close(Accounts accounts, String name) {
        accounts.apply(ByteBuffer.wrap(EarlierRelease.closing(name)));
    }

    private static void teach(Accounts accounts, Accounts latestClose) {
        if (!accounts.periods().names().containsAll(latestClose.periods().names())) {
            accounts.apply(ByteBuffer.wrap(
                    EarlierRelease.remembering(latestClose.scan().next())));
        }
    }

    private static long receiptsIn(Accounts accounts, String period) {
        Records all = accounts.scan().next();
        return IntStream.range(0, all.size())
                .mapToObj(record -> new Account(all, record))
                .filter(Account::isAccount)
                .mapToLong(
                        account -> account.in(accounts.periods().find(period)).receipts())
                .sum();
    }

    private static Set<Balance> balances(Accounts accounts) {
        Set<Balance> balances = new HashSet<>();
        accounts.forEach(balances::add);
        return balances;
    }
}
