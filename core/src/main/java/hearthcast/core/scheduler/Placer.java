package hearthcast.core.scheduler;

import hearthcast.core.Counters;
import hearthcast.core.Scatter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.wire.Purpose;
import org.jspecify.annotations.Nullable;

/** Decides one ask: boxes if any have time for it, else the origin, else the same a rung lower, else a box that has no time. */
final class Placer {
    private static final int MOST_ASKS_PER_S = 500;

    /** In a window, a home's first few runs are booked. Further ones get only what is left, and at last no box. */
    private static final long RUN_WINDOW_US = 16_000_000;

    private static final int BOOKED_RUNS = 16;
    private static final int MOST_RUNS = 128;

    /** A run is this short if its rung should soon be reconsidered. */
    private static final int LOWERED_SEGMENTS = 4;

    private static final double LONGEST_RUN_S = 64;

    /** How far beyond the live edge a run may be arranged. */
    private static final int LIVE_AHEAD = 4;

    private static final int RETRY_US = 150_000;
    private static final int SEED_RETRY_US = 400_000;
    private static final int COPY_RETRY_US = 4_000_000;
    private static final int LEAST_EDGE_RETRY_US = 50_000;

    /** On the cap, reading ahead is dearer than any rung, and a player that cannot step down pays a part of its rung's cost. */
    private static final double AHEAD_COST = 1.15;

    private static final double PINNED_COST = 0.3;

    /** How far a viewer's turn moves the thresholds of a {@link RungBucket}. */
    private static final double TURN_SPREAD = 0.2;

    /**
     * Beyond this load, a viewer that cannot wait its turn is given one segment at a time, on boxes that are free just now.
     * That takes many more asks, but leaves no gaps between bookings.
     */
    private static final double SINGLE_LOAD = 0.45;

    /** Relays count as this busy for their {@link Pressure}, and each as so many asks that found nothing wrong. */
    private static final double LIVE_LOAD = 0.7;

    private static final int ASKS_PER_RELAY = 2;
    /** A live viewer that is still looking for a source with this little time left shows that relays are late. */
    private static final int DESPERATE_US = 850_000;

    private static final double SHORTAGE_MISS_SHARE = 0.55;

    private final Supply supply;
    private final Census census;
    private final Swarms swarms;
    private final LiveEdges edges;
    private final Central central;
    private final Pressure pressure;
    private final Answers answers;
    private final Counters<ShardCounter> counters;
    private final int runSegments;
    private final RateCounter asksByHome = new RateCounter(1_000_000);
    private final RateCounter runsByHome = new RateCounter(RUN_WINDOW_US);
    /** Relays that are late only get later if all their viewers look for others. A lower rung lets them catch up. */
    private final Pressure livePressure = new Pressure();

    private double missShare;

    // The decision in hand.
    private int track;
    private int advised;
    private int segments;
    private boolean covered;
    private boolean crowd;
    private boolean overLimit;
    private Central.@Nullable Lease lease;

    Placer(
            Supply supply,
            Census census,
            Swarms swarms,
            LiveEdges edges,
            Central central,
            Pressure pressure,
            Answers answers,
            Counters<ShardCounter> counters,
            int runSegments) {
        this.supply = supply;
        this.census = census;
        this.swarms = swarms;
        this.edges = edges;
        this.central = central;
        this.pressure = pressure;
        this.answers = answers;
        this.counters = counters;
        this.runSegments = runSegments;
    }

    /** Whether most viewers' asks, for any title, find no box. */
    boolean isShortage() {
        return missShare > SHORTAGE_MISS_SHARE;
    }

    void onTick(long elapsedUs, long nowUs) {
        livePressure.onTick(LIVE_LOAD, swarms.relays() * ASKS_PER_RELAY, nowUs);
        missShare *= Math.max(0, 1 - (double) elapsedUs / 10e6);
    }

