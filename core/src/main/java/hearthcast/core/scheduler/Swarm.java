package hearthcast.core.scheduler;

import hearthcast.core.catalog.Track;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The relays of one stripe of a rendition, and the tree in which they feed each other. A few roots fetch from the origin or
 * a shelf. A stripe is small, so each level of the tree costs a fraction of a segment's time, and slow boxes can take part.
 */
final class Swarm {
    private static final int FAN_OUT = 5;
    private static final int RELAYS_PER_ROOT = 20;
    private static final int SPARING_RELAYS_PER_ROOT = 40;
    /** While the cap is short, only so many more than are due may be roots for want of a parent. */
    private static final int SPARE_ROOTS = 1;

    private static final int SAMPLES = 24;
    private static final int PARENT_SAMPLES = 64;

    /** Viewers leave the rest of a relay's time to the relays that it feeds. */
    private static final double VIEWER_LOAD = 0.5;

    /** A relay that is younger than this may not have the segments that viewers are at. */
    private static final long WARMING_US = 4_000_000;

    private static final double MOST_LOAD = 0.8;
    private static final double OVERBOOKED_LOAD = 0.65;

    private static final long IDLE_US = 6_000_000;

    private static final int MOST_DEPTH = 12;
    private static final int TENDED_PER_TICK = 1_024;

    private static final class Relay {
        final Member box;
        final long term;

        @Nullable
        Relay parent;

        boolean root;
        boolean dismissed;
        int children;
        long neededUntilUs;

        /** Its grants, for {@link Bookings#hasAny}. */
        long grants;

        final long enlistedUs;

        Relay(Member box, long nowUs) {
            this.enlistedUs = nowUs;
            this.box = box;
            this.term = box.term;
        }
    }

    final int stripe;
    private final Roster roster;
    private final RandomGenerator random;

    /** Oldest first. */
    private final List<Relay> relays = new ArrayList<>();

    private final Long2ObjectHashMap<Relay> byBox = new Long2ObjectHashMap<>();
    private final int[] drawn = new int[PARENT_SAMPLES];
    private int roots;
    private int tended;

    /** Keeps the compiler from dropping the reads that only fetch memory. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    Swarm(Roster roster, RandomGenerator random, int stripe) {
        this.random = random;
        this.roster = roster;
        this.stripe = stripe;
    }

    int size() {
        return relays.size();
    }

    boolean has(Member box) {
        return byBox.containsKey(box.id);
    }

    /** The oldest of a sample that has time for one more viewer, so that the youngest fall idle as the crowd thins. */
    @Nullable
    Member forViewer(Question ask, Track track, boolean overbook, Predicate<Member> eligible) {
        Member best = null;
        double bestRank = Double.MAX_VALUE;
        int samples = draw(SAMPLES, SAMPLES / 3);
        for (int sample = 0; sample < samples; sample++) {
            Relay relay = relays.get(drawn[sample]);
            Member box = relay.box;
            double share = Plan.cost(box, track, stripe, Float.MAX_VALUE) / box.bytesPerS;
            double load = box.load() + share * (1 + (relay.root ? Math.max(0, FAN_OUT - relay.children) : 0));
            // A viewer that is waiting needs a relay that is warm and quick rather than one that fills a gap.
            boolean warm = ask.nowUs - relay.enlistedUs > WARMING_US;
            double rank = overbook || ask.urgent ? load + 2 * share + (warm ? 0 : 0.3) : drawn[sample];

            if (rank < bestRank && load <= (overbook ? OVERBOOKED_LOAD : VIEWER_LOAD) && suits(box, ask, eligible)) {
                best = box;
                bestRank = rank;
            }
        }
        return best;
    }

    /** Makes the box a relay if it is none. It stays one while its latest grant, or an earlier one, is booked. */
    void use(Member box, long nowUs) {
        Relay relay = byBox.get(box.id);
        if (relay == null) {
            relay = new Relay(box, nowUs);
            relays.add(relay);
            byBox.put(box.id, relay);
            box.relays++;
            roster.rescore(box, nowUs);
        }
        relay.grants |= 1L << (box.nextGrant - 1);
        relay.neededUntilUs = nowUs + IDLE_US;
    }

