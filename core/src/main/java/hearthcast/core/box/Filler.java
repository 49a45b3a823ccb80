package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Segment;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.wire.HomeLink;
import org.agrona.collections.LongArrayList;

/** Copies the cells that the shard orders, lowest tier first, segment by segment. A cell counts once it is all there. */
final class Filler implements Requester {
    private static final int MOST_FAILURES = 2;
    /** A cell that is partly in is worth waiting longer for. */
    private static final int MOST_WAITS = 5;

    private static final int COPY_TIME_US = 15_000_000;
    /** A large segment gets the time that it would take at this speed. */
    private static final long SLOW_BYTES_PER_S = 150_000;

    private static final long PAUSE_US = 100_000;

    private final HomeLink link;
    private final Fetcher fetcher;
    private final Shelves shelves;
    private final Cache cache;
    private final LongArrayList segments = new LongArrayList(0, -1);
    private int shelf = Shelves.NONE;
    private int cellsLeft;
    private int cell;
    private boolean seed;
    private int stored;
    private int failures;
    private boolean spoilt;
    private boolean paused;

    Filler(HomeLink link, Fetcher fetcher, Shelves shelves, Cache cache) {
        this.link = link;
        this.fetcher = fetcher;
        this.shelves = shelves;
        this.cache = cache;
    }

    void fill(int ordered, int cells, boolean displace, boolean fromOrigin) {
        if (shelf != Shelves.NONE) {
            return;
        }
        cellsLeft = cells & Shelf.cells(ordered, link.directory().catalog()) & ~shelves.cells(ordered);
        if (!Shelf.isStriped(ordered) && shelves.makeRoom(ordered, cellsLeft, displace)) {
            shelf = ordered;
            seed = fromOrigin;
            shelves.setFilling(true);
            nextCell();
        } else {
            stop();
        }
    }

    @Override
    public void onPlayed(long segment, Segment content, int centralBytes) {
        cache.put(segment, content);
        link.counters().increment(HomeCounter.COPIES);
        link.witness().copyStored(segment, content.content().length);
        failures = 0;
        stored++;
        fetchNext();
    }

    @Override
    public void onRefused(Refusal reason, int retryAfterMs) {
        link.counters().increment(HomeCounter.COPIES_FAILED);
        spoilt |= ++failures >= (stored > 0 && reason == Refusal.NO_CAPACITY ? MOST_WAITS : MOST_FAILURES);
        fetchNext();
    }

    /** A cell that lost a segment on its way in must not be counted as complete. */
    void onLost(long segment) {
        spoilt |= shelf != Shelves.NONE && segments.containsLong(segment);
    }

    void onWake() {
        if (paused) {
            fetchNext();
        }
    }

    private void fetchNext() {
        while (stored < segments.size() && shelves.holds(segments.getLong(stored))) {
            stored++;
        }
        paused = !spoilt && stored < segments.size() && cache.isBusy();
        if (paused) {
            link.env().wakeAt(link.nowUs() + PAUSE_US);
        } else if (spoilt) {
            for (int at = 0; at < stored; at++) {
                if (!shelves.holds(segments.getLong(at))) {
                    cache.remove(segments.getLong(at));
                }
            }
            stop();
        } else if (stored < segments.size()) {
            Track track = link.directory().catalog().track(segments.getLong(stored));
            long timeUs = track == null ? 0 : track.segmentBytes() * 1_000_000L / SLOW_BYTES_PER_S;
            fetcher.stock(segments.getLong(stored), seed, Math.clamp(timeUs, COPY_TIME_US, 4 * COPY_TIME_US), this);
        } else {
            shelves.add(shelf, cell);
            nextCell();
        }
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
        failures = 0;
        spoilt = false;
        if (segments.isEmpty()) {
            stop();
        } else {
            fetchNext();
        }
    }

    private void stop() {
        shelf = Shelves.NONE;
        shelves.setFilling(false);
    }
}
