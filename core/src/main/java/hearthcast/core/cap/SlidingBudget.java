package hearthcast.core.cap;

/**
 * Keeps what was sent in the last second within what a changing rate earned in that second. It starts empty.
 *
 * <p>A token bucket must split a limit between its rate and its burst. Here all of the limit serves as either, so a
 * handshake fits a limit of its own size. The price is that bytes may be sent up to a second after they were earned.
 */
final class SlidingBudget {
    static final long SECOND_US = 1_000_000;

    /** Earnings are forgotten up to a slot early, and bytes sent up to a slot late, which wastes one part in so many. */
    private static final int SLOTS = 20;

    private static final long SLOT_US = SECOND_US / SLOTS;

    // By age in slots.
    private final double[] earned = new double[SLOTS];
    private final long[] sent = new long[SLOTS + 1];

    private double leftBytes;
    private long atUs;
    private long slotEndsUs;
    private long bytesPerS;
    private long earnsUntilUs;

    SlidingBudget(long nowUs) {
        atUs = nowUs;
        slotEndsUs = nowUs + SLOT_US;
    }

    /** Earns at this rate from now on, and nothing after {@code untilUs}. */
    void setRate(long newBytesPerS, long nowUs, long untilUs) {
        advance(nowUs);
        bytesPerS = newBytesPerS;
        earnsUntilUs = untilUs;
    }

    /** Takes all of these bytes, or none. */
    boolean tryTake(int bytes, long nowUs) {
        advance(nowUs);
        if (leftBytes < bytes) {
            return false;
        }
        charge(bytes, nowUs);
        return true;
    }

    /** For bytes that have gone already, whether or not there was room. */
    void charge(long bytes, long nowUs) {
        advance(nowUs);
        leftBytes -= (double) bytes;
        sent[0] += bytes;
    }

    long leftBytes() {
        return (long) leftBytes;
    }

    /** The rate of sending over about so long, which is at most a second. */
    long sentPerS(long overUs) {
        int slots = (int) (overUs / SLOT_US);
        long bytes = 0;
        for (int age = 0; age <= slots; age++) {
            bytes += sent[age];
        }
        return bytes * SECOND_US / ((slots + 1) * SLOT_US - (slotEndsUs - atUs));
    }

    private void advance(long nowUs) {
        while (nowUs >= slotEndsUs) {
            earn(slotEndsUs);
            System.arraycopy(earned, 0, earned, 1, SLOTS - 1);
            System.arraycopy(sent, 0, sent, 1, SLOTS);
            earned[0] = 0;
            sent[0] = 0;
            leftBytes = (double) -sent[SLOTS];
            for (int age = 1; age < SLOTS; age++) {
                leftBytes += earned[age] - (double) sent[age];
            }
            // After a long pause, the slots in between would all be empty.
            slotEndsUs = Math.max(slotEndsUs + SLOT_US, slotEndsUs > earnsUntilUs ? nowUs - 2 * SECOND_US : slotEndsUs);
        }
        earn(nowUs);
    }

    private void earn(long untilUs) {
        double bytes = (double) bytesPerS * (double) Math.max(0, Math.min(untilUs, earnsUntilUs) - atUs) / SECOND_US;
        earned[0] += bytes;
        leftBytes += bytes;
        atUs = Math.max(atUs, untilUs);
    }
}
