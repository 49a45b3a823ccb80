package hearthcast.core.viewer;

import java.util.random.RandomGenerator;

/**
 * Whether the way between this home and the others is overloaded, and how far the home holds back for it.
 *
 * <p>Hedging assumes that the next source will do better than the last. When a shared link or host is the cause, it will
 * not, and each retry adds to the queue that made it late. The sign of that is in the asks, which need no box: their
 * answers take longer than the path's shortest. Failing sources alone never count, since a region that loses its boxes
 * needs every retry.
 *
 * <p>The restraint is a number of steps, each of which about halves the home's load: first lower rungs, then requests
 * that are given up if their first answer is late. It rises with every troubled request and falls, ever faster, with
 * every smooth one. The constants come from the runs in journal/overload.md.
 */
public final class Congestion {
    /** Less queueing than this is ordinary jitter. */
    private static final long LEAST_QUEUE_US = 30_000;

    /** Each so much is worth a step even though sources deliver, once the queue has stood for so long. */
    private static final long STEP_QUEUE_US = 75_000;

    private static final long STANDING_US = 1_000_000;

    /** A queue counts only once it has done harm, or stands at this much. */
    private static final long ALARMING_QUEUE_US = 300_000;

    private static final long MOST_QUEUE_US = 1_500_000;
    private static final long SAMPLE_VALID_US = 10_000_000;
    private static final long RESTRAINT_VALID_US = 30_000_000;

    /** A path that has become longer for good stops counting as a queue after about so many answers. */
    private static final int BASE_SAMPLES = 64;

    private static final double RUNG_STEPS = 3;
    private static final double MOST_STEPS = RUNG_STEPS + 4;
    private static final double FAILED_STEPS = 2;
    private static final double TROUBLED_STEPS = 0.7;
    private static final double FIRST_RELIEF_STEPS = 0.2;

    /** With so many mishaps, a request counts as failed although it was played. */
    private static final int MANY_MISHAPS = 3;

    private final Alarm alarm;
    private long baseUs = Long.MAX_VALUE;
    private long queueUs;
    private long previousQueueUs;
    private long heardUs;
    private long sampledUs;
    private long queuedSinceUs;
    private long latestUs = Long.MAX_VALUE / 2;
    private int transfers;
    private double steps;
    private double reliefSteps = FIRST_RELIEF_STEPS;
    private long raisedUs;
    private long harmfulUntilUs;

    public Congestion(Alarm alarm) {
        this.alarm = alarm;
    }

    /** Counts the home's open transfers, whose bytes may be the very queue that an answer waits in. */
    void addTransfers(int change) {
        transfers += change;
    }

    boolean isReceiving() {
        return transfers > 0;
    }

    /**
     * Takes an answer from a shard of the home's region. If a far quicker one came meanwhile, it shows a slow shard,
     * not a queue.
     *
     * @param wasReceiving what {@link #isReceiving} said when the ask was sent
     */
    public void onAnswer(long tookUs, boolean wasReceiving, long nowUs) {
        if (heardUs > nowUs - tookUs && tookUs > 2 * latestUs) {
            return;
        }
        onHeard(tookUs, nowUs);
        baseUs = tookUs < baseUs ? tookUs : baseUs + Math.min(tookUs - baseUs, MOST_QUEUE_US) / BASE_SAMPLES;
        previousQueueUs = queueUs(nowUs);
        queueUs = Math.min(tookUs - baseUs, MOST_QUEUE_US);
        sampledUs = nowUs;
        queuedSinceUs = previousQueueUs > 0 ? queuedSinceUs : nowUs;
        boolean standing = nowUs - queuedSinceUs >= STANDING_US;
        boolean harmful = nowUs < harmfulUntilUs;
        boolean believed = harmful
                ? isRestrained() || standing
                : standing && Math.min(queueUs, previousQueueUs) >= ALARMING_QUEUE_US;
        if (queueUs >= STEP_QUEUE_US && believed && !wasReceiving) {
            raiseTo(Math.min(RUNG_STEPS, (double) queueUs / STEP_QUEUE_US), nowUs);
        }
    }

    /** Takes an answer from further away. It cannot measure the queue, but can show that a slower one did not wait in it. */
    public void onHeard(long tookUs, long nowUs) {
        latestUs = tookUs;
        heardUs = nowUs;
    }

    /** Call as each fetch starts. A home that has been idle, or only copies, has no smooth requests to relieve it. */
    public void forgetIfOld(long nowUs) {
        steps = nowUs - raisedUs < RESTRAINT_VALID_US ? steps : 0;
    }

    /**
     * Takes the end of a player's request that was tried.
     *
     * @param wasTight whether it took nearly all of its time
     */
    public void onEnd(boolean played, boolean wasTight, int overdueAsks, int failedSources, long nowUs) {
        long queue = queueUs(nowUs);
        boolean queued = queue > 0 || (isRestrained() && previousQueueUs > 0);
        int mishaps = overdueAsks + failedSources;
        // Nothing is given up until the lowest rung has been tried.
        double most = steps < RUNG_STEPS ? RUNG_STEPS : MOST_STEPS;
        if (queued && (!played || failedSources > 0 || wasTight)) {
            harmfulUntilUs = nowUs + RESTRAINT_VALID_US;
        }
        if (queued && (!played || (mishaps >= MANY_MISHAPS && failedSources > 1))) {
            raiseTo(Math.min(most, steps + FAILED_STEPS), nowUs);
        } else if (isRestrained()
                && queued
                && (failedSources > 0 || (nowUs < harmfulUntilUs && (mishaps > 0 || queue >= STEP_QUEUE_US)))) {
            raiseTo(Math.min(failedSources > 0 || wasTight ? most : RUNG_STEPS, steps + TROUBLED_STEPS), nowUs);
        } else if (queue == 0 || steps > RUNG_STEPS || nowUs >= harmfulUntilUs) {
            steps = Math.max(0, steps - reliefSteps);
            reliefSteps = Math.min(RUNG_STEPS, 2 * reliefSteps);
        }
    }

    /** By how much queues lengthen a round trip now. */
    long queueUs(long nowUs) {
        return queueUs >= LEAST_QUEUE_US && nowUs - sampledUs < SAMPLE_VALID_US ? queueUs : 0;
    }

    /** What to add to a wait for each round trip. Twice its own lateness leaves the host a turn to read its sockets. */
    public long graceUs(long nowUs) {
        return Math.max(queueUs(nowUs), 2 * alarm.lateUs(nowUs));
    }

    /** Whether a slow or silent source is likely not to blame. */
    boolean isEvident(long nowUs) {
        return isRestrained() || graceUs(nowUs) >= 2 * LEAST_QUEUE_US;
    }

    boolean isRestrained() {
        return steps > 0;
    }

    /** By how many rungs to lower a request. Its own number, from 0 to 1, rounds a part of a step up or down. */
    int rungs(double dither) {
        return steps >= RUNG_STEPS ? Integer.MAX_VALUE : (int) (steps + dither);
    }

    /** Whether the next request is one to give up, unless its first answer shows that the queue has gone. */
    boolean drawExpendable(RandomGenerator random) {
        return steps > RUNG_STEPS && random.nextDouble() > StrictMath.pow(2, RUNG_STEPS - steps);
    }

    private void raiseTo(double least, long nowUs) {
        steps = Math.max(steps, least);
        reliefSteps = FIRST_RELIEF_STEPS;
        raisedUs = nowUs;
    }
}
