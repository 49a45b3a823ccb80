package hearthcast.role;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The shelves that a cache holds, each with its mask: all that the cache knows of their layout. Not thread-safe. */
final class SavedShelves {
    private final NavigableMap<Integer, Integer> masks;
    private final Supplier<Catalog> catalog;

    SavedShelves(NavigableMap<Integer, Integer> masks, Supplier<Catalog> catalog) {
        this.masks = masks;
        this.catalog = catalog;
    }

    NavigableMap<Integer, Integer> copy() {
        return new TreeMap<>(masks);
    }

    int count() {
        return masks.size();
    }

    /** Returns the published segments that this leaves on no shelf. */
    LongStream set(int shelf, int mask) {
        Integer before = mask == 0 ? masks.remove(shelf) : masks.put(shelf, mask);
        return segments(shelf, before == null ? 0 : before & ~mask).filter(key -> !covers(key));
    }

    /** Takes out of each mask whatever is no longer published, or lacks a segment. */
    void keepComplete(LongPredicate isStored) {
        for (Map.Entry<Integer, Integer> shelf : masks.entrySet()) {
            int complete = 0;
            for (int left = shelf.getValue(); left != 0; left &= left - 1) {
                int bit = Integer.lowestOneBit(left);
                long[] keys = segments(shelf.getKey(), bit).toArray();
                complete |= keys.length > 0 && LongStream.of(keys).allMatch(isStored) ? bit : 0;
            }
            shelf.setValue(complete);
        }
        masks.values().removeIf(mask -> mask == 0);
    }

    boolean covers(long key) {
        return Shelf.covers(key, catalog.get(), shelf -> masks.getOrDefault(shelf, 0));
    }

    private LongStream segments(int shelf, int mask) {
        LongStream.Builder keys = LongStream.builder();
        Shelf.forEachSegment(shelf, mask, catalog.get(), keys);
        return keys.build();
    }
}
