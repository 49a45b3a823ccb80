package hearthcast.core.pool;

import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.message.FeedDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The child's end of a feed. It tells its parent all that it lacks, segments to come included, and the parent calls it whenever
 * it has a slot for the next piece. Each list replaces the one before, so a lost datagram or a failed push needs no repair of its own.
 *
 * <p>The spare gets the same lists, and each piece is taken from whichever calls first. So a parent that is dead, starved or
 * overloaded costs no wait to find out. See journal/feeds.md for a spare that stood idle.
 */
public final class Subscription {
    /** A box is left after so many lists in a row without an answer. */
    private static final int TRIES = 3;

    /** One that was full, slow or silent is not subscribed to for this long. What it has may still be pulled. */
    private static final long PASSED_OVER_US = 30_000_000;

    /** A push is given up if it is under so many times the stripe's rate, and another box is so many times as fast. */
    private static final double SLOW_TIMES = 3;

    /** A starving copy of a run gathers many boxes. It pulls from those beyond so many, since each parent costs a list a second. */
    private static final int MOST_FOR_RUN = 3;

    private final Pools home;
    private final Pool pool;
    private final List<Parent> parents = new ArrayList<>(2);

    private static final class Parent {
        final Link link;
        int unanswered;
        long renewUs;
        boolean isStale;
        long calledSegment;
        int calledChunks;

        Parent(Link link) {
            this.link = link;
        }
    }

    Subscription(Pools home, Pool pool) {
        this.home = home;
        this.pool = pool;
    }

    /** What the child lacks has changed. */
    public void renew() {
        parents.forEach(parent -> parent.isStale = true);
    }

    public boolean hasParent() {
        return !parents.isEmpty();
    }

    /** Takes up calls, and keeps the parents told. The downloads are the newest first. */
    public void tend(List<? extends Download> downloads, long nowUs) {
        parents.removeIf(parent -> !parent.link.mayFeed(nowUs) || !pool.links().contains(parent.link));
        for (Link link : pool.links()) {
            if (link.isConnected() && link.mayFeed(nowUs)) {
                adopt(link);
            }
        }
        for (int at = parents.size() - 1; at >= 0; at--) {
            review(parents.get(at), downloads, nowUs);
        }
        parents.forEach(parent -> takeCall(parent, downloads, nowUs));
        for (Parent parent : parents) {
            if (parent.isStale || nowUs >= parent.renewUs) {
                send(parent, downloads, nowUs);
            }
            home.alarm.wakeAt(parent.renewUs);
        }
        for (Download download : downloads) {
            download.awaitsPush = !isOnlyElsewhere(download);
        }
    }

    void onFeed(Link from, FeedDecoder feed) {
        Parent parent = find(from);
        if (parent == null || !parent.link.equals(from) || !from.onFeed(feed)) {
            return;
        }
        parent.renewUs = parent.unanswered > 0 ? home.nowUs() + Sizes.RENEW_FEED_US : parent.renewUs;
        parent.unanswered = 0;
        if (feed.admitted() == 0) {
            leave(parent);
        } else if (feed.chunks() != 0) {
            parent.calledSegment = feed.segment();
            parent.calledChunks = feed.chunks();
        }
    }

    /** A subscription moves to a box's newer grant between two pushes. */
    private void adopt(Link link) {
        Parent known = find(link);
        boolean hasPlace = pool.reel.isLive() || parents.size() < MOST_FOR_RUN;
        if (known == null ? hasPlace : (known.link.endUs < link.endUs && !known.link.inUse)) {
            parents.remove(known);
            parents.add(new Parent(link));
        }
    }

    private @Nullable Parent find(Link link) {
        for (Parent parent : parents) {
            if (parent.link.grant.box() == link.grant.box()) {
                return parent;
            }
        }
        return null;
    }

    /** Whether only a box that does not push has it, such as one before 0.7.0, or for a run any that it has left. */
    private boolean isOnlyElsewhere(Download download) {
        for (Parent parent : parents) {
            if (parent.link.has(download.rung, download.sequence)) {
                return false;
            }
        }
        return parents.isEmpty()
                || (!pool.reel.isLive() && download.holders() > 0)
                || pool.isOfferedByDeaf(download.rung, download.sequence);
    }

    private void review(Parent parent, List<? extends Download> downloads, long nowUs) {
        Link link = parent.link;
        if (parent.unanswered >= TRIES && nowUs >= parent.renewUs) {
            pool.doubt(link);
            parents.remove(parent);
            link.passedOverUntilUs = link.hasFed() ? link.passedOverUntilUs : nowUs + PASSED_OVER_US;
        } else if (link.inUse && parents.size() > 1) {
            double bestBytesPerS = 0;
            for (Parent other : parents) {
                bestBytesPerS = Math.max(bestBytesPerS, other.equals(parent) ? 0 : other.link.bytesPerS());
            }
            double stripeBytesPerS =
                    pool.reel.bytesPerS(pool.bestRung()) * Integer.bitCount(pool.stripe) / Chunks.COUNT;
            double leastBytesPerS = Math.min(SLOW_TIMES * stripeBytesPerS, bestBytesPerS / SLOW_TIMES);
            if (downloads.stream().anyMatch(download -> download.dropIfSlow(link, leastBytesPerS))) {
                link.onSlow();
                leave(parent);
                send(parent, List.of(), nowUs);
            }
        }
    }

    private void leave(Parent parent) {
        home.count(HomeCounter.PARENTS_LEFT);
        parent.link.passedOverUntilUs = home.nowUs() + PASSED_OVER_US;
        parent.link.faults++;
        parents.remove(parent);
        pool.poke();
    }

    /** A call can overtake the news that the last push was cut off, and then waits for it. */
    private void takeCall(Parent parent, List<? extends Download> downloads, long nowUs) {
        if (parent.calledChunks == 0 || parent.link.inUse) {
            return;
        }
        boolean taken = false;
        for (Download download : downloads) {
            taken |= download.segment == parent.calledSegment && download.take(parent.link, parent.calledChunks, nowUs);
        }
        parent.calledChunks = 0;
        for (Parent each : parents) {
            each.isStale |= each.equals(parent) != taken;
        }
    }

    private void send(Parent to, List<? extends Download> downloads, long nowUs) {
        to.link.list(downloads, nowUs);
        to.isStale = false;
        if (to.unanswered == 0 || nowUs >= to.renewUs) {
            to.renewUs = nowUs + (to.link.answerUs(nowUs) << to.unanswered++);
        }
    }
}
