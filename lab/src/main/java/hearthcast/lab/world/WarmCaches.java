package hearthcast.lab.world;

import hearthcast.core.catalog.Region;
import hearthcast.core.scheduler.WarmStart;
import java.util.Map;

/** Fills caches as the product's own placement would from yesterday's popularity. */
public final class WarmCaches {
    /** Takes one box's shelves. */
    @FunctionalInterface
    public interface Taker {
        void take(int box, Map<Integer, Integer> shelves);
    }

    private WarmCaches() {}

    /** Deals to every box of the region in order, so that all hosts agree; deals nothing if caches start cold. */
    public static void deal(World world, int region, Region shards, Taker taker) {
        if (!world.scenario().catalog().warm()) {
            return;
        }
        WarmStart dealer = new WarmStart(
                world.programme().yesterday(), shards, world.scenario().seed() * 31 + region);
        int first = world.firstBox(region);
        for (int box = first;
                box < first + world.scenario().regions().get(region).boxes();
                box++) {
            taker.take(box, dealer.deal(world.id(box), world.offer(box)));
        }
    }
}
