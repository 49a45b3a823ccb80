package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which box holds which cell, in a shard whose caches are too small to leave that to chance.
 *
 * <p>On each walk round the shelves, a few boxes are offered each one. A box takes the cell that is worth most on it. If it is full,
 * it <em>claims</em> that cell, and gives up much cheaper ones as the walk comes to them, until it has the room. So nothing is dropped
 * unless something better is about to take its place, every exchange lessens the harm, and the exchanges come to an end.
 */
final class Rationer {
    /** A shard rations below so many copies of its shelves. Above, chance leaves nine in ten runs a holder that anyone can reach. */
    static final double SCARCE_COPIES = 12;

    /** A cell makes way only for one that is worth so many times as much. Speeds are measured, and must not move cells as they waver. */
    private static final double BETTER = 1.4;

    /** An exchange that spares viewers less harm than this is not worth the wear on a box's flash. */
    static final double SLIGHT_HARM = 0.003;

    /** A box forgets its cheapest cell at this rate for each other that is looked at, since that one may have gone. */
    private static final double FORGETTING = 1.05;

    /** A box with less than this share free takes nothing that it would be the first to give up. */
    private static final double NEARLY_FULL = 0.1;

    private static final int OFFERS = 4;

    /** What a publisher waits for. Up to so many, a copy is worth more than any other. */
    static final int PREHEAT_COPIES = 2;

    /** A claim that has found no room after so many walks is given up. */
    private static final int CLAIM_WALKS = 2;

    /** Acts on what was decided. */
    interface Listener {
        void onUnshelved(Member box, int shelf, int cells);

        /** The shelf's claimant now has room, and should be offered it again soon. */
        void onRoom(int shelf);

        /** Whether these cells may replace the fill that the box has in hand. */
        default boolean mayInterrupt(Member box, int at, int cells) {
            return false;
        }
    }

    /** Cells of one shelf that a box is to copy. */
    record Fill(Member box, int cells) {}

    /** @param worth for each byte */
    record Claim(Member box, int shelf, long bytes, double worth, int walk) {}

    private final Roster roster;
    private final ShelfIndex index;
    private final CopyWorth copyWorth;
    private final RandomGenerator random;
    private final Listener listener;
    private final Map<Integer, Claim> claims = new HashMap<>();
    private final List<Fill> holders = new ArrayList<>();
    private int walk;

    /** The cells of the shelf that was looked at last that a publisher is waiting for. */
    private int awaited;

    Rationer(Roster roster, ShelfIndex index, Viewership audience, RandomGenerator random, Listener listener) {
        this.roster = roster;
        this.index = index;
        this.copyWorth = new CopyWorth(roster, audience);
        this.random = random;
        this.listener = listener;
    }

    /** Every shelf has been looked at once more. */
    void onWalked() {
        walk++;
        List.copyOf(claims.values()).stream()
                .filter(claim -> walk - claim.walk >= CLAIM_WALKS)
                .forEach(this::end);
    }

    /** Turns to a shelf, and has its holders give up what their claims need. Returns how many there are. */
    int look(ShelfPlan plan, int at, double fleetBytesPerS, int awaited, long nowUs) {
        Holders all = index.holders(plan.shelves[at]);
        index.purge(all, 0, all.slots.length);
        copyWorth.begin(plan, at, fleetBytesPerS);
        this.awaited = awaited;
        holders.clear();
        for (long entry : all.slots) {
            Member box = entry == 0 ? null : index.holder(entry);
            if (box != null && roster.isUsable(box, nowUs)) {
                holders.add(new Fill(box, Holders.cells(entry) & plan.cells[at]));
                copyWorth.count(box, holders.getLast().cells, 1);
            }
        }
        int kept = awaitedWithFewer(PREHEAT_COPIES + 1, List.of());
        for (Fill holder : holders) {
            if (holder.box.fillingUntilUs <= nowUs) {
                appraise(plan, at, holder.box, holder.cells, kept);
            }
        }
        return holders.size();
    }

    /** The cells of the shelf that was looked at last that some box has. */
    int present() {
        return holders.stream().mapToInt(Fill::cells).reduce(0, (some, more) -> some | more);
    }

    /**
     * Offers cells of the shelf that was looked at last. Returns null if no box takes any now.
     *
     * @param isSeed whether they come from outside the shard
     * @param leastSpared the harm that a copy must spare viewers
     */
    @Nullable
    Fill offer(ShelfPlan plan, int at, int cells, List<Fill> coming, boolean isSeed, double leastSpared, long nowUs) {
        Claim claim = claims.get(plan.shelves[at]);
        boolean isReady = claim != null && freeBytes(claim.box) >= claim.bytes;
        List<Fill> offers = new ArrayList<>(OFFERS);
        for (int nth = 0; nth < OFFERS; nth++) {
            Member box = claim != null && isReady && nth == 0 ? end(claim) : roster.anyOne(random);
            if (box != null
                    && box.claim == null
                    && (box.fillingUntilUs <= nowUs || (nth == OFFERS - 1 && listener.mayInterrupt(box, at, cells)))
                    && suits(plan, box, isSeed, nowUs)) {
                offers.add(new Fill(box, isSeed ? cells : copyWorth.withinReach(box, cells)));
            }
        }
        coming.forEach(fill -> copyWorth.count(fill.box, fill.cells, 1));
        int owed = awaitedWithFewer(PREHEAT_COPIES, coming);
        Fill taken = null;
        for (int nth = 0; nth < offers.size() && taken == null; nth++) {
            taken = choose(plan, at, offers.get(nth).box, offers.get(nth).cells, leastSpared, owed);
        }
        coming.forEach(fill -> copyWorth.count(fill.box, fill.cells, -1));
        return taken;
    }

