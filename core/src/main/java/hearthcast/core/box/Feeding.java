package hearthcast.core.box;

/**
 * Whether a relay of parts holds its children up, since its household is using the uplink, or that is less than it advertises.
 * Only the relay can tell: a child cannot know whose line is slow. The values come from the runs in journal/many-matches.md.
 */
final class Feeding {
    /** It is judged by so many parts at a time. */
    private static final int JUDGED_PERIODS = 2;

    /** One that could feed so many children, or send this share of what it advertises, is only overrun. Another would be too. */
    private static final int AMPLE_CHILDREN = 4;

    private static final double AMPLE_SHARE = 0.35;

    /** Children are held up if one bid in so many is late. Those that an origin has to serve soon stop bidding. */
    private static final int LATE_BIDS = 4;

    private final long periodUs;
    private long storedUs;
    private long judgedUs;
    private boolean isSlow;

    /** Since then: its children's bids, the late ones, and what it has sent them less than it should. */
    private int bids;

    private int lateBids;
    private double shortBytes;

    Feeding(long periodUs, long nowUs) {
        this.periodUs = periodUs;
        judgedUs = nowUs;
    }

    /** It has a new part of its best rung. */
    void onStored(long nowUs) {
        storedUs = nowUs;
    }

    /** A child has bid for a part that it presses for. A sound relay has served them all within half a part's length. */
    void onPulled(boolean isNewest, long nowUs) {
        bids++;
        lateBids += isNewest && nowUs - storedUs < periodUs / 2 ? 0 : 1;
    }

    /** @param childBytesPerS what one child takes */
    void onSent(int bytes, long tookUs, double childBytesPerS, Offer offer) {
        double ampleBytesPerS =
                Math.min(AMPLE_CHILDREN * childBytesPerS, AMPLE_SHARE * (double) offer.uplinkBytesPerS());
        shortBytes += ampleBytesPerS / Math.max(1, offer.slots()) * (double) tookUs / 1e6 - bytes;
    }

    void look(long nowUs) {
        if (nowUs - judgedUs >= JUDGED_PERIODS * periodUs) {
            isSlow = LATE_BIDS * lateBids > bids && shortBytes > 0;
            judgedUs = nowUs;
            bids = 0;
            lateBids = 0;
            shortBytes = 0;
        }
    }

    boolean isSlow() {
        return isSlow;
    }
}
