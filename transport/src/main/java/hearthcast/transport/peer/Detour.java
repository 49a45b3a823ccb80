package hearthcast.transport.peer;

import java.util.Arrays;

/**
 * Tells a route that has become longer from a queue, by probes: packets sent alone, once the box's own queue has emptied.
 * What another sender queues rises and falls, and distance does not. So delay that probe after probe agrees on is taken
 * for distance, until a packet shows less, or the line proves to be full after all.
 */
final class Detour {
    private static final int PROBES = 8;

    /** The rest may have met a pause of either host. */
    private static final int AGREEING = 6;

    /** Delays this close are the same, on a route without jitter. */
    private static final int SAME_US = 1_000;

    /** By how much a busy host may delay every probe. */
    private static final int MOST_ERROR_US = 4_000;

    /** A probe costs a busy line about 10 ms, so it waits until the queue has not been seen empty for this long. */
    private static final int SUSPECT_AFTER_US = 4_000_000;

    private static final int PROBE_EVERY_US = 1_000_000;

    /** A box that is held back loses nothing by probing. */
    private static final int HURRIED_US = 300_000;

    /** An upload with a fixed window holds a queue as steady as distance. It loses a little each time that it is tried. */
    private static final int DISTRUST_US = 10_000_000;

    /** By then the box has tried the line. A later queue, or a further detour, says nothing about this one. */
    private static final int ON_TRIAL_US = 10_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final long[] probesUs = new long[PROBES];
    private int probes;
    private long agreedUs;
    private long agreedAtUs;
    private long lengthUs;
    private long emptyUs;
    private long probedUs;
    private long probeFromUs = NEVER;
    private boolean probeDue;

    boolean wantsProbe(boolean heldBack, long nowUs) {
        return nowUs - emptyUs >= (heldBack ? HURRIED_US : SUSPECT_AFTER_US)
                && nowUs - probedUs >= (heldBack ? HURRIED_US : PROBE_EVERY_US);
    }

    /** The box is silent until then. */
    void onPause(long untilUs) {
        if (untilUs >= probedUs) {
            probedUs = untilUs;
            probeFromUs = untilUs;
            probeDue = true;
        }
    }

    /** Whether the next packet is a probe. */
    boolean isProbeDue() {
        return probeDue;
    }

    void onSent() {
        probeDue = false;
    }

    /**
     * Returns the part of a delay that is queue.
     *
     * @param delayUs above the route's least
     * @param drained whether a pause has been enough to leave none of the box's own packets in so long a queue
     */
    long queueUs(long delayUs, long jitterUs, long sentUs, boolean drained) {
        long sameUs = SAME_US + 2 * jitterUs;
        if (sentUs >= probeFromUs) {
            probeFromUs = NEVER;
            if (drained) {
                onProbe(delayUs, sameUs);
            }
        }
        lengthUs = delayUs < agreedUs - sameUs - MOST_ERROR_US ? 0 : Math.min(lengthUs, delayUs);
        if (delayUs - lengthUs <= SAME_US) {
            probes = 0;
            emptyUs = sentUs;
        }
        return delayUs - lengthUs;
    }

    /** The line is full at a rate far below what it carried before. */
    void onCrowded(long nowUs) {
        if (lengthUs > SAME_US && nowUs - agreedAtUs < ON_TRIAL_US) {
            lengthUs = 0;
            probes = 0;
            probedUs = nowUs + DISTRUST_US;
        }
    }

    private void onProbe(long delayUs, long sameUs) {
        probesUs[Math.floorMod(probes++, PROBES)] = delayUs;
        long[] sorted = Arrays.stream(probesUs).sorted().toArray();
        if (probes >= PROBES && sorted[AGREEING - 1] - sorted[0] <= sameUs) {
            agreedUs = sorted[0];
            agreedAtUs = probedUs;
            lengthUs = agreedUs;
        }
    }
}
