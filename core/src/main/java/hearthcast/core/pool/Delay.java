package hearthcast.core.pool;

import hearthcast.protocol.Times;

/**
 * How long one kind of round trip to boxes waits in a queue that they all share. Any one box may be far, busy or paused, and
 * any one packet lost, so only several slow trips in a row count, and only beyond the path's usual jitter.
 */
final class Delay {
    /** Less is no queue. On a long path it takes up to twice this, since a repeated packet costs a round trip. */
    static final long LEAST_QUEUE_US = 60_000;

    /** With exponential jitter each way, one trip in fifty exceeds this many times the mean. */
    private static final int JITTER_TIMES = 3;

    private static final int JITTER_TRIPS = 32;
    private static final long TOGETHER_US = 100_000;
    private static final long VALID_US = 10_000_000;

    /** A path that has become longer for good stops counting as a queue after about this long. */
    private static final long LEAST_LASTS_US = 600_000_000;

    private long leastUs = Times.NEVER;
    private long jitterUs = LEAST_QUEUE_US;
    private int calmTrips;
    private int slowTrips;
    private long promptSentUs = Times.LONG_AGO;
    private long firstSlowBox;
    private boolean isShared;
    private long latestUs;
    private long queueUs;
    private long heardUs = Times.LONG_AGO;

    /** Returns false for a trip that a far quicker one overtook or left with, which shows a slow box and no queue. */
    boolean sample(long box, long tookUs, long nowUs) {
        if (heardUs - latestUs >= nowUs - tookUs && tookUs > 2 * latestUs + LEAST_QUEUE_US) {
            return false;
        }
        leastUs = tookUs <= leastUs
                ? tookUs
                : leastUs + (tookUs - leastUs) * Math.min(nowUs - heardUs, VALID_US) / LEAST_LASTS_US;
        long overUs = tookUs - leastUs;
        latestUs = tookUs;
        heardUs = nowUs;
        if (overUs < Math.max(Math.clamp(leastUs, LEAST_QUEUE_US, 2 * LEAST_QUEUE_US), JITTER_TIMES * jitterUs)) {
            calmTrips = Math.min(JITTER_TRIPS, calmTrips + 1);
            jitterUs += (overUs - jitterUs) / (1 + calmTrips);
            slowTrips = 0;
            promptSentUs = Math.max(promptSentUs, nowUs - tookUs);
        } else if (nowUs - tookUs <= promptSentUs + TOGETHER_US) {
            // Trips that leave together return in order of their luck, so the last few of them are always slow.
            return false;
        } else {
            firstSlowBox = slowTrips == 0 ? box : firstSlowBox;
            isShared = slowTrips > 0 && (isShared || box != firstSlowBox);
            queueUs = slowTrips++ == 0 ? overUs : (queueUs + overUs) / 2;
        }
        return true;
    }

    /** Whether a trip that left after then has met no queue. */
    boolean wasClearAfter(long sentUs) {
        return promptSentUs > sentUs;
    }

    /** Whether the latest trips were all slow, and all to one box. */
    boolean blamesOneBox() {
        return slowTrips > 0 && !isShared;
    }

    void onDrained() {
        slowTrips = 0;
    }

    /** How long the queue is, if the last so many trips have all met it, or else 0. */
    long queueUs(int trips, long nowUs) {
        return slowTrips >= trips && nowUs - heardUs < VALID_US ? queueUs : 0;
    }
}
