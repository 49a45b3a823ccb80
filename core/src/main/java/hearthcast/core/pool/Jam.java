package hearthcast.core.pool;

import hearthcast.protocol.Times;
import java.util.random.RandomGenerator;

/**
 * Whether the way to all boxes is overloaded. Moving a range assumes that the next source will do better. Behind a shared
 * queue it will not, and each move adds to the queue. So a queue first makes the home wait longer. If it does harm even so,
 * or is long and stands, that is a jam: the home takes the lowest rung, and makes do with the boxes that it has.
 *
 * <p>Only replies are evidence, or the lack of any. Boxes that have left answer nothing, and full ones say so at once; both need every hedge.
 * A {@link Strain} has the same effects. The values come from the runs in journal/backing-off.md.
 */
public final class Jam {
    /** A pool in a jam makes do with so many, since each costs greetings. */
    static final int BOXES = 2;

    /** A full queue drops packets, and their repeats take this long. It doubles while bids stay unanswered. */
    private static final long PATIENCE_US = 1_000_000;

    private static final long MOST_PATIENCE_US = 6_000_000;

    /** Where only transfers are held up, so many boxes in a row answer a greeting after they have not answered a bid. */
    private static final int FALSE_ALARMS = 4;

    /** So many slow trips in a row are a queue. At 1% loss, two came together once in every few minutes of viewing. */
    private static final int SLOW_TRIPS = 3;

    /** A queue of this length is a jam once it has stood so long, and one that takes all patience is at once. */
    private static final long LONG_QUEUE_US = 210_000;

    private static final long STANDING_US = 2_000_000;

    /** While the home is wary, fewer slow trips bring a jam back, before the queue has had time to grow. */
    private static final Hold.Lengths HOLD = new Hold.Lengths(4_000_000, 14_000_000, 30_000_000);

    /** The queue has drained once so many ranges in a row have not met it. */
    private static final int PROMPT_RANGES = 2;

    /** A way that is blocked for no longer is a jam only if bids go on failing, within the second time. */
    private static final long HICCUP_US = 300_000;

    private static final long SUSPECT_US = 4_000_000;

    private final Hold hold;
    private final Strain strain;
    private final Delay greetings = new Delay();
    private final Delay bids = new Delay();
    private int falseAlarms;
    private int promptRanges;
    private long patienceUs = PATIENCE_US;
    private long blockedUs = Times.LONG_AGO;
    private long longSinceUs = Times.NEVER;

    Jam(RandomGenerator random, Strain strain) {
        hold = new Hold(HOLD, random);
        this.strain = strain;
    }

    public boolean isOn(long nowUs) {
        return hold.isOn(nowUs) || strain.isOn();
    }

    /** Whether the queue still stands. Once it has drained, a source that is silent has failed, and is left at once again. */
    public boolean delays(long nowUs) {
        return (hold.isOn(nowUs) && promptRanges < PROMPT_RANGES) || strain.isOn();
    }

    /** How many segments may be read ahead beyond the least. */
    public long moreAhead(long nowUs) {
        return isOn(nowUs) ? 0 : strain.regainedSegments(nowUs);
    }

    /** What to add to any wait for a reply. */
    long graceUs(long nowUs) {
        return Math.min(MOST_PATIENCE_US, (delays(nowUs) ? patienceUs : 0) + 2 * queueUs(nowUs));
    }

    /** Whether a source's silence might be the fault of a queue, even one too short to be a jam. */
    boolean excuses(long nowUs) {
        return delays(nowUs) || latestQueueUs(nowUs) > 0;
    }

    /** A box has been given up as silent, in spite of any grace. */
    void onSilent(boolean leased, long nowUs) {
        patienceUs = delays(nowUs) && !leased ? Math.min(2 * patienceUs, MOST_PATIENCE_US) : patienceUs;
        if (queueUs(nowUs) > 0 || nowUs - blockedUs < SUSPECT_US) {
            hold(nowUs);
        }
    }

    /** Boxes and shards have answered nothing for so long. Behind a sudden queue, no reply comes in time to show it. */
    void onBlocked(long forUs, long nowUs) {
        blockedUs = nowUs;
        if (forUs > HICCUP_US) {
            hold(nowUs);
        }
    }

    /** The first reply since the way was blocked has met no queue. So the way was cut, and how long that lasted says nothing of any load. */
    void onReconnected(long nowUs) {
        hold.shorten(nowUs);
    }

