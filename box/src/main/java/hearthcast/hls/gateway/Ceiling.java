package hearthcast.hls.gateway;

import java.util.concurrent.TimeUnit;

/**
 * The rungs of one title that a shortage has closed. Thread-safe.
 *
 * <p>A player on loopback measures unlimited bandwidth and climbs straight back, and each climb that fails costs it a
 * segment's time of its buffer. So a rung that failed stays closed for a hold, which doubles while it keeps failing, and
 * after that until the lower rungs arrive fast enough to show that it would be in time.
 */
final class Ceiling {
    private static final long FIRST_HOLD_NS = TimeUnit.SECONDS.toNanos(4);
    private static final long LONGEST_HOLD_NS = TimeUnit.SECONDS.toNanos(32);

    /** A rung reopens when it would take at most this share of its playing time. */
    private static final double HEADROOM = 0.8;

    private static final int UNTIL_NEXT_SAMPLE_MS = 1000;

    private int closedKbps = Integer.MAX_VALUE;
    private long sinceNs;
    private long holdNs;
    private double affordableKbps;
    private long sampledNs;
    private boolean descending;

    /** How much longer a rung of this bandwidth is closed; 0 if it is open. */
    synchronized int closedForMs(int kbps, long nowNs) {
        if (kbps < closedKbps) {
            return 0;
        }
        if (isHolding(nowNs)) {
            return (int) Math.ceilDiv(holdNs - (nowNs - sinceNs), 1_000_000);
        }
        return kbps > affordableKbps && nowNs - sampledNs < LONGEST_HOLD_NS ? UNTIL_NEXT_SAMPLE_MS : 0;
    }

    /** Whether a rung has just failed and nothing has arrived since, so that the player's buffer is falling. */
    synchronized boolean isDescending(long nowNs) {
        return isHolding(nowNs) && descending;
    }

    private boolean isHolding(long nowNs) {
        return holdNs > 0 && nowNs - sinceNs < holdNs;
    }

    /** Returns how long the rung is now closed for. A second failure on the way down closes every rung that can be. */
    synchronized int onShortage(int kbps, long nowNs) {
        if (isHolding(nowNs)) {
            closedKbps = kbps < closedKbps ? 0 : closedKbps;
        } else {
            boolean again = holdNs > 0 && nowNs - sinceNs < holdNs + LONGEST_HOLD_NS;
            holdNs = again ? Math.min(2 * holdNs, LONGEST_HOLD_NS) : FIRST_HOLD_NS;
            closedKbps = kbps;
        }
        sinceNs = nowNs;
        descending = true;
        return closedForMs(kbps, nowNs);
    }

    synchronized void onDelivered(int kbps, int segmentMs, long tookNs, long nowNs) {
        affordableKbps = HEADROOM * kbps * segmentMs * 1e6 / (double) Math.max(1, tookNs);
        sampledNs = nowNs;
        descending = false;
        if (kbps >= closedKbps && !isHolding(nowNs)) {
            closedKbps = kbps + 1;
        }
    }
}
