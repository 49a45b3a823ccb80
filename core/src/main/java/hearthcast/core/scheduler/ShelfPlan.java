package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The shelves that one shard keeps, and how many copies each should have of its boxes' space: half alike, which gives every
 * title a floor, and half by yesterday's demand.
 */
final class ShelfPlan {
    private static final double BY_DEMAND = 0.5;

    /** A box takes at most this share of its cache from one shelf, unless one title's part is more. */
    private static final int PORTIONS = 8;

    final Catalog catalog;
    final Region region;
    final int shard;

    /** Rising. */
    final int[] shelves;

    final int[] cells;
    final long[] bytes;

    /** Copies for each byte of space. */
    final double[] weights;

    private final double meanPopularity;

    ShelfPlan(Catalog catalog, Region region, int shard) {
        this.catalog = catalog;
        this.region = region;
        this.shard = shard;
        Map<Integer, double[]> demandAndBytes = new TreeMap<>();
        for (Title title : catalog.titles()) {
            double[] sums = demandAndBytes.computeIfAbsent(Shelf.firstOf(title.id()), _ -> new double[2]);
            sums[0] += title.live() ? 0 : title.popularity();
            title.tracks().forEach(track -> sums[1] += (double) track.segmentBytes() * track.segments());
        }
        shelves = demandAndBytes.keySet().stream()
                .flatMapToInt(first -> IntStream.range(first, first + Shelf.STRIPES))
                .filter(shelf -> region.keeps(shelf, shard) && Shelf.cells(shelf, catalog) != 0)
                .toArray();
        cells = Arrays.stream(shelves).map(shelf -> Shelf.cells(shelf, catalog)).toArray();
        bytes = Arrays.stream(shelves)
                .mapToLong(shelf -> Shelf.bytes(shelf, -1, catalog))
                .toArray();
        double[] demands = new double[shelves.length];
        Arrays.setAll(demands, at -> {
            double[] sums = Objects.requireNonNull(demandAndBytes.get(shelves[at] - shelves[at] % Shelf.STRIPES));
            return sums[0] * (double) bytes[at] / Math.max(1, sums[1]);
        });
        double meanDemand = Arrays.stream(demands).average().orElse(0);
        meanPopularity = catalog.titles().stream()
                .filter(title -> !title.live())
                .mapToDouble(Title::popularity)
                .average()
                .orElse(0);
        weights = new double[shelves.length];
        Arrays.setAll(weights, at -> 1 - BY_DEMAND + BY_DEMAND * (meanDemand > 0 ? demands[at] / meanDemand : 1));
        double weighted = IntStream.range(0, shelves.length)
                .mapToDouble(at -> weights[at] * (double) bytes[at])
                .sum();
        Arrays.setAll(weights, at -> weights[at] / weighted);
    }

    /** Whether a cache of this size takes the shelf title by title. */
    boolean isSplit(int at, long cacheBytes) {
        return bytes[at] > cacheBytes / PORTIONS;
    }

    /** How the copies of a shelf that is split are shared among its titles: 1 for one of average demand. */
    double titleWeight(int at, int place) {
        Title title = catalog.title(Shelf.ordinal(shelves[at]) / Shelf.STRIPES * Shelf.TITLES + place);
        return 1
                - BY_DEMAND
                + BY_DEMAND * (title == null || meanPopularity == 0 ? 1 : title.popularity() / meanPopularity);
    }

    /** As many of these cells as one box should take: whole titles, from the one at {@code first} on, or else low tiers. */
    int portion(int at, int wanted, long cacheBytes, int first) {
        if (!isSplit(at, cacheBytes)) {
            return wanted;
        }
        int portion = 0;
        for (int step = 0; step < Shelf.TITLES; step++) {
            int more = portion | (wanted & Shelf.titleCells(first + step));
            if (portion != 0 && bytes(at, more) > cacheBytes / PORTIONS) {
                break;
            }
            portion = more;
        }
        for (int tier = Shelf.TIERS - 1; tier >= 0 && !fits(at, portion, cacheBytes, 0); tier--) {
            portion &= ~Shelf.tierCells(tier);
        }
        return portion;
    }

    boolean fits(int at, int portion, long cacheBytes, long usedBytes) {
        return (double) (usedBytes + bytes(at, portion)) <= (double) cacheBytes * Shelf.CACHE_SHARE;
    }

    long bytes(int at, int portion) {
        return portion == cells[at] ? bytes[at] : Shelf.bytes(shelves[at], portion, catalog);
    }
}
