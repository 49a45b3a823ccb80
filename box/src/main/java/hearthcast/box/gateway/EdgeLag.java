package hearthcast.box.gateway;

import java.util.ArrayDeque;

/**
 * Keeps a live playlist behind the edge, for a player with buffer to spare. In a shortage, upper rungs take about a
 * segment and a half to reach relays. A player that fetches at the very edge takes that wait for a slow line, and stays on
 * the lowest rung. The lag comes out of its buffer, so its picture is no later. Not for browsers: Shaka Player plays a fixed time
 * behind the playlist's end, and stalls or jumps back when that is held up.
 */
final class EdgeLag {
    private static final int MOST_SEGMENTS = 2;

    /** It grows by one part in this many of the time that passes, so that the playlist still changes as often as it must. */
    private static final int GROWTH_PARTS = 3;

    private record Seen(int index, long atUs) {}

    private final long segmentUs;
    private final ArrayDeque<Seen> seen = new ArrayDeque<>();
    private long lagUs;
    private long askedUs;

    EdgeLag(long segmentUs) {
        this.segmentUs = segmentUs;
    }

    /** The newest has been shown, as to a player that is starting. That one would otherwise stay so much later for good. */
    void end() {
        lagUs = 0;
        seen.clear();
    }

    /**
     * The index to show, or -1 if none has been known for long enough.
     *
     * @param surplusUs what the player can spare, with the lag as it is
     */
    int shown(int newest, long surplusUs, long nowUs) {
        long passedUs = seen.isEmpty() ? 0 : nowUs - askedUs;
        askedUs = nowUs;
        // A player that has been away starts afresh.
        lagUs = passedUs > MOST_SEGMENTS * segmentUs
                ? 0
                : Math.min(MOST_SEGMENTS * segmentUs, lagUs + Math.clamp(surplusUs, 0, passedUs / GROWTH_PARTS));
        if (seen.isEmpty() || newest > seen.getLast().index) {
            seen.add(new Seen(newest, nowUs));
        }
        Seen due = null;
        while (!seen.isEmpty() && nowUs - seen.getFirst().atUs >= lagUs) {
            due = seen.removeFirst();
        }
        if (due == null) {
            return -1;
        }
        seen.addFirst(due);
        return due.index;
    }
}
