package hearthcast.core.ledger;

import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Brings restored {@link Accounts} level with the periods that were closed after their backup.
 *
 * <p>The exact way is to adopt the accounts that the latest close saved, and credit the noted leases to them again: a lease
 * that they remember is in them already. On the operator's word alone, what the backup held open counts as paid, and the
 * periods stay unchecked, since any lease credited since may be one that they paid.
 *
 * <p>Every step may be repeated, and claims may come between any two.
 */
final class Reconciler {
    private record GrantId(long term, int grant) {}

    private final Accounts accounts;

    Reconciler(Accounts accounts) {
        this.accounts = accounts;
    }

    GroupStanding standing() {
        UnreconciledRestore doubt = accounts.doubt;
        return new GroupStanding(accounts.periods, basis(), recallsRestore(), doubt.takesNotes(), doubt.carry());
    }

    /** Whether credit given since a restore may have been paid already. */
    boolean isUnsure() {
        UnreconciledRestore.Basis basis = accounts.doubt.basis();
        return accounts.periods.inDoubt() || (basis != null && basis.awaitsLeases());
    }

    boolean recallsRestore() {
        return isUnsure() || accounts.doubt.takesNotes();
    }

    void doubt(boolean hasLatestClose, boolean isCaughtUp) {
        UnreconciledRestore doubt;
        UnreconciledRestore.Basis basis;
        if (isUnsure()) {
            doubt = accounts.doubt.carriedOver(accounts.open(), UnreconciledRestore.Limit.WAIT);
            basis = basis().with(isCaughtUp, basis().adopted());
        } else {
            doubt = new UnreconciledRestore(accounts.open(), UnreconciledRestore.Limit.WAIT, List.of());
            basis = new UnreconciledRestore.Basis(accounts.history(), List.of(), isCaughtUp);
        }
        boolean mayForget = hasLatestClose && doubt.carry() == GroupStanding.Carry.NONE && !basis.awaitsLeases();
        accounts.doubt =
                doubt.with(basis, mayForget ? UnreconciledRestore.Limit.FORGET : UnreconciledRestore.Limit.WAIT);
        accounts.periods = accounts.periods.doubted();
        accounts.fork(accounts.history(), Ancestry.Fork.UNNAMED);
    }

    /**
     * Half of a close is no state to pay from, so the group is in doubt until it is {@link #settle settled}. An earlier close would
     * reopen what a later one paid, and is ignored: two cluster folders may be sending theirs at once.
     */
    void adopt(Records closed, int theirOpenPeriod, int theirPeriods) {
        UnreconciledRestore.Basis basis = basis();
        if (!accounts.doubt.takesNotes() || theirPeriods < basis.adopted()) {
            return;
        }
        UnreconciledRestore doubt =
                accounts.doubt.with(basis.with(basis.isCaughtUp(), theirPeriods), UnreconciledRestore.Limit.WAIT);
        accounts.periods = accounts.periods.doubted();
        for (int record = 0; record < closed.size(); record++) {
            Account theirs = new Account(closed, record);
            long key = theirs.box();
            accounts.rememberAs(theirs);
            if (theirs.isAccount()) {
                accounts.adopt(theirs.total(), theirs.in(theirOpenPeriod), doubt.noted(key));
            }
            doubt.keepOnly(key, creditAgain(doubt.of(key)));
        }
    }

    /** Holds one record's notes against the memory that it has just adopted, and returns those that still count. */
    private List<UnreconciledRestore.Note> creditAgain(List<UnreconciledRestore.Note> notes) {
        List<UnreconciledRestore.Note> kept = new ArrayList<>();
        Set<GrantId> wholeTotals = new HashSet<>();
        Map<GrantId, UnreconciledRestore.Note> takenTotals = new HashMap<>();
        for (UnreconciledRestore.Note note : notes) {
            GrantId grant = new GrantId(note.term(), Run.grant(note.number()));
            if (note.isSpare()) {
                UnreconciledRestore.Note total = takenTotals.get(grant);
                if (wholeTotals.contains(grant)) {
                    kept.add(note);
                } else if (total != null && accounts.remembersAnew(note)) {
                    kept.add(note.used(total.isCarried()));
                    accounts.give(kept.getLast().credit());
                }
            } else if (!note.hasLease() || accounts.remembersAnew(note)) {
                kept.add(note);
                if (note.form() == Receipt.TOTAL) {
                    wholeTotals.add(grant);
                }
            } else {
                accounts.takeBack(note.credit());
                if (note.form() == Receipt.TOTAL) {
                    takenTotals.put(grant, note);
                }
            }
        }
        return kept;
    }

    void settle(Settlement told) {
        UnreconciledRestore doubt = accounts.doubt;
        Periods before = accounts.periods;
        boolean hasAdopted = !told.shown().isEmpty();
        if (hasAdopted && (!doubt.takesNotes() || told.shown().size() < basis().adopted())) {
            return;
        }
        List<String> all =
                Stream.concat(told.shown().stream(), told.said().stream()).toList();
        if (!recallsRestore()) {
            accounts.periods = before.reconciled(all);
            return;
        }
        UnreconciledRestore.Basis basis = basis();
        List<String> missed = Stream.concat(
                        basis.unchecked().stream(), all.stream().filter(name -> !before.knows(name)))
                .distinct()
                .toList();
        List<String> unseen =
                missed.stream().filter(name -> !told.shown().contains(name)).toList();
        boolean hasNews = !basis.unchecked().containsAll(unseen);

        List<Earned> open = doubt.takesNotes() ? doubt.withoutNoted(accounts.open()) : doubt.open();
        if (!unseen.isEmpty()) {
            open.forEach(accounts::markPaid);
            open = List.of();
        }
        if (told.carried() == UnreconciledRestore.Carried.PAID && (hasNews || hasAdopted)) {
            doubt.takeCarried(note -> hasNews || !note.hasLease())
                    .forEach(hasAdopted ? accounts::takeBack : accounts::markPaid);
        }
        if (hasAdopted) {
            accounts.fork(told.adopted(), doubt.isEmpty() ? Ancestry.Fork.UNNAMED : accounts.forkName());
        }
        UnreconciledRestore.Basis next = new UnreconciledRestore.Basis(
                hasAdopted ? told.adopted() : basis.history(),
                doubt.carry() == GroupStanding.Carry.UNNOTED ? missed : unseen,
                told.acceptsReplays() || (basis.acceptsReplays() && !hasNews),
                false,
                basis.adopted());
        accounts.periods = before.reconciled(all).openSince(told.ended());
        accounts.doubt = doubt.settled(open, next);
    }

    private UnreconciledRestore.Basis basis() {
        UnreconciledRestore.Basis recorded = accounts.doubt.basis();
        return recorded != null ? recorded : new UnreconciledRestore.Basis(accounts.history(), List.of(), false);
    }
}
