package hearthcast.core.scheduler;

import hearthcast.core.Scatter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.wire.Purpose;

/**
 * How hard pressed the shard is, judged by what becomes of asks, and the budgets that follow from that.
 *
 * <p>If requests are being turned away even at the lowest rung, boxes that send top rungs are using slots that others
 * need. The shard is then full, so what it grants is what it can carry. It gives every ask that share of its bytes, by
 * mixing the two rungs on either side, and raises the share again while nobody is turned away.
 */
final class Load {
    private static final long WINDOW_US = 100_000;
    private static final int LEAST_SAMPLE = 8;
    private static final double SHORTAGE_MISS_SHARE = 0.55;
    private static final double STRAINED_MISS_SHARE = 0.1;
    private static final double STRAINED_SLOT_SHARE = 0.6;
    private static final double BUSY_SLOT_SHARE = 0.7;
    private static final double EASY_SLOT_SHARE = 0.3;
    private static final double EASY_FAILED_SHARE = 0.1;
    private static final double LEAST_SHARE = 0.05;

    /** Each ordinary lease earns one hedge or retry on a box. So many may be saved, and as many again as slots are lent. */
    private static final double SAVED_HEDGES = 100;

    /** In a {@link Jam}, a lease earns only so much, and little can be saved. */
    private static final double JAMMED_HEDGES = 0.15;

    private static final double JAMMED_SAVED_HEDGES = 20;
    private static final int JAMMED_RETRY_US = 1_500_000;

    private static final int LEAST_RETRY_US = 40_000;
    private static final int MOST_RETRY_US = 400_000;

    /** A viewer keeps its place in the order of lowering for this long, so that its picture does not flap. */
    private static final long TURN_US = 30_000_000;

    private static final int CENSUS_TICKS = 40;

    private final Context context;
    private final Roster roster;
    private final Slots slots;
    private final Jam jam = new Jam();
    private long windowEndUs;
    private int asks;
    private int firsts;
    private int misses;
    private int denials;
    private int spares;
    private double missShare;
    private double asksPerRequest = 1;
    private double askedBytes;
    private double grantedBytes;
    private double carried = 1;
    private double share = 1;
    private double hedges = SAVED_HEDGES;

    private int censusCursor;
    private int countedBoxes;
    private int countedSlots;
    private double countedBytesPerS;
    private double meanBytesPerS = Double.MAX_VALUE / 16;
    private int boxes;
    private int lentSlots;

    Load(Context context, Roster roster, Slots slots) {
        this.context = context;
        this.roster = roster;
        this.slots = slots;
    }

    void onAsk() {
        asks++;
    }

    /** A request's first ask, for a segment that boxes here should hold. */
    void onFirst(boolean met, int bytes) {
        askedBytes += bytes;
        firsts++;
        misses += met ? 0 : 1;
    }

    void onGranted(double bytes) {
        grantedBytes += bytes;
    }

    /** A crowd on one segment is no sign that the shard as a whole is short. */
    void onLastResortDenied(boolean general) {
        denials += general ? 1 : 0;
    }

    void earnHedges(int leases) {
        hedges = jam.isJammed()
                ? Math.min(JAMMED_SAVED_HEDGES, hedges + leases * JAMMED_HEDGES)
                : Math.min(SAVED_HEDGES + lentSlots, hedges + leases);
    }

    /** The origin could give a last resort more than the lowest rung, so boxes need not be sparing for its sake. */
    void onCentralToSpare() {
        spares++;
    }

    /** Whether the ask may have a box. Every shard turns the same requests away, or viewers would find one that does not. */
    boolean admits(Wish wish) {
        if (wish.purpose == Purpose.STOCK) {
            return !isStrained() && jam.byteShare() == 1;
        }
        return jam.requestShare() == 1
                || !wish.isForViewer()
                || Scatter.unit(wish.home + Scatter.mix(SegmentKey.onTrack(wish.segment, 0))) < jam.requestShare();
    }

    boolean takeHedge() {
        if (hedges < 1) {
            return false;
        }
        hedges--;
        return true;
    }

    boolean isShortage() {
        return missShare > SHORTAGE_MISS_SHARE;
    }

    /** Whether background copies should wait. An empty fleet misses every ask too, but has slots to spare. */
    boolean isStrained() {
        return slots.leased()
                > Math.max(
                        LEAST_SAMPLE,
                        lentSlots * (missShare > STRAINED_MISS_SHARE ? STRAINED_SLOT_SHARE / 2 : STRAINED_SLOT_SHARE));
    }

    /** Whether the region's own viewers need every slot. */
    boolean isFull() {
        return missShare > STRAINED_MISS_SHARE;
    }

    /** Whether few slots are taken, asks find boxes and transfers go well, so that no single box is much missed. */
    boolean isEasy() {
        return slotShare() < EASY_SLOT_SHARE && !isFull() && jam.failedShare() < EASY_FAILED_SHARE;
    }

