package hearthcast.box;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The shelves that a cache holds, each with its mask, and its runs: all that it knows of their layout. Not thread-safe. */
final class SavedShelves {
    final OldShelves old = new OldShelves();

    private final NavigableMap<Integer, Integer> masks = new TreeMap<>();
    private final NavigableSet<Long> runs = new TreeSet<>();
    private final Supplier<Catalog> catalog;

    /** Takes what {@link #shelfEntries} and {@link #runEntries} gave. */
    SavedShelves(long[] shelfEntries, long[] runEntries, Supplier<Catalog> catalog) {
        this.catalog = catalog;
        for (long entry : shelfEntries) {
            int shelf = (int) (entry >>> Integer.SIZE);
            (Shelf.isId(shelf) ? masks : old.masks()).put(shelf, (int) entry);
        }
        LongStream.of(runEntries).forEach(runs::add);
    }

    /** Each is a shelf above its mask. */
    long[] shelfEntries() {
        return Stream.concat(old.masks().entrySet().stream(), masks.entrySet().stream())
                .mapToLong(shelf -> (long) shelf.getKey() << Integer.SIZE | Integer.toUnsignedLong(shelf.getValue()))
                .toArray();
    }

    long[] runEntries() {
        return runs.stream().mapToLong(Long::longValue).toArray();
    }

    /** Returns whether that changes anything. */
    boolean setRun(long first, boolean kept) {
        return kept ? runs.add(first) : runs.remove(first);
    }

    NavigableMap<Integer, Integer> copy() {
        return new TreeMap<>(masks);
    }

    int count() {
        return old.masks().size() + masks.size();
    }

    /** Returns the published segments that this leaves on no shelf and in no run. */
    LongStream set(int shelf, int mask) {
        Integer before = mask == 0 ? masks.remove(shelf) : masks.put(shelf, mask);
        return segments(shelf, before == null ? 0 : before & ~mask).filter(key -> !covers(key));
    }

    /** Lists every cell of the shelves that these segments are on, for {@link #keepComplete} to weed. */
    void listShelvesOf(LongStream keys) {
        keys.forEach(key -> masks.put(Shelf.of(key), -1));
    }

    /** The same for their runs. */
    void listRunsOf(LongStream keys) {
        keys.filter(key -> !Sliver.isKey(key)).forEach(key -> runs.add(key - SegmentKey.sequence(key) % Shelf.RUN));
    }

    /** Takes out of each mask, and out of the runs, whatever is no longer published, or lacks a segment or its lowest tier. */
    void keepComplete(LongPredicate isStored) {
        for (Map.Entry<Integer, Integer> shelf : masks.entrySet()) {
            int complete = 0;
            int left = shelf.getValue() & Shelf.cells(shelf.getKey(), catalog.get());
            while (left != 0) {
                int bit = Integer.lowestOneBit(left);
                if (isComplete(segments(shelf.getKey(), bit), isStored)) {
                    complete |= bit;
                    left &= ~bit;
                } else {
                    left &= ~Shelf.withDependants(bit);
                }
            }
            shelf.setValue(complete);
        }
        masks.values().removeIf(mask -> mask == 0);
        runs.removeIf(first -> !isComplete(Reel.run(catalog.get(), first), isStored));
    }

    boolean covers(long key) {
        return Shelf.covers(key, catalog.get(), shelf -> masks.getOrDefault(shelf, 0))
                || runs.contains(key - SegmentKey.sequence(key) % Shelf.RUN);
    }

    /** What the shelves and runs cover of a title, as the catalogue lists it now. */
    long[] segmentsOf(int title) {
        return LongStream.concat(
                        masks.entrySet().stream().flatMapToLong(shelf -> segments(shelf.getKey(), shelf.getValue())),
                        runs.stream().flatMapToLong(first -> Reel.run(catalog.get(), first)))
                .filter(key -> SegmentKey.title(key) == title)
                .toArray();
    }

    private static boolean isComplete(LongStream segments, LongPredicate isStored) {
        long[] keys = segments.toArray();
        return keys.length > 0 && LongStream.of(keys).allMatch(isStored);
    }

    private LongStream segments(int shelf, int mask) {
        LongStream.Builder keys = LongStream.builder();
        Shelf.forEachSegment(shelf, mask, catalog.get(), keys);
        return keys.build();
    }
}
