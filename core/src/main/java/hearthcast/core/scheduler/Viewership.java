package hearthcast.core.scheduler;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.reach.Punching;
import hearthcast.protocol.message.Router;
import java.util.stream.IntStream;

/** Who a shard's viewers have lately been: which boxes they can reach, which rungs their lines carry, and when they watch. */
final class Viewership {
    /** Homes reach every box, or filter ports, or are behind a symmetric router. The last two may have IPv6. */
    static final int GROUPS = 5;

    /** Shares are means over about so many runs, which is long enough that chance moves no cell. */
    private static final int REMEMBERED = 4_000;

    /** A new shard's guess counts as so many runs. */
    private static final int GUESSED = 100;

    private static final int HOUR_S = 3_600;

    /** An hour's count keeps this share from one day to the next. */
    private static final double KEPT_PER_DAY = 0.8;

    private static final Router[] ROUTERS = {
        Router.OPEN, Router.PORT_RESTRICTED, Router.PORT_RESTRICTED, Router.SYMMETRIC, Router.SYMMETRIC
    };

    private static final int[] REACHING = IntStream.range(0, Candidates.KINDS)
            .map(kind -> IntStream.range(0, GROUPS)
                    .map(group -> connects(group, group(kind)) ? 1 << group : 0)
                    .sum())
            .toArray();

    /** It starts from the mix in journal/routers.md. */
    private final double[] groups = {0.25, 0.33, 0.22, 0.12, 0.08};

    private final double[] belowTop = new double[Shelf.TIERS];
    private final double[] runsByHour = new double[24];
    private int runs = GUESSED;
    private int hour;
    private int busiestHour;

    /** For a {@link Candidates#kind}. */
    static int group(int kind) {
        Router router = Candidates.routerOf(kind);
        return !Punching.filtersPorts(router)
                ? 0
                : (router == Router.SYMMETRIC ? 3 : 1) + (Candidates.hasIpv6(kind) ? 1 : 0);
    }

    /** A bit for each group that can connect to a box of this kind. */
    static int reaching(int kind) {
        return REACHING[kind];
    }

    private static boolean connects(int group, int other) {
        return Punching.works(ROUTERS[group], ROUTERS[other]) || (group % 2 == 0 && other % 2 == 0);
    }

    /** A viewer of this kind begins a run, and would like this rung. */
    void onViewer(int kind, Reel reel, int rung) {
        runs = Math.min(REMEMBERED, runs + 1);
        runsByHour[hour]++;
        blend(groups, group(kind));
        blend(belowTop, rung < reel.top() ? Math.min(rung, Shelf.TIERS - 1) : -1);
    }

    void onTick(long wallS) {
        int now = Math.floorMod(wallS / HOUR_S, runsByHour.length);
        if (now != hour) {
            hour = now;
            runsByHour[hour] *= KEPT_PER_DAY;
        }
        busiestHour = runsByHour[hour] >= runsByHour[busiestHour] ? hour : busiestHour;
    }

    /** The second of the day at which the busiest hour so far begins. */
    int peakS() {
        return busiestHour * HOUR_S;
    }

    double groupShare(int group) {
        return groups[group];
    }

    /** The share that would like a rung of this tier though the title has a better one. */
    double narrowShare(int tier) {
        return belowTop[tier];
    }

    private void blend(double[] shares, int seen) {
        for (int at = 0; at < shares.length; at++) {
            shares[at] += ((at == seen ? 1 : 0) - shares[at]) / runs;
        }
    }
}
