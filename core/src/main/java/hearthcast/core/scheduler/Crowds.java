package hearthcast.core.scheduler;

import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.message.BeatDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The reels that are watched or carried on this shard. What is carried is rebuilt from boxes' beats. */
final class Crowds {
    private static final int MOST_CROWDS = 1 << 18;
    private static final int BUCKETS = MOST_CROWDS / 2;

    /** Every crowd is looked at once in this many ticks. */
    private static final int SWEEP_TICKS = 600;

    /** An order may still be on its way to a box whose beat does not mention it. */
    private static final long ORDER_US = 1_000_000;

    private final Roster roster;
    private final Directory directory;

    /** Chained, and of a fixed size, so that no rehash stalls the shard and {@link LookAhead} can find a run's. */
    private final @Nullable Crowd[] buckets = new Crowd[BUCKETS];

    private final ArrayDeque<Crowd> sweep = new ArrayDeque<>();
    private final List<Crowd> channels = new ArrayList<>();

    Crowds(Roster roster, Directory directory) {
        this.roster = roster;
        this.directory = directory;
    }

    @Nullable
    Crowd find(Reel reel, @Nullable Isp wall) {
        Crowd crowd = listed(reel.key(), wall);
        return crowd != null && crowd.reel.isSame(reel) ? crowd : null;
    }

    /** The first in the chain that would have the crowd of this segment's run. */
    @Nullable
    Crowd peek(long segment) {
        return buckets[bucket(segment, null)];
    }

    /**
     * Past the limit, a run's crowd is made and not kept. Channels are no more than the catalogue has. The crowd of a
     * ladder that has changed is no longer found, and is swept away once its boxes' beats have moved them to the new one.
     */
    Crowd of(Reel reel, @Nullable Isp wall, long nowUs) {
        Crowd crowd = find(reel, wall);
        if (crowd == null) {
            crowd = new Crowd(reel, wall, nowUs);
            if (sweep.size() < MOST_CROWDS || reel.isLive()) {
                unlist(listed(crowd.key, wall));
                crowd.next = buckets[bucket(crowd.key, wall)];
                buckets[bucket(crowd.key, wall)] = crowd;
                sweep.add(crowd);
                if (reel.isLive()) {
                    channels.add(crowd);
                }
            }
        }
        return crowd;
    }

    void recount(Crowd crowd, boolean busy, long nowUs) {
        crowd.recount(roster, busy, nowUs);
    }

    /** How many relays there are, of all channels or of one title's. */
    int relays(IntPredicate titles) {
        int count = 0;
        for (Crowd channel : channels) {
            for (int part = 0;
                    part <= Reel.STRIPES && titles.test(channel.reel.title().id());
                    part++) {
                count += channel.carriers(part == Reel.STRIPES ? -1 : Reel.stripe(part))
                        .all
                        .size();
            }
        }
        return count;
    }

    static @Nullable Carried carried(Member box, Crowd crowd) {
        for (Carried copy : box.copies) {
            if (copy.crowd.equals(crowd) && !copy.gone) {
                return copy;
            }
        }
        return null;
    }

    @Nullable
    Carried carried(long home, Crowd crowd) {
        Member box = roster.byId(home);
        return box == null ? null : carried(box, crowd);
    }

    List<Crowd> channels() {
        return channels;
    }

    /** The boxes of all channels' relays, roots first. */
    Iterator<Member> relaysByLevel() {
        List<Carried> relays = new ArrayList<>();
        for (int level = 0; level < Tree.LEVELS; level++) {
            for (Crowd channel : channels) {
                for (Tree tree : channel.trees) {
                    relays.addAll(tree.level(level));
                }
            }
        }
        return relays.stream().map(relay -> relay.box).iterator();
    }

    void retire(Carried relay, long nowUs) {
        count(relay, relay.serves(roster, nowUs) ? -1 : 0);
        relay.retired = true;
        relay.feedFrom(List.of());
    }

    /** Adds it to the sums so many times, until they are made afresh. */
    void count(Carried copy, int times) {
        copy.crowd.count(copy, times, roster, true);
        if (copy.crowd.reel.isLive()) {
            copy.crowd.tree(copy.stripe).count(copy, times, roster);
        }
    }

    /**
     * Records that the box carries this, or is about to.
     *
     * @param level 0 for a root, or {@link Tree#NONE}. A relay that gives none keeps its own, or else feeds no other.
     */
    Carried carry(Member box, Crowd crowd, int stripe, int rung, int level, long nowUs) {
        Carried copy = carried(box, crowd);
        boolean root = level == 0;
        boolean isRelay = crowd.reel.isLive();
        if (copy != null
                && isRelay
                && (copy.stripe != stripe
                        || (level != copy.level
                                && (root || (level != Tree.NONE && nowUs - copy.sinceUs > ORDER_US))))) {
            copy.gone = true;
        }
        if (copy == null || copy.gone) {
            copy = new Carried(box, crowd, stripe, level == Tree.NONE ? Tree.LEVELS - 1 : level, nowUs);
            if (isRelay) {
                crowd.tree(stripe).level(copy.level).add(copy);
            }
            box.copies = box.copies.isEmpty() ? new ArrayList<>(2) : box.copies;
            box.copies.add(copy);
            box.relays += crowd.reel.isLive() ? 1 : 0;
            List<Carried> all = crowd.carriers(stripe).all;
            all.add(copy);
            crowd.hasSlivers |= Sliver.ofStripe(stripe) >= 0;
            if (isRelay) {
                // A draw is among neighbours in this list. In order of age, they would all be busy feeders, or all lack
                // older segments.
                Collections.swap(all, all.size() - 1, Math.floorMod(Scatter.mix(box.id), all.size()));
            }
            roster.rescore(box, nowUs);
        }
        copy.rung = rung;
        if (root && !copy.root && crowd.reel.isLive()) {
            crowd.roots.add(copy);
        }
        copy.root |= root;
        copy.confirmedUs = nowUs;
        return copy;
    }

