package hearthcast.lab.bench.placement;

import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.pool.RoundTrip;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.Scatter;

/**
 * Where and when a viewer asks again, by the rules of the product's {@code Search}, which needs a whole home to run. It is
 * harder on shards in two ways: a need's first ask is put off only by the home's silence, and none goes to another region.
 */
final class Pacing {
    static final long URGENT_US = 3_000_000;

    /** A need has two shards of its own, and then two others. */
    private static final int NEAR = 2;

    private static final int PLACES = 4;
    private static final int FREE_ASKS = 3;
    private static final int INSISTENT_ASKS = 8;

    /** How much longer it waits for any ask but the first in a row, and then for each further one. */
    private static final int PATIENCE_US = 150_000;

    private static final long SLOWER_US = 300_000;

    private final RegionHomes fleet;
    private final Wire wire;

    Pacing(RegionHomes fleet, Wire wire) {
        this.fleet = fleet;
        this.wire = wire;
    }

    /** As {@code Search.chooseShard}. */
    long chooseShard(AskingHome pool) {
        for (int left = PLACES; left > 0 && isPassedOver(pool, pool.place); left--) {
            pool.place = (pool.place + 1) % PLACES;
        }
        long dueUs = dueUs(pool, pool.place);
        for (int step = 1; step < PLACES && dueUs > wire.nowUs(); step++) {
            int at = (pool.place + step) % PLACES;
            dueUs = Math.min(dueUs, isPassedOver(pool, at) ? dueUs : dueUs(pool, at));
            pool.place = dueUs > wire.nowUs() ? pool.place : at;
        }
        return dueUs;
    }

    int shard(AskingHome pool) {
        return pool.ownShard >= 0 ? pool.ownShard : shardAt(pool, pool.place);
    }

    private long dueUs(AskingHome pool, int place) {
        return pool.manners.silence.dueUs(shardAt(pool, place), false, wire.nowUs());
    }

    /** Notes an ask, and returns when that is overdue. */
    long onAsked(AskingHome pool) {
        long now = wire.nowUs();
        boolean isPrompt = pool.unanswered == 0 && pool.owner != null && now >= pool.manners.congestedUntilUs;
        long slowerUs = Math.clamp(pool.unanswered++ - 1, 0, 8) * (insists(pool) ? SLOWER_US / 3 : SLOWER_US);
        pool.manners.onAsked(now);
        if (pool.owner != null) {
            pool.manners.silence.onSent(shard(pool), false, now, wire.random());
        }
        RoundTrip trip = pool.manners.roundTrip;
        return now + (isPrompt ? trip.promptUs() : trip.overdueUs() + PATIENCE_US) + slowerUs;
    }

    void onOverdue(AskingHome pool, int shard) {
        boolean live = fleet.library().isLive(pool.segment);
        if (pool.unanswered > (live ? 1 : NEAR)) {
            pool.manners.suspect(shard, wire.nowUs());
        }
        if (pool.place == NEAR - 1 && pool.unanswered == NEAR) {
            pool.place = 0;
            pool.againUs =
                    wire.nowUs() + Backoff.spread(pool.manners.roundTrip.overdueUs() + PATIENCE_US, wire.random());
        } else if (pool.unanswered > 1 || !live || pool.crowd) {
            moveOn(pool, wire.nowUs());
        }
    }

    /** The shard had too few boxes. */
    void onShort(AskingHome pool) {
        long now = wire.nowUs();
        if (pool.unanswered > NEAR && now >= pool.manners.congestedUntilUs) {
            pool.rounds = 0;
            pool.manners.forgive(now);
        }
        pool.unanswered = 0;
        pool.isNew = false;
        pool.againUs = now + (pool.isUrgent(now) ? 0 : Backoff.spread((pool.neededUs - now) / 16, wire.random()));
        moveOn(pool, pool.againUs);
    }

    /** When it may ask again. It has to look once more then, since its need may have become urgent. */
    long dueUs(AskingHome pool) {
        long now = wire.nowUs();
        boolean urgent = pool.isUrgent(now);
        boolean congested = now < pool.manners.congestedUntilUs;
        int free = (urgent ? (congested ? NEAR : FREE_ASKS) : congested ? 0 : 1) * (pool.isNew ? 2 : 1);
        long allowedUs = insists(pool) || pool.asks < free ? now : pool.manners.mayAskUs(urgent && !congested);
        long dueUs = Math.max(pool.againUs, allowedUs);
        return urgent ? dueUs : Math.min(Math.max(dueUs, pool.manners.congestedUntilUs), pool.neededUs - URGENT_US);
    }

    private boolean insists(AskingHome pool) {
        return pool.isNew
                && pool.isUrgent(wire.nowUs())
                && pool.asks < INSISTENT_ASKS
                && wire.nowUs() >= pool.manners.congestedUntilUs;
    }

    private void moveOn(AskingHome pool, long fromUs) {
        do {
            pool.place = (pool.place + 1) % PLACES;
        } while (pool.place >= NEAR && isPassedOver(pool, pool.place));
        if (pool.place == 0) {
            boolean desperate = pool.isUrgent(fromUs) && !pool.served;
            long pauseUs = desperate
                    ? Backoff.doubled(250_000, pool.rounds++, 2_000_000)
                    : Backoff.doubled(1_000_000, pool.rounds++, 6_000_000);
            pool.againUs = fromUs + (insists(pool) ? 0 : Backoff.spread(pauseUs, wire.random()));
        }
    }

    private boolean isPassedOver(AskingHome pool, int place) {
        return suspects(pool, place) || (place >= NEAR && !pool.crowd && !suspects(pool, 0) && !suspects(pool, 1));
    }

    private boolean suspects(AskingHome pool, int place) {
        return pool.manners.suspects(shardAt(pool, place), wire.nowUs());
    }

    private int shardAt(AskingHome pool, int place) {
        Region region = fleet.ownRegion();
        if (fleet.library().isLive(pool.segment)) {
            return pool.crowd && place < NEAR
                    ? region.choice(pool.id, place)
                    : region.choice(~SegmentKey.title(pool.segment), pool.crowd ? place - NEAR : place);
        }
        int shelf = Shelf.of(pool.segment);
        int swap = ((int) Scatter.mix(pool.id + shelf) & 1) ^ (pool.topsUp ? 1 : 0);
        return region.choice(shelf, place < NEAR ? place ^ swap : place);
    }
}
