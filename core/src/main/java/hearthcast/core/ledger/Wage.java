package hearthcast.core.ledger;

import java.util.EnumSet;
import java.util.Set;

/** What a period pays a home: its credit, of which all above {@code mostBytes} is held, and why it deserves a look. */
public record Wage(Earned credit, long mostBytes, Set<Flag> flags) {
    /** Exports show these in lower case. */
    public enum Flag {
        /** It earned more than a box can send. The excess is held. */
        OVER_CEILING,
        /** Receipts for more than their reels could have needed are a real part of its credit. All is held. */
        PADDED,
        /** It mostly served a few partners, who kept being drawn with it and favoured it, or who overfetched. All is held. */
        FEW_PARTNERS,
        /** It signed for more than a household can play. That earns it nothing, so nothing is held. */
        OVERFETCHED,
        /** By an entry of the operator's, like the next two. */
        HELD,
        RELEASED,
        ADJUSTED
    }

    public Earned paid() {
        return credit.payable(mostBytes);
    }

    public Earned held() {
        return credit.held(mostBytes);
    }

    public Wage with(Flag flag, long newMostBytes) {
        Set<Flag> all = EnumSet.of(flag);
        all.addAll(flags);
        return new Wage(credit, newMostBytes, all);
    }
}
