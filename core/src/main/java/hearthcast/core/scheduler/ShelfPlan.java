package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;

/**
 * The shelves that live on one shard, and how its boxes' uplink should be spread over them: half by size, which gives
 * every title a floor of copies, and half by yesterday's demand.
 */
final class ShelfPlan {
    private static final double BY_DEMAND = 0.5;

    final Catalog catalog;
    final int shard;
    final int shards;
    final int[] shelves;
    /** Sums to 1. */
    final double[] weights;
    /** The uplink of each shelf's holders. */
    final double[] supply;

    private final long largestBytes;

    ShelfPlan(Catalog catalog, int shard, int shards) {
        this.catalog = catalog;
        this.shard = shard;
        this.shards = shards;
        Map<Integer, Double> demandByBundle = new TreeMap<>();
        for (Title title : catalog.titles()) {
            demandByBundle.merge(title.id() / Shelf.TITLES, title.live() ? 0 : title.popularity(), Double::sum);
        }
        IntArrayList own = new IntArrayList();
        for (int bundle : demandByBundle.keySet()) {
            for (int shelf = bundle * Shelf.STRIPES; shelf < (bundle + 1) * Shelf.STRIPES; shelf++) {
                if (catalog.shelfTitles(shelf) != 0 && Shelf.livesOn(shelf, shard, shards)) {
                    own.addInt(shelf);
                }
            }
        }
        shelves = own.toIntArray();
        supply = new double[shelves.length];
        largestBytes =
                Arrays.stream(shelves).mapToLong(catalog::shelfBytes).max().orElse(0);
        double[] demands = Arrays.stream(shelves)
                .mapToDouble(shelf -> demandByBundle.getOrDefault(shelf / Shelf.STRIPES, 0.0))
                .toArray();
        double demand = Arrays.stream(demands).sum();
        weights = new double[shelves.length];
        Arrays.setAll(
                weights,
                at -> (1 - BY_DEMAND) / shelves.length
                        + BY_DEMAND * (demand > 0 ? demands[at] / demand : 1.0 / shelves.length));
    }

    /** How well a shelf is supplied for its weight. The neediest shelf has the least. */
    double plenty(int at) {
        return supply[at] / weights[at];
    }

    /** Whether a box could take any shelf more. */
    boolean hasRoom(long cacheBytes, long usedBytes, int held) {
        return held < Shelf.MAX_PER_BOX
                && (double) (usedBytes + largestBytes) <= (double) cacheBytes * Shelf.CACHE_SHARE;
    }
}