    /**
     * Answers the ask, and returns for how many segments it was given sources.
     *
     * @param title null if it is not in the catalogue
     * @param link the asker's inbound link, if it is in another region
     */
    int place(Question ask, @Nullable Title title, Abroad.@Nullable Link link) {
        Track asked = title == null ? null : title.track(ask.track());
        LiveEdges.Edge edge = title != null && title.live() ? edges.of(ask.segment) : null;
        track = ask.track();
        advised = track;
        covered = false;
        crowd = false;
        lease = null;
        answers.clear();
        ask.single =
                ask.isForViewer() && !ask.buffered && title != null && !title.live() && census.load() > SINGLE_LOAD;
        overLimit = asksByHome.count(ask.home, ask.nowUs) > MOST_ASKS_PER_S;
        if (title == null || asked == null || overLimit || (ask.unbookedOn(track) | ask.missing) == 0) {
            counters.add(ShardCounter.ASKS_OVER_LIMIT, overLimit ? 1 : 0);
        } else if (track == Track.KEYS) {
            lease = ask.central && link == null
                    ? central.forViewer(ask, ask.segment, -1, asked.segmentBytes(), 0)
                    : null;
        } else if (title.live()
                ? edge != null && ask.sequence() <= edge.sequence + LIVE_AHEAD
                : ask.sequence() < asked.segments()) {
            boolean published = edge == null || ask.sequence() <= edge.sequence;
            crowd = title.live() && ask.isForViewer() && !ask.crowd && swarms.isCrowded(ask.segment);
            if (ask.isForViewer() && !crowd) {
                forViewer(ask, title, link, published && ask.central && link == null && ask.missing != 0);
            } else if (!crowd) {
                forCopy(ask, title, asked, link, published && ask.central && link == null && ask.missing != 0);
            }
        }
        reply(ask, asked, edge);
        return covered ? segments : lease == null ? 0 : 1;
    }

    private void forViewer(Question ask, Title title, Abroad.@Nullable Link link, boolean mayUseOrigin) {
        int top = title.top(track);
        advised = pressure.track(ask.home, title, top, ask.nowUs);
        advised = link == null ? advised : link.pressure.track(ask.home, title, advised, ask.nowUs);
        if (title.live()) {
            livePressure.onAsk(false, ask.distrust && ask.slackUs < DESPERATE_US);
            advised = livePressure.track(ask.home, title, advised, ask.nowUs);
        }
        boolean tooHigh = advised != track && title.isWithin(advised, track);
        if (mayUseOrigin) {
            central.want(bytes(title, track, ask.missing));
        }
        track = tooHigh && (ask.flexible || ask.lastResort) ? advised : track;
        boolean missed = false;
        int onCap = top;
        for (int start = track; ; track = title.descend(track, 1)) {
            boolean isLowest = title.rungsBelow(track) == 0;
            covered = (!tooHigh || track != ask.track() || ask.urgent) && fromBoxes(ask, title, link, false);
            if (track == start) {
                missed = !covered;
                if (!supply.isHeld() && ask.first && link == null) {
                    central.onCold(bytes(title, track, -1));
                }
            }
            if (!covered && track == start) {
                onCap = affordable(ask, title, top);
            }
            if (mayUseOrigin && (!covered || ask.distrust)) {
                // The shortage of boxes is no reason to give less of the cap than it can afford.
                int onBoxes = track;
                track = !covered
                                && track == start
                                && title.isWithin(track, onCap)
                                && title.isWithin(onCap, ask.track())
                                && tooHigh
                        ? onCap
                        : track;
                lease = fromOrigin(ask, title, top);
                track = lease == null ? onBoxes : track;
            }
            covered &= lease == null || !title.live() || ask.unbookedOn(track) != 0;
            if (covered || lease != null || !ask.lastResort || isLowest) {
                break;
            }
        }
        boolean starved = !covered && lease == null && (mayUseOrigin || (link != null && ask.lastResort));
        starved &= ask.urgent || (ask.lastResort && title.rungsBelow(track) == 0);
        if (starved) {
            counters.increment(ShardCounter.ASKS_UNMET_LAST_RESORT);
            covered = ask.nowhereElse && fromBoxes(ask, title, link, true);
        }
        if (link == null) {
            missShare += ((missed ? 1 : 0) - missShare) * 0.03;
            counters.add(ShardCounter.ASKS_FIRST, ask.first ? 1 : 0);
        } else {
            link.pressure.onAsk(starved && !covered, false);
        }
        pressure.onAsk(
                starved && supply.isHeld() && (covered || link == null), ask.distrust && covered && !title.live());
        if (covered && track != ask.track()) {
            advised = track;
        } else if (starved || (missed && !covered && (mayUseOrigin || isShortage()))) {
            advised = lease != null && (track != ask.track() || track == top) ? track : onCap;
        }
        boolean partly = !covered
                && !ask.central
                && !tooHigh
                && link == null
                && !title.live()
                && !isShortage()
                && supply.hasPart();
        if (covered || partly) {
            grant(ask, title, link, advised == top && !starved);
        }
    }

