package hearthcast.core.scheduler;

import hearthcast.core.auth.HomeId;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;

/**
 * Fills a region's caches at once, by the plan that shards follow over time: while a box has room, it takes a shelf that
 * is short of supply. For preloading boxes before they ship, and for starting a test with warm caches.
 */
public final class WarmStart {
    private static final int SAMPLES = 4;

    private final Catalog catalog;
    private final List<ShelfPlan> plans;
    private final SplittableRandom random;

    public WarmStart(Catalog catalog, int shards, long seed) {
        this.catalog = catalog;
        this.plans = IntStream.range(0, shards)
                .mapToObj(shard -> new ShelfPlan(catalog, shard, shards))
                .toList();
        this.random = new SplittableRandom(seed);
    }

    /** The next box's shelves. The same calls in the same order give the same result. */
    public int[] deal(long boxId, Offer offer) {
        ShelfPlan plan = plans.get(HomeId.homeShard(boxId, plans.size()));
        IntArrayList dealt = new IntArrayList();
        BitSet taken = new BitSet();
        long usedBytes = 0;
        while (dealt.size() < plan.shelves.length && plan.hasRoom(offer.cacheBytes(), usedBytes, dealt.size())) {
            int neediest = untaken(plan, taken);
            for (int sample = 1; sample < SAMPLES; sample++) {
                int other = untaken(plan, taken);
                neediest = plan.plenty(other) < plan.plenty(neediest) ? other : neediest;
            }
            taken.set(neediest);
            plan.supply[neediest] += (double) offer.uplinkBytesPerS();
            usedBytes += catalog.shelfBytes(plan.shelves[neediest]);
            dealt.addInt(plan.shelves[neediest]);
        }
        return dealt.toIntArray();
    }

    /** The mask of a complete shelf. */
    public int titles(int shelf) {
        return catalog.shelfTitles(shelf);
    }

    private int untaken(ShelfPlan plan, BitSet taken) {
        int at = taken.nextClearBit(random.nextInt(plan.shelves.length));
        return at < plan.shelves.length ? at : taken.nextClearBit(0);
    }
}
