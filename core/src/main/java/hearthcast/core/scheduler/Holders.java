package hearthcast.core.scheduler;

import java.util.Arrays;

/** The holders of one shelf. An entry is a mask of cells, a box's index and the generation that it was made in. */
final class Holders {
    long[] entries = new long[4];
    int size;

    static int cells(long entry) {
        return (int) (entry >>> 32);
    }

    static int box(long entry) {
        return (int) entry >>> 8;
    }

    static boolean isCurrent(long entry, int mark) {
        return (((int) entry ^ mark) & Roster.GENERATION_MASK) == 0;
    }

    /** The place that a random number stands for. */
    int drawn(int draw) {
        return (int) (Integer.toUnsignedLong(draw) * size >>> Integer.SIZE);
    }

    void removeAt(int at) {
        entries[at] = entries[--size];
    }

    void add(long entry) {
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, size + Math.max(4, size / 4));
        }
        entries[size++] = entry;
    }
}
