package hearthcast.core.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * The payout periods that an operator has closed, oldest first. A period's number is its place in the list; the open
 * one comes next. Every credit falls in exactly one: the one that was open when it committed.
 */
public record Periods(List<Closed> closed) {
    /** How many closed periods can still be exported. */
    public static final int KEPT = Account.PERIODS - 1;

    public static final int MAX_CLOSED = 10_000;

    public static final Periods NONE = new Periods(List.of());

    public record Closed(String name, long atMs) {}

    public Periods {
        closed = List.copyOf(closed);
    }

    public int open() {
        return closed.size();
    }

    /** The number of the closed period with this name, or -1. */
    public int find(String name) {
        return closed.stream().map(Closed::name).toList().indexOf(name);
    }

    public boolean isKept(int period) {
        return period >= open() - KEPT;
    }

    /** Closing under a name already used changes nothing, so the command can be repeated safely. */
    Periods close(Closed period) {
        if (find(period.name()) >= 0 || closed.size() == MAX_CLOSED) {
            return this;
        }
        List<Closed> more = new ArrayList<>(closed);
        more.add(period);
        return new Periods(more);
    }
}
