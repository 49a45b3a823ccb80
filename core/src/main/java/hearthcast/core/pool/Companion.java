package hearthcast.core.pool;

import hearthcast.core.catalog.Reel;
import hearthcast.protocol.auth.Worth;
import java.util.List;

/**
 * Lets a pool for sound or subtitles use the grants of the picture's pool for the same run, which spares the shard an ask and its notices.
 * Only a run that is arranged ahead waits for that, so no start does. A pool that then finds itself short asks like any other.
 */
final class Companion {
    /** With less time left it asks for itself. That leaves time for a round of shards, and a pause, before it is urgent. */
    private static final long LEAST_LEFT_US = 6_000_000;

    private static final long LOOK_EVERY_US = 500_000;

    /** A grant has one lease at a time, so the picture must leave its boxes idle for most of the time. */
    private static final double SUPPLIED_TIMES = 4;

    private Companion() {}

    /** Gives the pool what boxes it can. Returns until when it should not ask, which may be in the past. */
    static long supply(Pools home, Pool pool, Search search, long nowUs) {
        Reel reel = pool.reel;
        if (reel.top() > 0 || reel.title().live() || home.forCopy) {
            return nowUs;
        }
        int listed = reel.track(0).largestBytes();
        int largestBytes = listed > 0 ? listed : Worth.UNKNOWN_SEGMENT_BYTES;
        List.copyOf(pool.links()).stream()
                .filter(link -> !link.pool.equals(pool) && !link.inUse && !link.serves(largestBytes))
                .forEach(pool::forget);
        if (home.isBlind() || (!search.hasAsked() && pool.neededUs() - nowUs < LEAST_LEFT_US)) {
            return nowUs;
        }
        boolean mayCome = false;
        for (Pool picture : home.all()) {
            if (picture.reel.hasCompanion(reel)) {
                if (share(picture, pool, search, largestBytes)) {
                    return nowUs;
                }
                mayCome = !picture.hasSearched() || picture.lacking(nowUs) != 0;
                break;
            }
            mayCome |= picture.reel.end() == reel.first()
                    && picture.reel.at(reel.first()).hasCompanion(reel);
        }
        return mayCome && !search.hasAsked() ? nowUs + LOOK_EVERY_US : nowUs;
    }

    /** Returns whether the picture has enough to share. */
    private static boolean share(Pool picture, Pool pool, Search search, int largestBytes) {
        List<Link> fit = picture.links().stream()
                .filter(link -> link.isConnected() && link.faults == 0 && link.serves(largestBytes))
                .toList();
        if (fit.size() < Pool.ENOUGH
                || fit.stream().mapToDouble(Link::bytesPerS).sum()
                        < SUPPLIED_TIMES * picture.reel.bytesPerS(picture.bestRung())) {
            return false;
        }
        fit.stream()
                .filter(link -> pool.links().stream().noneMatch(own -> own.grant.box() == link.grant.box()))
                .forEach(pool::adopt);
        if (!search.hasAsked()) {
            search.onSupplied();
        }
        return true;
    }
}
