package hearthcast.core.ledger;

import java.util.List;

/**
 * What a restored group is told of the periods that were closed after its backup.
 *
 * @param shown the periods known to the accounts that it has just {@link LedgerEntry#adopting adopted}; empty if there are none
 * @param adopted where those accounts stood
 * @param said periods that count as paid on the operator's word
 * @param carried whether any of all these was closed after the backup that carried credit
 * @param acceptsReplays lets it close periods although it has not seen which leases were paid
 * @param ended when the last of these periods ended
 */
public record Settlement(
        List<String> shown,
        Ancestry adopted,
        List<String> said,
        UnreconciledRestore.Carried carried,
        boolean acceptsReplays,
        Moment ended) {
    /** Leaves the start of the open period as it is. */
    public Settlement(
            List<String> shown,
            Ancestry adopted,
            List<String> said,
            UnreconciledRestore.Carried carried,
            boolean acceptsReplays) {
        this(shown, adopted, said, carried, acceptsReplays, Moment.UNKNOWN);
    }
}
