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

    private static final double AMPLE_SHARE = 0.5;

    private final long spanUs;
    private long judgedUs;
    private boolean isSlow;

    /** Since then: by how many its children's late bids outnumber the others, and what it has sent them less than it should. */
    private int behind;

    private double shortBytes;

    Feeding(long periodUs, long nowUs) {
        spanUs = JUDGED_PERIODS * periodUs;
        judgedUs = nowUs;
    }

    /** A child has bid for a part that it presses for. One that keeps up bids for each while it is the relay's newest. */
    void onPulled(boolean isNewest) {
        behind += isNewest ? -1 : 1;
    }

    /** @param childBytesPerS what one child takes */
    void onSent(int bytes, long tookUs, double childBytesPerS, Offer offer) {
        double ampleBytesPerS =
                Math.min(AMPLE_CHILDREN * childBytesPerS, AMPLE_SHARE * (double) offer.uplinkBytesPerS());
        shortBytes += ampleBytesPerS / Math.max(1, offer.slots()) * (double) tookUs / 1e6 - bytes;
    }

    void look(long nowUs) {
        if (nowUs - judgedUs >= spanUs) {
            isSlow = behind > 0 && shortBytes > 0;
            judgedUs = nowUs;
            behind = 0;
            shortBytes = 0;
        }
    }

    boolean isSlow() {
        return isSlow;
    }
}
