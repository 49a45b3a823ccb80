package hearthcast.core.pool;

import hearthcast.core.catalog.Reel;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;
import java.util.List;

/**
 * One download's use of the link from other regions. A full link turns nobody away, but slows every transfer alike, and each that
 * crawls keeps a slot from its box's own neighbours. So the speed of one transfer is the link's price. A download that the player
 * can do without admits itself only if its first transfer is fast, and then takes as many boxes as it needs. Otherwise it stays
 * off the link, which so carries whole segments for as many as it can. The values come from the runs in journal/forecast.md.
 */
final class Crossing {
    /** A transfer is fast at about this share of its rung's rate. The share is drawn, or all homes would come and go together. */
    private static final double FAST_SHARE = 0.6;

    private static final double SPREAD = 0.3;

    /** One that has this share of what its box advertises may be held back by the box itself. */
    private static final double OWN_SHARE = 0.4;

    /** One slow box says nothing of the link. */
    private static final int WITNESSES = 2;

    /** It stays off for about so many segments' time. */
    private static final int REST_SEGMENTS = 2;

    /** A copy or a lowest rung that can wait crosses only at this share of its rate. */
    private static final double LEAST_SHARE = 0.15;

    /** And a dear rung crosses a full link only at this share, however urgent it is. */
    private static final double FULL_LINK_LEAST_SHARE = 0.5;

    private final Pools home;
    private final Download download;
    private final List<Range> ranges;
    private boolean admitted;
    private long restsUntilUs = Times.LONG_AGO;

    /** @param ranges the download's own */
    Crossing(Pools home, Download download, List<Range> ranges) {
        this.home = home;
        this.download = download;
        this.ranges = ranges;
    }

    boolean isAdmitted() {
        return admitted;
    }

    boolean wasTurnedBack() {
        return restsUntilUs != Times.LONG_AGO;
    }

    boolean isProbing() {
        return download.isOptional() && !admitted && ranges.stream().anyMatch(Crossing::crosses);
    }

    /** Whether it may take another box of another region, for which it needs at least this speed. */
    boolean isOpen(double leastBytesPerS, long nowUs) {
        if (download.isOptional()) {
            return admitted || (nowUs >= restsUntilUs && !(home.neighbours.isLinkTight(nowUs) && isProbing()));
        }
        Reel reel = download.pool.reel;
        double share = home.neighbours.isLinkFull() && !reel.isCheap()
                ? FULL_LINK_LEAST_SHARE
                : Rank.NEEDED.isAbove(download.rank(nowUs)) ? LEAST_SHARE : 0;
        return home.neighbours.farBytesPerS(Neighbours.SPEED_VALID_US, nowUs)
                >= Math.max(leastBytesPerS, share * reel.bytesPerS(download.rung));
    }

    /** A range may be whole before its speed can be read. */
    void onDelivered(Range range) {
        admitted |= crosses(range) && !range.isTimed();
    }

    /** Returns the ranges that have to end. */
    List<Range> review(long nowUs) {
        if (!isProbing()) {
            return List.of();
        }
        List<Range> far = ranges.stream().filter(Crossing::crosses).toList();
        long timed = far.stream().filter(Range::isTimed).count();
        if (timed == 0) {
            return List.of();
        }
        Reel reel = download.pool.reel;
        double fast = FAST_SHARE * reel.bytesPerS(download.rung) * home.random().nextDouble(1 - SPREAD, 1 + SPREAD);
        admitted = far.stream().anyMatch(range -> isFast(range, fast));
        if (admitted || (timed < WITNESSES && !home.neighbours.isLinkTight(nowUs))) {
            return List.of();
        }
        if (timed >= WITNESSES) {
            home.neighbours.onLinkTight(nowUs);
        }
        restsUntilUs = nowUs + Backoff.spread(REST_SEGMENTS * reel.periodUs(), home.random());
        return far;
    }

    private boolean isFast(Range range, double fastBytesPerS) {
        double ownBytesPerS = range.link == null ? 0 : range.link.advertisedBytesPerS * home.neighbours.realShare();
        return range.rate() >= Math.min(fastBytesPerS, OWN_SHARE * ownBytesPerS) || home.line.limits(range.rate());
    }

    private static boolean crosses(Range range) {
        return range.link != null && range.link.far;
    }
}
