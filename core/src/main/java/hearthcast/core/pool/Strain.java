package hearthcast.core.pool;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import java.util.random.RandomGenerator;

/**
 * Whether the home's own processor is overloaded. No other source can help then, and every new try adds to the load, so each
 * that fails is followed by a longer rest. Homes that are being served go on at the least cost, and others wait their turn.
 *
 * <p>The sign is timers that ring late without a break, as CoDel tells a standing queue from a burst. One pause is no sign.
 * The values come from the drills in journal/full-hosts.md.
 */
final class Strain {
    private static final long LATE_US = 25_000;
    private static final long STANDING_US = 500_000;
    private static final int LATE_WAKES = 3;

    private static final Hold.Lengths HOLD = new Hold.Lengths(3_000_000, 24_000_000, 40_000_000);

    /** Once the hold is at its longest, this much lateness is a sign. By the time of the usual one the host is past saving. */
    private static final long WARY_LATE_US = 8_000;

    /** Afterwards, the buffer grows by so many segments in the length of a hold. */
    private static final int REGAINED_SEGMENTS = 3;

    private static final long FIRST_REST_US = 250_000;
    private static final long LONGEST_REST_US = 8_000_000;

    private final RandomGenerator random;
    private final Hold hold;
    private int lateWakes;
    private long lateSinceUs;

    private int rests;
    private boolean forgiven;
    private long restsUntilUs = Times.LONG_AGO;

    Strain(RandomGenerator random) {
        this.random = random;
        hold = new Hold(HOLD, random);
    }

    boolean isOn(long nowUs) {
        return hold.isOn(nowUs);
    }

    /** By how many segments the buffer may have grown since it ended. Refilling it at once would bring the load back. */
    long regainedSegments(long nowUs) {
        return (nowUs - hold.untilUs()) / (hold.lengthUs() / REGAINED_SEGMENTS);
    }

    /** Nothing new is tried until then. */
    long restsUntilUs() {
        return restsUntilUs;
    }

    void onWake(long lateUs, long nowUs) {
        boolean wary = hold.isWary(nowUs) && hold.lengthUs() == HOLD.mostUs();
        lateSinceUs = lateWakes == 0 ? nowUs : lateSinceUs;
        lateWakes = lateUs < (wary ? WARY_LATE_US : LATE_US) ? 0 : lateWakes + 1;
        if (lateWakes >= LATE_WAKES && nowUs - lateSinceUs >= STANDING_US) {
            lateWakes = 0;
            hold.renew(nowUs, 0);
        }
    }

    /** An ask or a bid has brought nothing. */
    void onFailed(long nowUs) {
        if (rests == 0) {
            rest(nowUs);
        }
    }

    /** After a failure, one bid at a time finds out whether things are better. */
    void onBid(long nowUs) {
        if (rests > 0) {
            rest(nowUs);
        }
    }

    /**
     * A box has what the home is waiting for. Tries made while none had it, as behind a partition, said nothing about the
     * processor, so the rests start over. That happens once until it is served, or a full host would never rest.
     */
    void onBoxAtHand() {
        if (!forgiven) {
            onServed();
            forgiven = true;
        }
    }

    void onServed() {
        forgiven = false;
        rests = 0;
        restsUntilUs = Times.LONG_AGO;
    }

    private void rest(long nowUs) {
        if (isOn(nowUs)) {
            restsUntilUs = nowUs + Backoff.spread(Backoff.doubled(FIRST_REST_US, rests++, LONGEST_REST_US), random);
        } else {
            rests = 0;
        }
    }
}
