package hearthcast.core.pool;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import java.util.random.RandomGenerator;

/**
 * How far the home's own processor is overloaded. No other source can help then, and every try adds to the load.
 *
 * <p>The sign is timers that ring late without a break, as CoDel tells a standing queue from a burst. It gives a share of the
 * load to be shed, as in PIE (RFC 8033): one part follows the queue at once, and one grows for as long as the queue stands. The
 * home gives way once that share passes a lot of its own, so homes on one processor shed only the excess, and come back one by
 * one. Giving way is taking the lowest rung, and reading little ahead. Behind a long queue it also bids ever more seldom.
 * The values come from the runs in journal/short-of-cpu.md.
 */
final class Strain {
    private static final long LATE_US = 25_000;
    private static final long STANDING_US = 300_000;
    private static final int LATE_WAKES = 3;

    /** At this lateness every home gives way. */
    private static final long VERY_LATE_US = 120_000;

    /** Sources slow down before a queue is long, so for a while after a sign this much is one too. */
    private static final long WARY_LATE_US = 8_000;

    private static final long WARY_US = 30_000_000;

    /** The lasting share grows by so much a second. It falls by the second figure, and ever faster by the third. */
    private static final double RISE = 0.08;

    private static final double FALL = 0.02;
    private static final double BOLDNESS = 0.04;

    /** While anything is shed, the queue is measured this often. */
    private static final long PROBE_US = 250_000;

    /** The buffer then grows by a segment in about this long. Refilling it at once would bring the load back. */
    private static final long REGAIN_US = 4_000_000;

    /** Bids are so many times as far apart as the queue is longer than this. */
    private static final long LONG_QUEUE_US = 100_000;

    private static final int BID_SPACING = 20;

    private static final long FIRST_REST_US = 250_000;
    private static final long LONGEST_REST_US = 8_000_000;

    private final RandomGenerator random;

    /** Drawn at the first sign, between 0 and 1. */
    private double lot;

    private long wokenUs = Times.LONG_AGO;
    private long latestUs;
    private long lateSinceUs = Times.NEVER;
    private long standingUs;
    private long signUs = Times.LONG_AGO;
    private long clearSignUs = Times.LONG_AGO;
    private long heldBackUs = Times.LONG_AGO;
    private double lastingShare;

    private int rests;
    private boolean forgiven;
    private long bidUs = Times.LONG_AGO;
    private long restsUntilUs = Times.LONG_AGO;

    Strain(RandomGenerator random) {
        this.random = random;
    }

    /** Whether it is to give way. */
    boolean isOn() {
        return share() > lot;
    }

    /** Whether a slow reply or a silent source may be its own processor's doing. */
    boolean isFelt() {
        return share() > 0;
    }

    /** By how many segments the buffer may have grown since it last had to hold back. */
    long regainedSegments(long nowUs) {
        return (nowUs - heldBackUs) / (long) (REGAIN_US * (0.5 + lot));
    }

    /** Nothing new is tried until then. */
    long restsUntilUs() {
        long apartUs = (long) ((0.5 + lot) * BID_SPACING * (double) (standingUs - LONG_QUEUE_US));
        return apartUs <= 0 ? restsUntilUs : Math.max(restsUntilUs, bidUs + Math.min(apartUs, 2 * LONGEST_REST_US));
    }

    /** When to measure the queue again, if nothing else wakes the home sooner. */
    long probeUs() {
        return isFelt()
                ? wokenUs + PROBE_US
                : lateSinceUs != Times.NEVER ? wokenUs + STANDING_US / LATE_WAKES : Times.NEVER;
    }

    void onWake(long lateUs, long nowUs) {
        boolean isLate = lateUs >= (nowUs - clearSignUs < WARY_US ? WARY_LATE_US : LATE_US);
        lateSinceUs = isLate ? Math.min(lateSinceUs, nowUs) : Times.NEVER;
        boolean stands = isLate && nowUs - lateSinceUs >= STANDING_US;
        standingUs = stands ? Math.min(lateUs, latestUs) : 0;
        double seconds = Math.min(1, (double) (nowUs - wokenUs) / 1e6);
        if (stands) {
            lot = lot == 0 ? random.nextDouble() : lot;
            signUs = nowUs;
            clearSignUs = standingUs >= LATE_US ? nowUs : clearSignUs;
            lastingShare = Math.min(1, lastingShare + RISE * seconds);
        } else {
            lastingShare = Math.max(0, lastingShare - (FALL + BOLDNESS * (double) (nowUs - signUs) / 1e6) * seconds);
        }
        heldBackUs = isOn() ? nowUs : heldBackUs;
        latestUs = lateUs;
        wokenUs = nowUs;
    }

    /** An ask or a bid has brought nothing. */
    void onFailed(long nowUs) {
        if (rests == 0) {
            rest(nowUs);
        }
    }

    /** After a failure, one bid at a time finds out whether things are better. */
    void onBid(long nowUs) {
        bidUs = nowUs;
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

    private double share() {
        return lastingShare + Math.max(0, (double) (standingUs - LATE_US) / (VERY_LATE_US - LATE_US));
    }

    private void rest(long nowUs) {
        if (isOn()) {
            restsUntilUs = nowUs + Backoff.spread(Backoff.doubled(FIRST_REST_US, rests++, LONGEST_REST_US), random);
        } else {
            rests = 0;
        }
    }
}
