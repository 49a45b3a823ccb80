package hearthcast.core.scheduler;

import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.WideLine;
import hearthcast.core.isp.Locality;
import hearthcast.protocol.message.Router;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.agrona.collections.IntArrayQueue;

/** A {@link WarmStart} for a shard with scarce caches. It runs the shard's own {@link Rationer}, with copies that take no time. */
public final class RationedStart {
    /** It stops once three walks in a row each copy less than this share of the caches. */
    private static final double SETTLED = 0.0005;

    private static final int MOST_WALKS = 400;

    private final ShelfPlan plan;
    private final Roster roster = new Roster(0);
    private final ShelfIndex index = new ShelfIndex(roster);
    private final Viewership audience = new Viewership();
    private final IntArrayQueue withRoom = new IntArrayQueue();
    private final Rationer rationer;
    private double cacheBytes;
    private double bytesPerS;

    public RationedStart(Catalog catalog, Region region, int shard, Cutting cutting, long seed) {
        plan = new ShelfPlan(catalog, region, shard, cutting);
        rationer = new Rationer(roster, index, audience, new SplittableRandom(seed), new Rationer.Listener() {
            @Override
            public void onUnshelved(Member box, int shelf, int cells) {}

            @Override
            public void onRoom(int shelf) {
                withRoom.offerInt(Arrays.binarySearch(plan.shelves, shelf));
            }
        });
    }

    /** Whether the shard would ration caches of this size in all. */
    public boolean isScarce(double allCacheBytes) {
        return plan.copies(allCacheBytes) < Rationer.SCARCE_COPIES;
    }

    public void addBox(long id, Offer offer, Router router, boolean hasIpv6, Locality locality, double awayAtPeak) {
        Member box = Objects.requireNonNull(roster.add(id));
        box.candidates.assume(router, hasIpv6);
        box.candidates.locality = locality;
        box.awayAtPeak = (float) awayAtPeak;
        roster.place(box);
        box.cacheBytes = offer.cacheBytes();
        box.bytesPerS = offer.uplinkBytesPerS();
        cacheBytes += (double) offer.cacheBytes();
        bytesPerS += box.bytesPerS;
    }

    /** Tells it of one of yesterday's viewers. */
    public void addViewer(Router router, boolean hasIpv6, Reel reel, double lineBytesPerS) {
        Candidates viewer = new Candidates();
        viewer.assume(router, hasIpv6);
        audience.onViewer(viewer.kind(), reel, WideLine.carried(reel, reel.top(), lineBytesPerS));
    }

    /** By box, its shelves and their cells. The same calls in the same order give the same result. */
    public Map<Long, Map<Integer, Integer>> deal() {
        for (int walk = 0, calm = 0; walk < MOST_WALKS && calm < 3; walk++) {
            double copiedBytes = 0;
            for (int at = 0; at < plan.shelves.length; at++) {
                copiedBytes += visit(at);
                while (!withRoom.isEmpty()) {
                    copiedBytes += visit(withRoom.pollInt());
                }
            }
            rationer.onWalked();
            calm = copiedBytes < SETTLED * cacheBytes ? calm + 1 : 0;
        }
        Map<Long, Map<Integer, Integer>> dealt = new HashMap<>();
        for (int shelf : plan.shelves) {
            for (long entry : index.holders(shelf).slots) {
                Member box = entry == 0 ? null : index.holder(entry);
                if (box != null) {
                    dealt.computeIfAbsent(box.id, _ -> new TreeMap<>()).put(shelf, Holders.cells(entry));
                }
            }
        }
        return dealt;
    }

    /** Returns the bytes that it had copied. */
    private double visit(int at) {
        rationer.look(plan, at, bytesPerS, 0, 0);
        int missing = plan.seeded(at, plan.copies(cacheBytes) >= ShelfPlan.COPIES_FOR_MIDDLES, audience)
                & ~rationer.present();
        Rationer.Fill fill = missing == 0 ? null : rationer.offer(plan, at, missing, List.of(), true, 0, 0);
        fill = fill != null ? fill : rationer.offer(plan, at, rationer.present(), List.of(), false, 0, 0);
        if (fill == null) {
            return 0;
        }
        long bytes = plan.cellsOf(at).bytes(fill.cells());
        fill.box().usedBytes += bytes;
        index.set(fill.box(), plan.shelves[at], index.cells(plan.shelves[at], fill.box()) | fill.cells(), plan.catalog);
        return (double) bytes;
    }
}
