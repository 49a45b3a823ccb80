package hearthcast.core.ledger;

import java.util.List;

/** All of a group's state but its {@link Records}. */
public record Preamble(Periods periods, Doubt doubt, List<Ancestry.Fork> forks, AmendmentBook amendments) {
    public Preamble(Periods periods, Doubt doubt, List<Ancestry.Fork> forks) {
        this(periods, doubt, forks, AmendmentBook.EMPTY);
    }

    public static Preamble founding() {
        return new Preamble(Periods.NONE, Doubt.none(), List.of());
    }
}
