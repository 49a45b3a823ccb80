package hearthcast.core;

import hearthcast.core.box.Cache;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A cache that notes what the core puts in it. */
final class MemoryCache implements Cache {
    final Map<Integer, Integer> saved = new TreeMap<>();
    final Set<Long> runs = new TreeSet<>();
    final Set<Long> spares = new HashSet<>();
    final Set<Long> put = new LinkedHashSet<>();

    /** Segment, first chunk and end of each part. */
    final Set<List<Long>> relayed = new HashSet<>();

    static MemoryCache full(Catalog catalog) {
        MemoryCache cache = new MemoryCache();
        for (Title title : catalog.titles()) {
            for (int shelf = Shelf.firstOf(title.id()); shelf < Shelf.firstOf(title.id()) + Shelf.STRIPES; shelf++) {
                cache.saveShelf(shelf, Shelf.cells(shelf, catalog));
            }
        }
        return cache;
    }

    boolean covers(long segment, Catalog catalog) {
        return Shelf.covers(segment, catalog, shelf -> saved.getOrDefault(shelf, 0));
    }

    long bytes(Catalog catalog) {
        return saved.entrySet().stream()
                .mapToLong(shelf -> Shelf.bytes(shelf.getKey(), shelf.getValue(), catalog))
                .sum();
    }

    @Override
    public Map<Integer, Integer> shelves() {
        return new TreeMap<>(saved);
    }

    @Override
    public void saveShelf(int shelf, int cells) {
        saved.compute(shelf, (_, _) -> cells == 0 ? null : cells);
    }

    @Override
    public List<Long> runs() {
        return List.copyOf(runs);
    }

    @Override
    public void saveRun(long firstSegment, boolean kept) {
        if (kept) {
            runs.add(firstSegment);
        } else {
            runs.remove(firstSegment);
        }
    }

    @Override
    public void put(long segment, Segment content) {
        put.add(segment);
    }

    @Override
    public boolean claimSpare(long segment) {
        return spares.contains(segment) && put.add(segment);
    }

    @Override
    public void remove(long segment) {
        put.remove(segment);
    }

    @Override
    public void relay(long segment, int first, int end, Segment part) {
        relayed.add(List.of(segment, (long) first, (long) end));
    }

    @Override
    public void unrelay(long segment, int first) {
        relayed.removeIf(part -> part.get(0) == segment && part.get(1) == first);
    }
}
