package hearthcast.core.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * Replays the RECONCILE and REMEMBER entries for {@link OldAccounts}. It has to reach the state that earlier releases did, mistakes
 * included, so nothing here may change. New entries go to the {@link Reconciler}.
 */
final class EarlierReconciler {
    private final Accounts accounts;

    /** {@link UnreconciledRestore.Carried}, as those entries number it. */
    enum Carried {
        UNKNOWN,
        /** The notes have been held against the latest close. */
        CHECKED,
        PAID,
        UNPAID
    }

    EarlierReconciler(Accounts accounts) {
        this.accounts = accounts;
    }

    /** Adopts the memory of leases, but no balances, from the accounts as a forgotten close left them. */
    void rememberPaid(Records closed) {
        UnreconciledRestore doubt = accounts.doubt;
        for (int record = 0; doubt.takesNotes() && record < closed.size(); record++) {
            Account theirs = new Account(closed, record);
            List<UnreconciledRestore.Note> notes = doubt.of(theirs.box());
            if (notes.isEmpty() || notes.getFirst().hasLease()) {
                accounts.rememberAs(theirs);
                doubt.keepOnly(theirs.box(), unpaid(notes));
            }
        }
    }

    /** A group that is told of a period that it has forgotten, without being in doubt, counts all open credit as paid. */
    void reconcile(List<String> paid, Carried carried) {
        boolean wasRestored = accounts.periods.inDoubt();
        if (!paid.stream().allMatch(accounts.periods::knows)) {
            UnreconciledRestore doubt = wasRestored
                    ? accounts.doubt
                    : new UnreconciledRestore(accounts.open(), UnreconciledRestore.Limit.WAIT, List.of());
            if (!isSettled(doubt.carry(), carried)) {
                return;
            }
            doubt.open().forEach(accounts::markPaid);
            if (carried == Carried.PAID) {
                doubt.takeCarried(_ -> true).forEach(accounts::markPaid);
            }
            boolean keepsNotes = wasRestored
                    && carried != Carried.CHECKED
                    && doubt.takesNotes()
                    && doubt.carry() != GroupStanding.Carry.UNNOTED;
            accounts.doubt = keepsNotes
                    ? new UnreconciledRestore(List.of(), UnreconciledRestore.Limit.FORGET, doubt.notes())
                    : UnreconciledRestore.none();
        } else if (wasRestored) {
            accounts.doubt = UnreconciledRestore.none();
        }
        accounts.periods = accounts.periods.reconciled(paid);
    }

    private static boolean isSettled(GroupStanding.Carry carry, Carried known) {
        return switch (known) {
            case UNKNOWN -> carry == GroupStanding.Carry.NONE;
            case CHECKED -> carry != GroupStanding.Carry.UNNOTED;
            case PAID, UNPAID -> true;
        };
    }

    private List<UnreconciledRestore.Note> unpaid(List<UnreconciledRestore.Note> notes) {
        List<UnreconciledRestore.Note> unpaid = new ArrayList<>();
        for (UnreconciledRestore.Note note : notes) {
            if (accounts.remembersAnew(note)) {
                unpaid.add(note);
            } else {
                accounts.markPaid(note.credit());
            }
        }
        return unpaid;
    }
}
