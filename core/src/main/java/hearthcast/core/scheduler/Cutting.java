package hearthcast.core.scheduler;

import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.catalog.Title;
import java.util.List;

/**
 * Which titles a shard shelves in slivers: those that are faster than its mean box, and whose whole copies would be few.
 * Elsewhere slivers only cost more grants, transfers and decoding. The values come from the runs in journal/slivers.md.
 *
 * @param aboveKbps a title is cut if it has a track that is faster
 */
public record Cutting(double aboveKbps) {
    public static final Cutting NONE = new Cutting(Double.POSITIVE_INFINITY);

    /** A run's whole copies should be able to send it so many times over. */
    private static final double TIMES = 12;

    /** A shorter segment counts as spread over this long, so that a sliver holds a slot for half a second and not a round trip. */
    private static final int LEAST_MS = 4_000;

    /** With fewer copies in the region, every segment would lack some sliver, where whole copies at least serve some titles. */
    private static final double LEAST_COPIES = 1.5;

    /** With fewer in the region, a run's slivers would share boxes. */
    private static final int LEAST_BOXES = 3 * Sliver.KINDS;

    /** A change moves whole caches, so each condition must be off by this factor before titles that are cut are made whole. */
    private static final double SLACK = 1.5;

    /**
     * What a region's boxes advertise, as far as one shard can tell.
     *
     * @param copies how many times their caches hold the catalogue
     */
    record Lenders(double boxes, double copies, double meanBytesPerS) {
        Lenders withFewCopies() {
            return new Lenders(boxes, TIMES, meanBytesPerS);
        }
    }

    /** Takes one of the shelves that a plan has in place of a whole one. */
    @FunctionalInterface
    interface Taker {
        /** It should have this share of the copies that the whole shelf would have had. */
        void take(int shelf, int cells, double share);
    }

    /** For a fleet that has no slivers yet. */
    static Cutting of(Lenders lenders) {
        return of(lenders, 1);
    }

    /** What the shards of a new region decide, if its boxes make these offers. */
    public static Cutting of(Catalog catalog, List<Offer> offers) {
        double roomBytes = Shelf.CACHE_SHARE
                * offers.stream().mapToDouble(Offer::cacheBytes).sum();
        double meanBytesPerS =
                offers.stream().mapToDouble(Offer::uplinkBytesPerS).average().orElse(0);
        Cutting cutting = of(new Lenders(
                offers.size(),
                roomBytes
                        / catalog.titles().stream().mapToDouble(Cutting::bytes).sum(),
                meanBytesPerS));
        return catalog.titles().stream().anyMatch(title -> cutting.cuts(kbps(title))) ? cutting : NONE;
    }

    /** The most that may stay cut. */
    static Cutting most(Lenders lenders) {
        return of(lenders, SLACK);
    }

    private static Cutting of(Lenders lenders, double slack) {
        return lenders.boxes * slack < LEAST_BOXES || lenders.copies * slack < LEAST_COPIES
                ? NONE
                : new Cutting(Math.max(1, lenders.copies / TIMES) * lenders.meanBytesPerS * Byte.SIZE / 1e3 / slack);
    }

    /** The rate by which a title is judged, or 0 if it has no track to cut. */
    public static int kbps(Title title) {
        int kbps = 0;
        for (int track = 0; track < title.tracks().size() && !title.live(); track++) {
            int own = (int) Math.min(
                    title.tracks().get(track).kbps(),
                    (long) title.tracks().get(track).segmentBytes() * Byte.SIZE / LEAST_MS);
            kbps = own > kbps && Sliver.suits(title, track) ? own : kbps;
        }
        return kbps;
    }

    /** What it takes on shelves. */
    static double bytes(Title title) {
        return title.live()
                ? 0
                : title.tracks().stream()
                        .mapToDouble(track -> (double) track.segmentBytes() * track.segments())
                        .sum();
    }

    private boolean cuts(int kbps) {
        return kbps > aboveKbps;
    }

    /**
     * Gives the shelves on which this shard should keep these cells. A shelf's first shard keeps the chunks and its second the
     * parity, so that their slivers differ without a word between them, and either's are enough.
     */
    void divide(int shelf, int cells, Catalog catalog, Region region, int shard, Taker taker) {
        int cut = cells & cutCells(shelf, catalog);
        give(taker, shelf, cells & ~cut, 1);
        if (cut == 0) {
            return;
        }
        give(taker, Shelf.light(shelf), cut & Shelf.cells(Shelf.light(shelf), catalog), 1);
        int coded = cut & Shelf.cells(Shelf.sliver(shelf, Sliver.COUNT), catalog);
        boolean isFirst = region.choice(shelf, 0) == shard;
        boolean isSecond = region.choice(shelf, 1) == shard;
        double share = isFirst && isSecond && coded != 0 ? 0.5 : 1;
        for (int sliver = 0; sliver < Sliver.COUNT; sliver++) {
            give(taker, Shelf.sliver(shelf, sliver), isFirst ? cut : cut & ~coded, share);
            give(taker, Shelf.sliver(shelf, Sliver.COUNT + sliver), isSecond ? coded : 0, share);
        }
    }

    private int cutCells(int shelf, Catalog catalog) {
        int cells = 0;
        int first = Shelf.ordinal(shelf) / Shelf.STRIPES * Shelf.TITLES;
        for (int id = first; id < first + Shelf.TITLES && !equals(NONE); id++) {
            Title title = catalog.title(id);
            cells |= title != null && cuts(kbps(title)) ? Shelf.titleCells(id) : 0;
        }
        return cells == 0 ? 0 : cells & Shelf.cells(Shelf.sliver(shelf, 0), catalog);
    }

    private static void give(Taker taker, int shelf, int cells, double share) {
        if (cells != 0) {
            taker.take(shelf, cells, share);
        }
    }
}
