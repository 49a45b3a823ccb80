package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.scheduler.ShelfIndex.Holders;
import hearthcast.wire.HaveDecoder;
import hearthcast.wire.PublishedDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that relays carry: each live rendition, and each on-demand segment whose crowd outgrows its shelf.
 *
 * <p>A crowd that starts one title together moves through it like a wave. Each segment gets its own relays, which copy
 * it once and serve it for as long as the wave lasts, and the demand for one segment warms the next few.
 */
final class Spreads {
    private static final int MOST_SPREADS = 4_096;
    private static final long PLAN_EVERY_US = 250_000;
    private static final long IDLE_US = 6_000_000;
    private static final int SEGMENTS_AHEAD = 2;

    /** A segment has a crowd when it draws this many requests a second, and this many for each holder. */
    private static final int CROWD = 5;

    private static final double CROWD_PER_HOLDER = 0.15;

    private final Context context;
    private final Roster roster;
    private final ShelfIndex index;
    private final RelayPlanner planner;
    private final Feeder feeder;
    private final PerSecond crowds = new PerSecond();
    private final Long2ObjectHashMap<Spread> byKey = new Long2ObjectHashMap<>();
    private final List<Spread> all = new ArrayList<>();

    Spreads(Context context, Roster roster, ShelfIndex index, RelayPlanner planner, Feeder feeder) {
        this.context = context;
        this.roster = roster;
        this.index = index;
        this.planner = planner;
        this.feeder = feeder;
    }

    @Nullable
    Spread of(long segment) {
        if (all.isEmpty()) {
            return null;
        }
        Spread live = byKey.get(SegmentKey.whole(segment));
        return live != null ? live : byKey.get(segment);
    }

    /** See {@link LookAhead}. */
    long peek(long segment) {
        return crowds.peek(segment);
    }

    boolean isPublished(long segment) {
        Spread spread = of(segment);
        return spread != null && SegmentKey.sequence(segment) <= spread.edge;
    }

    int relays(int title) {
        return all.stream()
                .filter(spread -> SegmentKey.title(spread.key) == title)
                .mapToInt(spread -> spread.relays.size())
                .sum();
    }

    /**
     * Notes an on-demand request's first ask, and returns whether relays carry its segment.
     *
     * @param hot whether another shard has found a crowd on this rendition
     */
    boolean onDemand(long segment, boolean hot) {
        Spread spread = of(segment);
        if (spread == null) {
            int perS = crowds.count(segment, context.nowUs);
            if (perS >= (hot ? CROWD / 2 : CROWD) && perS >= CROWD_PER_HOLDER * holderCount(segment)) {
                spread = start(segment, false);
                if (spread != null) {
                    spread.audience.assume(perS);
                }
            }
        }
        if (spread != null) {
            spread.audience.onRequest(SegmentKey.sequence(segment), context.nowUs);
        }
        return spread != null;
    }

    /**
     * Notes a live request. One that its own shard cannot serve, as after a restart, counts half there and half where
     * it is served: counting it in full at both would add relays just when a spread is late, and make it later. The
     * lowest rung is kept ready for everyone, since it costs little and is all that a late spread leaves.
     */
    void onLiveDemand(long segment, Title title, boolean inFull) {
        Spread own = of(segment);
        Spread lowest = of(SegmentKey.onTrack(segment, title.descend(SegmentKey.track(segment), Integer.MAX_VALUE)));
        if (lowest != null) {
            lowest.audience.onRequest(SegmentKey.sequence(segment), context.nowUs);
        }
        if (own != null && own != lowest && (inFull || context.random.nextBoolean())) {
            own.audience.onRequest(SegmentKey.sequence(segment), context.nowUs);
        }
    }

    void onPublished(PublishedDecoder published) {
        for (PublishedDecoder.EdgesDecoder edge : published.edges()) {
            long segment = edge.segment();
            Title title = context.catalog().title(SegmentKey.title(segment));
            Spread spread = title == null || !title.live() ? null : start(SegmentKey.whole(segment), true);
            if (spread != null) {
                spread.edgeHeardUs = context.nowUs;
                spread.edge = Math.max(spread.edge, SegmentKey.sequence(segment));
            }
        }
    }

