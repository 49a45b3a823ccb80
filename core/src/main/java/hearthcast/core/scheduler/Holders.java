package hearthcast.core.scheduler;

/**
 * The holders of one shelf. An entry is a mask of cells, a box's index and the generation that it was made in.
 *
 * <p>A popular shelf is on a share of all boxes, so entries are hashed by box, with linear probing. Unlike a library's table
 * it shows its slots, and any stretch of them is a random sample.
 */
final class Holders {
    private static final double MOST_FILL = 0.8;

    /** An empty slot is 0, and there is always one. */
    long[] slots = new long[4];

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

    /** The slot that a random number stands for. */
    int drawn(int draw) {
        return (int) (Integer.toUnsignedLong(draw) * slots.length >>> Integer.SIZE);
    }

    int next(int at) {
        return at + 1 == slots.length ? 0 : at + 1;
    }

    /** Where the search for a box begins. */
    int start(int box) {
        return drawn(box * 0x9e3779b9);
    }

    /** The slot with the box's entry, of any generation, or the empty one where that would go. */
    int find(int box) {
        int at = start(box);
        while (slots[at] != 0 && box(slots[at]) != box) {
            at = next(at);
        }
        return at;
    }

    boolean isFull() {
        return size + 1 > MOST_FILL * slots.length;
    }

    /** Takes the place of any entry that the box had. */
    void put(long entry) {
        if (isFull()) {
            long[] old = slots;
            slots = new long[old.length + Math.max(4, old.length / 4)];
            for (long moved : old) {
                if (moved != 0) {
                    slots[find(box(moved))] = moved;
                }
            }
        }
        int at = find(box(entry));
        size += slots[at] == 0 ? 1 : 0;
        slots[at] = entry;
    }

    /** Later entries that would no longer be found move up, perhaps into this slot. */
    void removeAt(int removed) {
        size--;
        slots[removed] = 0;
        for (int at = next(removed); slots[at] != 0; at = next(at)) {
            long entry = slots[at];
            slots[at] = 0;
            slots[find(box(entry))] = entry;
        }
    }
}
