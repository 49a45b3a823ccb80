package hearthcast.core.ledger;

import static hearthcast.core.ledger.EarlierRelease.apply;
import static hearthcast.core.ledger.EarlierRelease.copy;
import static hearthcast.core.ledger.EarlierRelease.migrated;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.core.ledger.UnreconciledRestore.Carried;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReconcilerTest {
    private static final long BLIND = 1L << 62 | 1L << 20;

    private final LedgerEntry entry = new LedgerEntry();

    /** Leases come in any order and again, the newest backup is restored, and claims fall between the steps of adopting. */
    @Property(tries = 200, seed = "1")
    void eachLeaseThatABackupOrTheLatestCloseKeptIsPaidOnceAndThePayoutsAddUpToTheBalance(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Accounts accounts = new Accounts();
        Accounts backup = copy(accounts);
        Accounts latest = copy(accounts);
        Set<Integer> kept = new HashSet<>();
        Set<Integer> inBackup = Set.of();
        Set<Integer> inLatest = Set.of();
        Set<Integer> paid = Set.of();
        long payouts = 0;
        for (int step = 0; step < 80; step++) {
            switch (random.nextInt(8)) {
                case 0 -> {
                    backup = copy(accounts);
                    inBackup = Set.copyOf(kept);
                }
                case 1 -> {
                    accounts = copy(backup).doubted(random.nextBoolean(), false);
                    kept = new HashSet<>(inBackup);
                }
                case 2 -> {
                    if (accounts.periods().inDoubt()) {
                        settle(accounts, null, latest.periods().names(), Carried.UNPAID, false);
                    }
                }
                case 3 -> {
                    GroupStanding ours = accounts.standing();
                    if (ours.periods().names().containsAll(latest.periods().names())
                            && ours.basis().unchecked().isEmpty()) {
                        settle(accounts, null, List.of(), Carried.UNKNOWN, false);
                    } else {
                        assertThat(ours.basis().history().isWithin(latest.history()))
                                .isTrue();
                        for (int times = 1 + random.nextInt(2); times > 0; times--) {
                            for (Records piece : latest.scan().next().split(1)) {
                                apply(accounts, adopting(piece, latest));
                                earn(accounts, random.nextInt(60), kept);
                            }
                        }
                        settle(accounts, latest, List.of(), Carried.UNKNOWN, false);
                        kept.addAll(inLatest);
                    }
                    payouts += close(accounts, "p" + step);
                    assertThat(payouts).isEqualTo(kept.size()).isEqualTo(accounts.receipts());
                    assertThat(kept).containsAll(paid);
                    paid = Set.copyOf(kept);
                    earn(accounts, random.nextInt(60), kept);
                    latest = copy(accounts);
                    inLatest = Set.copyOf(kept);
                }
                default -> earn(accounts, random.nextInt(60), kept);
            }
        }
    }

    @Test
    void aSecondNameCostsNothingOfTheCreditEarnedSinceTheRestore() {
        Accounts accounts = new Accounts();
        claim(accounts, 0);
        accounts.doubted(false, false);
        settle(accounts, null, List.of("two"), Carried.UNKNOWN, false);
        claim(accounts, 1);
        settle(accounts, null, List.of("one", "two"), Carried.UNKNOWN, true);
        assertThat(close(accounts, "three")).isEqualTo(1);
    }

    @Test
    void aMistakenWordThatNothingWasPaidCanBePutRight() {
        Accounts accounts = new Accounts();
        claim(accounts, 0);
        Accounts latest = copy(accounts);
        claim(latest, 1);
        close(latest, "one");
        settle(accounts.doubted(false, false), null, List.of(), Carried.UNKNOWN, false);
        claim(accounts, 1);
        claim(accounts, 2);
        adopt(accounts, latest, Carried.UNKNOWN);
        assertThat(close(accounts, "two")).isEqualTo(1);
        assertThat(accounts.receipts()).isEqualTo(3);
    }

    /** Both folders saw a group that lacked their close. */
    @Test
    void anEarlierCloseThatALaterOneOvertakesReopensNothing() {
        for (boolean isLaterSettled : List.of(false, true)) {
            Accounts accounts = new Accounts().doubted(false, false);
            Accounts earlier = new Accounts();
            close(earlier, "one");
            claim(earlier, 0);
            Accounts later = copy(earlier);
            close(later, "two");

            apply(accounts, adopting(later.scan().next(), later));
            if (isLaterSettled) {
                settle(accounts, later, List.of(), Carried.UNKNOWN, false);
            }
            adopt(accounts, earlier, Carried.UNKNOWN);
            if (!isLaterSettled) {
                settle(accounts, later, List.of(), Carried.UNKNOWN, false);
            }

            assertThat(close(accounts, "three")).isZero();
        }
    }

    @Test
    void aRollBackThatACloseOvertakesIsIgnored() {
        Accounts accounts = new Accounts();
        byte[] rollBack = LedgerEntry.rollingBack(accounts.periods().open());
        close(accounts, "one");

        apply(accounts, rollBack);

        assertThat(accounts.standing().mayClose()).isTrue();
    }

    @Test
    void noPeriodClosesOnAWordAloneUntilReplaysAreAccepted() {
        Accounts accounts = new Accounts().doubted(false, false);
        settle(accounts, null, List.of("one"), Carried.UNKNOWN, false);
        apply(accounts, LedgerEntry.closing(new Periods.Closed("two", 0, 1), 0));
        assertThat(accounts.periods().knows("two")).isFalse();
        assertThat(copy(accounts).doubted(true, false).standing().basis().awaitsLeases())
                .isTrue();
        settle(accounts, null, List.of(), Carried.UNKNOWN, true);
        assertThat(close(accounts, "two")).isZero();
    }

    @Test
    void carriedCreditOutlastsAnyNumberOfNotes() {
        Accounts first = new Accounts().doubted(true, false);
        flood(first, 1);
        assertThat(first.standing().takesNotes()).isFalse();
        Accounts second = copy(first).doubted(true, false);
        settle(first, null, List.of(), Carried.UNKNOWN, false);
        assertThat(close(first, "one")).isEqualTo(UnreconciledRestore.MAX_NOTES);

        flood(second, 2);
        assertThat(claim(second, 0)).isEqualTo(Outcome.NOT_NOW);
        adopt(second, first, Carried.PAID);
        assertThat(close(second, "two")).isEqualTo(UnreconciledRestore.MAX_NOTES);
        assertThat(second.receipts()).isEqualTo(2L * UnreconciledRestore.MAX_NOTES);
    }

    @Test
    void aBackupIsNotWithinACloseThatFollowedTheRestoreOfAnOlderOne() {
        Accounts monday = new Accounts();
        claim(monday, 0);
        Accounts tuesday = copy(monday);
        claim(tuesday, 1);
        Accounts restored = copy(monday).doubted(false, false);
        Accounts again = copy(monday).doubted(false, false);
        claim(again, 5);
        List.of(2, 3, 4).forEach(lease -> claim(restored, lease));
        assertThat(monday.history().isWithin(restored.history())).isTrue();
        assertThat(tuesday.history().isWithin(restored.history())).isFalse();
        assertThat(again.history().isWithin(restored.history())).isFalse();
    }

    @Test
    void aNewerBackupIsNotWithinTheCloseAfterAnEarlierReleaseRestoredAnOlderOne() {
        Accounts monday = EarlierRelease.founded();
        claim(monday, 0);
        Accounts tuesday = copy(monday);
        claim(tuesday, 1);
        Accounts latest = EarlierRelease.doubted(copy(monday), false);
        apply(latest, EarlierRelease.reconciling(List.of(), EarlierReconciler.Carried.UNKNOWN));
        List.of(2, 3).forEach(lease -> claim(latest, lease));
        apply(latest, EarlierRelease.closing("one"));

        Accounts restored = migrated(tuesday, true).doubted(true, false);
        Accounts restoredEarlier = migrated(EarlierRelease.doubted(copy(tuesday), true), false);
        Ancestry basis = restored.standing().basis().history();
        for (boolean isBackup : List.of(true, false)) {
            Ancestry close = migrated(latest, isBackup).history();
            assertThat(basis.isWithin(close)).isFalse();
            assertThat(restoredEarlier.standing().basis().history().isWithin(close))
                    .isFalse();
        }
        claim(restored, 5);
        assertThat(basis.isWithin(restored.history())).isTrue();
    }

    @Test
    void aRestoreOfAnEarlierReleaseIsFinishedWhetherOrNotItTookAWord() {
        for (boolean tookWord : List.of(false, true)) {
            Accounts accounts = EarlierRelease.founded();
            claim(accounts, 0);
            Accounts latest = copy(accounts);
            claim(latest, 1);
            claim(latest, 2);
            apply(latest, EarlierRelease.closing("one"));
            latest = migrated(latest, true);
            claim(EarlierRelease.doubted(accounts, false), 2);
            if (tookWord) {
                apply(accounts, EarlierRelease.reconciling(List.of("one"), EarlierReconciler.Carried.UNKNOWN));
            }
            claim(accounts, 3);
            accounts = migrated(accounts, false);
            assertThat(accounts.standing().mayClose()).isFalse();
            assertThat(accounts.standing().basis().history().receipts()).isEqualTo(1);
            adopt(accounts, latest, Carried.UNKNOWN);
            assertThat(close(accounts, "two")).isEqualTo(1);
            assertThat(accounts.receipts()).isEqualTo(4);
        }
    }

    @Test
    void aRestoreThatWasMadeWithoutNotesTakesThemFromTheMigrationOnUnlessItHasGivenCredit() {
        OldAccounts old = (OldAccounts) EarlierRelease.founded();
        claim(old, 0);
        Accounts latest = migrated(old, false);
        claim(latest, 1);
        long paid = close(latest, "one");
        old.doubt = new UnreconciledRestore(old.open(), UnreconciledRestore.Limit.FORGOTTEN, List.of());
        old.periods = old.periods.doubted();
        assertThat(old.hasUnnotedCredit()).isFalse();

        Accounts accounts = migrated(old, false);
        claim(accounts, 1);
        claim(accounts, 2);
        adopt(accounts, latest, Carried.UNKNOWN);
        assertThat(paid + close(accounts, "two")).isEqualTo(3);

        claim(old, 1);
        assertThat(old.hasUnnotedCredit()).isTrue();
    }

    /** Of two boxes, each with an ordinary and a blind term. */
    private void earn(Accounts accounts, int lease, Set<Integer> kept) {
        entry.claim(
                1 + lease % 2, lease % 4 < 2 ? 7 : BLIND, 0, Run.number(0, lease), 100, Receipt.OF_RUN, lease % 3 == 0);
        assertThat(Outcome.values()[apply(accounts, entry.take())[0]]).isIn(Outcome.FRESH, Outcome.REPEAT);
        kept.add(lease);
    }

    private Outcome claim(Accounts accounts, int lease) {
        entry.claim(1, 7, 0, Run.number(0, lease), 100, Receipt.OF_RUN, false);
        return Outcome.values()[apply(accounts, entry.take())[0]];
    }

    private void flood(Accounts accounts, long box) {
        for (int number = 0; number < UnreconciledRestore.MAX_NOTES; number++) {
            entry.claim(box, 1, 0, number, 100, Receipt.SINGLE, false);
            if ((number + 1) % LedgerEntry.MAX_CLAIMS == 0) {
                apply(accounts, entry.take());
            }
        }
    }

    private static byte[] adopting(Records piece, Accounts of) {
        return LedgerEntry.adopting(
                piece, of.periods().open(), of.periods().names().size());
    }

    private static void adopt(Accounts accounts, Accounts latest, Carried carried) {
        apply(accounts, adopting(latest.scan().next(), latest));
        settle(accounts, latest, List.of(), carried, false);
    }

    /** Twice, as after a lost answer. */
    private static void settle(
            Accounts accounts, Accounts adopted, List<String> said, Carried carried, boolean accepts) {
        byte[] settling = LedgerEntry.settling(
                adopted == null
                        ? new Settlement(List.of(), Ancestry.EMPTY, said, carried, accepts)
                        : new Settlement(adopted.periods().names(), adopted.history(), said, carried, accepts));
        apply(accounts, settling);
        apply(accounts, settling);
    }

    /** Returns the receipts that it pays. */
    private static long close(Accounts accounts, String name) {
        long open = accounts.open().stream().mapToLong(Earned::receipts).sum();
        assertThat(accounts.open().stream().mapToLong(Earned::bytes).sum()).isEqualTo(100 * open);
        apply(
                accounts,
                LedgerEntry.closing(
                        new Periods.Closed(name, 0, 1), accounts.periods().open()));
        assertThat(accounts.periods().closedNames()).contains(name);
        return open;
    }
}
