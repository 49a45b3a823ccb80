package hearthcast.core.catalog;

/** How wide a home's line must be for a rung. */
public final class WideLine {
    /** With less, a start's top segment would take over 70% of a line's time, which is more than a viewer promises. */
    private static final double TIMES_TOP = 1.65;

    /** A line carries the top rung at this share of its speed, and others at the smaller one, which leaves time to catch up. */
    private static final double TOP_SHARE = 0.95;

    private static final double MIDDLE_SHARE = 0.6;

    private WideLine() {}

    /** The best rung, up to {@code top}, that a line of this speed carries. */
    public static int carried(Reel reel, int top, double lineBytesPerS) {
        int rung = top;
        while (rung > 0 && reel.bytesPerS(rung) > (rung == top ? TOP_SHARE : MIDDLE_SHARE) * lineBytesPerS) {
            rung--;
        }
        return rung;
    }

    /** What a shard means when it tells a new home that its region's lines are wide. */
    public static double bytesPerS(Reel reel) {
        return TIMES_TOP * reel.bytesPerS(reel.top());
    }
}
