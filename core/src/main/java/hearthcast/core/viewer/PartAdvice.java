package hearthcast.core.viewer;

import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.Backoff;

/**
 * Which rung a segment that comes in parts may be promised on. The player then gets every part on that rung, or stalls, and most of
 * them are not made yet. So a rung is promised only while its parts have been coming with time to spare. A better one is first
 * fetched on trial, beside the one that is played. The values come from the runs in journal/parts.md.
 */
final class PartAdvice {
    /** With more of its relays just gone, an outage may have begun. */
    private static final double LOST_SHARE = 0.1;
    /** A part reaches a sound relay within this of the first news of it. */
    private static final long SPREAD_US = 1_000_000;
    /** No origin stands in for a throng, so each stripe needs a second holder. */
    private static final int THRONG_HOLDERS = 2;
    /** A rung is worth a trial if it takes this share of the line at most. Each part forgets a little of what that has carried. */
    private static final double LINE_SHARE = 0.8;

    private static final double LINE_KEPT = 0.98;
    /** All the relays above a home carry what it likes. So it takes a middle rung only if the line was as slow for so many parts. */
    private static final int READINGS = 8;
    /** A trial succeeds with so many parts in a row. */
    private static final int TRIAL_PARTS = 3;
    /** The pause after a failure, which doubles so often while trials go on failing. */
    private static final long PAUSE_US = 500_000;

    private static final long MOST_PAUSE_US = 8_000_000;

    private final Pools home;
    private final Pool pool;
    private boolean hasAdvised;
    private int proven;
    private int streak;
    private int failures;
    private int readings;
    private long pausedUntilUs;
    private double carriedBytesPerS;

    PartAdvice(Pools home, Pool pool) {
        this.home = home;
        this.pool = pool;
        pausedUntilUs = home.nowUs();
    }

    /** What it would advise, unless something goes wrong. */
    int proven() {
        return proven;
    }

    /** The best rung that is worth fetching now. */
    int worthTrying() {
        // Small transfers over a long round trip show less than the line can do.
        double line = Math.max(
                carriedBytesPerS, failures < 2 ? Math.max(home.line.bytesPerS(), pool.usualLineBytesPerS()) : 0);
        int fitting = fitting(line);
        boolean isHasty = fitting < pool.reel.top() && readings < READINGS;
        return !hasAdvised || isHasty || home.nowUs() < pausedUntilUs ? proven : Math.max(proven, fitting);
    }

    /** The rung for the next segment. */
    int rung() {
        if (!hasAdvised) {
            int usual = fitting(pool.usualLineBytesPerS());
            proven = isSupplied(usual, 1) ? Math.max(proven, usual) : proven;
            hasAdvised = true;
        } else if (proven > 0 && !isSupplied(proven, pool.isThronged() ? THRONG_HOLDERS : 1)) {
            onLate(proven);
        }
        return proven;
    }

    /** A part has come with time to spare. */
    void onInTime(int rung) {
        carriedBytesPerS = Math.max(LINE_KEPT * carriedBytesPerS, pool.throughput.read(home.nowUs()));
        readings = Math.min(READINGS, readings + 1);
        if (rung > proven && ++streak >= TRIAL_PARTS) {
            proven = rung;
            streak = 0;
            failures = 0;
        }
    }

    void onLate(int rung) {
        long now = home.nowUs();
        proven = rung <= proven ? 0 : proven;
        streak = 0;
        if (now >= pausedUntilUs) {
            pausedUntilUs = now + Backoff.spread(Backoff.doubled(PAUSE_US, failures++, MOST_PAUSE_US), home.random());
        }
    }

    private int fitting(double lineBytesPerS) {
        int rung = pool.reel.top();
        while (rung > 0 && pool.reel.bytesPerS(rung) > LINE_SHARE * lineBytesPerS) {
            rung--;
        }
        return rung;
    }

    private boolean isSupplied(int rung, int holders) {
        int shown = Math.max(0, pool.edge.sequence() - (int) Math.ceilDiv(SPREAD_US, pool.reel.periodUs()));
        return pool.lostShare() <= LOST_SHARE
                && (pool.holders(rung, shown, -1) >= holders
                        || (!pool.isThronged() && home.origins.willDo(pool.reel.bytesPerS(rung))));
    }
}
