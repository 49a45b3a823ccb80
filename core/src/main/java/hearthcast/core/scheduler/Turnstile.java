package hearthcast.core.scheduler;

import hearthcast.protocol.TokenBucket;
import hearthcast.protocol.message.Need;

/**
 * The turns that one shard gives for one origin. They come at the shard's part of what the origin says that it can turn away, or
 * more slowly while the way there has a queue. The greater need goes first. See journal/turns.md.
 */
final class Turnstile {
    /** What an origin counts as having said until it is heard, and if it is of 0.6.0. */
    static final int ASSUMED_BIDS_PER_S = 4_000;

    /** Until its link has shown that it carries more, shards give this share of what it says, or so many if it can afford that. */
    private static final double OPENING_SHARE = 1.0 / 16;

    private static final double OPENING_PER_S = 250;

    /** Nobody can slow these while shards are dead. The links of a test cluster carried five times as many. */
    private static final double MOST_STANDING_PER_S = 1_000;

    /** An answer to a poll that takes this much longer than the quickest is late. The quickest drifts up, in case the way changes. */
    private static final long LATE_US = 70_000;

    private static final long DRIFT_US = 100;
    private static final long UNKNOWN_TRIP_US = 500_000;

    /** With each poll, the pace rises or falls by this factor. It halves if homes get no answer either, down to so many turns. */
    private static final double STEP = 1.25;

    private static final double LEAST_PER_S = 16;

    /** That is if more than this share of turns came to nothing. Among thousands, some always do. */
    private static final double UNHEARD_SHARE = 0.25;

    /** Without cause, the pace returns to the opening one over about fifty polls. */
    private static final double FADING = 0.98;

    /** It saves up turns for this long, and at least so many. */
    private static final double SAVED_S = 0.25;

    private static final int LEAST_SAVED = 8;

    /** Those that it refuses are told to come back at twice the rate of turns, so that none is left over, but within a request's time. */
    private static final int KNOCKS_PER_TURN = 2;

    private static final long LEAST_WAIT_US = 50_000;
    private static final long LONGEST_WAIT_US = 4_000_000;

    private static final int NEEDS = Need.FIRST_COPY.value() + 1;

    private final TokenBucket turns;
    private final long[] queuedUntilUs = new long[NEEDS];
    private double openingPerS;
    private double standingPerS;
    private long quickestUs = UNKNOWN_TRIP_US;
    private long tripUs;
    private double leastPace;
    private double mostPace;
    private double pace = 1;
    private boolean ranShort;
    private int given;
    private int unheard;

    Turnstile(long nowUs) {
        turns = new TokenBucket(nowUs - 1_000_000);
        onTold(ASSUMED_BIDS_PER_S, 1);
    }

    /** Half of a small allowance is left for standing turns. */
    void onTold(int bidsPerS, int shards) {
        double half = Math.max(1, bidsPerS / 2.0);
        double standing = Math.min(half, MOST_STANDING_PER_S);
        double opening = Math.min(half, Math.max(OPENING_PER_S, OPENING_SHARE * bidsPerS));
        standingPerS = standing / shards;
        openingPerS = opening / shards;
        leastPace = Math.min(1, LEAST_PER_S / opening);
        mostPace = Math.max(1, (bidsPerS - standing) / opening);
    }

    void onPollAnswered(long afterUs) {
        tripUs = afterUs;
        quickestUs = Math.min(afterUs - DRIFT_US, quickestUs) + DRIFT_US;
    }

    /**
     * A late poll alone may be the shard's own queue, and homes can lie, so it takes both to go below the opening pace.
     * A full origin needs no more bids, so then either queue will do: knocks would keep the shard too busy to order copies.
     *
     * @param awaitedUs for how long the oldest poll since its last answer has had none
     */
    void onPoll(long awaitedUs, boolean isFull) {
        if (Math.max(tripUs, awaitedUs) - quickestUs <= LATE_US) {
            pace = ranShort || pace < 1 ? pace * STEP : Math.max(1, pace * FADING);
        } else if (unheard > UNHEARD_SHARE * given) {
            pace /= 2;
        } else if (isFull) {
            pace /= STEP;
        } else {
            pace = pace < 1 ? pace / FADING : Math.max(1, pace / STEP);
        }
        pace = Math.clamp(pace, leastPace, mostPace);
        ranShort = false;
        given = 0;
        unheard = 0;
    }

    /** A home says that its last bid got no answer. */
    void onUnheard() {
        unheard++;
    }

    /** How many standing turns a second all of the shard's homes may have together. */
    double standingPerS() {
        return standingPerS * Math.min(1, pace);
    }

    /** Each need leaves a part of what is saved to the greater ones. */
    boolean take(Need need, long nowUs) {
        double saved = Math.max(LEAST_SAVED, SAVED_S * perS());
        turns.fill(perS(), saved, nowUs);
        boolean isGiven = (double) turns.bytes() > saved * (NEEDS - 1 - need.value()) / NEEDS;
        turns.charge(isGiven ? 1 : 0);
        given += isGiven ? 1 : 0;
        ranShort |= !isGiven;
        return isGiven;
    }

    /** Returns how long one that was refused should wait. Lesser needs wait at least as long. */
    int queue(Need need, long nowUs) {
        long waitUs = Math.min(LONGEST_WAIT_US, queuedUs(need, nowUs) + (long) (1e6 / (KNOCKS_PER_TURN * perS())));
        for (int each = 0; each <= need.value(); each++) {
            queuedUntilUs[each] = Math.max(queuedUntilUs[each], nowUs + waitUs);
        }
        return (int) Math.max(LEAST_WAIT_US, waitUs);
    }

    /** How long those that were refused are still waiting. */
    int queuedUs(Need need, long nowUs) {
        return Math.clamp(queuedUntilUs[need.value()] - nowUs, 0, (int) LONGEST_WAIT_US);
    }

    private double perS() {
        return openingPerS * pace;
    }
}
