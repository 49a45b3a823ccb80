package hearthcast.core.ledger;

/**
 * What a command has to know of a group before it closes a period or reconciles a restore.
 *
 * @param recallsRestore whether it can still tell what its backup held open from credit given since
 * @param takesNotes whether it has noted every lease credited since, and so can {@link LedgerEntry#adopting adopt} a close
 */
public record GroupStanding(
        Periods periods, UnreconciledRestore.Basis basis, boolean recallsRestore, boolean takesNotes, Carry carry) {
    /** Credit that was given after one restore, and came back in the backup of the next. */
    public enum Carry {
        NONE,
        /** The accounts of a close tell if it was paid. */
        NOTED,
        /** Only the operator can tell. */
        UNNOTED
    }

    public boolean mayClose() {
        return !periods.inDoubt() && !basis.awaitsLeases();
    }
}
