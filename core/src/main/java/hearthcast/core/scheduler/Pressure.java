package hearthcast.core.scheduler;

import hearthcast.core.Scatter;
import hearthcast.core.catalog.Title;

/**
 * The one controller for a shortage of boxes, or of a link. Its input is whether urgent asks find room even on the lowest
 * rung. While they do not, top rungs are using capacity that others need, so it cuts the share of its bytes that every
 * viewer gets, by mixing the two rungs on either side. While they do, the share grows back.
 */
final class Pressure {
    private static final long WINDOW_US = 250_000;
    private static final double LEAST_SHARE = 0.05;

    /** A viewer keeps its place in the order of lowering for this long, so that its picture does not flap. */
    private static final long TURN_US = 30_000_000;

    private double share = 1;
    private long windowEndUs;
    private int asks;
    private int starved;
    private int late;

    /** From 0 to 1: the higher, the sooner this viewer is lowered. */
    static double turn(long viewer, long nowUs) {
        long offsetUs = Math.floorMod(Scatter.mix(viewer), TURN_US);
        return Scatter.unit(viewer + ((nowUs + offsetUs) / TURN_US << 56));
    }

    double share() {
        return share;
    }

    /** @param isLate whether boxes have failed the asker, or left it no time */
    void onAsk(boolean foundNoRoom, boolean isLate) {
        late += isLate ? 1 : 0;
        asks++;
        starved += foundNoRoom ? 1 : 0;
    }

    /** @param load the share of the capacity that is booked */
    void onTick(double load, long nowUs) {
        onTick(load, 0, nowUs);
    }

    /** @param silent how many asks those who are well served, and so do not ask, count for */
    void onTick(double load, int silent, long nowUs) {
        if (nowUs >= windowEndUs) {
            windowEndUs = nowUs + WINDOW_US;
            boolean isShort =
                    load > 0.55 && ((starved > 1 && starved * 50 > asks) || (late > 2 && late * 12 > asks + silent));
            double idle = Math.max(0, 0.7 - load);
            share = Math.clamp(share * (isShort ? 0.93 : 1.006 + 0.2 * idle), LEAST_SHARE, 1);
            asks = 0;
            starved = 0;
            late = 0;
        }
    }

    /** The track for this viewer, on the ladder from {@code top} down. */
    int track(long viewer, Title title, int top, long nowUs) {
        int track = top;
        for (int rungs = share == 1 ? 0 : title.rungsBelow(top); rungs > 0; rungs--) {
            double bytes = share * title.tracks().get(top).segmentBytes();
            int lower = title.descend(track, 1);
            double above = title.tracks().get(track).segmentBytes();
            double below = title.tracks().get(lower).segmentBytes();
            if (bytes >= below) {
                return bytes >= below + turn(viewer, nowUs) * (above - below) ? track : lower;
            }
            track = lower;
        }
        return track;
    }
}
