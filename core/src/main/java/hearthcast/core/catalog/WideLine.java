package hearthcast.core.catalog;

/** What a shard means when it tells a new home that its region's lines are wide. */
public final class WideLine {
    /** With less, a start's top segment would take over 70% of a line's time, which is more than a viewer promises. */
    private static final double TIMES_TOP = 1.65;

    private WideLine() {}

    public static double bytesPerS(Reel reel) {
        return TIMES_TOP * reel.bytesPerS(reel.top());
    }
}
