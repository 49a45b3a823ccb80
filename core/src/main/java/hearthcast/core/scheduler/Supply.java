package hearthcast.core.scheduler;

import hearthcast.core.Scatter;
import hearthcast.core.auth.Keyring;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.StripedShelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Purpose;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Finds boxes for one ask on one rung: the holders of its shelf, or relays. The result is left in the plan. */
final class Supply {
    private static final int SAMPLES = 4;
    private static final int URGENT_SAMPLES = 10;

    /** The share of a box's time that may be booked, for viewers who can wait their turn and for those who cannot. */
    private static final double BUFFERED_LOAD = 0.92;

    private static final double UNBUFFERED_LOAD = 0.85;

    /** A neighbour's viewers leave some room for the region's own. */
    private static final double GUEST_MARGIN = 0.08;

    private static final double OVERBOOKED_LOAD = 2;

    /** A background copy takes a box that has next to nothing else to do. */
    private static final double IDLE_LOAD = 0.05;

    private static final double SCARCE_LOAD = 2.5;

    /** Relays are enlisted for on-demand video only while the shard has this much to spare. */
    private static final double RELAYING_LOAD = 0.6;

    /** A run is relayed once so many asks for it in a window have found no holder. */
    private static final int CROWD = 8;

    private static final long CROWD_WINDOW_US = 4_000_000;

    final Plan plan = new Plan();
    private final Roster roster;
    private final ShelfIndex index;
    private final Swarms swarms;
    private final Census census;
    private final Shortlist shortlist;
    private final RateCounter misses = new RateCounter(CROWD_WINDOW_US);
    private final Supplier<Keyring> keys;
    private final Predicate<Member> eligible = this::isEligible;
    private final long salt;
    private long asker;
    private long nowUs;
    private boolean held;
    private boolean striped;

    Supply(Roster roster, ShelfIndex index, Swarms swarms, Census census, Supplier<Keyring> keys, long salt) {
        this.roster = roster;
        this.index = index;
        this.swarms = swarms;
        this.census = census;
        this.keys = keys;
        this.salt = salt;
        this.shortlist = new Shortlist(roster);
    }

    /** Whether any box that was here lately has the segment that was looked for last. */
    boolean isHeld() {
        return held;
    }

    /** Whether a plan that does not cover the ask still has holders that are worth granting. */
    boolean hasPart() {
        return plan.size() > 0 && plan.stripe(0) == 0 && Integer.bitCount(plan.covered()) >= Chunks.COUNT / 4;
    }

    /** Whether the plan's boxes hold only the one segment, on a shelf of the old layout. */
    boolean isStriped() {
        return striped;
    }

    /**
     * Returns whether the plan covers the ask.
     *
     * @param overbook whether to book boxes that have no time left, which slows all their runs alike
     * @param originHasRoom whether a relay could fetch this rung from the origin
     */
    boolean find(Question ask, Title title, int number, boolean isGuest, boolean overbook, boolean originHasRoom) {
        asker = ask.home;
        nowUs = ask.nowUs;
        striped = false;
        held = title.live();
        Track track = title.tracks().get(number);
        if (ask.purpose == Purpose.RELAY) {
            return swarms.planParent(plan, ask, title, track, !title.live() || !originHasRoom, eligible)
                    || (!title.live() && fromShelf(ask, title, number, OVERBOOKED_LOAD));
        } else if (title.live()) {
            return swarms.plan(plan, ask, title, number, overbook, eligible);
        } else if (ask.isForShelf()) {
            return forCopy(ask, title, number);
        }
        double mostLoad = (ask.buffered ? BUFFERED_LOAD : UNBUFFERED_LOAD) - (isGuest ? GUEST_MARGIN : 0);
        if (fromShelf(ask, title, number, overbook ? OVERBOOKED_LOAD : mostLoad)) {
            return true;
        }
        long segment = SegmentKey.onTrack(ask.segment, number);
        boolean relayed = !isGuest
                && !overbook
                && !census.isOutage()
                && census.load() < RELAYING_LOAD
                && (swarms.exists(segment, false) || (!ask.first && mayStartRelays(ask, segment, originHasRoom)));
        return relayed && swarms.plan(plan, ask, title, number, false, eligible);
    }

    /** A root needs a source that is not swamped already. */
    private boolean mayStartRelays(Question ask, long segment, boolean originHasRoom) {
        long run = SegmentKey.withSequence(segment, Shelf.runEnd(ask.sequence()));
        return misses.count(run, nowUs) >= CROWD
                && (held
                        ? !striped && shortlist.size() > 0 && shortlist.get(0).load() < OVERBOOKED_LOAD
                        : originHasRoom);
    }

    private boolean fromShelf(Question ask, Title title, int number, double mostLoad) {
        Track track = title.tracks().get(number);
        sample(ask, title, number, ask.urgent ? URGENT_SAMPLES : SAMPLES);
        return plan.split(shortlist, ask, number, track, mostLoad, eligible);
    }

    /** While a shelf's holders are few or all busy, its copies go before its viewers, or it would never have more. */
    private boolean forCopy(Question ask, Title title, int number) {
        sample(ask, title, number, URGENT_SAMPLES);
        plan.clear();
        for (int rank = 0; rank < shortlist.size() && plan.size() == 0; rank++) {
            Member box = shortlist.get(rank);
            if (box.load() <= (shortlist.size() <= Sizes.MAX_GRANTS || ask.nowhereElse ? SCARCE_LOAD : IDLE_LOAD)
                    && isEligible(box)) {
                plan.add(box, -1, 0);
            }
        }
        return plan.size() > 0;
    }

    private void sample(Question ask, Title title, int number, int samples) {
        Track track = title.tracks().get(number);
        float good = (float) (1.2 * track.segmentBytes() / Plan.periodS(track));
        int draw = (int) Scatter.mix(Scatter.mix(salt + ask.home) + ask.number);
        shortlist.sample(index.holders(Shelf.of(ask.segment)), Shelf.cell(title, number), ask, samples, good, draw);
        held = shortlist.isHeld();
        Holders old = index.holders(StripedShelf.of(ask.segment));
        striped = old.size > 0 && (shortlist.size() == 0 || shortlist.get(0).load() > UNBUFFERED_LOAD / 2);
        if (striped) {
            shortlist.sample(old, StripedShelf.titleBit(title.id()), ask, samples, good, draw);
            held |= shortlist.isHeld();
            if (shortlist.size() == 0) {
                striped = false;
                shortlist.sample(
                        index.holders(Shelf.of(ask.segment)), Shelf.cell(title, number), ask, samples, good, draw);
            }
        }
    }

    /** A mark may be a tick old, or far older if the process was paused. */
    private boolean isEligible(Member box) {
        return box.id != asker && roster.isPresent(box, nowUs) && !keys.get().isRevoked(box.id);
    }
}
