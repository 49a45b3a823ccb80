package hearthcast.core.guard;

import hearthcast.protocol.Scatter;

/** Counts the events of the present window for each of the most frequent keys, in fixed memory (a hashed majority vote). */
public final class RateCounter {
    private static final int CELLS = 1 << 15;
    private static final int COUNT_BITS = 16;
    private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

    /** A cell is a count under a tag made of the key and the window, so old counts lose their place by themselves. */
    private final long[] cells = new long[CELLS];

    private final long windowUs;

    public RateCounter(long windowUs) {
        this.windowUs = windowUs;
    }

    /** See {@link HomeTable#peek}. */
    public long peek(long key) {
        return cells[(int) Scatter.mix(key) & (CELLS - 1)];
    }

    /** Adds to the key's count and returns it. It may be too low, but is never too high. */
    public int count(long key, int amount, long nowUs) {
        long hash = Scatter.mix(key);
        int at = (int) hash & (CELLS - 1);
        long window = nowUs / windowUs & 0xff;
        long tag = hash >>> 24 << 8 | window;
        long cell = cells[at];
        long held = (cell >>> COUNT_BITS & 0xff) == window ? cell & COUNT_MASK : 0;
        if (cell >>> COUNT_BITS == tag) {
            cells[at] = tag << COUNT_BITS | Math.min(COUNT_MASK, held + amount);
        } else if (held <= amount) {
            cells[at] = tag << COUNT_BITS | Math.min(COUNT_MASK, amount);
        } else {
            cells[at] -= amount;
            return amount;
        }
        return (int) (cells[at] & COUNT_MASK);
    }
}
