package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Router;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that relays carry: each live rendition that is watched, and each on-demand run whose crowd outgrows its shelf.
 * A relay is enlisted when a viewer needs one, and fetches what that viewer asks it for, so nothing is copied on a guess.
 */
final class Swarms {
    private static final int MOST_SWARMS = 16_384;
    private static final int RECRUIT_SAMPLES = 200;

    private static final long TEND_EVERY_US = 1_000_000;

    /** A segment is striped until its parts have at most this many bits, or there is a part for each grant. */
    private static final long STRIPE_BITS = 4_000_000;

    /** A channel's anchor sends further viewers to their own shards once a stripe has so many relays. */
    private static final int ANCHOR_RELAYS = 30;

    private final Roster roster;
    private final RandomGenerator random;
    private final Long2ObjectHashMap<List<Swarm>> byKey = new Long2ObjectHashMap<>();
    private long tendedUs;
    private boolean tending;
    private int relays;

    Swarms(Roster roster, RandomGenerator random) {
        this.roster = roster;
        this.random = random;
    }

    int relays() {
        return relays;
    }

    int relays(int title) {
        int[] count = {0};
        byKey.forEachLong((key, stripes) -> count[0] += SegmentKey.title(key) == title
                ? stripes.stream().mapToInt(Swarm::size).sum()
                : 0);
        return count[0];
    }

    boolean exists(long segment, boolean live) {
        return !byKey.isEmpty() && byKey.containsKey(key(segment, live));
    }

    boolean isCrowded(long segment) {
        List<Swarm> stripes = byKey.get(key(segment, true));
        return stripes != null && stripes.getFirst().size() >= ANCHOR_RELAYS;
    }

    /** Plans a relay for each stripe that the viewer lacks, and returns whether all have one. */
    boolean plan(Plan plan, Question ask, Title title, int number, boolean overbook, Predicate<Member> eligible) {
        Track track = title.tracks().get(number);
        List<Swarm> stripes = stripes(SegmentKey.onTrack(ask.segment, number), title.live(), track);
        int unbooked = ask.unbookedOn(number);
        plan.clear();
        for (Swarm swarm : stripes) {
            if (((unbooked | ask.missingOn(number)) & swarm.stripe) != 0) {
                Member relay = swarm.forViewer(ask, track, false, eligible);
                // A new relay would get the segment too late for a viewer whom others have failed.
                relay = relay == null && ask.distrust ? swarm.forViewer(ask, track, true, eligible) : relay;
                relay = relay == null ? recruit(swarm, plan, ask, track, eligible) : relay;
                relay = relay == null && overbook ? swarm.forViewer(ask, track, true, eligible) : relay;
                if (relay == null) {
                    plan.clear();
                    return false;
                }
                plan.add(relay, (unbooked & swarm.stripe) == 0 ? 0 : swarm.stripe, swarm.stripe);
            }
        }
        return plan.size() > 0;
    }

    /** Plans the parent of the relay that asks, and returns false if it is to be a root. */
    boolean planParent(Plan plan, Question ask, Title title, Track track, boolean sparing, Predicate<Member> eligible) {
        plan.clear();
        for (Swarm swarm : stripes(ask.segment, title.live(), track)) {
            Member asker = swarm.stripe == ask.whole ? roster.byId(ask.home) : null;
            if (asker != null && !swarm.has(asker)) {
                // It was a relay before this shard started.
                swarm.use(asker, ask.nowUs);
            }
            Member parent =
                    swarm.stripe == ask.whole ? swarm.parentFor(ask, track, ask.missing != 0, sparing, eligible) : null;
            if (parent != null) {
                plan.add(parent, ask.unbooked == 0 ? 0 : swarm.stripe, swarm.stripe);
            }
        }
        return plan.size() > 0;
    }

    /** The plan has been granted. */
    void commit(Plan plan, long segment, boolean live, long nowUs) {
        for (int at = 0; at < plan.size() && plan.stripe(at) != 0; at++) {
            for (Swarm swarm : byKey.getOrDefault(key(segment, live), List.of())) {
                if (swarm.stripe == plan.stripe(at)) {
                    swarm.use(plan.box(at), nowUs);
                }
            }
        }
    }

    void onTick(long nowUs) {
        boolean start = nowUs - tendedUs >= TEND_EVERY_US;
        if (start || tending) {
            tendedUs = start ? nowUs : tendedUs;
            tending = false;
            relays = 0;
            byKey.values().removeIf(stripes -> {
                stripes.forEach(swarm -> tending |= swarm.tend(start, nowUs));
                int size = stripes.stream().mapToInt(Swarm::size).sum();
                relays += size;
                return size == 0;
            });
        }
    }

    private static long key(long segment, boolean live) {
        return live
                ? SegmentKey.whole(segment)
                : SegmentKey.withSequence(segment, Shelf.runEnd(SegmentKey.sequence(segment)) - 1);
    }

    private List<Swarm> stripes(long segment, boolean live, Track track) {
        List<Swarm> stripes = byKey.get(key(segment, live));
        if (stripes == null && byKey.size() < MOST_SWARMS) {
            long bits = (long) track.kbps() * track.segmentMs();
            int count = bits <= STRIPE_BITS ? 1 : bits <= 2 * STRIPE_BITS ? 2 : Sizes.MAX_GRANTS;
            stripes = IntStream.range(0, count)
                    .mapToObj(at -> new Swarm(
                            roster, random, Chunks.mask(at * Chunks.COUNT / count, (at + 1) * Chunks.COUNT / count)))
                    .toList();
            byKey.put(key(segment, live), stripes);
        }
        return stripes == null ? List.of() : stripes;
    }

    /** The fastest, idlest and steadiest of a sample that can pass its stripe on at least twice. */
    private @Nullable Member recruit(Swarm swarm, Plan plan, Question ask, Track track, Predicate<Member> eligible) {
        Member best = null;
        double bestScore = 0;
        for (int sample = 0; sample < RECRUIT_SAMPLES; sample++) {
            Member box = roster.anyOne(random);
            if (box == null || !roster.isUsable(box, ask.nowUs) || swarm.has(box) || ask.avoids(box.id)) {
                continue;
            }
            double free = 1 - box.load();
            double score = box.bytesPerS
                    * free
                    * free
                    * Math.pow(box.trust * box.stays, 8)
                    * (box.candidates.router == Router.SYMMETRIC ? 0.05 : 1)
                    / (1 + 2 * box.relays + (plan.has(box) ? 8 : 0));
            if (score > bestScore
                    && free * box.bytesPerS > 2.4 * Plan.cost(box, track, swarm.stripe, Float.MAX_VALUE)
                    && Bookings.hasRoom(box)
                    && box.candidates.canConnectTo(ask.candidates)
                    && eligible.test(box)) {
                best = box;
                bestScore = score;
            }
        }
        return best;
    }
}
