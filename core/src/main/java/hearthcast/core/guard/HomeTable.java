package hearthcast.core.guard;

import hearthcast.protocol.Scatter;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A number other than 0 for each of some homes: a hash table with linear probing.
 *
 * <p>Unlike a library's, it is in parts that grow one at a time, so that no rehash stalls the shard.
 */
public final class HomeTable {
    static final int PARTS = 256;

    private static final int LEAST_CELLS = 4;

    /** In a fuller table, a search often runs on into a cache line that {@link #peek} has not fetched. */
    private static final double MOST_FILL = 0.55;

    /** A cell is a home and its number. */
    private final long[][] parts = new long[PARTS][2 * LEAST_CELLS];

    /** The parts' lengths. Reading one from its array would be a cache miss that the cell's must wait for. */
    private final int[] lengths = new int[PARTS];

    private final int[] sizes = new int[PARTS];

    private final long salt;

    public HomeTable(long salt) {
        this.salt = salt;
        Arrays.fill(lengths, 2 * LEAST_CELLS);
    }

    /** 0 if the home has none. */
    public long get(long home) {
        long[] cells = parts[partOf(home)];
        return cells[find(cells, home) + 1];
    }

    /** Brings the home's cell and the next few into the processor's cache, without a branch. The result means nothing. */
    public long peek(long home) {
        int part = partOf(home);
        int at = start(home, lengths[part]);
        return parts[part][at] + parts[part][Math.min(at + LEAST_CELLS, lengths[part] - 1)];
    }

    /** 0 removes the home. */
    public void put(long home, long number) {
        int part = partOf(home);
        long[] cells = parts[part];
        int at = find(cells, home);
        if (number == 0) {
            remove(part, at);
            return;
        }
        boolean isNew = cells[at + 1] == 0;
        cells[at] = home;
        cells[at + 1] = number;
        if (isNew && 2 * ++sizes[part] > MOST_FILL * cells.length) {
            grow(part);
        }
    }

    int partOf(long home) {
        return (int) Scatter.mix(home + salt) & (PARTS - 1);
    }

    int size(int part) {
        return sizes[part];
    }

    /** The homes of one part. */
    LongStream homes(int part) {
        long[] cells = parts[part];
        return IntStream.range(0, cells.length / 2)
                .filter(cell -> cells[2 * cell + 1] != 0)
                .mapToLong(cell -> cells[2 * cell]);
    }

    /** Changes each number of one part. A result of 0 removes the home. */
    void update(int part, LongUnaryOperator change) {
        long[] cells = parts[part];
        // A removal moves cells back, but never across an empty one. Starting from there, each is met exactly once.
        int empty = 0;
        while (cells[empty + 1] != 0) {
            empty += 2;
        }
        for (int at = next(cells, empty); at != empty; ) {
            long number = cells[at + 1] == 0 ? 0 : change.applyAsLong(cells[at + 1]);
            if (number == 0 && cells[at + 1] != 0) {
                remove(part, at);
            } else {
                cells[at + 1] = number;
                at = next(cells, at);
            }
        }
    }

    /** The home's cell, or the empty one where it would go. */
    private int find(long[] cells, long home) {
        int at = start(home, cells.length);
        while (cells[at] != home && cells[at + 1] != 0) {
            at = next(cells, at);
        }
        return at;
    }

    /** Closes the gap with later cells that would otherwise not be found (Knuth's Algorithm R). */
    private void remove(int part, int removed) {
        long[] cells = parts[part];
        if (cells[removed + 1] == 0) {
            return;
        }
        sizes[part]--;
        int gap = removed;
        for (int at = next(cells, gap); cells[at + 1] != 0; at = next(cells, at)) {
            if (Math.floorMod(at - start(cells[at], cells.length), cells.length)
                    >= Math.floorMod(at - gap, cells.length)) {
                System.arraycopy(cells, at, cells, gap, 2);
                gap = at;
            }
        }
        cells[gap + 1] = 0;
    }

    private void grow(int part) {
        long[] old = parts[part];
        long[] cells = new long[old.length + old.length / 6 * 2];
        for (int at = 0; at < old.length; at += 2) {
            if (old[at + 1] != 0) {
                System.arraycopy(old, at, cells, find(cells, old[at]), 2);
            }
        }
        parts[part] = cells;
        lengths[part] = cells.length;
    }

    private int start(long home, int length) {
        return (int) ((Scatter.mix(home + salt) >>> Integer.SIZE) * length >>> Integer.SIZE) & ~1;
    }

    private static int next(long[] cells, int at) {
        return at + 2 == cells.length ? 0 : at + 2;
    }
}