    void onHave(Lender box, HaveDecoder have) {
        Spread spread = byKey.get(have.spread());
        Spread.Relay relay = spread == null ? null : spread.relayByBox.get(box.id);
        if (spread != null && relay != null && have.sequence() > relay.sequence) {
            relay.sequence = have.sequence();
            relay.first = have.first();
            relay.held = have.held();
            relay.heardUs = context.nowUs;
            feeder.feedFrom(spread, relay);
        }
    }

    /** A relay's ask. One from a box that is no relay here is dropped. */
    void park(Wish wish) {
        Spread spread = of(wish.segment);
        Spread.Relay relay = spread == null ? null : spread.relayByBox.get(wish.home);
        if (spread != null && relay != null) {
            wish.bytesPerS = relay.box.bytesPerS;
            feeder.park(spread, wish);
        }
    }

    /** Copies come before viewers: a relay that is kept waiting costs many viewers their source. */
    void feedFirst(Spread spread, Track track, long segment) {
        if (!spread.live) {
            feeder.feed(spread, track, SegmentKey.sequence(segment));
        }
    }

    void onSlotFreed(Lender box) {
        for (int at = 0; at < all.size(); at++) {
            Spread spread = all.get(at);
            Spread.Relay relay = spread.queues.isEmpty() ? null : spread.relayByBox.get(box.id);
            if (relay != null) {
                feeder.feedFrom(spread, relay);
            }
        }
    }

    void onTick() {
        int relays = 0;
        for (int at = all.size() - 1; at >= 0; at--) {
            Spread spread = all.get(at);
            if (!tend(spread)) {
                while (!spread.relays.isEmpty()) {
                    planner.dismiss(spread, spread.relays.size() - 1);
                }
                byKey.remove(all.remove(at).key);
            }
            relays += spread.relays.size();
        }
        context.counters.set(ShardCounter.NOW_RELAYS, relays);
    }

    /** Returns whether the spread is still needed. */
    private boolean tend(Spread spread) {
        Title title = context.catalog().title(SegmentKey.title(spread.key));
        Track track = context.catalog().track(spread.key);
        boolean idle = spread.audience.idleUs(context.nowUs) > IDLE_US && context.nowUs - spread.comingUs > IDLE_US;
        if (title == null || track == null || title.live() != spread.live || (idle && !spread.live)) {
            return false;
        }
        long elapsedUs = context.nowUs - spread.plannedUs;
        if (elapsedUs >= PLAN_EVERY_US) {
            spread.plannedUs = context.nowUs;
            spread.audience.update(elapsedUs, context.nowUs);
            planner.plan(spread, title, track, spread.live ? 0 : shelfBytesPerS(spread.key));
            if (!spread.live && !spread.relays.isEmpty()) {
                warmAhead(spread, track);
            }
        }
        feeder.feed(spread, track);
        return true;
    }

    private void warmAhead(Spread spread, Track track) {
        double perS = spread.audience.expectedPerS(0);
        int sequence = SegmentKey.sequence(spread.key);
        for (int next = sequence + 1;
                perS >= 1 && next <= sequence + SEGMENTS_AHEAD && next < track.segments();
                next++) {
            Spread ahead = start(SegmentKey.withSequence(spread.key, next), false);
            if (ahead != null && (perS > ahead.comingPerS || context.nowUs - ahead.comingUs > 2 * PLAN_EVERY_US)) {
                ahead.comingPerS = perS;
                ahead.comingUs = context.nowUs;
            }
        }
    }

    private int holderCount(long segment) {
        return index.holders(Shelf.of(segment)).size;
    }

    private double shelfBytesPerS(long segment) {
        Holders holders = index.holders(Shelf.of(segment));
        double bytesPerS = 0;
        for (int at = 0; at < holders.size; at++) {
            long entry = holders.entries[at];
            Lender box = index.holder(entry);
            if (box != null
                    && roster.isUsable(box)
                    && (Holders.titles(entry) & Shelf.titleBit(SegmentKey.title(segment))) != 0) {
                bytesPerS += box.bytesPerS;
            }
        }
        return bytesPerS;
    }

    /** The spread with this key, started if need be; null if there may be none. */
    private @Nullable Spread start(long key, boolean live) {
        Spread spread = byKey.get(key);
        if (spread == null
                && all.size() < MOST_SPREADS
                && SegmentKey.track(key) != Track.KEYS
                && live == (key == SegmentKey.whole(key))) {
            spread = new Spread(key, live, context.nowUs);
            byKey.put(key, spread);
            all.add(spread);
        }
        return spread;
    }
}
