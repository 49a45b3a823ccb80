package hearthcast.core.pool;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import java.util.random.RandomGenerator;

/**
 * Whether the way to all boxes is overloaded. Moving a range assumes that the next source will do better. Behind a shared
 * queue it will not, and each move adds to the queue, so the home then waits for its sources, and takes the lowest rung.
 *
 * <p>The sign is that boxes which fell silent turn out to be there, one after another. Boxes that have left answer nothing,
 * and full ones say so at once; both need every hedge.
 */
public final class Jam {
    /** How long a source may be silent in a jam. */
    static final long PATIENCE_US = 4_000_000;

    /** A pool in a jam makes do with so many, since each costs greetings. */
    static final int BOXES = 2;

    /** So many false alarms in a row start a jam, or bring back the queue of one that is on. */
    private static final int FALSE_ALARMS = 4;

    private static final int FURTHER_ALARMS = 2;

    /** So do so many greetings in a row that take this much longer than the quickest did. */
    private static final int SLOW_TRIPS = 5;

    private static final long QUEUE_US = 210_000;

    /**
     * It ends about this long after the last stall, at a time of the home's own, so that a crowd does not return in step. A
     * first jam may be one hiccup; each that soon follows another is held twice as long.
     */
    private static final long LEAST_HOLD_US = 4_000_000;

    private static final long MOST_HOLD_US = 16_000_000;

    /** The queue has drained once so many ranges in a row have not stalled. */
    private static final int PROMPT_RANGES = 2;

    private final RandomGenerator random;
    private int falseAlarms;
    private int promptRanges;
    private int slowTrips;
    private long latestUs;
    private long leastUs = Times.NEVER;
    private long holdUs;
    private long untilUs = Times.LONG_AGO;

    Jam(RandomGenerator random) {
        this.random = random;
    }

    public boolean isOn(long nowUs) {
        return nowUs < untilUs;
    }

    /** Whether the queue still stands. Once it has drained, a source that is silent has failed, and is left at once again. */
    public boolean delays(long nowUs) {
        return isOn(nowUs) && promptRanges < PROMPT_RANGES;
    }

    /** Whether a source's silence might be the fault of a queue, even one too short to be a jam. */
    boolean excuses(long nowUs) {
        return delays(nowUs) || latestUs - leastUs > QUEUE_US / 2;
    }

    /** A box whose range was given up as silent has answered a greeting. */
    void onFalseAlarm(long nowUs) {
        if (++falseAlarms >= (isOn(nowUs) ? FURTHER_ALARMS : FALSE_ALARMS) && !delays(nowUs)) {
            hold(nowUs);
        }
    }

    /** A greeting has been answered. Its box may be far or busy, so only several that were slow in a row are a sign. */
    void onRoundTrip(long tookUs, long ownDelayUs, long nowUs) {
        latestUs = tookUs;
        leastUs = Math.min(leastUs, tookUs);
        slowTrips = tookUs - ownDelayUs > leastUs + QUEUE_US ? slowTrips + 1 : 0;
        if (slowTrips >= SLOW_TRIPS) {
            hold(nowUs);
        }
    }

    /** @param stalled whether it would have been given up as silent, but for the jam */
    void onRangeEnd(boolean stalled, long nowUs) {
        if (!stalled) {
            falseAlarms = 0;
            promptRanges++;
        } else if (isOn(nowUs)) {
            hold(nowUs);
        }
    }

    private void hold(long nowUs) {
        promptRanges = 0;
        if (!isOn(nowUs)) {
            holdUs = nowUs - untilUs < 2 * MOST_HOLD_US ? Math.min(2 * holdUs, MOST_HOLD_US) : LEAST_HOLD_US;
        }
        untilUs = Math.max(untilUs, nowUs + Backoff.spread(holdUs, random));
    }
}
