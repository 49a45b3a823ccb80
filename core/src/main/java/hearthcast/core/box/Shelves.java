package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.StockEncoder;
import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** The shelves that a box holds: kept within its cache, saved to it, and told to its shard. */
final class Shelves {
    static final int NONE = -1;

    private static final short CHANGE = -1;

    private final HomeLink link;
    private final Lending lending;
    private final Cache cache;
    private final Int2IntHashMap titlesByShelf = new Int2IntHashMap(0);
    private @Nullable Catalog catalog;
    private long digest;
    private long usedBytes;

    private boolean filling;

    Shelves(HomeLink link, Lending lending, Cache cache) {
        this.link = link;
        this.lending = lending;
        this.cache = cache;
        cache.shelves().forEach((shelf, titles) -> {
            titlesByShelf.put((int) shelf, (int) titles);
            digest += Shelf.digest(shelf, titles);
        });
    }

    boolean holds(long segment) {
        return (titlesByShelf.get(Shelf.of(segment)) & Shelf.titleBit(SegmentKey.title(segment))) != 0
                && isOnDemand(segment);
    }

    /** Whether the catalogue lists the segment. Any key maps to a shelf, even one past the end of its title. */
    boolean isOnDemand(long segment) {
        Track track = link.directory().catalog().track(segment);
        return track != null && SegmentKey.sequence(segment) < track.segments();
    }

    int titles(int shelf) {
        return titlesByShelf.get(shelf);
    }

    /** Sends the whole list if the shard's record differs from it. */
    void onDigest(long shardDigest) {
        followCatalog();
        if (shardDigest == digest) {
            return;
        }
        int[] shelves = sorted();
        for (int at = 0; at == 0 || at < shelves.length; at += Sizes.SHELVES_PER_PAGE) {
            send(
                    at / Sizes.SHELVES_PER_PAGE,
                    Arrays.copyOfRange(shelves, at, Math.min(shelves.length, at + Sizes.SHELVES_PER_PAGE)));
        }
        lending.checkSoon();
    }

    /** Makes sure that the whole shelf would fit, dropping others for it if it is held already or {@code evict} names one. */
    boolean makeRoom(int shelf, int evict) {
        Catalog current = followCatalog();
        long roomBytes = (long) ((double) lending.offer().cacheBytes() * Shelf.CACHE_SHARE);
        long extraBytes = current.shelfBytes(shelf) - bytes(current, shelf, titles(shelf));
        boolean isNew = titles(shelf) == 0;
        while (usedBytes + extraBytes > roomBytes || (isNew && titlesByShelf.size() >= Shelf.MAX_PER_BOX)) {
            if ((isNew && evict == NONE) || current.shelfBytes(shelf) > roomBytes) {
                return false;
            } else if (evict != NONE && evict != shelf && titles(evict) != 0) {
                evict(evict);
            } else if (!evictOtherThan(shelf)) {
                return false;
            }
        }
        return true;
    }

    void add(int shelf, int title) {
        followCatalog();
        set(shelf, titles(shelf) | Shelf.titleBit(title));
    }

    void onLost(long segment) {
        if (holds(segment)) {
            followCatalog();
            set(Shelf.of(segment), titles(Shelf.of(segment)) & ~Shelf.titleBit(SegmentKey.title(segment)));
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

    private void set(int shelf, int titles) {
        int before = titles == 0 ? titlesByShelf.remove(shelf) : titlesByShelf.put(shelf, titles);
        digest += Shelf.digest(shelf, titles) - Shelf.digest(shelf, before);
        Catalog current = link.directory().catalog();
        usedBytes += bytes(current, shelf, titles) - bytes(current, shelf, before);
        cache.saveShelf(shelf, titles);
        send(CHANGE, shelf);
    }

    /** Drops titles that are no longer published, and shelves that a smaller cache has no room for. */
    private Catalog followCatalog() {
        Catalog current = link.directory().catalog();
        if (!current.equals(catalog)) {
            catalog = current;
            usedBytes = 0;
            for (int shelf : sorted()) {
                usedBytes += bytes(current, shelf, titles(shelf));
                int published = titles(shelf) & current.shelfTitles(shelf);
                if (published != titles(shelf)) {
                    set(shelf, published);
                }
            }
        }
        boolean evicted = true;
        while (evicted && usedBytes > lending.offer().cacheBytes()) {
            evicted = evictOtherThan(NONE);
        }
        return current;
    }

    private static long bytes(Catalog catalog, int shelf, int titles) {
        if (titles == catalog.shelfTitles(shelf)) {
            return catalog.shelfBytes(shelf);
        }
        long bytes = 0;
        for (int rest = titles; rest != 0; rest &= rest - 1) {
            Title title = catalog.title(Shelf.firstTitle(shelf) + Integer.numberOfTrailingZeros(rest));
            bytes += title == null ? 0 : Shelf.bytes(shelf, title);
        }
        return bytes;
    }

    private int[] sorted() {
        return titlesByShelf.keySet().stream()
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();
    }

    private void send(int page, int... shelves) {
        if (lending.term() == 0) {
            return;
        }
        StockEncoder stock = link.begin(new StockEncoder())
                .term(lending.term())
                .sequence(lending.nextSequence())
                .page((short) page)
                .usedBytes(usedBytes)
                .idle((short) (filling ? 0 : 1));
        StockEncoder.ShelvesEncoder group = stock.shelvesCount(shelves.length);
        for (int shelf : shelves) {
            group.next().shelf(shelf).titles(titles(shelf));
        }
        link.send(lending.shard(), stock);
    }
}
