package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import java.util.Iterator;
import java.util.Map;

/**
 * Passes each new segment from relay to relay. A relay's ask waits here until a holder has a free slot, so the number
 * of holders multiplies with every transfer, and no tree has to be repaired when a box leaves. The first few copies
 * come from the origin, or from the segment's shelf.
 */
final class Feeder {
    /** Relays ask only near the live edge, so none can take up all the queues. Only fresh segments may overdraw. */
    private static final int MOST_BEHIND = 66;

    private static final int MOST_AHEAD = 4;
    private static final int FRESH = 4;
    private static final int MOST_QUEUES = 96;
    private static final int RELAYS_PER_SEED = 48;
    private static final int MOST_SEEDS = 12;

    /** If no relay has a segment this long after its seeds were granted, they are taken to have failed. */
    private static final long RESEED_US = 1_500_000;

    private final Context context;
    private final Roster roster;
    private final Slots slots;
    private final ShelfIndex index;
    private final Central central;
    private final Answers answers;
    private final Shortlist shortlist;

    Feeder(Context context, Roster roster, Slots slots, ShelfIndex index, Central central, Answers answers) {
        this.context = context;
        this.roster = roster;
        this.slots = slots;
        this.index = index;
        this.central = central;
        this.answers = answers;
        this.shortlist = new Shortlist(context, roster);
    }

    void park(Spread spread, Wish wish) {
        int sequence = SegmentKey.sequence(wish.segment);
        if (spread.live && (sequence < spread.edge - MOST_BEHIND || sequence > spread.edge + MOST_AHEAD)) {
            return;
        }
        if (spread.queues.size() < MOST_QUEUES || spread.queues.containsKey(sequence)) {
            Spread.Queue queue = spread.queues.computeIfAbsent(sequence, _ -> new Spread.Queue());
            if (!queue.askers.add(wish.home)) {
                queue.waiting.removeIf(earlier -> earlier.home == wish.home);
            }
            if (queue.waiting.size() < 2 * spread.relays.size()) {
                queue.waiting.add(wish);
            }
        }
    }

    /** Gives the relay's free slots to those that wait for the newest segment that it holds, which is the rarest. */
    void feedFrom(Spread spread, Spread.Relay relay) {
        Lender box = relay.box;
        for (Map.Entry<Integer, Spread.Queue> entry :
                spread.queues.descendingMap().entrySet()) {
            Spread.Queue queue = entry.getValue();
            while (relay.holds(entry.getKey())
                    && box.leased < box.slotCount()
                    && roster.isUsable(box)
                    && hasWaiter(queue)
                    && !queue.waiting.element().avoids(box.id)
                    && isQuick(box, queue.waiting.element())) {
                grant(spread, queue, box);
            }
        }
    }

    void feed(Spread spread, Track track) {
        for (Iterator<Map.Entry<Integer, Spread.Queue>> queues =
                        spread.queues.descendingMap().entrySet().iterator();
                queues.hasNext(); ) {
            Map.Entry<Integer, Spread.Queue> entry = queues.next();
            Spread.Queue queue = entry.getValue();
            if (!spread.live || entry.getKey() <= spread.edge) {
                feed(spread, track, entry.getKey());
            }
            if (!hasWaiter(queue) && context.nowUs - queue.seededUs > RESEED_US) {
                queues.remove();
            }
        }
    }

    /** Lets relays that wait for this segment take any free holder before a viewer does. */
    void feed(Spread spread, Track track, int sequence) {
        Spread.Queue queue = spread.queues.get(sequence);
        boolean fed = queue != null;
        while (queue != null && fed && hasWaiter(queue)) {
            fed = feedOne(spread, track, queue);
        }
    }

    private boolean feedOne(Spread spread, Track track, Spread.Queue queue) {
        Wish wish = queue.waiting.element();
        int draw = context.random.nextInt();
        shortlist.clear(3 + wish.avoided, 0, draw);
        shortlist.sample(spread, SegmentKey.sequence(wish.segment));
        if (!spread.live) {
            shortlist.sample(index.holders(Shelf.of(wish.segment)), wish.segment, draw);
        }
        Lender box = shortlist.poll(wish);
        if (box != null && isQuick(box, wish)) {
            grant(spread, queue, box);
            return true;
        }
        return seed(spread, track, queue, shortlist.isHeld());
    }

    private boolean seed(Spread spread, Track track, Spread.Queue queue, boolean held) {
        Wish wish = queue.waiting.element();
        boolean starved = context.nowUs - Math.max(wish.readUs, Math.max(queue.fedUs, queue.seededUs)) > 2 * RESEED_US;
        if (context.nowUs - queue.seededUs > RESEED_US && (!held || starved)) {
            queue.seeds = 0;
        }
        if ((held && !starved)
                || queue.seeds >= Math.min(MOST_SEEDS, spread.live ? 1 + spread.relays.size() / RELAYS_PER_SEED : 2)) {
            return false;
        }
        double bytes = (double) track.segmentBytes() * wish.chunks / Chunks.COUNT;
        // A first copy serves a crowd, so it may overdraw a share that single viewers have drained.
        boolean fromCentral = spread.live
                && (queue.seeds == 0 && SegmentKey.sequence(wish.segment) >= spread.edge - FRESH
                        ? central.allowance.allowsOverdraft(context.nowUs)
                        : central.allows(wish.home, bytes, 0));
        if (spread.live && !fromCentral && (queue.seeds > 0 || central.allowance.bytesPerS() > 0)) {
            return false;
        }
        queue.seeds++;

        queue.seededUs = context.nowUs;
        answers.begin(queue.waiting.remove(), SegmentKey.track(wish.segment), fromCentral ? 1 : 0)
                .liveEdge(spread.edge);
        if (fromCentral) {
            central.want(bytes);
            answers.grantCentral(wish.chunks, bytes);
        }
        answers.send();
        return true;
    }

    private boolean isQuick(Lender box, Wish wish) {
        Track track = context.catalog().track(wish.segment);
        double budgetUs = box.leased == 0 ? wish.leaseUs * 0.9 : wish.budgetUs;
        return track != null
                && box.nextBytesPerS() * budgetUs / 1e6 >= (double) track.segmentBytes() * wish.chunks / Chunks.COUNT;
    }

    /** Drops asks that their senders have given up on, or may not be granted. */
    private boolean hasWaiter(Spread.Queue queue) {
        while (!queue.waiting.isEmpty()
                && (context.nowUs - queue.waiting.element().readUs > Sizes.PARK_US
                        || slots.allowance(queue.waiting.element().home) <= 0)) {
            queue.waiting.remove();
        }
        return !queue.waiting.isEmpty();
    }

    private void grant(Spread spread, Spread.Queue queue, Lender box) {
        Wish wish = queue.waiting.remove();
        queue.fedUs = context.nowUs;

        context.count(ShardCounter.LEASES_RELAY);
        answers.begin(wish, SegmentKey.track(wish.segment), 1).liveEdge(spread.edge);
        answers.grant(box, wish.chunks);
        answers.send();
    }
}
