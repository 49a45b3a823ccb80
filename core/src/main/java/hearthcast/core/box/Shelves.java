package hearthcast.core.box;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.catalog.Title;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.message.StockEncoder;
import hearthcast.protocol.wire.Sizes;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The shelves that a box holds: kept within its cache, saved to it, and told to its shard. */
final class Shelves {
    static final int NONE = -1;
    private static final short CHANGE = -1;

    private final HomeLink link;
    private final Membership membership;
    private final Cache cache;
    private final LongSupplier cacheBytes;
    private final LongConsumer onDropped;
    private final Int2IntHashMap cellsByShelf = new Int2IntHashMap(0);
    private @Nullable Catalog catalog;
    private long digest;
    private long usedBytes;
    private boolean filling;
    private long listedTerm;
    private long listedUs;

    /** @param onDropped told of each segment that leaves a shelf */
    Shelves(HomeLink link, Membership membership, Cache cache, LongSupplier cacheBytes, LongConsumer onDropped) {
        this.onDropped = onDropped;
        this.link = link;
        this.membership = membership;
        this.cache = cache;
        this.cacheBytes = cacheBytes;
        cache.shelves().forEach((shelf, cells) -> {
            cellsByShelf.put((int) shelf, (int) cells);
            digest += Shelf.digest(shelf, cells);
        });
    }

    boolean holds(long segment) {
        return Shelf.covers(segment, link.directory().catalog(), cellsByShelf::get);
    }

    /** The set that it has of this rung of a run. */
    int slivers(Reel reel, int rung) {
        int set = 0;
        if (reel.suitsSlivers(rung)) {
            int cell = reel.cell(rung);
            for (int sliver = 0; sliver < Sliver.KINDS; sliver++) {
                set |= (cells(Shelf.sliver(Shelf.of(reel.key()), sliver)) & cell) == 0 ? 0 : 1 << sliver;
            }
        }
        return set;
    }

    long usedBytes() {
        followCatalog();
        return usedBytes;
    }

    int cells(int shelf) {
        return cellsByShelf.get(shelf);
    }

    /** Sends the whole list if the shard's record differs from it. */
    void onDigest(long shardDigest) {
        followCatalog();
        boolean first = listedTerm != membership.term();
        if (shardDigest == digest
                || (!first && link.nowUs() - listedUs < link.tuning().beatUs() / 8)) {
            return;
        }
        listedTerm = membership.term();
        listedUs = link.nowUs();
        int[] shelves = sorted();
        for (int at = 0; at == 0 || at < shelves.length; at += Sizes.SHELVES_PER_PAGE) {
            send(
                    at / Sizes.SHELVES_PER_PAGE,
                    Arrays.copyOfRange(shelves, at, Math.min(shelves.length, at + Sizes.SHELVES_PER_PAGE)));
        }
        membership.checkAtNextBeat();
    }

    /** Makes sure that these further cells would fit. Only an order that says so may displace other shelves. */
    boolean makeRoom(int shelf, int cells, boolean displace) {
        Catalog current = followCatalog();
        long roomBytes = (long) ((double) cacheBytes.getAsLong() * Shelf.CACHE_SHARE);
        long extraBytes = Shelf.bytes(shelf, cells, current);
        if (extraBytes + Shelf.bytes(shelf, cells(shelf), current) > roomBytes) {
            return false;
        }
        while (usedBytes + extraBytes > roomBytes || cellsByShelf.size() >= Shelf.MAX_PER_BOX) {
            if (!displace || !evictOtherThan(shelf)) {
                return false;
            }
        }
        return true;
    }

    void add(int shelf, int cell) {
        followCatalog();
        set(shelf, cells(shelf) | cell);
    }

    void remove(int shelf, int cells) {
        followCatalog();
        set(shelf, cells(shelf) & ~Shelf.withDependants(cells));
    }

    void onLost(long segment) {
        Title title = followCatalog().title(SegmentKey.title(segment));
        // A light track may be on a whole shelf and on one that is cut from it.
        while (title != null && holds(segment)) {
            int own = Shelf.of(segment);
            int shelf = (cells(own) & Shelf.cell(title, SegmentKey.track(segment))) != 0 ? own : Shelf.light(own);
            remove(shelf, Shelf.cell(title, SegmentKey.track(segment)));
        }
    }

    /** Tells the shard whether the box could take another shelf to fill. */
    void setFilling(boolean now) {
        filling = now;
        if (!now) {
            send(CHANGE);
        }
    }

    /** Chance decides, which thins all shelves alike; the shard tops up any that get too thin. */
    private boolean evictOtherThan(int shelf) {
        int[] others = Arrays.stream(sorted()).filter(other -> other != shelf).toArray();
        if (others.length > 0) {
            evict(others[link.env().random().nextInt(others.length)]);
        }
        return others.length > 0;
    }

    private void evict(int shelf) {
        link.counters().increment(HomeCounter.SHELVES_EVICTED);
        set(shelf, 0);
    }

    private void set(int shelf, int cells) {
        int before = cells == 0 ? cellsByShelf.remove(shelf) : cellsByShelf.put(shelf, cells);
        if (before != cells) {
            digest += Shelf.digest(shelf, cells) - Shelf.digest(shelf, before);
            Catalog current = link.directory().catalog();
            usedBytes += Shelf.bytes(shelf, cells, current) - Shelf.bytes(shelf, before, current);
            cache.saveShelf(shelf, cells);
            Shelf.forEachSegment(shelf, before & ~cells, current, onDropped);
            send(CHANGE, shelf);
        }
    }

    /** Drops titles that are no longer published, and shelves that a smaller cache has no room for. */
    Catalog followCatalog() {
        Catalog current = link.directory().catalog();
        if (!current.equals(catalog)) {
            catalog = current;
            usedBytes = 0;
            for (int shelf : sorted()) {
                usedBytes += Shelf.bytes(shelf, cells(shelf), current);
                set(shelf, cells(shelf) & Shelf.cells(shelf, current));
            }
        }
        boolean evicted = true;
        while (evicted && usedBytes > cacheBytes.getAsLong()) {
            evicted = evictOtherThan(NONE);
        }
        return current;
    }

    private int[] sorted() {
        return cellsByShelf.keySet().stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
    }

    private void send(int page, int... shelves) {
        if (membership.shard() == 0) {
            return;
        }
        StockEncoder stock = link.begin(new StockEncoder())
                .term(membership.term())
                .sequence(membership.nextSequence())
                .page((short) page)
                .usedBytes(usedBytes)
                .idle((short) (filling ? 0 : 1));
        StockEncoder.ShelvesEncoder group = stock.shelvesCount(shelves.length);
        for (int shelf : shelves) {
            group.next().shelf(shelf).cells(cells(shelf));
        }
        link.send(membership.shard(), stock);
    }
}
