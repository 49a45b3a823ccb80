package hearthcast.core.scheduler;

import hearthcast.core.catalog.Shelf;
import java.util.Arrays;
import java.util.IdentityHashMap;

/**
 * How well one shelf's holders serve its viewers, and so what one more copy of a cell would be worth, or one less.
 *
 * <p>A holder has a <em>strength</em> of up to 1 for a cell, by how easily it sends that bitrate and how often it is there at the peak.
 * Each group of the
 * {@link Viewership} adds up the holders that it can reach, and its chance of going without falls steeply with the sum. The
 * <em>harm</em> is that chance, weighted by what the viewer loses. The values come from the runs in journal/small-caches.md.
 */
final class CopyWorth {
    /** Going without the lowest rung is a refusal, and counts as so many downgrades. */
    private static final double REFUSAL = 4;

    /** A middle rung counts this much even if no line needs it, since players pass through it. */
    private static final double PASSING = 0.002;

    /** A box has full strength if it can send a cell so many times over, besides twice for each viewer that it expects. */
    private static final double AMPLE_TIMES = 4;

    /** Viewers are expected to take this share of the uplink at the peak. */
    private static final double PEAK_LOAD = 0.5;

    /** A shelf's two shards cannot see each other's copies. The second values upper rungs less, or both would lack the same. Its parity adds to any copy. */
    private static final double SECOND_SHARD = 0.3;

    /** The strength at which the chance of going without has been halved eight times. */
    private static final double STEEP = 2;

    /** A run that has to come from another ISP counts as this share of one that cannot come at all. */
    private static final double CROSSING = 0.05;

    private final Roster roster;
    private final Viewership audience;
    private final double[] strengths = new double[Integer.SIZE * Viewership.GROUPS];

    /** The same among the boxes of each ISP, if there are several. */
    private final IdentityHashMap<Isp, double[]> insiders = new IdentityHashMap<>();

    private final double[] weights = new double[Integer.SIZE];
    private final double[] bytesPerS = new double[Integer.SIZE];
    private final double[] ampleBytesPerS = new double[Integer.SIZE];

    CopyWorth(Roster roster, Viewership audience) {
        this.roster = roster;
        this.audience = audience;
    }

    /** Turns to a shelf, with no holders yet. {@code fleetBytesPerS} is the uplink of all the shard's boxes. */
    void begin(ShelfPlan plan, int at, double fleetBytesPerS) {
        Arrays.fill(strengths, 0);
        insiders.clear();
        ShelfPlan.Cells cells = plan.cellsOf(at);
        double upper =
                plan.region.choice(Shelf.whole(plan.shelves[at]), 0) == plan.shard || Shelf.isOfParity(plan.shelves[at])
                        ? 1
                        : SECOND_SHARD;
        for (int title = 0; title < Shelf.TITLES; title++) {
            double demand = plan.titleWeight(at, title);
            int own = plan.cells[at] & Shelf.titleCells(title);
            double share = demand * (double) cells.bytes(own) / plan.allBytes;
            double viewers = PEAK_LOAD * fleetBytesPerS * share / cells.bytesPerS(Integer.highestOneBit(own));
            for (int rest = own; rest != 0; rest &= rest - 1) {
                int cell = Integer.numberOfTrailingZeros(rest);
                int tier = cell % Shelf.TIERS;
                boolean isMiddle = (plan.middles[at] >>> cell & 1) != 0;
                double loss = tier == 0 ? REFUSAL : isMiddle ? PASSING + audience.narrowShare(tier) : 1;
                boolean isFloor = tier == 0 && Integer.bitCount(own) > 1;
                weights[cell] = demand * loss * (isFloor ? 1 : upper);
                bytesPerS[cell] = cells.bytesPerS(1 << cell);
                ampleBytesPerS[cell] = bytesPerS[cell] * (AMPLE_TIMES + 2 * viewers);
            }
        }
    }

    /** Counts the box as a holder of these cells, or with a sign of -1 no longer. */
    void count(Member box, int cells, int sign) {
        if (!isWalled(box)) {
            count(strengths, box, cells, sign);
        }
        if (box.isp != null && roster.isps().size() > 1) {
            count(inside(box.isp), box, cells, sign);
        }
    }

    private void count(double[] sums, Member box, int cells, int sign) {
        int reached = reachedBy(box);
        for (int rest = cells; rest != 0; rest &= rest - 1) {
            int cell = Integer.numberOfTrailingZeros(rest);
            double strength = sign * strength(box, cell);
            for (int group = 0; group < Viewership.GROUPS; group++) {
                sums[cell * Viewership.GROUPS + group] += (reached >>> group & 1) * strength;
            }
        }
    }

    /** Those of these cells that the box could copy from a holder. One that may not leave its ISP turns to the origin. */
    int withinReach(Member box, int cells) {
        int group = Viewership.group(box.candidates.kind());
        int within = 0;
        for (int rest = cells; rest != 0; rest &= rest - 1) {
            int cell = Integer.numberOfTrailingZeros(rest);
            within |= strengths[cell * Viewership.GROUPS + group] > 1e-9 ? 1 << cell : 0;
        }
        return isWalled(box) ? cells : within;
    }

    /** The harm that the box spares viewers by taking the cell with this number, or with a sign of -1 by keeping it. */
    double spared(Member box, int cell, int sign) {
        double spared = isWalled(box) ? 0 : spared(strengths, box, cell, sign);
        Isp isp = box.isp;
        if (isp == null || roster.isps().size() == 1) {
            return spared;
        }
        double share = (double) isp.members.size() / roster.size();
        return spared + (isWalled(box) ? 1 : CROSSING) * share * spared(inside(isp), box, cell, sign);
    }

    private double spared(double[] sums, Member box, int cell, int sign) {
        int reached = reachedBy(box);
        double change = sign * strength(box, cell);
        double spared = 0;
        for (int rest = reached; rest != 0; rest &= rest - 1) {
            int group = Integer.numberOfTrailingZeros(rest);
            double now = sums[cell * Viewership.GROUPS + group];
            spared += audience.groupShare(group) * (chanceWithout(now) - chanceWithout(now + change));
        }
        return sign * spared * weights[cell];
    }

    /** The same for the room that it takes. */
    double worth(Member box, int cell, int sign) {
        return spared(box, cell, sign) / bytesPerS[cell];
    }

    private boolean isWalled(Member box) {
        return !box.candidates.locality.crosses() && roster.isps().size() > 1;
    }

    private double[] inside(Isp isp) {
        return insiders.computeIfAbsent(isp, _ -> new double[strengths.length]);
    }

    private double strength(Member box, int cell) {
        return (1 - box.awayAtPeak) * box.trust * Math.min(1, box.bytesPerS / ampleBytesPerS[cell]);
    }

    /** 4% with one strong holder, and 0.4% with two, given the other shard's. Unlike an exponential, it never rounds to nothing. */
    private static double chanceWithout(double strength) {
        double root = STEEP / (STEEP + strength);
        double fourth = root * root * root * root;
        return fourth * fourth;
    }

    private static int reachedBy(Member box) {
        return Viewership.reaching(box.candidates.kind());
    }
}
