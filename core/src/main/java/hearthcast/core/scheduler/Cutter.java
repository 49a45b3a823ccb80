package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.Times;

/** Keeps a shard's {@link Cutting} in line with its boxes, and is slow to change it. */
final class Cutter {
    /** Shelves that are full are cut otherwise only once that has been due for this long, which outlasts most outages. */
    private static final long PATIENCE_US = 600_000_000;

    private final Census census;
    private final ShelfIndex index;
    private Cutting cutting = Cutting.NONE;
    private long offSinceUs = Times.NEVER;
    private boolean hasCut;
    private long mayCutAboveKbps;

    Cutter(Census census, ShelfIndex index) {
        this.census = census;
        this.index = index;
    }

    Cutting cutting() {
        return cutting;
    }

    /** What it would keep cut if the catalogue grew until copies were few, as of the last review. 0 if nothing. */
    long mayCutAboveKbps() {
        return mayCutAboveKbps;
    }

    /** Call it only while the census is steady. */
    void review(ShelfPlan plan, long nowUs) {
        int shards = plan.region.shards().size();
        Cutting.Lenders lenders = new Cutting.Lenders(
                (double) census.boxes() * shards,
                census.cacheBytes() * shards * Shelf.CACHE_SHARE / plan.catalogBytes,
                census.meanAdvertisedBytesPerS());
        Cutting scarce = Cutting.most(lenders.withFewCopies());
        mayCutAboveKbps = scarce.equals(Cutting.NONE) ? 0 : (long) Math.ceil(scarce.aboveKbps());
        // Homes before 0.7.0 can neither hold slivers nor play from them.
        Cutting least = census.takesCuts() ? inEffect(Cutting.of(lenders), plan) : Cutting.NONE;
        Cutting most = inEffect(Cutting.most(lenders), plan);
        if (!hasCut && index.hasSlivers()) {
            // A shard that has just started knows what it decided before only from what its boxes hold.
            cutting = most;
        }
        boolean isOff = cutting.aboveKbps() > least.aboveKbps() || cutting.aboveKbps() < most.aboveKbps();
        offSinceUs = isOff ? Math.min(offSinceUs, nowUs) : Times.NEVER;
        if (isOff && (census.isBare() || nowUs - offSinceUs >= PATIENCE_US)) {
            cutting = cutting.aboveKbps() > least.aboveKbps() ? least : most;
            offSinceUs = Times.NEVER;
        }
        hasCut |= !cutting.equals(Cutting.NONE);
    }

    /** Rounded to a title's own rate, so that only a change of some title's fate makes a new plan. */
    private static Cutting inEffect(Cutting cutting, ShelfPlan plan) {
        Integer slowest = plan.titleKbps.higher((int) cutting.aboveKbps());
        return slowest == null ? Cutting.NONE : new Cutting(slowest - 1);
    }
}
