package hearthcast.core.viewer;

import hearthcast.core.catalog.Title;
import java.util.random.RandomGenerator;

/**
 * How far a home holds back because the way between it and all boxes is overloaded.
 *
 * <p>Hedging assumes that the next source will do better than the last. When a shared link is the cause it will not, and
 * each retry adds to the queue that made it late. The sign is a request that fails while its asks wait in a queue, or a
 * second that fails while boxes that have answered fall silent. Boxes that have left answer nothing, and slow ones keep sending; both need
 * every hedge. The home then takes the lowest rung, stops blaming, hedges only while other transfers are quick, and
 * climbs back ever faster while requests go smoothly. The constants come from the runs in journal/overload.md and journal/runs.md.
 */
final class Restraint {
    /** The steps are spread over the ladder, and the last is the lowest rung. */
    private static final double MOST_STEPS = 3;

    private static final double FIRST_RELIEF_STEPS = 0.2;

    /** A request that ends with less than this share of its time left was close to failing. */
    private static final double TIGHT = 0.2;

    private static final long LONG_QUEUE_US = 300_000;
    /** A transfer at this share of the speed expected shows, for so long, that a late one is its source's fault. */
    private static final double CLEAR = 0.85;

    private static final long CLEAR_US = 5_000_000;
    private static final long SILENCE_US = 2_300_000;
    private static final long LASTS_US = 35_000_000;

    private final RandomGenerator random;
    private double steps;
    private double reliefSteps;
    private long untilUs;
    private long stalledUntilUs;
    private long clearUntilUs;
    private boolean on;

    Restraint(RandomGenerator random) {
        this.random = random;
    }

    boolean isOn() {
        return on;
    }

    /** Whether a late source must be waited for, since another would do no better. */
    boolean forbidsHedging(long nowUs) {
        return on && nowUs >= clearUntilUs;
    }

    /** @param bytesPerS 0 if it was too quick to measure */
    void onDelivery(double bytesPerS, double expectedBytesPerS, long nowUs) {
        clearUntilUs = bytesPerS == 0 || bytesPerS >= CLEAR * expectedBytesPerS ? nowUs + CLEAR_US : clearUntilUs;
    }

    /** The least time for which a source may be silent. */
    long silenceUs() {
        return on ? SILENCE_US : 0;
    }

    /** This track, or the lower one that the home is held to. */
    int limit(Title title, int track) {
        if (!on) {
            return track;
        }
        int top = title.top(track);
        int most = title.descend(
                top,
                steps < MOST_STEPS
                        ? (int) (steps * (title.rungsBelow(top) + 1) / (MOST_STEPS + 1))
                        : Integer.MAX_VALUE);
        return title.isWithin(most, track) ? most : track;
    }

    void onRequest(long nowUs) {
        on = nowUs < untilUs;
    }

    /** Takes the end of a player's request, and how long the home's latest ask waited in queues. */
    void onEnd(Fetch fetch, long queueUs, long nowUs) {
        boolean queued = queueUs > LONG_QUEUE_US;
        boolean stalled = fetch.stalls() > 0;
        // One request's boxes may all stall by chance.
        boolean again = stalled && nowUs < stalledUntilUs;
        stalledUntilUs = stalled && !fetch.isComplete() ? nowUs + LASTS_US / 2 : stalledUntilUs;
        boolean blocked = forbidsHedging(nowUs);
        if (!fetch.isComplete() && (blocked || queued || again)) {
            on = true;
            raiseTo(MOST_STEPS);
        } else if (on && (queued || stalled || fetch.timing.isWithin(TIGHT, nowUs))) {
            raiseTo(Math.floor(steps) + 2);
        } else {
            steps = Math.max(0, steps - reliefSteps);
            reliefSteps = Math.min(MOST_STEPS, 2 * reliefSteps);
        }
        // A slow line makes every request tight, and not hedging makes some fail, so neither alone prolongs it.
        untilUs = on && (queued || again || (blocked && stalled)) ? nowUs + LASTS_US : untilUs;
    }

    private void raiseTo(double wanted) {
        steps = Math.min(MOST_STEPS, wanted);
        // Homes that were sent down together must not come back together.
        reliefSteps = FIRST_RELIEF_STEPS * StrictMath.pow(2, random.nextDouble(-1, 2));
    }
}
