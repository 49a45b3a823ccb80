package hearthcast.core.scheduler;

import hearthcast.core.Scatter;
import hearthcast.core.reach.Punching;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Router;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The best few of a random sample of a segment's holders that the asker can connect to. Sampling keeps viewers from herding
 * on the best box, and its cost does not grow with the number of holders. The sample grows while it has nothing good.
 */
final class Shortlist {
    private static final int MOST_LOOKED_AT = 192;
    private static final int LUCK_SHIFT = 11;
    private static final int LENGTH = Sizes.MAX_GRANTS + 2;

    /** Among so few holders, it is worth looking whether one is behind the asker's own router. */
    private static final int FEW = 32;

    /** Adding this to a mark doubles its score. */
    private static final int OCTAVE = 1 << 23;

    private static final int UNREACHABLE = Integer.MIN_VALUE;

    /** What is added to a box's mark, by the asker's kind and then the box's. */
    private static final int[] PAIRING = IntStream.range(0, Candidates.KINDS * Candidates.KINDS)
            .map(pair -> pairing(pair / Candidates.KINDS, pair % Candidates.KINDS))
            .toArray();

    private final Roster roster;
    private final int[] marks = new int[LENGTH];
    private final int[] indexes = new int[LENGTH];
    private final int[] avoided = new int[Sizes.MAX_AVOIDED + 1];
    private int avoidedCount;
    private int size;
    private boolean held;

    Shortlist(Roster roster) {
        this.roster = roster;
    }

    /** Easy boxes are scarce, and are kept for viewers who can use no others. Hard boxes go to whoever can use them. */
    private static int pairing(int asker, int box) {
        Router own = Candidates.routerOf(asker);
        Router other = Candidates.routerOf(box);
        if (!Punching.works(own, other) && !Candidates.hasIpv6(asker & box)) {
            return UNREACHABLE;
        }
        return !Punching.filtersPorts(other) ? -OCTAVE * 5 / 4 : other == Router.SYMMETRIC ? OCTAVE / 2 : 0;
    }

    /** Sampling stops after so many usable holders, provided that one scores at least {@code good}. */
    void sample(Holders holders, int cell, Question ask, int samples, float good, int draw) {
        size = 0;
        held = false;
        avoidedCount = 0;
        for (int at = 0; at < ask.avoided; at++) {
            avoided[avoidedCount++] = roster.indexOf(ask.avoid[at]);
        }
        int pairings = ask.candidates.kind() * Candidates.KINDS;
        int luck = (int) Scatter.mix(draw);
        int goodMark = Float.floatToRawIntBits(good);
        int best = 0;
        int at = holders.drawn(draw);
        for (int left = Math.min(holders.size, MOST_LOOKED_AT); left > 0 && (samples > 0 || best < goodMark); left--) {
            long entry = holders.entries[at];
            at = at + 1 == holders.size ? 0 : at + 1;
            int index = Holders.box(entry);
            int mark = roster.mark(index);
            if ((Holders.cells(entry) & cell) == 0 || !Holders.isCurrent(entry, mark)) {
                continue;
            }
            held = true;
            int pairing = PAIRING[pairings + Roster.kind(mark)];
            pairing = pairing == UNREACHABLE && holders.size <= FEW && isNextDoor(index, ask) ? 0 : pairing;
            if (mark > Roster.NO_SCORE && pairing != UNREACHABLE && !isAvoided(index)) {
                // Up to a fifth of luck, so that among few and nearly equal holders all get work.
                insert(index, mark + pairing + (((index + 1) * luck) >>> LUCK_SHIFT));
                best = Math.max(best, mark);
                samples--;
            }
        }
    }

    int size() {
        return size;
    }

    /** The box at this rank. Boxes are only looked at from here on, one at a time. */
    Member get(int rank) {
        return Objects.requireNonNull(roster.at(indexes[rank]));
    }

    /** Whether any box that was here lately has the segment, usable or not. */
    boolean isHeld() {
        return held;
    }

    private boolean isNextDoor(int index, Question ask) {
        Member box = roster.at(index);
        return box != null && box.candidates.sharesRouterWith(ask.candidates);
    }

    private boolean isAvoided(int index) {
        for (int at = 0; at < avoidedCount; at++) {
            if (avoided[at] == index) {
                return true;
            }
        }
        return false;
    }

    private void insert(int index, int mark) {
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
