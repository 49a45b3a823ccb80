package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.message.Router;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shelves that one shard keeps, and how many copies each should have of its boxes' space: half alike, which gives every
 * title a floor, and half by yesterday's demand.
 */
final class ShelfPlan {
    private static final double BY_DEMAND = 0.5;

    /** A shard with fewer boxes cannot be choosy. */
    static final int FEW_BOXES = 20;

    /** A box takes at most this share of its cache from one shelf, unless one title's part is more. */
    static final int PORTIONS = 8;

    /** A shard with room for fewer copies than this fetches no first copy of a middle rung, unless this share of its viewers needs it. */
    static final double COPIES_FOR_MIDDLES = 3;

    private static final double NARROW_SHARE = 0.02;

    /** One shelf's cells in detail. {@code sizes} and {@code rates} are by the number of a cell's bit. */
    static final class Cells {
        private final long[] sizes = new long[Integer.SIZE];
        private final float[] rates = new float[Integer.SIZE];

        Cells(int shelf, int cells, Catalog catalog) {
            for (int rest = cells; rest != 0; rest &= rest - 1) {
                int cell = Integer.numberOfTrailingZeros(rest);
                sizes[cell] = Shelf.bytes(shelf, 1 << cell, catalog);
                rates[cell] = 1e3f * (float) sizes[cell] / (float) Shelf.playsMs(shelf, 1 << cell, catalog);
            }
        }

        long bytes(int cells) {
            long sum = 0;
            for (int rest = cells; rest != 0; rest &= rest - 1) {
                sum += sizes[Integer.numberOfTrailingZeros(rest)];
            }
            return sum;
        }

        double bytesPerS(int cells) {
            double sum = 0;
            for (int rest = cells; rest != 0; rest &= rest - 1) {
                sum += rates[Integer.numberOfTrailingZeros(rest)];
            }
            return sum;
        }
    }

    final Catalog catalog;
    final Region region;
    final int shard;
    final Cutting cutting;

    /** Of all on-demand titles, kept here or not: their size, and each {@link Cutting#kbps}. */
    final double catalogBytes;

    final NavigableSet<Integer> titleKbps;

    /** Rising. */
    final int[] shelves;

    final int[] cells;
    final long[] bytes;
    final double allBytes;

    /** See {@link Shelf#middles}. */
    final int[] middles;

    /** Copies for each byte of space. */
    final double[] weights;

    private final double meanPopularity;
    private final @Nullable Cells[] details;

    private record Entry(int shelf, int cells, int middles, long bytes, double demand, double share) {}

    /** A plan in the making. That of a large catalogue takes a tenth of a second, so a shard makes it a little at a time. */
    static final class Draft {
        private final Catalog catalog;
        private final Region region;
        private final int shard;
        private final List<Title> titles;
        private final Cutting cutting;

        /** Titles come in order of id, so each cut's shelves rise, and need no sorting. */
        private final List<List<Entry>> byCut =
                Stream.<List<Entry>>generate(ArrayList::new).limit(Shelf.CUTS).toList();

        private final NavigableSet<Integer> titleKbps = new TreeSet<>();
        private double catalogBytes;
        private double keptBytes;
        private double keptDemand;
        private final DoubleSummaryStatistics popularity = new DoubleSummaryStatistics();
        private int next;

        Draft(Catalog catalog, Region region, int shard, Cutting cutting) {
            this.cutting = cutting;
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
                        titleKbps.add(Cutting.kbps(title));
                        catalogBytes += Cutting.bytes(title);
                    }
                    for (Track track : title.tracks()) {
                        allBytes += (double) track.segmentBytes() * track.segments();
                    }
                }
                addShelves(first, demand, allBytes);
            }
            return next == titles.size();
        }

        private void add(Entry entry) {
            byCut.get(Shelf.cut(entry.shelf)).add(entry);
            keptBytes += (double) entry.bytes;
            keptDemand += entry.demand;
        }

        private void addShelves(int first, double demand, double allBytes) {
            for (int shelf = first; shelf < first + Shelf.STRIPES; shelf++) {
                int mask = region.keeps(shelf, shard) ? Shelf.cells(shelf, catalog) : 0;
                if (mask != 0) {
                    long size = Shelf.bytes(shelf, -1, catalog);
                    double own = demand * (double) size / Math.max(1, allBytes);
                    cutting.divide(
                            shelf,
                            mask,
                            catalog,
                            region,
                            shard,
                            (id, cells, share) -> add(new Entry(
                                    id,
                                    cells,
                                    cells & Shelf.middles(id, catalog),
                                    Shelf.bytes(id, cells, catalog),
                                    own,
                                    share)));
                }
            }
        }
    }

    ShelfPlan(Catalog catalog, Region region, int shard, Cutting cutting) {
        this(new Draft(catalog, region, shard, cutting));
    }

    /** Finishes the draft, and uses it up. */
    ShelfPlan(Draft draft) {
        draft.advance(Integer.MAX_VALUE);
        catalog = draft.catalog;
        region = draft.region;
        shard = draft.shard;
        cutting = draft.cutting;
        catalogBytes = draft.catalogBytes;
        titleKbps = draft.titleKbps;
        List<Entry> entries = new ArrayList<>();
        draft.byCut.forEach(entries::addAll);
        shelves = new int[entries.size()];
        cells = new int[shelves.length];
        bytes = new long[shelves.length];
        middles = new int[shelves.length];
        weights = new double[shelves.length];
        details = new Cells[shelves.length];
        allBytes = draft.keptBytes;
        meanPopularity = draft.popularity.getAverage();
        double meanDemand = draft.keptDemand / Math.max(1, shelves.length);
        double weighted = 0;
        for (int at = 0; at < shelves.length; at++) {
            Entry entry = entries.get(at);
            shelves[at] = entry.shelf;
            cells[at] = entry.cells;
            bytes[at] = entry.bytes;
            middles[at] = entry.middles;
            weights[at] = (1 - BY_DEMAND + BY_DEMAND * (meanDemand > 0 ? entry.demand / meanDemand : 1)) * entry.share;
            weighted += weights[at] * (double) entry.bytes;
        }
        for (int at = 0; at < shelves.length; at++) {
            weights[at] /= weighted;
        }
    }

    /** How many times caches of this size in all hold its shelves. */
    double copies(double cacheBytes) {
        return cacheBytes * Shelf.CACHE_SHARE / allBytes;
    }

    /** Worked out when first needed, since only a shard that rations does. */
    Cells cellsOf(int at) {
        Cells known = details[at];
        if (known == null) {
            known = new Cells(shelves[at], cells[at], catalog);
            details[at] = known;
        }
        return known;
    }

    /** The cells that are worth a first copy. */
    int seeded(int at, boolean withMiddles, Viewership audience) {
        int seeded = withMiddles ? -1 : ~middles[at];
        for (int tier = 1; tier < Shelf.TIERS; tier++) {
            seeded |= audience.narrowShare(tier) > NARROW_SHARE ? Shelf.tierCells(tier) : 0;
        }
        return cells[at] & seeded;
    }

    /** A guest from a failed shard will leave again. A first copy must be where most others can reach it. */
    boolean suits(Member box, boolean isFirstCopy, int boxes) {
        return boxes < FEW_BOXES
                || (region.choice(box.id, 0) == shard && !(isFirstCopy && box.candidates.router == Router.SYMMETRIC));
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
