package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.protocol.Times;
import java.util.List;
import java.util.function.Predicate;

/**
 * Whether a root gets its stripe from origins in time. One that is turned away is not at fault, since an origin that is full
 * would do the same to any other.
 */
final class RootSupply {
    /**
     * A root that no origin answers is behind after so many segments. It has stalled if that lasts so many more periods, which
     * it does not when an origin returns and announces several at once.
     */
    private static final int STALLED_SEGMENTS = 2;

    /** A segment crawls once it has been coming for so many periods, and for the time. */
    private static final double CRAWLING_PERIODS = 1.5;

    private static final long LEAST_CRAWLING_US = 2_500_000;

    /** A root is slow while two of so many newest segments have crawled. */
    private static final int JUDGED_SEGMENTS = 10;

    /** A longer gap between two looks is a pause of the box, which says nothing of its line. */
    private static final long LONGEST_STEP_US = 500_000;

    private final long periodUs;

    /** Where the edge was when it last stored anything, or began. */
    private int fedAtEdge = -1;

    private long behindSinceUs = Times.NEVER;
    private long lookedUs = Times.LONG_AGO;
    private int crawled = -1;
    private int crawledBefore = -1;
    private int place = 1;

    RootSupply(long periodUs) {
        this.periodUs = periodUs;
    }

    /** What the root's beat says. */
    int place() {
        return place;
    }

    void onStored(int edge) {
        fedAtEdge = edge;
    }

    /** @param catchesUp whether a download is of what was published before it began. Those hold the others up. */
    void look(List<Copying> coming, Predicate<Copying> catchesUp, int edge, long nowUs) {
        if (coming.stream().filter(Copying::isLeased).noneMatch(catchesUp)) {
            coming.forEach(download -> time(download, Math.min(LONGEST_STEP_US, nowUs - lookedUs)));
        }
        lookedUs = nowUs;
        fedAtEdge = fedAtEdge < 0 ? edge : fedAtEdge;
        boolean isBehind =
                edge - fedAtEdge >= STALLED_SEGMENTS && coming.stream().anyMatch(Copying::isUnheardAtOrigin);
        behindSinceUs = isBehind ? Math.min(behindSinceUs, nowUs) : Times.NEVER;
        boolean isStalled = isBehind && nowUs - behindSinceUs >= STALLED_SEGMENTS * periodUs;
        boolean isSlow = crawledBefore >= 0 && edge - crawledBefore < JUDGED_SEGMENTS;
        place = isStalled ? Reel.STALLED_ROOT : isSlow ? Reel.SLOW_ROOT : 1;
    }

    private void time(Copying download, long stepUs) {
        download.sentForUs += download.isLeased() ? stepUs : 0;
        if (download.sequence > crawled
                && download.sentForUs > Math.max(LEAST_CRAWLING_US, (long) (CRAWLING_PERIODS * (double) periodUs))) {
            crawledBefore = crawled;
            crawled = download.sequence;
        }
    }
}
