package hearthcast.core.ledger;

import java.util.List;

/**
 * All of a group's state but its {@link Records}.
 *
 * @param keepsGaps see {@link LedgerEntry#keepingGaps}
 */
public record Preamble(Periods periods, Doubt doubt, List<Ancestry.Fork> forks, boolean keepsGaps) {
    /** Of a group whose log may begin with entries of any release. */
    public static Preamble founding() {
        return new Preamble(Periods.NONE, Doubt.none(), List.of(), false);
    }
}
