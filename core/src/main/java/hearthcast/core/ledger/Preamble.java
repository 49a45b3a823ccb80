package hearthcast.core.ledger;

import java.util.List;

/**
 * All of a group's state but its {@link Records}.
 *
 * @param ticks its clock; see {@link Pendulum}
 */
public record Preamble(Periods periods, UnreconciledRestore doubt, List<Ancestry.Fork> forks, int ticks) {
    /** Of a group whose clock has not started. */
    public Preamble(Periods periods, UnreconciledRestore doubt, List<Ancestry.Fork> forks) {
        this(periods, doubt, forks, 0);
    }

    public static Preamble founding() {
        return new Preamble(Periods.NONE, UnreconciledRestore.none(), List.of());
    }
}
