package hearthcast.core.ledger;

import java.util.List;

/**
 * Where a group's accounts stand: how many receipts they have credited, and at which counts they were restored on the way.
 * Two restores of one backup go on differently, so each fork is named after the first claims that followed it.
 */
public record Ancestry(List<Fork> forks, long receipts) {
    public static final Ancestry EMPTY = new Ancestry(List.of(), 0);

    public record Fork(long receipts, long name) {
        /** No claim has followed it, so it is no fork yet. */
        static final long UNNAMED = 0;
    }

    public Ancestry {
        forks = forks.stream().filter(fork -> fork.name() != Fork.UNNAMED).toList();
    }

    /** Whether the other accounts went through this point, and so hold all of its credit. */
    public boolean isWithin(Ancestry later) {
        int shared = forks.size();
        return later.forks.size() >= shared
                && later.forks.subList(0, shared).equals(forks)
                && receipts
                        <= (later.forks.size() > shared
                                ? later.forks.get(shared).receipts()
                                : later.receipts);
    }
}
