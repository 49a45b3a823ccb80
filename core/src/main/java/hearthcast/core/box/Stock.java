package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.transfer.Segment;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** All that a box holds or is getting: its shelves, the cell that it is filling, and its copies. They share one cache. */
final class Stock implements RunCopy.Store {
    /** Shelves and copies may fill this much of the cache. The rest allows for segments that are larger than their mean. */
    private static final double CACHE_SHARE = 0.99;

    final Shelves shelves;
    final Filler filler;
    final Copies copies;

    private final Cache cache;
    private final Copier copier;

    Stock(
            HomeLink link,
            Pools pools,
            Membership membership,
            Cache cache,
            LongSupplier cacheBytes,
            Copies.Listener listener) {
        this.cache = cache;
        copier = new Copier(link, pools);
        shelves = new Shelves(link, membership, cache, cacheBytes, this::onUnshelved);
        filler = new Filler(link, copier, shelves, this);
        LongSupplier roomBytes = () ->
                (long) ((double) cacheBytes.getAsLong() * CACHE_SHARE) - shelves.usedBytes() - filler.reservedBytes();
        copies = new Copies(link, copier, cache, this, listener, roomBytes);
    }

    /** Null if it has nothing of the reel, and is not copying it. */
    @Nullable
    Held held(Reel reel) {
        Copy copy = copies.find(reel);
        Held held = copy != null ? copy.held() : new Held(-1, reel.first(), new int[reel.top() + 1]);
        boolean any = copy != null;
        for (int rung = 0; rung <= reel.top() && !reel.isLive(); rung++) {
            if (isShelved(reel, rung)) {
                held.segments()[rung] = -1;
                any = true;
            }
            held.slivers()[rung] = shelves.slivers(reel, rung);
            any |= held.slivers()[rung] != 0;
        }
        // A cell is held whole, and the lowest rung's has all lone tracks in it.
        return !any ? null : !reel.isLive() && isShelved(reel, 0) ? held.withCompanions() : held;
    }

    /** The chunks of this segment that it can send. */
    int chunks(Reel reel, long segment) {
        Copy copy = copies.find(reel);
        int rung = copy == null || !SegmentKey.isWellFormed(segment) ? -1 : copy.reel.rung(segment);
        int carried = copy == null ? 0 : copy.chunks(rung, SegmentKey.sequence(segment));
        return carried == 0 && shelves.holds(segment) ? -1 : carried;
    }

    /** Those, and its slivers. */
    long pieces(Reel reel, long segment) {
        return Sliver.piecesOfStripe(chunks(reel, segment))
                | Sliver.piecesOfSet(shelves.slivers(reel, reel.rung(segment)));
    }

    boolean has(long segment) {
        return shelves.holds(segment) || copies.has(segment) || filler.has(segment);
    }

    boolean claimSpare(long segment) {
        return cache.claimSpare(segment);
    }

    boolean yieldToShelves(long bytes) {
        return copies.yieldToShelves(bytes);
    }

    void onLost(long segment) {
        copies.onLost(segment);
        filler.onLost(segment);
        shelves.onLost(segment);
    }

    /** When a shelf goes, the cache keeps only the runs that were saved whole. */
    private void onUnshelved(long segment) {
        copies.onUnshelved(segment);
    }

    void onWake() {
        copier.review();
        copies.onWake();
        filler.onWake();
        copier.dial();
    }

    @Override
    public boolean isShelved(Reel reel, int rung) {
        return shelves.holds(reel.segment(rung, reel.first()));
    }

    @Override
    public boolean isBare() {
        return shelves.usedBytes() == 0;
    }

    @Override
    public boolean isBusy() {
        return cache.isBusy();
    }

    @Override
    public void put(long segment, Segment content) {
        if (!shelves.holds(segment)) {
            cache.put(segment, content);
        }
    }

    /** Deletes the segment, unless another part still counts on it. */
    @Override
    public void release(long segment) {
        if (!has(segment)) {
            cache.remove(segment);
        }
    }

    @Override
    public void passOn(long segment, int end, Segment part) {
        cache.relay(segment, 0, end, part);
    }

    @Override
    public void stopPassing(long segment) {
        cache.unrelay(segment, 0);
    }

    @Override
    public void saveRun(long firstSegment, boolean kept) {
        cache.saveRun(firstSegment, kept);
    }
}
