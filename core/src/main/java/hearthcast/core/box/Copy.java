package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.pool.Pool;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What a box carries of one reel, on its shard's order: a {@link RunCopy} or a {@link Relay}. */
abstract sealed class Copy permits RunCopy, Relay {
    final Reel reel;
    final int stripe;

    /** Whether it need not wait for other boxes before it asks an origin. */
    boolean root;

    long usedUs;

    protected final Copier copier;
    protected final List<Copying> coming = new ArrayList<>(2);

    /** For each rung, bit n stands for the segment n after {@link #first}. */
    protected final int[] held;

    protected int first;

    /** A bit for each rung that it carries. */
    protected int rungs = 1;

    /** When one of its boxes last had something that it needed. */
    protected long fedUs;

    private @Nullable Pool pool;

    Copy(Copier copier, Reel reel, int stripe) {
        this.copier = copier;
        this.reel = reel;
        this.stripe = stripe;
        held = new int[reel.top() + 1];
        first = reel.first();
        usedUs = copier.home.nowUs();
        fedUs = usedUs;
    }

    abstract void onOrder(OrderDecoder order, int rung, long nowUs);

    /** Starts and re-times its downloads, and returns whether its guests are due some news. */
    abstract boolean tend(long nowUs);

    /** Lets go of one segment. */
    protected abstract void discard(int rung, int sequence);

    final int bestRung() {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rungs);
    }

    final boolean has(int rung, int sequence) {
        int place = sequence - first;
        return rung >= 0 && place >= 0 && place < Integer.SIZE && (held[rung] >>> place & 1) != 0;
    }

    /** Those of this segment that it can send. */
    final int chunks(int rung, int sequence) {
        Copying download = coming(rung, sequence);
        return download != null ? download.passed : has(rung, sequence) ? reel.chunks(rung, stripe) : 0;
    }

    /** What a beat says of its part: its stripe of a channel, or its hand of a run. */
    int listedStripe() {
        return stripe;
    }

    /** What the cache has the segment under. */
    long key(long segment) {
        return segment;
    }

    /** What a beat says of its place: see the wire schema. */
    int place() {
        return root ? 1 : 0;
    }

    final Held held() {
        return new Held(stripe, first, held.clone());
    }

    /** The cache no longer has a segment that was held. */
    void onLost(int rung, int sequence) {
        held[rung] &= ~(1 << (sequence - first));
    }

    /** Stops, and lets go of everything. */
    void drop() {
        stopFetching();
        for (int rung = 0; rung < held.length; rung++) {
            forget(rung, -1);
        }
    }

    /** Lets go of the segments at these places. */
    protected final void forget(int rung, int places) {
        int gone = held[rung] & places;
        held[rung] &= ~places;
        for (; gone != 0; gone &= gone - 1) {
            discard(rung, first + Integer.numberOfTrailingZeros(gone));
        }
    }

    protected final Pool pool() {
        if (pool == null) {
            pool = copier.home.open(reel, stripe);
        }
        return pool;
    }

    protected final void stopFetching() {
        coming.forEach(copier::stop);
        coming.clear();
        if (pool != null) {
            copier.home.close(pool);
            pool = null;
        }
    }

    protected final @Nullable Copying coming(int rung, int sequence) {
        for (Copying download : coming) {
            if (download.rung == rung && download.sequence == sequence) {
                return download;
            }
        }
        return null;
    }

    protected final Copying start(int rung, int sequence) {
        coming.add(copier.start(pool(), rung, sequence));
        return coming.getLast();
    }

    protected final boolean hasArrivals() {
        for (Copying download : coming) {
            if (download.isDone()) {
                return true;
            }
        }
        return false;
    }

    /** Hands each download that is whole to the store, and returns whether there was one. */
    protected final boolean collect(BiConsumer<Copying, Segment> store, long nowUs) {
        boolean any = false;
        for (int at = coming.size() - 1; at >= 0; at--) {
            Copying download = coming.get(at);
            fedUs = download.isDone() || download.holders() > 0 || (download.isMoving() && download.heldBytes() > 0)
                    ? nowUs
                    : fedUs;
            if (download.isDone()) {
                coming.remove(at);
                held[download.rung] |= 1 << (download.sequence - first);
                store.accept(download, copier.finish(download));
                any = true;
            }
        }
        return any;
    }
}
