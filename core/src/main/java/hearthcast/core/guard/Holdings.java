package hearthcast.core.guard;

import hearthcast.protocol.Times;
import hearthcast.protocol.wire.Sizes;

/**
 * The grants that each home has from one shard. Any grant can hold a slot, and the shard hears of no lease, so the only
 * bound on a home's slots is one on its grants. Refusing more would starve a viewer that changes title, or whose boxes have
 * gone. So it loses one that it has given up, or else its oldest.
 *
 * <p>All grants are in one log, in the order of their issue, where each points to its holder's previous one.
 */
public final class Holdings {
    /** What the log needs of its shard. A box goes by its index. */
    public interface Issuer {
        /** Whether its holder has said that it is of no more use. */
        boolean isGivenUp(int box, int number);

        void withdraw(long account, int box, long startByUs);
    }

    /** Which grants a recall is for. */
    public interface Barred {
        boolean test(long account, int box);
    }

    /** A grant's cells: when it is over, its time to start, its box above its number, and the previous grant's place. */
    private static final int OVER = 0;

    private static final int START_BY = 1;
    private static final int NAME = 2;
    private static final int PREVIOUS = 3;
    private static final int CELLS = 4;

    /** The log takes 128 MB at most, which holds 40,000 grants a second for their whole life. Beyond that it forgets early. */
    private static final int PAGE_GRANTS = 1 << 10;

    private static final int PAGES = 1 << 12;
    private static final int COUNT_BITS = 16;
    private static final long SWEEP_EVERY_US = 120_000_000 / HomeTable.PARTS;
    private static final long[] NO_PAGE = {};

    /** A withdrawal may be lost, so the accounts are gone through so often, this long apart, and about so many in a tick. */
    private static final int RECALL_ROUNDS = 3;

    private static final long RECALLS_APART_US = 1_000_000;
    private static final int RECALLED_PER_TICK = 2_048;

    /** The place of each account's newest grant, above a count that may include some that are over. */
    private final HomeTable newest;

    private final Issuer issuer;
    private final long[][] pages = new long[PAGES][];
    private long oldestPlace = PAGE_GRANTS;
    private long nextPlace = PAGE_GRANTS;
    private int swept;
    private long sweptUs;
    private Barred barred = (_, _) -> false;
    private int partsToRecall;
    private long recallUs;

    public Holdings(long salt, Issuer issuer) {
        newest = new HomeTable(salt);
        this.issuer = issuer;
    }

    /** Notes a grant, and withdraws another if the account now has more than {@code most}. */
    public void add(long account, int most, int box, int number, long startByUs, long nowUs) {
        if (nextPlace % PAGE_GRANTS == 0) {
            oldestPlace = Math.max(oldestPlace, nextPlace - (PAGES - 1L) * PAGE_GRANTS);
            pages[pageOf(nextPlace)] = new long[CELLS * PAGE_GRANTS];
        }
        long state = newest.get(account);
        long previous = state >>> COUNT_BITS;
        long place = nextPlace++;
        long[] page = pages[pageOf(place)];
        page[cellOf(place) + OVER] = nowUs + Sizes.GRANT_START_US + Sizes.GRANT_LIFE_US;
        page[cellOf(place) + START_BY] = startByUs;
        page[cellOf(place) + NAME] = (long) box << Integer.SIZE | Integer.toUnsignedLong(number);
        page[cellOf(place) + PREVIOUS] = previous;
        int count = 1 + (char) state;
        newest.put(account, place << COUNT_BITS | (count > most ? trim(account, place, most, nowUs) : count));
    }

    /** Withdraws every such grant that is open, in the ticks that follow. It takes the place of any earlier call. */
    public void recall(Barred grants) {
        barred = grants;
        partsToRecall = RECALL_ROUNDS * HomeTable.PARTS + partsToRecall % HomeTable.PARTS;
        recallUs = Times.LONG_AGO;
    }

    public void onTick(long nowUs) {
        for (long left = RECALLED_PER_TICK; left > 0 && partsToRecall > 0 && nowUs >= recallUs; ) {
            int part = --partsToRecall % HomeTable.PARTS;
            left -= newest.size(part)
                    + newest.homes(part)
                            .map(account -> withdrawBarred(account, nowUs))
                            .sum();
            recallUs = part == 0 ? nowUs + RECALLS_APART_US : recallUs;
        }
        while (oldestPlace + PAGE_GRANTS < nextPlace && !isOpen(oldestPlace + PAGE_GRANTS - 1, nowUs)) {
            pages[pageOf(oldestPlace)] = NO_PAGE;
            oldestPlace += PAGE_GRANTS;
        }
        if (nowUs - sweptUs >= SWEEP_EVERY_US) {
            sweptUs = nowUs;
            swept = (swept + 1) % HomeTable.PARTS;
            newest.update(swept, state -> state >>> COUNT_BITS < oldestPlace ? 0 : state);
        }
    }

    /** Returns how many it had. */
    private int withdrawBarred(long account, long nowUs) {
        int count = 0;
        for (long place = newest.get(account) >>> COUNT_BITS; isOpen(place, nowUs); place = previous(place), count++) {
            if (barred.test(account, box(place))) {
                issuer.withdraw(account, box(place), cell(place, START_BY));
            }
        }
        return count;
    }

    /** Returns how many are left. */
    private int trim(long account, long from, int most, long nowUs) {
        int count = 1;
        long beforeOldest = 0;
        long beforeGivenUp = 0;
        for (long later = from, place = previous(from); isOpen(place, nowUs); later = place, place = previous(place)) {
            count++;
            beforeOldest = later;
            beforeGivenUp = issuer.isGivenUp(box(place), (int) cell(place, NAME)) ? later : beforeGivenUp;
        }
        if (count > most) {
            long later = beforeGivenUp != 0 ? beforeGivenUp : beforeOldest;
            long place = previous(later);
            pages[pageOf(later)][cellOf(later) + PREVIOUS] = previous(place);
            issuer.withdraw(account, box(place), cell(place, START_BY));
            count--;
        }
        return count;
    }

    private long previous(long place) {
        return cell(place, PREVIOUS);
    }

    private int box(long place) {
        return (int) (cell(place, NAME) >>> Integer.SIZE);
    }

    private long cell(long place, int field) {
        return pages[pageOf(place)][cellOf(place) + field];
    }

    private boolean isOpen(long place, long nowUs) {
        return place >= oldestPlace && cell(place, OVER) > nowUs;
    }

    private static int pageOf(long place) {
        return (int) (place / PAGE_GRANTS % PAGES);
    }

    private static int cellOf(long place) {
        return (int) (place % PAGE_GRANTS) * CELLS;
    }
}
