package hearthcast.core.scheduler;

import hearthcast.core.Scatter;

/** Counts this second's events for each of the most frequent keys, in fixed memory (a hashed majority vote). */
final class PerSecond {
    private static final int CELLS = 1 << 15;
    private static final int COUNT_BITS = 16;
    private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

    /** A cell is a count under a tag made of the key and the second, so old counts lose their place by themselves. */
    private final long[] cells = new long[CELLS];

    /** See {@link LookAhead}. */
    long peek(long key) {
        return cells[(int) Scatter.mix(key) & (CELLS - 1)];
    }

    /** Returns the count, which may be too low but is never too high. */
    int count(long key, long nowUs) {
        long hash = Scatter.mix(key);
        int at = (int) hash & (CELLS - 1);
        long second = nowUs / 1_000_000 & 0xff;
        long tag = hash >>> 24 << 8 | second;
        long cell = cells[at];
        if (cell >>> COUNT_BITS == tag) {
            cells[at] = (cell & COUNT_MASK) == COUNT_MASK ? cell : cell + 1;
        } else if ((cell >>> COUNT_BITS & 0xff) != second || (cell & COUNT_MASK) <= 1) {
            cells[at] = tag << COUNT_BITS | 1;
        } else {
            cells[at]--;
            return 1;
        }
        return (int) (cells[at] & COUNT_MASK);
    }
}