    /** The relay that should feed the one that asks, or null if it should be a root. */
    @Nullable
    Member parentFor(Question ask, Track track, boolean mayBeRoot, boolean sparing, Predicate<Member> eligible) {
        Relay child = byBox.get(ask.home);
        if (child != null) {

            detach(child);
        }
        int dueRoots = 1 + relays.size() / (sparing ? SPARING_RELAYS_PER_ROOT : RELAYS_PER_ROOT);
        Relay parent = mayBeRoot && child != null && roots < dueRoots ? null : bestParent(ask, track, eligible, true);

        // More roots would not help if the origin is what made the others late.
        parent = parent == null && roots >= (sparing ? dueRoots + SPARE_ROOTS : 2 * dueRoots + 1)
                ? bestParent(ask, track, eligible, false)
                : parent;
        if (child != null) {
            child.parent = parent;
            child.root = parent == null;
            roots += child.root ? 1 : 0;
        }
        if (parent != null) {
            parent.children += child == null ? 0 : 1;
        }
        return parent == null ? null : parent.box;
    }

    /**
     * Lets go of relays that have left, or that nobody is booked on. They stop fetching, and would be no help. A large swarm
     * takes several calls, and this returns whether more are due.
     */
    boolean tend(boolean start, long nowUs) {
        if (tended == 0 && !start) {
            return false;
        }
        for (int end = Math.min(relays.size(), tended + TENDED_PER_TICK); tended < end; tended++) {
            Relay relay = relays.get(tended);
            Member box = relay.box;
            if (nowUs >= relay.neededUntilUs && Bookings.hasAny(box, relay.grants)) {
                relay.neededUntilUs = nowUs + IDLE_US;
            }
            relay.dismissed = nowUs >= relay.neededUntilUs || box.term != relay.term || !roster.isPresent(box, nowUs);
            if (relay.dismissed) {
                detach(relay);
                byBox.remove(box.id);
                box.relays--;
                if (box.equals(roster.at(box.index))) {
                    roster.rescore(box, nowUs);
                }
            }
        }
        if (tended == relays.size()) {
            relays.removeIf(relay -> relay.dismissed);
            tended = 0;
        }
        return tended > 0;
    }

    /**
     * Leaves the places of so many relays in {@link #drawn}: the youngest few and then any, or all if there are no more.
     * Their boxes are fetched from memory together, which is several times quicker than one by one.
     */
    private int draw(int most, int youngest) {
        int size = relays.size();
        int count = Math.min(size, most);
        for (int sample = 0; sample < count; sample++) {
            drawn[sample] = size <= most || sample < youngest ? size - 1 - sample : random.nextInt(size);
        }
        long read = 0;
        for (int sample = 0; sample < count; sample++) {
            read += relays.get(drawn[sample]).term;
        }
        for (int sample = 0; sample < count; sample++) {
            Member box = relays.get(drawn[sample]).box;
            read += box.heardUs + box.slots + Float.floatToRawIntBits(box.bookedBytesPerS + box.bytesPerS);
        }
        fetched += read;
        return count;
    }

    private @Nullable Relay bestParent(Question ask, Track track, Predicate<Member> eligible, boolean picky) {
        Relay best = null;
        double bestRank = Double.MAX_VALUE;
        for (int sample = draw(relays.size() <= PARENT_SAMPLES ? PARENT_SAMPLES : SAMPLES, 0) - 1;
                sample >= 0;
                sample--) {
            Relay relay = relays.get(drawn[sample]);
            Member box = relay.box;
            double share = Plan.cost(box, track, stripe, Float.MAX_VALUE) / box.bytesPerS;
            if (picky && (relay.children >= FAN_OUT || box.load() + share > MOST_LOAD || ask.avoids(box.id))) {
                continue;
            }
            double queue = (relay.children + 1) * share + box.load() / 2;
            double rank = queue + delay(relay, bestRank - queue, ask.nowUs);
            if (rank < bestRank
                    && box.id != ask.home
                    && box.candidates.canConnectTo(ask.candidates)
                    && eligible.test(box)) {
                best = relay;
                bestRank = rank;
            }
        }
        return best;
    }

    /** About how late the relay gets a stripe, in segments; infinite if it has no way up to a root, as the asker has not, or none quicker than {@code most}. */
    private double delay(Relay relay, double most, long nowUs) {
        double delay = 0;
        Relay at = relay;
        for (int depth = 0;
                at != null && depth < MOST_DEPTH && delay < most && !at.dismissed && roster.isUsable(at.box, nowUs);
                depth++) {

            if (at.root) {
                return delay;
            }
            at = at.parent;
            delay += 0.25;
        }
        return Double.POSITIVE_INFINITY;
    }

    private boolean suits(Member box, Question ask, Predicate<Member> eligible) {
        return roster.isUsable(box, ask.nowUs)
                && Bookings.hasRoom(box)
                && !ask.avoids(box.id)
                && box.candidates.canConnectTo(ask.candidates)
                && eligible.test(box);
    }

    private void detach(Relay relay) {
        roots -= relay.root ? 1 : 0;
        if (relay.parent != null) {
            relay.parent.children--;
        }
        relay.root = false;
        relay.parent = null;
    }
}
