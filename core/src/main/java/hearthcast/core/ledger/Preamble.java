package hearthcast.core.ledger;

import java.util.List;

/** All of a group's state but its {@link Records}. */
public record Preamble(Periods periods, Doubt doubt, List<Ancestry.Fork> forks) {
    public static Preamble founding() {
        return new Preamble(Periods.NONE, Doubt.none(), List.of());
    }
}
