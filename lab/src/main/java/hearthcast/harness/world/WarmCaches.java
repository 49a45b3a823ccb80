package hearthcast.harness.world;

import hearthcast.core.scheduler.WarmStart;
import java.util.function.IntUnaryOperator;

/** Fills caches as the product's own placement would from yesterday's popularity. */
public final class WarmCaches {
    /** Takes one box's shelves. */
    @FunctionalInterface
    public interface Taker {
        /** {@code titles} gives each shelf's mask. */
        void take(int box, int[] shelves, IntUnaryOperator titles);
    }

    private WarmCaches() {}

    /** Deals to every box of the region in order, so that all hosts agree; deals nothing if caches start cold. */
    public static void deal(World world, int region, int shards, Taker taker) {
        if (!world.scenario().catalog().warm()) {
            return;
        }
        WarmStart dealer = new WarmStart(
                world.programme().yesterday(), shards, world.scenario().seed() * 31 + region);
        int first = world.firstBox(region);
        for (int box = first;
                box < first + world.scenario().regions().get(region).boxes();
                box++) {
            taker.take(box, dealer.deal(world.id(box), world.offer(box)), dealer::titles);
        }
    }
}