    void onBeat(Member box, BeatDecoder beat, long nowUs) {
        box.roomBytes = beat.roomBytes();
        BeatDecoder.CopiesDecoder listed = beat.copies();
        // Old copies go only after a while, so a flood of beats that all list new ones would make each ask search them
        // all.
        for (int left = Sizes.MAX_COPIES;
                left > 0 && listed.hasNext() && box.copies.size() < 2 * Sizes.MAX_COPIES;
                left--) {
            Reel reel = Reel.named(directory.catalog(), listed.next().segment());
            int stripe = listed.stripe();
            if (reel != null
                    && (stripe == -1
                            || (Sliver.ofStripe(stripe) >= 0 && reel.suitsSlivers(0))
                            || stripe
                                    == Reel.stripe(
                                            Chunks.first(stripe) * Reel.STRIPES / Chunks.COUNT % Reel.STRIPES))) {
                boolean isStalled = reel.isLive() && listed.root() == Reel.STALLED_ROOT;
                boolean isSlow = reel.isLive() && listed.root() == Reel.SLOW_ROOT;
                boolean feedsSlowly = reel.isOfParts() && listed.root() == Reel.SLOW_FEEDER;
                int level =
                        isStalled || isSlow ? 0 : feedsSlowly ? Tree.NONE : Math.min(listed.root(), Tree.LEVELS) - 1;
                Crowd crowd = of(reel, roster.wallOf(box.candidates), nowUs);
                if (reel.isLive() && carried(box, crowd) == null) {
                    crowd.onInherited(nowUs);
                    if (reel.isOfParts() && level > 0 && crowd.tree(stripe).roots() == 0) {
                        crowd.onStray(nowUs);
                    }
                }
                Carried copy = carry(box, crowd, stripe, reel.rung(listed.segment()), level, nowUs);
                copy.isStalled = isStalled;
                copy.isSlow = isSlow;
                copy.feedsSlowly = feedsSlowly;
                box.stalledUs = isStalled ? nowUs : box.stalledUs;
            }
        }
    }

    /** Call after {@link #onBeat}. */
    void dropUnlisted(Member box, long nowUs) {
        if (!box.copies.isEmpty()) {
            box.relays = 0;
            for (int at = box.copies.size() - 1; at >= 0; at--) {
                Carried copy = box.copies.get(at);
                copy.gone |= nowUs - copy.confirmedUs > ORDER_US;
                if (copy.gone) {
                    box.copies.remove(at);
                } else {
                    box.relays += copy.crowd.reel.isLive() ? 1 : 0;
                }
            }
            roster.rescore(box, nowUs);
        }
    }

    private @Nullable Crowd listed(long key, @Nullable Isp wall) {
        Crowd crowd = buckets[bucket(key, wall)];
        while (crowd != null && (crowd.key != key || !Objects.equals(crowd.wall, wall))) {
            crowd = crowd.next;
        }
        return crowd;
    }

    private void unlist(@Nullable Crowd crowd) {
        if (crowd != null) {
            int bucket = bucket(crowd.key, crowd.wall);
            buckets[bucket] = crowd.equals(buckets[bucket]) ? crowd.next : buckets[bucket];
            for (Crowd other = buckets[bucket]; other != null; other = other.next) {
                other.next = crowd.equals(other.next) ? crowd.next : other.next;
            }
        }
    }

    /** An ask does not say which track is its ladder's top, so all of a run's tracks share a chain. */
    private static int bucket(long segment, @Nullable Isp wall) {
        long run = (long) SegmentKey.title(segment) << Integer.SIZE | SegmentKey.sequence(segment) / Shelf.RUN;
        return (int) (Scatter.mix(run) + (wall == null ? 0 : wall.number)) & (BUCKETS - 1);
    }

    void onTick(long nowUs) {
        for (int left = Math.ceilDiv(sweep.size(), SWEEP_TICKS); left > 0; left--) {
            Crowd crowd = sweep.remove();
            crowd.recount(roster, false, nowUs);
            if (!crowd.isIdle(nowUs)) {
                sweep.add(crowd);
            } else {
                unlist(crowd);
                if (crowd.reel.isLive()) {
                    channels.remove(crowd);
                }
            }
        }
    }
}
