package hearthcast.harness.bench.placement;

import java.util.Arrays;

/** The truth about one thread's boxes' slots: until when each is leased, whichever scheduler granted it. */
final class Slots {
    private long[] untilUs = new long[0];

    void reserve(int boxes) {
        untilUs = Arrays.copyOf(untilUs, Math.max(untilUs.length, boxes * Library.MOST_SLOTS));
    }

    /** Takes one of the box's slots for this span, and returns false if none was free at its start. */
    boolean take(int box, int slots, long fromUs, long toUs) {
        for (int at = box * Library.MOST_SLOTS, end = at + slots; at < end; at++) {
            if (untilUs[at] <= fromUs) {
                untilUs[at] = toUs;
                return true;
            }
        }
        return false;
    }
}
