package hearthcast.core.box;

import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Pool;
import hearthcast.core.pool.Pools;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.transfer.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Runs a box's downloads. A relay's go at once; of the others, only the two most pressing. */
final class Copier {
    private static final int MOST_MOVING = 2;
    private static final long LIVE_TICK_US = 100_000;
    private static final long TICK_US = 250_000;
    private static final long IDLE_TICK_US = 2_000_000;

    final Pools home;

    private final HomeLink link;
    private final List<Copying> downloads = new ArrayList<>(0);

    Copier(HomeLink link, Pools home) {
        this.link = link;
        this.home = home;
    }

    Copying start(Pool pool, int rung, int sequence) {
        downloads.add(new Copying(this, pool, rung, sequence));
        return downloads.getLast();
    }

    void stop(Copying download) {
        download.hangUp();
        downloads.remove(download);
    }

    /** Stops a download that is whole, and returns what it fetched. */
    Segment finish(Copying download) {
        stop(download);
        Segment content = download.content();
        link.counters().increment(download.pool.reel.isLive() ? HomeCounter.COPIES_RELAYED : HomeCounter.COPIES);
        link.witness().copyStored(download.segment, content.content().length);
        return content;
    }

    /** Whether an on-demand copy of this rank or above is taking from an origin. One at a time is enough. */
    boolean isAtOrigin(Rank rank) {
        return downloads.stream()
                .anyMatch(each -> !each.pool.reel.isLive()
                        && each.chunksAtOrigin() != 0
                        && !rank.isAbove(each.rank(home.nowUs())));
    }

    void review() {
        home.alarm.onWake();
        home.review(downloads);
    }

    void dial() {
        long now = home.nowUs();
        downloads.sort(Comparator.comparingLong(Copying::dueUs));
        boolean strained = home.alarm.isStrained();
        int moving = 0;
        for (Copying download : downloads) {
            boolean live = download.pool.reel.isLive();
            boolean hasTurn = (live || moving < MOST_MOVING || download.leads()) && (download.rung == 0 || !strained);
            if (hasTurn || download.isMoving()) {
                download.dial(now);
            }
            boolean supplied = download.isMoving() || download.holders() > 0;
            moving += supplied ? 1 : 0;
            long tickUs = supplied
                    ? (download.pool.reel.isOfParts() ? Pool.PART_TICK_US : live ? LIVE_TICK_US : TICK_US)
                    : Math.clamp(download.originUs() - now, LIVE_TICK_US, IDLE_TICK_US);
            home.alarm.wakeAt(now + (strained ? Math.max(tickUs, 2 * TICK_US) : tickUs));
        }
    }
}
