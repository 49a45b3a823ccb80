package hearthcast.core.scheduler;

import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Shelf;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Fills a region's caches at once, by the plan that shards follow over time: while a box has room, it takes a shelf that
 * is short of supply. For preloading boxes before they ship, and for starting a test with warm caches.
 */
public final class WarmStart {
    private static final int SAMPLES = 4;

    /** A cache counts as full when so many shelves in a row have not fitted. */
    private static final int MISFITS = 12;

    private final Region region;
    private final List<ShelfPlan> plans;

    /** For each shard: the uplink behind each title's part of each of its shelves. */
    private final double[][] supply;

    private final SplittableRandom random;

    /** For a fleet whose shelves are all whole. */
    public WarmStart(Catalog catalog, Region region, long seed) {
        this(catalog, region, Cutting.NONE, seed);
    }

    public WarmStart(Catalog catalog, Region region, Cutting cutting, long seed) {
        this.region = region;
        this.plans = IntStream.range(0, region.shards().size())
                .mapToObj(shard -> new ShelfPlan(catalog, region, shard, cutting))
                .toList();
        this.supply = plans.stream()
                .map(plan -> new double[plan.shelves.length * Shelf.TITLES])
                .toArray(double[][]::new);
        this.random = new SplittableRandom(seed);
    }

    /** The next box's shelves, each with its cells. The same calls in the same order give the same result. */
    public Map<Integer, Integer> deal(long boxId, Offer offer) {
        ShelfPlan plan = plans.get(region.choice(boxId, 0));
        double[] parts = supply[plan.shard];
        Map<Integer, Integer> dealt = new TreeMap<>();
        long usedBytes = 0;
        for (int misfits = 0; misfits < MISFITS && parts.length > 0 && dealt.size() < Shelf.MAX_PER_BOX; misfits++) {
            int neediest = random.nextInt(parts.length);
            boolean split = plan.isSplit(neediest / Shelf.TITLES, offer.cacheBytes());
            for (int sample = 1; sample < (misfits < MISFITS / 2 ? (split ? 4 * SAMPLES : SAMPLES) : 1); sample++) {
                int other = random.nextInt(parts.length);
                neediest = plenty(plan, parts, other, split) < plenty(plan, parts, neediest, split) ? other : neediest;
            }
            int at = neediest / Shelf.TITLES;
            int held = dealt.getOrDefault(plan.shelves[at], 0);
            int portion = plan.portion(at, plan.cells[at] & ~held, offer.cacheBytes(), neediest % Shelf.TITLES);
            if (portion != 0 && plan.fits(at, portion, offer.cacheBytes(), usedBytes)) {
                misfits = -1;
                usedBytes += plan.bytes(at, portion);
                dealt.put(plan.shelves[at], held | portion);
                for (int title = 0; title < Shelf.TITLES; title++) {
                    boolean counts =
                            (portion & Shelf.titleCells(title)) != 0 || (plan.cells[at] & Shelf.titleCells(title)) == 0;
                    parts[at * Shelf.TITLES + title] += counts ? (double) offer.uplinkBytesPerS() : 0;
                }
            }
        }
        return dealt;
    }

    private static double plenty(ShelfPlan plan, double[] parts, int part, boolean split) {
        int at = part / Shelf.TITLES;
        return parts[part] / (split ? plan.titleWeight(at, part % Shelf.TITLES) : plan.weights[at]);
    }
}