    private void forCopy(Question ask, Title title, Track asked, Abroad.@Nullable Link link, boolean mayUseOrigin) {
        covered = fromBoxes(ask, title, link, false);
        double bytes = Chunks.bytes(asked.segmentBytes(), ask.missing);
        if (covered) {
            grant(ask, title, link, true);
        } else if (mayUseOrigin && ask.purpose == Purpose.RELAY) {
            lease = central.forRelay(ask, ask.segment, ask.missing, bytes, title.rungsBelow(track) == 0);
        } else if (mayUseOrigin && ask.purpose == Purpose.SEED) {
            central.want(bytes);
            lease = central.forShelf(ask, ask.segment, asked.segmentBytes());
        }
    }

    private boolean fromBoxes(Question ask, Title title, Abroad.@Nullable Link link, boolean overbook) {
        boolean originHasRoom = !central.isCold() && central.isQuiet(ask.nowUs);
        return supply.find(ask, title, track, link != null, overbook, originHasRoom)
                && (link == null || link.allows(rate(ask, title), title.rungsBelow(track) == 0 || ask.isForShelf()));
    }

    private Central.@Nullable Lease fromOrigin(Question ask, Title title, int top) {
        int chunks = ask.missingOn(track);
        double bytes = bytes(title, track, chunks);
        boolean mayWait = !ask.urgent && !ask.flexible;
        double cost = mayWait
                ? AHEAD_COST
                : cost(ask, title, top, bytes)
                        * ((ask.lastResort || ask.flexible) && !(title.live() && chunks != -1) ? 1 : PINNED_COST);
        return central.forViewer(ask, SegmentKey.onTrack(ask.segment, track), chunks, bytes, cost);
    }

    /** The best rung that the cap could give this viewer now. */
    private int affordable(Question ask, Title title, int top) {
        int rung = top;
        while (title.rungsBelow(rung) > 0
                && !central.affords(bytes(title, rung, -1), cost(ask, title, top, bytes(title, rung, -1)), ask.nowUs)) {
            rung = title.descend(rung, 1);
        }
        return rung;
    }

    /** Where this many bytes lie, on a log scale, between a segment of the ladder's lowest rung and one of its top. */
    private static double cost(Question ask, Title title, int top, double bytes) {
        double least = bytes(title, title.lowest(top), -1);
        double most = bytes(title, top, -1);
        return bytes <= least || most <= least
                ? 0
                : Math.log(bytes / least)
                        / Math.log(most / least)
                        * (1 + TURN_SPREAD * (Pressure.turn(ask.home, ask.nowUs) - 0.5));
    }

