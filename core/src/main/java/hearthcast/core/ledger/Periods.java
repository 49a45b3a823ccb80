package hearthcast.core.ledger;

import java.util.List;
import java.util.stream.Stream;

/**
 * One group's payout periods. A closed period's number is its place in the list, oldest first; the open one comes next.
 * Every credit falls in exactly one: the one that was open when it committed.
 *
 * @param forgotten periods that were closed after the backup from which the group was restored
 * @param inDoubt the group was restored, and has not been told whether any such period exists
 * @param began when the last period ended, be it closed or forgotten
 */
public record Periods(List<Closed> closed, List<String> forgotten, boolean inDoubt, Moment began) {
    /** How many closed periods the accounts still hold. */
    public static final int KEPT = Account.PERIODS - 1;

    public static final int MAX_CLOSED = 10_000;

    public static final Periods NONE = new Periods(List.of(), List.of(), false);

    /**
     * A period that has ended.
     *
     * @param groups how many ledger groups it spans, from the first; 0 if that was not recorded
     * @param ceilingBytes the most that it pays one box. The rest of the box's credit is held.
     */
    public record Closed(String name, long atMs, int groups, long ceilingBytes) {
        public static final long NO_CEILING = Long.MAX_VALUE;

        public Closed(String name, long atMs, int groups) {
            this(name, atMs, groups, NO_CEILING);
        }
    }

    public Periods {
        closed = List.copyOf(closed);
        forgotten = List.copyOf(forgotten);
    }

    /** As 0.5.0 and earlier releases stored them. */
    public Periods(List<Closed> closed, List<String> forgotten, boolean inDoubt) {
        this(
                closed,
                forgotten,
                inDoubt,
                new Moment(closed.isEmpty() ? 0 : closed.getLast().atMs(), 0));
    }

    public int open() {
        return closed.size();
    }

    /** The number of the closed period with this name, or -1. */
    public int find(String name) {
        return closedNames().indexOf(name);
    }

    public boolean knows(String name) {
        return find(name) >= 0 || forgotten.contains(name);
    }

    public List<String> closedNames() {
        return closed.stream().map(Closed::name).toList();
    }

    /** The closed, then the forgotten. */
    public List<String> names() {
        return Stream.concat(closedNames().stream(), forgotten.stream()).toList();
    }

    public boolean isKept(int period) {
        return period >= 0 && period >= open() - KEPT;
    }

    /** Closing under a name already used changes nothing, so the command can be repeated safely. */
    Periods close(Closed period, long operatorMs) {
        if (inDoubt || knows(period.name()) || closed.size() == MAX_CLOSED) {
            return this;
        }
        return new Periods(
                Stream.concat(closed.stream(), Stream.of(period)).toList(),
                forgotten,
                false,
                new Moment(period.atMs(), operatorMs));
    }

    Periods doubted() {
        return new Periods(closed, forgotten, true, began);
    }

    Periods reconciled(List<String> paid) {
        Stream<String> news = paid.stream().distinct().filter(name -> !knows(name));
        return new Periods(closed, Stream.concat(forgotten.stream(), news).toList(), false, began);
    }

    /** Says when the last forgotten period ended, if that is news. */
    Periods openSince(Moment ended) {
        return ended.equals(Moment.UNKNOWN) ? this : new Periods(closed, forgotten, inDoubt, ended);
    }
}
