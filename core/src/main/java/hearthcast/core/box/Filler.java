package hearthcast.core.box;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Pool;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Copies the cells that the shard orders, lowest tier first, segment by segment. A cell counts once it is all there. */
final class Filler {
    /** A segment that makes no progress for this long ends the fill. A cell that is partly in is worth three times that. */
    private static final long PATIENCE_US = 30_000_000;

    /** A fill whose segment no origin has is kept open this long, since the shard orders it again as soon as it ends. */
    private static final long MISSING_US = 15_000_000;

    private static final long PAUSE_US = 100_000;

    /** The other boxes that have a shelf are tried for this long before an origin is. */
    private static final long STARVED_US = 8_000_000;

    private final HomeLink link;
    private final Copier copier;
    private final Shelves shelves;
    private final Stock stock;
    private final LongArrayList segments = new LongArrayList(0, -1);
    private @Nullable Pool pool;
    private @Nullable Copying download;
    private int shelf = Shelves.NONE;
    private int cellsLeft;
    private int cell;
    private int stored;
    private boolean seed;
    private double heldBytes;
    private long progressUs;

    Filler(HomeLink link, Copier copier, Shelves shelves, Stock stock) {
        this.link = link;
        this.copier = copier;
        this.shelves = shelves;
        this.stock = stock;
    }

    /** @param isAwaited whether it replaces the fill in hand, whose finished cells stay */
    void fill(int ordered, int cells, boolean displace, boolean fromOrigin, boolean isAwaited) {
        if (shelf != Shelves.NONE && !isAwaited) {
            return;
        }
        drop();
        Catalog catalog = link.directory().catalog();
        cellsLeft = cells & Shelf.cells(ordered, catalog) & ~shelves.cells(ordered);
        if (shelves.makeRoom(ordered, cellsLeft, displace)
                && stock.yieldToShelves(Shelf.bytes(ordered, cellsLeft, catalog))) {
            shelf = ordered;
            seed = fromOrigin;
            shelves.setFilling(true);
            nextCell();
            copier.home.soon();
        } else {
            stop();
        }
    }

    /** The room that the fill in hand will take. */
    long reservedBytes() {
        return shelf == Shelves.NONE
                ? 0
                : Shelf.bytes(shelf, cellsLeft | cell, link.directory().catalog());
    }

    /** Whether the segment is in, as part of the cell in hand. */
    boolean has(long segment) {
        int place = segments.indexOf(segment);
        return place >= 0 && place < stored;
    }

    /** A cell that lost a segment on its way in must not be counted as complete. */
    void onLost(long segment) {
        if (has(segment)) {
            stop();
        }
    }

    void onWake() {
        long now = link.nowUs();
        Copying open = download;
        if (open != null && open.isDone()) {
            download = null;
            stock.put(segments.getLong(stored), copier.finish(open));
            stored++;
        } else if (open != null) {
            progressUs = open.heldBytes() > heldBytes ? now : progressUs;
            heldBytes = open.heldBytes();
            if (now - progressUs > (open.isMissing() ? MISSING_US : PATIENCE_US * (stored > 0 ? 3 : 1))) {
                link.counters().increment(HomeCounter.COPIES_FAILED);
                stop();
            } else {
                open.plan(Rank.BACKGROUND, now + PATIENCE_US, seed ? 0 : Times.NEVER);
                open.pool.setStarved(open.holders() == 0 && now - progressUs > STARVED_US);
            }
        }
        while (download == null && shelf != Shelves.NONE && fetchNext(now)) {}
    }

    /** Returns false if it has to wait. */
    private boolean fetchNext(long nowUs) {
        if (stored == segments.size()) {
            shelves.add(shelf, cell);
            nextCell();
            return true;
        }
        long key = segments.getLong(stored);
        long segment = Sliver.segment(key);
        Reel reel = Reel.of(link.directory().catalog(), segment);
        if (reel == null) {
            stop();
        } else if (stock.has(key) || stock.claimSpare(key)) {
            stored++;
        } else if (stock.isBusy()) {
            link.env().wakeAt(nowUs + PAUSE_US);
            return false;
        } else {
            if (pool == null || !pool.reel.isSame(reel)) {
                closePool();
                pool = copier.home.open(reel, -1);
                if (Sliver.isKey(key)) {
                    pool.wantSliver(Sliver.number(key));
                }
                copier.home.soon();
            }
            pool.expect(SegmentKey.sequence(segment), nowUs, Times.NEVER);
            pool.like(1 << reel.rung(segment));
            download = copier.start(pool, reel.rung(segment), SegmentKey.sequence(segment));
            download.plan(Rank.BACKGROUND, nowUs + PATIENCE_US, seed ? 0 : Times.NEVER);
            heldBytes = 0;
            progressUs = nowUs;
        }
        return true;
    }

    private void nextCell() {
        cell = 0;
        for (int tier = 0; tier < Shelf.TIERS && cell == 0; tier++) {
            cell = Integer.lowestOneBit(cellsLeft & Shelf.tierCells(tier));
        }
        cellsLeft &= ~cell;
        segments.clear();
        Shelf.forEachSegment(shelf, cell, link.directory().catalog(), segments::addLong);
        stored = 0;
        if (segments.isEmpty()) {
            stop();
        }
    }

    private void stop() {
        drop();
        shelves.setFilling(false);
    }

    private void drop() {
        if (download != null) {
            copier.stop(download);
            download = null;
        }
        closePool();
        while (stored > 0) {
            stock.release(segments.getLong(--stored));
        }
        segments.clear();
        shelf = Shelves.NONE;
    }

    private void closePool() {
        if (pool != null) {
            copier.home.close(pool);
            pool = null;
        }
    }
}
