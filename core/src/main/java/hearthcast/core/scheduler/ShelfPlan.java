package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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

    /** A plan in the making. That of a large catalogue takes a tenth of a second, so a shard makes it a little at a time. */
    static final class Draft {
        private final Catalog catalog;
        private final Region region;
        private final int shard;
        private final List<Title> titles;
        private final IntStream.Builder shelves = IntStream.builder();
        private final IntStream.Builder cells = IntStream.builder();
        private final LongStream.Builder bytes = LongStream.builder();
        private final DoubleStream.Builder demands = DoubleStream.builder();
        private final DoubleSummaryStatistics popularity = new DoubleSummaryStatistics();
        private int next;

        Draft(Catalog catalog, Region region, int shard) {
            this.catalog = catalog;
            this.region = region;
            this.shard = shard;
            titles = catalog.titles();
        }

        /** Takes in about so many more titles, and returns whether those were the last. */
        boolean advance(int count) {
            for (int from = next; next < titles.size() && next - from < count; ) {
                int first = Shelf.firstOf(titles.get(next).id());
                double demand = 0;
                double allBytes = 0;
                for (; next < titles.size() && Shelf.firstOf(titles.get(next).id()) == first; next++) {
                    Title title = titles.get(next);
                    if (!title.live()) {
                        demand += title.popularity();
                        popularity.accept(title.popularity());
                    }
                    for (Track track : title.tracks()) {
                        allBytes += (double) track.segmentBytes() * track.segments();
                    }
                }
                addShelves(first, demand, allBytes);
            }
            return next == titles.size();
        }

        private void addShelves(int first, double demand, double allBytes) {
            for (int shelf = first; shelf < first + Shelf.STRIPES; shelf++) {
                int mask = region.keeps(shelf, shard) ? Shelf.cells(shelf, catalog) : 0;
                if (mask != 0) {
                    long size = Shelf.bytes(shelf, -1, catalog);
                    shelves.add(shelf);
                    cells.add(mask);
                    bytes.add(size);
                    demands.add(demand * (double) size / Math.max(1, allBytes));
                }
            }
        }
    }

    ShelfPlan(Catalog catalog, Region region, int shard) {
        this(new Draft(catalog, region, shard));
    }

    /** Finishes the draft, and uses it up. */
    ShelfPlan(Draft draft) {
        draft.advance(Integer.MAX_VALUE);
        catalog = draft.catalog;
        region = draft.region;
        shard = draft.shard;
        shelves = draft.shelves.build().toArray();
        cells = draft.cells.build().toArray();
        bytes = draft.bytes.build().toArray();
        double[] demands = draft.demands.build().toArray();
        double meanDemand = Arrays.stream(demands).average().orElse(0);
        meanPopularity = draft.popularity.getAverage();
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
        return beside(at, 0, portion, cacheBytes);
    }

    /** Those tiers of these cells, from the lowest, that a cache can hold together with others of the same shelf. */
    int beside(int at, int held, int wanted, long cacheBytes) {
        int portion = wanted;
        for (int tier = Shelf.TIERS - 1; tier >= 0 && !fits(at, held | portion, cacheBytes, 0); tier--) {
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
