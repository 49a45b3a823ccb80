package hearthcast.box;

import hearthcast.core.catalog.SegmentKey;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The size of each segment in a cache, in a sorted array for each stretch of a title. A hash table would take up to three times the
 * memory, and half as much again while it grows. Not thread-safe.
 */
final class SegmentSizes {
    static final long ABSENT = -1;

    private static final int ROW_SEQUENCES = 2_048;
    private static final long[] NONE = {};

    /** A row's keys in rising order, and then their sizes in the same order. */
    private final Long2ObjectHashMap<long[]> rows = new Long2ObjectHashMap<>();

    private int count;

    int count() {
        return count;
    }

    long get(long key) {
        long[] row = row(key);
        int at = place(row, key);
        return at < 0 ? ABSENT : row[row.length / 2 + at];
    }

    /** The key must be absent. */
    void add(long key, long bytes) {
        long[] row = row(key);
        int keys = row.length / 2;
        int at = -place(row, key) - 1;
        long[] longer = new long[row.length + 2];
        System.arraycopy(row, 0, longer, 0, at);
        longer[at] = key;
        System.arraycopy(row, at, longer, at + 1, keys);
        longer[keys + at + 1] = bytes;
        System.arraycopy(row, keys + at, longer, keys + at + 2, keys - at);
        rows.put(rowOf(key), longer);
        count++;
    }

    /** Returns the size that it had. */
    long remove(long key) {
        long[] row = row(key);
        int keys = row.length / 2;
        int at = place(row, key);
        if (at < 0) {
            return ABSENT;
        }
        if (keys == 1) {
            rows.remove(rowOf(key));
        } else {
            long[] shorter = Arrays.copyOf(row, row.length - 2);
            System.arraycopy(row, at + 1, shorter, at, keys - 1);
            System.arraycopy(row, keys + at + 1, shorter, keys + at - 1, keys - at - 1);
            rows.put(rowOf(key), shorter);
        }
        count--;
        return row[keys + at];
    }

    /** Nothing may be added or removed until the stream has ended. */
    LongStream keys() {
        return rows.values().stream().flatMapToLong(SegmentSizes::keysIn);
    }

    private static long rowOf(long key) {
        return SegmentKey.of(SegmentKey.title(key), 0, SegmentKey.sequence(key) / ROW_SEQUENCES);
    }

    private long[] row(long key) {
        return rows.getOrDefault(rowOf(key), NONE);
    }

    private static LongStream keysIn(long[] row) {
        return Arrays.stream(row, 0, row.length / 2);
    }

    private static int place(long[] row, long key) {
        return Arrays.binarySearch(row, 0, row.length / 2, key);
    }
}
