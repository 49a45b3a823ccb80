package hearthcast.core.scheduler;

import hearthcast.core.Scatter;

/** Counts the events of the present window for each of the most frequent keys, in fixed memory (a hashed majority vote). */
final class RateCounter {
    private static final int CELLS = 1 << 15;
    private static final int COUNT_BITS = 16;
    private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

    /** A cell is a count under a tag made of the key and the window, so old counts lose their place by themselves. */
    private final long[] cells = new long[CELLS];

    private final long windowUs;

    RateCounter(long windowUs) {
        this.windowUs = windowUs;
    }

    /** Returns the count, which may be too low but is never too high. */
    int count(long key, long nowUs) {
        long hash = Scatter.mix(key);
        int at = (int) hash & (CELLS - 1);
        long window = nowUs / windowUs & 0xff;
        long tag = hash >>> 24 << 8 | window;
        long cell = cells[at];
        if (cell >>> COUNT_BITS == tag) {
            cells[at] = (cell & COUNT_MASK) == COUNT_MASK ? cell : cell + 1;
        } else if ((cell >>> COUNT_BITS & 0xff) != window || (cell & COUNT_MASK) <= 1) {
            cells[at] = tag << COUNT_BITS | 1;
        } else {
            cells[at]--;
            return 1;
        }
        return (int) (cells[at] & COUNT_MASK);
    }
}