    /** Counting the copies that are on their way. */
    private int awaitedWithFewer(int copies, List<Fill> coming) {
        int fewer = 0;
        for (int rest = awaited; rest != 0; rest &= rest - 1) {
            int cell = Integer.lowestOneBit(rest);
            long count = Stream.concat(holders.stream(), coming.stream())
                    .filter(fill -> (fill.cells & cell) != 0)
                    .limit(copies)
                    .count();
            fewer |= count < copies ? cell : 0;
        }
        return fewer;
    }

    private boolean suits(ShelfPlan plan, Member box, boolean isSeed, long nowUs) {
        return roster.isUsable(box, nowUs) && box.shelves < Shelf.MAX_PER_BOX && plan.suits(box, isSeed, roster.size());
    }

    private @Nullable Fill choose(ShelfPlan plan, int at, Member box, int offered, double leastSpared, int owed) {
        ShelfPlan.Cells sizes = plan.cellsOf(at);
        int lacked = plan.cells[at] & ~index.cells(plan.shelves[at], box);
        long mostBytes = capacity(box) - sizes.bytes(plan.cells[at] & ~lacked);
        double[] worths = new double[Integer.SIZE];
        int best = 0;
        for (int rest = offered & lacked; rest != 0; rest &= rest - 1) {
            int cell = Integer.numberOfTrailingZeros(rest);
            double spared = (owed >>> cell & 1) != 0 ? Float.MAX_VALUE : copyWorth.spared(box, cell, 1);
            int portion = withLowest(cell, lacked);
            if (spared >= leastSpared && sizes.bytes(portion) <= mostBytes) {
                worths[cell] = spared / sizes.bytesPerS(portion);
                best = worths[cell] > worths[best] ? cell : best;
            }
        }
        int portion = withLowest(best, lacked);
        long freeBytes = freeBytes(box);
        if (worths[best] <= ((double) freeBytes < NEARLY_FULL * (double) box.cacheBytes ? box.cheapest : 0)) {
            return null;
        } else if (sizes.bytes(portion) > freeBytes) {
            if (worths[best] > BETTER * box.cheapest
                    && ((owed >>> best & 1) != 0 || copyWorth.spared(box, best, 1) > SLIGHT_HARM)
                    && !claims.containsKey(plan.shelves[at])) {
                box.claim = new Claim(box, plan.shelves[at], sizes.bytes(portion), worths[best], walk);
                claims.put(plan.shelves[at], box.claim);
            }
            return null;
        }
        // Other titles that are about as good come along, which saves orders and entries in the index.
        for (int cell = best % Shelf.TIERS; cell < Integer.SIZE; cell += Shelf.TIERS) {
            int more = portion | withLowest(cell, lacked);
            boolean isGood = BETTER * worths[cell] > worths[best] && worths[cell] > box.cheapest;
            portion = isGood && sizes.bytes(more) <= Math.min(freeBytes, box.cacheBytes / ShelfPlan.PORTIONS)
                    ? more
                    : portion;
        }
        return new Fill(box, portion);
    }

    /** Upper tiers come first, since the lowest may go only once they have. */
    private void appraise(ShelfPlan plan, int at, Member box, int held, int kept) {
        int left = held;
        for (int rest = held & ~kept; rest != 0; rest ^= Integer.highestOneBit(rest)) {
            int bit = Integer.highestOneBit(rest);
            int cell = Integer.numberOfTrailingZeros(bit);
            if ((Shelf.withDependants(bit) & left) != bit) {
                continue;
            }
            double worth = copyWorth.worth(box, cell, -1);
            boolean isCheapest = worth <= box.cheapest * FORGETTING;
            box.cheapest = isCheapest || box.cheapest == 0 ? worth : box.cheapest * FORGETTING;
            Claim claim = box.claim;
            if (claim != null
                    && worth <= BETTER * box.cheapest
                    && BETTER * worth < claim.worth
                    && freeBytes(box) < claim.bytes) {
                left ^= bit;
                copyWorth.count(box, bit, -1);
                box.usedBytes -= plan.cellsOf(at).bytes(bit);
                if (freeBytes(box) >= claim.bytes) {
                    listener.onRoom(claim.shelf);
                }
            }
        }
        if (left != held) {
            // At once, or the next look might take the same cell from another box. If this one keeps it, their digests
            // will differ.
            int shelf = plan.shelves[at];
            index.set(box, shelf, index.cells(shelf, box) & ~(held ^ left), plan.catalog);
            listener.onUnshelved(box, shelf, held ^ left);
        }
    }

    private Member end(Claim claim) {
        claims.remove(claim.shelf);
        claim.box.claim = null;
        return claim.box;
    }

    private static int withLowest(int cell, int lacked) {
        return (1 << cell | 1 << (cell - cell % Shelf.TIERS)) & lacked;
    }

    private static long capacity(Member box) {
        return (long) ((double) box.cacheBytes * Shelf.CACHE_SHARE);
    }

    private static long freeBytes(Member box) {
        return capacity(box) - box.usedBytes;
    }
}