    private void grant(Question ask, Title title, Abroad.@Nullable Link link, boolean inFull) {
        // A household's copies are counted apart from its player. From the old layout they come a segment at a time.
        int runs = runsByHome.count(ask.isForViewer() ? ask.home : ~ask.home, ask.nowUs)
                / (supply.isStriped() || ask.single ? 4 : 1);
        if (runs > MOST_RUNS && !(ask.isForShelf() && supply.isStriped())) {
            covered = false;
            overLimit = true;
            return;
        }
        Track rung = title.tracks().get(track);
        int sequence = ask.sequence();
        int most = Math.clamp((long) (LONGEST_RUN_S / Plan.periodS(rung)), 1, runSegments);
        // Live viewers all move in step, so their runs differ in length and do not all end together.
        segments = title.live()
                ? most - Math.floorMod(Scatter.mix(ask.home + ask.number), most / 4 + 1)
                : Math.min(most, Math.min(Shelf.runEnd(sequence), rung.segments()) - sequence);
        segments = supply.isStriped() || ask.single ? 1 : inFull ? segments : Math.min(segments, LOWERED_SEGMENTS);
        double runS = ask.isForShelf()
                ? (double) segments * rung.segmentBytes() / supply.plan.box(0).bytesPerS
                : segments * Plan.periodS(rung);
        long runUs = (long) (runS * 1e6);
        if (runs > BOOKED_RUNS) {
            supply.plan.dropSpares();
        }
        answers.grant(ask, supply.plan, title, track, segments, runs > BOOKED_RUNS ? 0 : runUs);
        swarms.commit(supply.plan, SegmentKey.onTrack(ask.segment, track), title.live(), ask.nowUs);
        counters.add(ShardCounter.LEASES_RELAY, supply.plan.stripe(0) == 0 ? 0 : supply.plan.size());
        if (link != null) {
            link.book(rate(ask, title), ask.nowUs + runUs);
            counters.increment(ShardCounter.LEASES_ABROAD);
        }
    }

    private void reply(Question ask, @Nullable Track asked, LiveEdges.@Nullable Edge edge) {
        boolean served = covered || lease != null;
        counters.add(ShardCounter.ASKS_UNMET, served || crowd || (ask.unbooked | ask.missing) == 0 ? 0 : 1);
        counters.add(ShardCounter.ANSWERS_LOWERED, served && track != ask.track() ? 1 : 0);
        long retryUs =
                ask.purpose == Purpose.STOCK ? COPY_RETRY_US : ask.purpose == Purpose.SEED ? SEED_RETRY_US : RETRY_US;
        long ageUs = edge == null ? 0 : ask.nowUs - edge.publishedUs;
        if (edge != null && asked != null && ask.sequence() > edge.sequence) {
            // Until the segment is due, and then ever less often while the encoder is late.
            long earlyUs = Math.min(ask.sequence() - edge.sequence, LIVE_AHEAD) * 1_000L * asked.segmentMs() - ageUs;
            retryUs = Math.clamp(
                    Math.max(earlyUs - LEAST_EDGE_RETRY_US / 2, -earlyUs / 4), LEAST_EDGE_RETRY_US, 1_000_000);
        }
        answers.begin(ask, served ? track : ask.track())
                .advised((short) advised)
                .retryUs((int) retryUs)
                .liveEdge(edge != null && edge.isFresh(ask.nowUs) ? edge.sequence : -1)
                .edgeAgeUs((int) Math.min(ageUs, Integer.MAX_VALUE))
                .down(central.down())
                .flags()
                .covered(covered)
                .shortage(isShortage())
                .crowd(crowd)
                .single(ask.single)
                .congested(ask.congested)
                .overLimit(overLimit);
        answers.reply(ask, supply.plan, lease);
    }

    private double rate(Question ask, Title title) {
        return bytes(title, track, ask.unbookedOn(track))
                / Plan.periodS(title.tracks().get(track));
    }

    private static double bytes(Title title, int number, int chunks) {
        return Chunks.bytes(title.tracks().get(number).segmentBytes(), chunks);
    }
}
