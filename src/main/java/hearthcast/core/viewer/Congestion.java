package hearthcast.core.viewer;

import java.util.random.RandomGenerator;

/**
 * Whether the way between this home and the others is overloaded, and how far the home holds back for it.
 *
 * <p>Hedging assumes that the next source will do better than the last. When a shared link or host is the cause, it will
 * not, and each retry adds to the queue that made it late. The sign of that is in the asks, which need no box: they come
 * back late or not at all. Failing sources alone never count, since a region that loses its boxes needs every retry.
 *
 * <p>The restraint is a number of steps, each of which about halves the home's load: first lower rungs, then requests
 * refused without trying. It rises with every troubled request and falls, ever faster, with every smooth one.
 */
final class Congestion {
    /** Less queueing than this is ordinary jitter. */
    private static final long LEAST_QUEUE_US = 30_000;

    /** This much, twice running, is reason to hold back even though sources deliver. */
    private static final long LONG_QUEUE_US = 100_000;

    /** This much is reason at once. */
    private static final long ALARMING_QUEUE_US = 400_000;

    private static final long MOST_QUEUE_US = 1_500_000;
    private static final long SAMPLE_VALID_US = 10_000_000;

    /** A path that has become longer for good stops counting as a queue after about so many answers. */
    private static final int BASE_SAMPLES = 64;

    private static final double RUNG_STEPS = 3;
    private static final double MOST_STEPS = RUNG_STEPS + 4;
    private static final double REFUSED_STEPS = 2;
    private static final double TROUBLED_STEPS = 0.7;
    private static final double FIRST_RELIEF_STEPS = 0.2;

    /** Enough failed tries in one request that the next should cost less. */
    private static final int MANY_FAILURES = 3;

    private final Alarm alarm;
    private long baseUs = Long.MAX_VALUE;
    private long queueUs;
    private long previousQueueUs;
    private long sampledUs;
    private long newestNumber;
    private double steps;
    private double reliefSteps = FIRST_RELIEF_STEPS;

    Congestion(Alarm alarm) {
        this.alarm = alarm;
    }

    /** An answer that a later ask's has overtaken shows a slow shard, not a queue. */
    void onAnswer(long number, long tookUs, long nowUs) {
        if (number > newestNumber) {
            newestNumber = number;
            baseUs = tookUs < baseUs ? tookUs : baseUs + Math.min(tookUs - baseUs, MOST_QUEUE_US) / BASE_SAMPLES;
            previousQueueUs = queueUs(nowUs);
            queueUs = Math.min(tookUs - baseUs, MOST_QUEUE_US);
            sampledUs = nowUs;
            if (queueUs >= LONG_QUEUE_US && (isRestrained() || previousQueueUs > 0 || queueUs >= ALARMING_QUEUE_US)) {
                double due = Math.min(RUNG_STEPS, (double) queueUs / LONG_QUEUE_US);
                raise(Math.max(0, due - steps), RUNG_STEPS);
            }
        }
    }

    /** By how much queues lengthen a round trip now. */
    long queueUs(long nowUs) {
        return queueUs >= LEAST_QUEUE_US && nowUs - sampledUs < SAMPLE_VALID_US ? queueUs : 0;
    }

    /** What to add to a wait of so many round trips. Twice its own lateness leaves the host a turn to read its sockets. */
    long graceUs(double roundTrips, long nowUs) {
        return (long) (roundTrips * (double) Math.max(queueUs(nowUs), 2 * alarm.lateUs(nowUs)));
    }

    /** Whether a slow or silent source is likely not to blame, and a second one not to help. */
    boolean isEvident(long nowUs) {
        return isRestrained() || graceUs(1, nowUs) >= 2 * LEAST_QUEUE_US;
    }

    boolean isRestrained() {
        return steps > 0;
    }

    /** By how many rungs to lower a request. Its own number, from 0 to 1, rounds a part of a step up or down. */
    int rungs(double dither) {
        return steps >= RUNG_STEPS ? Integer.MAX_VALUE : (int) (steps + dither);
    }

    /** Whether to refuse the next request without trying. */
    boolean sheds(RandomGenerator random) {
        return steps > RUNG_STEPS && random.nextDouble() > StrictMath.pow(2, RUNG_STEPS - steps);
    }

    /**
     * Takes the end of a player's request that some shard answered.
     *
     * @param overdueAsks how many of its asks were answered late or never
     * @param failures how many of its sources were dropped
     */
    void onEnd(boolean played, int overdueAsks, int failures, long nowUs) {
        long queue = queueUs(nowUs);
        boolean evidence = queue > 0 || (isRestrained() && previousQueueUs > 0);
        boolean longQueue = isRestrained() && queue >= LONG_QUEUE_US;
        double most = steps < RUNG_STEPS ? RUNG_STEPS : MOST_STEPS;
        if (!played && evidence) {
            raise(REFUSED_STEPS, most);
        } else if (evidence && failures + overdueAsks >= MANY_FAILURES && failures > 1) {
            raise(REFUSED_STEPS, most);
        } else if (longQueue || (isRestrained() && evidence && failures + overdueAsks > 0)) {
            raise(TROUBLED_STEPS, most);
        } else if (queue == 0 || steps > RUNG_STEPS) {
            steps = Math.max(0, steps - reliefSteps);
            reliefSteps = Math.min(RUNG_STEPS, 2 * reliefSteps);
        }
    }

    private void raise(double by, double most) {
        steps = Math.max(steps, Math.min(most, steps + by));
        reliefSteps = FIRST_RELIEF_STEPS;
    }
}
