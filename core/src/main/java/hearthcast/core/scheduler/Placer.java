package hearthcast.core.scheduler;

import hearthcast.core.auth.HomeId;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AnswerEncoder;
import hearthcast.wire.Purpose;
import org.jspecify.annotations.Nullable;

/** Decides one ask: boxes if any can deliver in time, else the origin, else the same a rung lower, else nothing. */
final class Placer {
    static final int SAMPLES = 3;
    private static final int STARTUP_SAMPLES = 10;

    /** Beyond so many asks in a second a home no longer sways the shard's idea of demand; then it is refused. */
    private static final int MODEST_ASKS_PER_S = 4;

    private static final int MOST_ASKS_PER_S = 500;

    private static final int STOCK_RETRY_US = 1_000_000;

    /** Dearer than any viewer's choice, so that copies get only what viewers leave of a link. */
    private static final double STOCK_DEARNESS = 1.3;

    /** A person is waiting for a first segment, so it should take this share of the usual budget. */
    private static final double STARTUP_SHARE = 0.17;

    /** The origin is taken to send a segment in this share of its playing time. */
    private static final double CENTRAL_SPEED = 0.12;

    /** How far a viewer's turn moves the thresholds of an {@link Allowance}. */
    private static final double TURN_SPREAD = 0.2;

    private final Context context;
    private final Slots slots;
    private final ShelfIndex index;
    private final Spreads spreads;
    private final Central central;
    private final Abroad abroad;
    private final Load load;
    private final Answers answers;
    private final Shortlist shortlist;
    private final PerSecond asksByHome = new PerSecond();
    private final Split split = new Split();
    private boolean held;
    private boolean modest;

    Placer(
            Context context,
            Roster roster,
            Slots slots,
            ShelfIndex index,
            Spreads spreads,
            Central central,
            Abroad abroad,
            Load load,
            Answers answers) {
        this.context = context;
        this.slots = slots;
        this.index = index;
        this.spreads = spreads;
        this.central = central;
        this.abroad = abroad;
        this.load = load;
        this.answers = answers;
        this.shortlist = new Shortlist(context, roster);
    }

    /** See {@link LookAhead}. */
    long peek(long home, long segment) {
        return asksByHome.peek(home) + slots.peek(home) + spreads.peek(segment);
    }

    void place(Wish wish) {
        Title title = context.catalog().title(SegmentKey.title(wish.segment));
        int asked = SegmentKey.track(wish.segment);
        Track track = title == null ? null : title.track(asked);
        held = false;
        int asksPerS = asksByHome.count(wish.home, context.nowUs);
        modest = asksPerS <= MODEST_ASKS_PER_S;
        load.onAsk();
        if (title == null || track == null || (asked != Track.KEYS && !exists(wish.segment, title, track))) {
            unmet(wish, false);
            return;
        }
        if (slots.allowance(wish.home) <= 0 || asksPerS > MOST_ASKS_PER_S) {
            context.count(ShardCounter.ASKS_OVER_LIMIT);
            unmet(wish, true);
            return;
        }

        boolean isAbroad = HomeId.region(wish.home) != context.region;
        Allowance link = isAbroad ? abroad.to(HomeId.region(wish.home)) : null;
        boolean welcome = !isAbroad || (link != null && !load.isFull());

        boolean met = welcome && place(wish, title, track, link);
        if (wish.first && wish.isForViewer() && !isAbroad && modest) {
            context.count(ShardCounter.ASKS_FIRST);
            if (title.live()) {
                spreads.onLiveDemand(wish.segment, title, met);
            } else if (!spreads.onDemand(wish.segment, wish.hot)) {
                load.onFirst(met, track.segmentBytes());
            }
            if (!held && !met) {
                central.onCold(track.segmentBytes());
            }
        } else if (met && title.live() && wish.isForViewer() && !wish.rescue && modest) {
            spreads.onLiveDemand(wish.segment, title, false);
        }
        if (!met) {
            if (wish.lastResort && !isAbroad) {
                context.count(ShardCounter.ASKS_UNMET_LAST_RESORT);
                load.onLastResortDenied(modest && spreads.of(wish.segment) == null);
            }
            unmet(wish, false);
        }
    }

    private boolean exists(long segment, Title title, Track track) {
        return title.live() ? spreads.isPublished(segment) : SegmentKey.sequence(segment) < track.segments();
    }

    private boolean place(Wish wish, Title title, Track asked, @Nullable Allowance link) {
        int start = SegmentKey.track(wish.segment);
        if (start == Track.KEYS) {
            return link == null && fromCentral(wish, start, asked, wish.chunks, 0);
        }
        if (wish.central && !wish.lastResort && wish.purpose != Purpose.STOCK && modest) {
            central.want(bytes(asked, wish.chunks));
        }
        // Links steer rungs by themselves; only the boxes' shortage has to be shared out here.
        int onBoxes = wish.flexible && !title.live() ? load.lowered(wish.home, title, start) : start;
        int rungsLeft = title.rungsBelow(onBoxes);
        for (int rungs = title.rungsBelow(start), number = start;
                rungs >= 0;
                rungs--, number = title.descend(number, 1)) {
            Track track = title.tracks().get(number);
            int chunks = number == start ? wish.chunks : Chunks.COUNT;
            double dearness = link == null && !wish.central ? 0 : dearness(wish, title, bytes(track, chunks));
            boolean boxes = wish.lastResort ? rungs <= rungsLeft : rungs == rungsLeft;
            boolean origin = wish.central && link == null && (wish.lastResort || number == start);
            if ((boxes && fromBoxes(wish, title, number, chunks, link, dearness))
                    || (origin && fromCentral(wish, number, track, chunks, dearness))) {
                return true;
            }
            if (!wish.lastResort && rungs <= rungsLeft) {
                break;
            }
        }
        return false;
    }