    /** From 0 to 1: how much of its capacity the shard has leased. */
    double slotShare() {
        return Math.min(1, (double) slots.leased() / Math.max(1, lentSlots));
    }

    /** What the box advertises, within reason, so that one wild claim cannot skew the plan for all shelves. */
    double plausibleBytesPerS(Lender box) {
        return Math.min(box.advertisedBytesPerS, 4 * meanBytesPerS);
    }

    int boxes() {
        return boxes;
    }

    /** The more asks each request takes, the longer viewers are told to pause. */
    int retryUs() {
        return jam.isJammed() || jam.requestShare() < 1
                ? JAMMED_RETRY_US
                : (int) Math.clamp(LEAST_RETRY_US * asksPerRequest / 2, LEAST_RETRY_US, MOST_RETRY_US);
    }

    /** The track to give this viewer in place of the one that it asked for. */
    int lowered(long viewer, Title title, int asked) {
        if (grantedShare() == 1) {
            return asked;
        }
        double bytes = grantedShare() * title.tracks().get(asked).segmentBytes();
        int track = asked;
        for (int rungs = title.rungsBelow(asked); rungs > 0; rungs--) {
            int lower = title.descend(track, 1);
            double above = title.tracks().get(track).segmentBytes();
            double below = title.tracks().get(lower).segmentBytes();
            if (bytes >= below) {
                return bytes >= below + turn(viewer) * (above - below) ? track : lower;
            }
            track = lower;
        }
        return track;
    }

    /** From 0 to 1: the higher, the sooner this viewer is lowered. */
    double turn(long viewer) {
        long offsetUs = Math.floorMod(Scatter.mix(viewer), TURN_US);
        return Scatter.unit(viewer + ((context.nowUs + offsetUs) / TURN_US << 56));
    }

    void onTick() {
        census();
        if (context.nowUs < windowEndUs) {
            return;
        }
        windowEndUs = context.nowUs + WINDOW_US;
        jam.onWindow(context.counters.get(ShardCounter.LEASES), context.counters.get(ShardCounter.REVIEWS_BAD_HEEDED));
        if (firsts >= LEAST_SAMPLE) {
            missShare += ((double) misses / firsts - missShare) * 0.4;
            asksPerRequest += ((double) asks / firsts - asksPerRequest) * 0.2;
            carried += (grantedBytes / Math.max(1, askedBytes) - carried) * 0.3;
            if (denials > 0 && missShare > 2 * STRAINED_MISS_SHARE && slotShare() > STRAINED_SLOT_SHARE / 2) {
                // The longer the queue of waiting viewers, the more room it takes to work it off.
                double room = Math.max(0.6, 0.97 - 0.1 * denials / firsts);
                share = Math.clamp(carried * room, Math.min(share, LEAST_SHARE), share);
            }
            if (denials == 0 && spares > 0) {
                share = Math.min(1, share * (1 + 0.2 * spares / Math.max(spares, firsts)));
            }
            spares = 0;
            askedBytes = 0;
            grantedBytes = 0;
            asks = 0;
            firsts = 0;
            misses = 0;
            denials = 0;
        } else if (firsts == 0) {
            missShare *= 0.95;
        }
        double idleSlotShare = missShare < STRAINED_MISS_SHARE ? Math.max(0, BUSY_SLOT_SHARE - slotShare()) : 0;
        share = Math.min(1, share * (1.002 + 0.12 * idleSlotShare));
        context.counters.set(ShardCounter.NOW_LEASED_SLOTS, slots.leased());
        context.counters.set(ShardCounter.NOW_SHORTAGE, isShortage() ? 1 : 0);
        context.counters.set(ShardCounter.NOW_WITHHELD_PERMILLE, (long) ((1 - grantedShare()) * 1_000));
    }

    private double grantedShare() {
        return Math.min(share, jam.byteShare());
    }

    private void census() {
        for (int left = Math.max(256, roster.size() / (CENSUS_TICKS * 4));
                left > 0 && censusCursor < roster.size();
                left--) {
            Lender box = roster.at(censusCursor++);
            if (box != null && roster.isUsable(box)) {
                countedBoxes++;
                countedBytesPerS += plausibleBytesPerS(box);
                countedSlots += box.slotCount();
            }
        }
        if (censusCursor >= roster.size()) {
            boxes = countedBoxes;
            meanBytesPerS = boxes == 0 ? meanBytesPerS : countedBytesPerS / boxes;
            countedBytesPerS = 0;
            lentSlots = countedSlots;
            censusCursor = 0;
            countedBoxes = 0;
            countedSlots = 0;
            context.counters.set(ShardCounter.NOW_BOXES, boxes);
            context.counters.set(ShardCounter.NOW_SLOTS, lentSlots);
        }
    }
}
