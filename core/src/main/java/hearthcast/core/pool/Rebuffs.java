package hearthcast.core.pool;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Spaces out a viewer's bids for a lowest rung while origins turn them all away. Each takes a knock at a shard, and a refusal out
 * of the cap, so a crowd that kept trying would leave nothing for the copies that could end its shortage. See journal/knocks.md.
 *
 * <p>A rest is a share of the time for which that rank has been refused, so a burst at the origin costs next to no wait.
 */
final class Rebuffs {
    private static final int RESTS_PER_SPELL = 8;

    /** A request still gets a few tries. */
    private static final long LONGEST_REST_US = 1_000_000;

    /** Each bid at a silent origin is a new connection. */
    private static final long LONGEST_SILENT_REST_US = 30_000_000;

    private final long[] sinceUs = new long[Rank.values().length];
    private final long[] untilUs = new long[sinceUs.length];
    private long silentSinceUs;
    private long shunnedUntilUs = Times.LONG_AGO;

    Rebuffs() {
        onServed(Rank.BACKGROUND);
    }

    /** What is refused at one rank would be at any lower. */
    void onRefused(Rank rank, RandomGenerator random, long nowUs) {
        for (int each = 0; each <= rank.ordinal(); each++) {
            sinceUs[each] = nowUs - untilUs[each] > 2 * LONGEST_REST_US ? nowUs : sinceUs[each];
            long restUs = Math.min(LONGEST_REST_US, (nowUs - sinceUs[each]) / RESTS_PER_SPELL);
            untilUs[each] = nowUs + Backoff.spread(restUs, random);
        }
    }

    /**
     * An origin has not answered a bid. A crowd that went on dialling would keep its link too full for the roots that could serve
     * it, so each rest is as long as the silence has been.
     */
    void onUnanswered(RandomGenerator random, long nowUs) {
        silentSinceUs = nowUs - shunnedUntilUs > LONGEST_SILENT_REST_US ? nowUs : silentSinceUs;
        shunnedUntilUs = nowUs + Backoff.spread(Math.min(LONGEST_SILENT_REST_US, nowUs - silentSinceUs), random);
    }

    void onAnswered() {
        shunnedUntilUs = Times.LONG_AGO;
    }

    /** Whether one of a crowd should leave origins alone. */
    boolean isShunning(long nowUs) {
        return nowUs < shunnedUntilUs;
    }

    void onServed(Rank rank) {
        Arrays.fill(untilUs, rank.ordinal(), untilUs.length, Times.LONG_AGO);
    }

    boolean isResting(Rank rank, long nowUs) {
        return nowUs < untilUs[rank.ordinal()];
    }
}
