package hearthcast.core.guard;

import hearthcast.protocol.Times;
import hearthcast.protocol.wire.Sizes;
import java.util.Arrays;

/**
 * The grants that each home has from one shard. Any grant can hold a slot, and the shard hears of no lease, so the only
 * bound on a home's slots is one on its grants. Refusing more would starve a viewer that changes title, or whose boxes have
 * gone. So it loses one that it has given up, or else its oldest.
 *
 * <p>All grants are in one log, in the order of their issue. Those of one answer lie together, before an <em>end</em> that points to the
 * end of its holder's previous ones.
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

    /** A grant's cells: its time to start, and its box above its number. */
    private static final int START_BY = 0;

    private static final int NAME = 1;
    private static final long WITHDRAWN = -1;

    /** An end's cells: when its grants are over, and the previous end's place above how many they are. */
    private static final int OVER = 0;

    private static final int PREVIOUS = 1;
    private static final int CELLS = 2;

    /** The log takes 128 MB at most, which holds 60,000 grants a second for their whole life. Beyond that it forgets early. */
    private static final int PAGE_PLACES = 1 << 11;

    private static final int PAGES = 1 << 12;
    private static final int COUNT_BITS = 16;
    private static final long SWEEP_EVERY_US = 120_000_000 / HomeTable.PARTS;
    private static final long[] NO_PAGE = {};

    /** A withdrawal may be lost, so the accounts are gone through so often, this long apart, and about so many in a tick. */
    private static final int RECALL_ROUNDS = 3;

    private static final long RECALLS_APART_US = 1_000_000;
    private static final int RECALLED_PER_TICK = 2_048;

    /** The place of each account's newest end, above a count that may include some that are over. */
    private final HomeTable newest;

    private final Issuer issuer;
    private final long[][] pages = new long[PAGES][];
    private final long[] pagesOverUs = new long[PAGES];

    /** The places and boxes of one account's open grants, the newest first. */
    private long[] places = new long[Sizes.MAX_GRANTS];

    private int[] boxes = new int[places.length];
    private boolean[] givenUp = new boolean[places.length];

    private long[] sparePage = NO_PAGE;
    private int added;
    private long oldestPlace = PAGE_PLACES;
    private long nextPlace = PAGE_PLACES;
    private int swept;
    private long sweptUs;
    private Barred barred = (_, _) -> false;
    private int partsToRecall;
    private long recallUs;

    public Holdings(long salt, Issuer issuer) {
        newest = new HomeTable(salt);
        this.issuer = issuer;
    }

    /** Notes one of an answer's grants. Call {@link #end} after the last. */
    public void add(int box, int number, long startByUs, long nowUs) {
        append(startByUs, (long) box << Integer.SIZE | Integer.toUnsignedLong(number), nowUs);
        added++;
    }

    /** Gives the account the grants that were just added, and withdraws others if it now has more than {@code most}. */
    public void end(long account, int most, long nowUs) {
        if (added == 0) {
            return;
        }
        long state = newest.get(account);
        long end = append(overUs(nowUs), state >>> COUNT_BITS << COUNT_BITS | added, nowUs);
        int count = added + (char) state;
        newest.put(account, end << COUNT_BITS | (count > most ? trim(account, end, most, nowUs) : count));
        added = 0;
    }

    /** See {@link HomeTable#peek}. */
    public long peek(long account) {
        return newest.peek(account);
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
        while (oldestPlace + PAGE_PLACES < nextPlace && pagesOverUs[pageOf(oldestPlace)] <= nowUs) {
            sparePage = pages[pageOf(oldestPlace)];
            pages[pageOf(oldestPlace)] = NO_PAGE;
            oldestPlace += PAGE_PLACES;
        }
        if (nowUs - sweptUs >= SWEEP_EVERY_US) {
            sweptUs = nowUs;
            swept = (swept + 1) % HomeTable.PARTS;
            newest.update(swept, state -> state >>> COUNT_BITS < oldestPlace ? 0 : state);
        }
    }

    /** Returns how many it had. */
    private int withdrawBarred(long account, long nowUs) {
        int count = gather(newest.get(account) >>> COUNT_BITS, nowUs);
        for (int at = 0; at < count; at++) {
            if (barred.test(account, boxes[at])) {
                issuer.withdraw(account, boxes[at], cell(places[at], START_BY));
            }
        }
        return count;
    }

    /** Returns how many are left. */
    private int trim(long account, long end, int most, long nowUs) {
        int count = gather(end, nowUs);
        int excess = count - most;
        if (excess <= 0) {
            return count;
        }
        // In a loop of its own, the loads of the boxes' records overlap.
        for (int at = added; at < count; at++) {
            givenUp[at] = issuer.isGivenUp(boxes[at], (int) cell(places[at], NAME));
        }
        for (int at = count - 1; at >= added && excess > 0; at--) {
            if (givenUp[at]) {
                withdraw(account, at);
                excess--;
            }
        }
        for (int at = count - 1; excess > 0; at--) {
            if (cell(places[at], NAME) != WITHDRAWN) {
                withdraw(account, at);
                excess--;
            }
        }
        return most;
    }

    private void withdraw(long account, int at) {
        issuer.withdraw(account, boxes[at], cell(places[at], START_BY));
        pages[pageOf(places[at])][cellOf(places[at]) + NAME] = WITHDRAWN;
    }

    /** Lists the open grants from this end back, and returns how many they are. An answer that has none left is unlinked. */
    private int gather(long from, long nowUs) {
        int count = 0;
        long later = 0;
        for (long end = from; end >= oldestPlace && cell(end, OVER) > nowUs; end = cell(end, PREVIOUS) >>> COUNT_BITS) {
            int before = count;
            for (long place = end - 1; place >= Math.max(oldestPlace, end - (char) cell(end, PREVIOUS)); place--) {
                if (count == places.length) {
                    places = Arrays.copyOf(places, 2 * count);
                    boxes = Arrays.copyOf(boxes, 2 * count);
                    givenUp = new boolean[2 * count];
                }
                long name = cell(place, NAME);
                places[count] = place;
                boxes[count] = (int) (name >>> Integer.SIZE);
                count += name == WITHDRAWN ? 0 : 1;
            }
            if (count > before || later == 0) {
                later = end;
            } else {
                pages[pageOf(later)][cellOf(later) + PREVIOUS] =
                        cell(end, PREVIOUS) >>> COUNT_BITS << COUNT_BITS | (char) cell(later, PREVIOUS);
            }
        }
        return count;
    }

    /** Returns its place. */
    private long append(long first, long second, long nowUs) {
        int page = pageOf(nextPlace);
        if (nextPlace % PAGE_PLACES == 0) {
            oldestPlace = Math.max(oldestPlace, nextPlace - (PAGES - 1L) * PAGE_PLACES);
            pages[page] = sparePage.length > 0 ? sparePage : new long[CELLS * PAGE_PLACES];
            sparePage = NO_PAGE;
        }
        pages[page][cellOf(nextPlace)] = first;
        pages[page][cellOf(nextPlace) + 1] = second;
        pagesOverUs[page] = overUs(nowUs);
        return nextPlace++;
    }

    private static long overUs(long nowUs) {
        return nowUs + Sizes.GRANT_START_US + Sizes.GRANT_LIFE_US;
    }

    private long cell(long place, int field) {
        return pages[pageOf(place)][cellOf(place) + field];
    }

    private static int pageOf(long place) {
        return (int) (place / PAGE_PLACES % PAGES);
    }

    private static int cellOf(long place) {
        return (int) (place % PAGE_PLACES) * CELLS;
    }
}