    private boolean fromBoxes(
            Wish wish, Title title, int number, int chunks, @Nullable Allowance link, double dearness) {
        Track track = title.tracks().get(number);
        double bytes = bytes(track, chunks);
        if (link != null && !link.allows(bytes, dearness, context.nowUs)) {
            return false;
        }
        long segment = SegmentKey.onTrack(wish.segment, number);
        Spread spread = spreads.of(segment);
        if (spread != null) {
            spreads.feedFirst(spread, track, segment);
        }
        boolean hurry = wish.purpose == Purpose.STARTUP
                && link == null
                && !load.isFull()
                && (spread == null || spread.queues.size() < 2 && title.live());
        int aimUs = hurry ? (int) (wish.budgetUs * STARTUP_SHARE) : wish.budgetUs;
        int draw = context.draw(wish.home, wish.number);
        shortlist.clear(hurry ? STARTUP_SAMPLES : SAMPLES + wish.avoided, (float) (bytes * 1e6 / wish.budgetUs), draw);
        if (spread != null) {
            shortlist.sample(spread, SegmentKey.sequence(segment));
        }
        if (!title.live()) {
            shortlist.sample(index.holders(Shelf.of(segment)), segment, draw);
        }
        held |= shortlist.isHeld();
        if (!load.admits(wish)) {
            return false;
        }
        int most = Math.min(Sizes.MAX_GRANTS, slots.allowance(wish.home));
        if (context.tuning.sources() > 1 && wish.first && wish.isForViewer() && !hurry) {
            most = Math.min(most, context.tuning.sources());
            aimUs = 1;
        }
        boolean whole = split.plan(shortlist, wish, most, chunks, track.segmentBytes(), aimUs);
        // A part is worth having only if the rest can still be found at this rung.
        boolean partial = !whole
                && split.covered() > 0
                && number == SegmentKey.track(wish.segment)
                && link == null
                && !wish.central
                && !load.isShortage();
        if (!whole && !partial) {
            return false;
        }
        if (wish.rescue && wish.isForViewer() && !load.takeHedge()) {
            context.count(ShardCounter.ASKS_OVER_HEDGE_BUDGET);
            return false;
        }
        load.earnHedges(wish.rescue ? 0 : split.size());
        if (partial) {
            context.count(ShardCounter.ANSWERS_PARTIAL);
        }
        if (spread == null) {
            load.onGranted(bytes(track, split.covered()));
        }
        if (link != null) {
            link.take(bytes);
            context.count(ShardCounter.LEASES_ABROAD);
        }
        begin(wish, number, split.size());
        split.grant(answers);
        answers.reply();
        return true;
    }

    private boolean fromCentral(Wish wish, int number, Track track, int chunks, double dearness) {
        double bytes = bytes(track, chunks);
        double takesUs =
                central.delayUs(bytes) + track.segmentMs() * 1e3 * CENTRAL_SPEED * chunks / Chunks.COUNT * dearness;
        boolean inTime = takesUs < wish.leaseUs || dearness == 0;
        if (!inTime
                || !(wish.purpose == Purpose.STOCK
                        ? !held && central.takeForStock(bytes)
                        : central.allows(wish.home, bytes, dearness))) {
            return false;
        }
        begin(wish, number, 1);
        answers.grantCentral(chunks, bytes);
        if (wish.lastResort && dearness > 0) {
            load.onCentralToSpare();
        }
        answers.reply();
        return true;
    }

    /** Where this many bytes lie, on a log scale, between the cheapest way to serve the ask and its rung in full. */
    private double dearness(Wish wish, Title title, double bytes) {
        if (wish.purpose == Purpose.STOCK) {
            return STOCK_DEARNESS;
        }
        Track lowest = title.tracks().get(title.descend(SegmentKey.track(wish.segment), Integer.MAX_VALUE));
        int topBytes = 0;
        for (Track track : title.tracks()) {
            topBytes = Math.max(topBytes, track.segmentBytes());
        }
        if (bytes <= lowest.segmentBytes() || topBytes <= lowest.segmentBytes() || wish.purpose == Purpose.SEED) {
            return 0;
        }
        double least = Math.max(1, lowest.segmentBytes());
        return Math.log(bytes / least) / Math.log(topBytes / least) * (1 + TURN_SPREAD * (load.turn(wish.home) - 0.5));
    }

    private void unmet(Wish wish, boolean overLimit) {
        context.count(ShardCounter.ASKS_UNMET);
        begin(wish, SegmentKey.track(wish.segment), 0).flags().overLimit(overLimit);
        answers.reply();
    }

    private AnswerEncoder begin(Wish wish, int track, int grants) {
        if (track != SegmentKey.track(wish.segment)) {
            context.count(ShardCounter.ANSWERS_LOWERED);
        }
        Spread spread = spreads.of(wish.segment);
        AnswerEncoder answer = answers.begin(wish, track, grants)
                .retryUs(wish.purpose == Purpose.STOCK ? STOCK_RETRY_US : load.retryUs())
                .liveEdge(spread == null ? -1 : spread.freshEdge(context.nowUs));
        answer.flags().shortage(load.isShortage()).held(held).hot(spread != null && !spread.live);
        return answer;
    }

    private static double bytes(Track track, int chunks) {
        return (double) track.segmentBytes() * chunks / Chunks.COUNT;
    }
}