    /** Something has come. A reply that was overdue by less than any queue shows that the way was not blocked after all. */
    void onHeard(long nowUs) {
        blockedUs = nowUs - blockedUs < Delay.LEAST_QUEUE_US ? Times.LONG_AGO : blockedUs;
    }

    /** Not even the lowest rung came in time. Behind a long queue replies are too rare to keep a jam going, so one will do. */
    public void onLowestFailed(long nowUs) {
        if (latestQueueUs(nowUs) >= LONG_QUEUE_US) {
            hold(nowUs);
        }
    }

    /** A box that did not answer a bid has answered a greeting, as promptly as ever. */
    void onFalseAlarm(long nowUs) {
        if (greetings.queueUs(1, nowUs) == 0 && ++falseAlarms >= FALSE_ALARMS / (isOn(nowUs) ? 2 : 1)) {
            hold(nowUs);
        }
    }

    /**
     * Returns false if other boxes have shown that the trip was slow for a reason of this box's own.
     *
     * @param homeIsBusy whether the reply may have waited at the home itself
     */
    boolean onGreeted(long box, long tookUs, boolean homeIsBusy, long nowUs) {
        // A box that was frozen answers when it wakes. No queue would have let a later bid pass, or is that long.
        boolean wasFrozen = tookUs > MOST_PATIENCE_US || (tookUs > PATIENCE_US && bids.wasClearAfter(nowUs - tookUs));
        if (wasFrozen || !greetings.sample(box, tookUs, nowUs)) {
            return false;
        }
        onTrip(sharedUs(greetings, 1, nowUs), homeIsBusy, nowUs);
        return true;
    }

    /** A bid has brought its first bytes. Those pass every queue that a greeting does, and perhaps more. */
    void onLeased(long box, long tookUs, boolean homeIsBusy, long nowUs) {
        if (!bids.sample(box, tookUs, nowUs)) {
            return;
        }
        long overUs = bids.queueUs(1, nowUs);
        patienceUs = PATIENCE_US;
        if (overUs == 0) {
            greetings.onDrained();
        }
        onTrip(sharedUs(bids, 1, nowUs), homeIsBusy, nowUs);
    }

    /** @param stalled whether it would have been given up as silent, but for the grace */
    void onRangeEnd(boolean stalled, long nowUs) {
        if (stalled && isOn(nowUs)) {
            hold(nowUs);
        } else if (!stalled && latestQueueUs(nowUs) == 0) {
            falseAlarms = 0;
            promptRanges++;
        }
    }

    private void onTrip(long overUs, boolean homeIsBusy, long nowUs) {
        if (overUs < LONG_QUEUE_US) {
            longSinceUs = Times.NEVER;
        }
        if (overUs > 0 && !homeIsBusy) {
            longSinceUs = overUs < LONG_QUEUE_US ? longSinceUs : Math.min(longSinceUs, nowUs);
            boolean stands = longSinceUs < nowUs - STANDING_US || hold.isWary(nowUs);
            if (overUs > PATIENCE_US || (stands && queueUs(nowUs) > 0)) {
                hold(nowUs);
            }
        }
    }

    private long queueUs(long nowUs) {
        return queueUs(!hold.isWary(nowUs) ? SLOW_TRIPS : latestQueueUs(nowUs) < LONG_QUEUE_US ? 2 : 1, nowUs);
    }

    private long latestQueueUs(long nowUs) {
        return queueUs(1, nowUs);
    }

    private long queueUs(int trips, long nowUs) {
        return Math.max(sharedUs(greetings, trips, nowUs), sharedUs(bids, trips, nowUs));
    }

    /** One box, however late, starts no jam. It may prolong one, in which the home has few. */
    private long sharedUs(Delay delay, int trips, long nowUs) {
        return delay.blamesOneBox() && !hold.isOn(nowUs) ? 0 : delay.queueUs(trips, nowUs);
    }

    /** A queue for the home's own processor is the strain's to answer, which lets go as soon as that has drained. */
    private void hold(long nowUs) {
        if (strain.isFelt()) {
            return;
        }
        promptRanges = 0;
        // Behind a long queue, news of it is slow to come.
        hold.extend(nowUs, 4 * latestQueueUs(nowUs));
    }
}
