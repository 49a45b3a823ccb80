package hearthcast.core.scheduler;

import hearthcast.protocol.Times;
import java.util.List;

/** A run that a box has copied, or a stripe that it relays, as it was ordered or as the box last said. */
final class Carried {
    static final int UNPLACED = -1;

    final Member box;

    /** The box's, so that a draw need not read its record. */
    final int index;

    final Crowd crowd;
    final int stripe;
    final long sinceUs;

    /** The best that it carries. */
    int rung;

    boolean root;
    boolean gone;
    long confirmedUs;

    /** The stamp of its order, until the box has heard that, and how often it has been repeated. */
    long unheardUs = Long.MIN_VALUE;

    int repeats;

    /** Of a run, as it was ordered: the segment to begin with, when that is needed, and how hard to press for it. */
    int sequence;

    long neededUs;
    short pressing;

    /** Of a hand of a run: for how many more children it has a place. */
    int places = UNPLACED;

    /** The rest is a relay's. Its level is 0 for a root. */
    final int level;

    /** Whether it is named no more, as one of a surplus. */
    boolean retired;

    /** Whether it is a root that no origin answers, by its own word. */
    boolean isStalled;

    /** Or one that they answer too slowly. */
    boolean isSlow;

    /** Or a relay of any level that is too slow for its children. */
    boolean feedsSlowly;

    long orderedUs;

    /** Those that it was given as its parent and its spare, and how many it was given to as either. */
    List<Carried> sources = List.of();

    int children;

    private boolean isPresent;

    Carried(Member box, Crowd crowd, int stripe, int level, long sinceUs) {
        this.level = level;
        this.sinceUs = sinceUs;
        this.box = box;
        index = box.index;
        this.crowd = crowd;
        this.stripe = stripe;
        orderedUs = Times.LONG_AGO;
    }

    /** See {@link Member#peek}. */
    long peek() {
        return sinceUs + index + (gone ? 1 : 0);
    }

    boolean serves(Roster roster, long nowUs) {
        return !gone && !retired && roster.isUsable(box, nowUs);
    }

    /** Whether it is a root of parts with a full set of children. Any viewer there would make the whole tree later. */
    boolean isForChildrenOnly() {
        return root && children >= Tree.MOST_CHILDREN && crowd.reel.isOfParts();
    }

    /** Whether a tree of parts hangs on it, so that its box should be given no other stripe. */
    boolean leadsParts() {
        return level <= 1 && !gone && !retired && crowd.reel.isOfParts();
    }

    /** What it takes in. */
    double bytesPerS() {
        return Crowd.relayBytesPerS(crowd.reel, rung, stripe);
    }

    void feedFrom(List<Carried> next) {
        setPresent(false);
        sources = next;
        setPresent(true);
    }

    /** While it is away, its places are free for others. */
    void setPresent(boolean now) {
        if (isPresent != now) {
            isPresent = now;
            sources.forEach(source -> source.children += now ? 1 : -1);
        }
    }
}
