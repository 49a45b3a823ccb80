package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.transfer.Segment;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.wire.HomeLink;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/** Completes one shelf at a time, title by title and segment by segment. A title counts only once it is all there. */
final class Filler implements Requester {
    private static final int IDLE = -1;
    private static final int MOST_FAILURES = 3;
    private static final long PAUSE_US = 100_000;

    private final HomeLink link;
    private final Fetcher fetcher;
    private final Shelves shelves;
    private final Cache cache;
    private final LongConsumer discard;
    private final LongArrayList segments = new LongArrayList(0, -1);
    private int shelf = IDLE;
    private int title;
    private int stored;
    private int failures;
    private boolean spoilt;
    private boolean paused;

    Filler(HomeLink link, Fetcher fetcher, Shelves shelves, Cache cache, LongConsumer discard) {
        this.discard = discard;
        this.link = link;
        this.fetcher = fetcher;
        this.shelves = shelves;
        this.cache = cache;
    }

    void fill(int ordered, int evict) {
        if (shelf != IDLE) {
            return;
        }
        if (ordered >= 0 && shelves.makeRoom(ordered, evict)) {
            shelf = ordered;
            shelves.setFilling(true);
            nextTitle();
        } else {
            shelves.setFilling(false);
        }
    }

    @Override
    public void onPlayed(long segment, Segment content, int centralBytes) {
        cache.put(segment, content);
        link.counters().increment(HomeCounter.COPIES);
        link.witness().copyStored(segment, content.content().length);
        failures = 0;
        if (++stored < segments.size()) {
            fetchNext();
        } else if (spoilt) {
            abandon();
        } else {
            shelves.add(shelf, title);
            nextTitle();
        }
    }

    @Override
    public void onRefused(Refusal reason, int retryAfterMs) {
        link.counters().increment(HomeCounter.COPIES_FAILED);
        if (++failures < MOST_FAILURES) {
            fetchNext();
        } else {
            abandon();
        }
    }

    /** A title that lost a segment on its way in must not be counted as complete. */
    void onLost(long segment) {
        spoilt |= needs(segment);
    }

    boolean needs(long segment) {
        return shelf != IDLE && segments.containsLong(segment);
    }

    void onWake() {
        if (paused) {
            fetchNext();
        }
    }

    private void fetchNext() {
        paused = cache.isBusy();
        if (paused) {
            link.env().wakeAt(link.nowUs() + PAUSE_US);
        } else {
            fetcher.stock(segments.getLong(stored), this);
        }
    }

    private void abandon() {
        stop();
        for (int i = 0; i < stored; i++) {
            discard.accept(segments.getLong(i));
        }
    }

    /** The most popular title first. */
    private void nextTitle() {
        Catalog catalog = link.directory().catalog();
        Title next = null;
        for (int missing = catalog.shelfTitles(shelf) & ~shelves.titles(shelf); missing != 0; missing &= missing - 1) {
            Title candidate = catalog.title(Shelf.firstTitle(shelf) + Integer.numberOfTrailingZeros(missing));
            if (candidate != null && (next == null || candidate.popularity() >= next.popularity())) {
                next = candidate;
            }
        }
        if (next == null || !shelves.makeRoom(shelf, Shelves.NONE)) {
            stop();
            return;
        }
        title = next.id();
        segments.clear();
        Shelf.forEachSegment(shelf, next, segments::addLong);
        stored = 0;
        spoilt = false;
        failures = 0;
        fetchNext();
    }

    private void stop() {
        shelf = IDLE;
        shelves.setFilling(false);
    }
}
