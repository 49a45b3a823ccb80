package hearthcast.core.scheduler;

import hearthcast.core.Scatter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.ShelfIndex.Holders;
import hearthcast.core.wire.Sizes;
import org.jspecify.annotations.Nullable;

/**
 * The best few of a random sample of a segment's holders that have a free slot. Sampling keeps viewers from herding on
 * the best box, and its cost does not grow with the number of holders. The sample grows while it has nothing good.
 */
final class Shortlist {
    private static final int MOST_LOOKED_AT = 192;
    private static final int LUCK_SHIFT = 11;
    private static final int LENGTH = Sizes.MAX_GRANTS + 1;

    private final Context context;
    private final Roster roster;
    private final int[] marks = new int[LENGTH];
    private final int[] indexes = new int[LENGTH];

    private int size;
    private int taken;
    private int sampled;
    private int wantedSamples;
    private int goodMark;
    private int luck;
    private boolean held;

    Shortlist(Context context, Roster roster) {
        this.context = context;
        this.roster = roster;
    }

    /** Starts afresh. Sampling stops after so many free holders, provided that the best scores at least {@code good}. */
    void clear(int samples, float good, int draw) {
        size = 0;
        taken = 0;
        sampled = 0;
        wantedSamples = samples;
        goodMark = Float.floatToRawIntBits(good);
        held = false;
        luck = (int) Scatter.mix(draw);
    }

    void sample(Holders holders, long segment, int draw) {

        int titleBit = Shelf.titleBit(SegmentKey.title(segment));
        int at = holders.drawn(draw);
        for (int left = Math.min(holders.size, MOST_LOOKED_AT); left > 0 && !isEnough(); left--) {
            long entry = holders.entries[at];
            at = at + 1 == holders.size ? 0 : at + 1;
            int mark = roster.mark(Holders.box(entry));
            if ((Holders.titles(entry) & titleBit) != 0 && Holders.isCurrent(entry, mark)) {
                consider(Holders.box(entry), mark);
            }
        }
    }

    void sample(Spread spread, int sequence) {
        int count = spread.relays.size();
        int at = count == 0 ? 0 : context.random.nextInt(count);
        for (int left = Math.min(count, 2 * MOST_LOOKED_AT); left > 0 && !isEnough(); left--) {
            Spread.Relay relay = spread.relays.get(at);
            at = at + 1 == count ? 0 : at + 1;
            if (relay.holds(sequence) && roster.at(relay.box.index) == relay.box) {
                consider(relay.box.index, roster.mark(relay.box.index));
            }
        }
    }

    /** Takes the best box left that this ask can use. Boxes are only looked at from here on, one at a time. */
    @Nullable
    Lender poll(Wish wish) {
        while (taken < size) {
            Lender box = roster.at(indexes[taken++]);
            // The mark may be a tick old, or far older if the process was paused.
            if (box != null
                    && roster.isLending(box)
                    && !wish.avoids(box.id)
                    && !context.link.keyring().isRevoked(box.id)) {
                return box;
            }
        }
        return null;
    }

    /** The roster's index of the best box, or -1. */
    int bestIndex() {
        return size == 0 ? -1 : indexes[0];
    }

    /** Whether any box has the segment, free or not. */
    boolean isHeld() {
        return held;
    }

    private boolean isEnough() {
        return sampled >= wantedSamples && marks[0] >= goodMark;
    }

    private void consider(int index, int exactMark) {
        held = true;
        if (exactMark <= Roster.GENERATION_MASK) {
            return;
        }
        // Up to a fifth of luck, so that among few and nearly equal holders all get work.
        int mark = exactMark + (((index + 1) * luck) >>> LUCK_SHIFT);
        for (int i = 0; i < size; i++) {
            if (indexes[i] == index) {
                return;
            }
        }
        sampled++;
        int at = size < LENGTH ? size++ : LENGTH;
        for (; at > 0 && marks[at - 1] < mark; at--) {
            if (at < LENGTH) {
                marks[at] = marks[at - 1];
                indexes[at] = indexes[at - 1];
            }
        }
        if (at < LENGTH) {
            marks[at] = mark;
            indexes[at] = index;
        }
    }
}
