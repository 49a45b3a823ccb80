package hearthcast.core.scheduler;

import hearthcast.core.auth.HomeId;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.scheduler.ShelfIndex.Holders;
import hearthcast.wire.FillEncoder;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;

/**
 * Directs background copies. It walks round the shard's shelves, telling holders to fetch titles that they lack, and
 * giving shelves that are short of supply to boxes with room. Shelves with work in hand are visited out of turn.
 *
 * <p>Until some box holds a shelf whole, only one fills it, so the origin sends a segment once.
 */
final class Stocker {
    private static final int ENTRIES_PER_SHELF = 48;
    private static final int SHELVES_PER_TICK = 64;

    /** The walk slows to this pace when it has found nothing to do for a while. */
    private static final int IDLE_SHELVES_PER_TICK = 4;

    private static final long IDLE_AFTER_US = 1_000_000;

    private static final int RECRUIT_SAMPLES = 6;
    private static final int LEAST_COPIES = 3;

    /** Few shelves get their first copy at once, so that each finishes and can be passed on. */
    private static final int LEAST_SEEDERS = 8;

    private static final int BOXES_PER_SEEDER = 500;

    /** At most this share of the boxes, but at least so many, start a fill each second. */
    private static final double FILLS_PER_BOX_S = 0.002;

    private static final double LEAST_FILLS_PER_S = 200;

    /** A shelf with less than this share of its due may push another out of a full cache. */
    private static final double STARVED = 0.35;

    private static final double RICH = 1.25;

    /** After a start or an outage boxes are still arriving, so the shard cannot tell which shelves are starved. */
    private static final long SETTLED_US = 120_000_000;

    private final Context context;
    private final Roster roster;
    private final ShelfIndex index;
    private final Load load;
    private final FillEncoder fill = new FillEncoder();
    private final IntArrayQueue urgent = new IntArrayQueue();

    private final Int2ObjectHashMap<Lender> seeders = new Int2ObjectHashMap<>();
    private ShelfPlan plan;
    private double totalSupply;
    private double fills;
    private int cursor;
    private long orderedUs;
    private long unsettledUs;
    private boolean seeding;

    /** A shelf seen lately with well over its due, whose holders can best spare it; or -1. */
    private int richest = -1;

    Stocker(Context context, Roster roster, ShelfIndex index, Load load) {
        this.context = context;
        this.roster = roster;
        this.index = index;
        this.load = load;
        this.unsettledUs = context.nowUs;
        this.plan = new ShelfPlan(context.catalog(), context.index, context.shardsIn(context.region));
    }

    void onTick(long elapsedUs) {
        if (!plan.catalog.equals(context.catalog())
                || plan.shard != context.index
                || plan.shards != context.shardsIn(context.region)) {
            replan();
        }
        double perS = Math.max(LEAST_FILLS_PER_S, roster.size() * FILLS_PER_BOX_S);
        fills = load.isStrained() ? 0 : Math.min(perS, fills + perS * (double) elapsedUs / 1e6);
        unsettledUs = load.isShortage() && load.isStrained() ? context.nowUs : unsettledUs;
        forgetFinishedSeeders();
        int shelves = context.nowUs - orderedUs < IDLE_AFTER_US ? SHELVES_PER_TICK : IDLE_SHELVES_PER_TICK;
        int entries = 0;
        for (int left = Math.min(urgent.size(), shelves); left > 0 && entries < shelves * ENTRIES_PER_SHELF; left--) {
            int at = urgent.pollInt();
            if (visit(at)) {
                urgent.offerInt(at);
            }
            entries += holderCount(at);
        }
        entries = 0;
        for (int left = Math.min(plan.shelves.length, shelves);
                left > 0 && entries < shelves * ENTRIES_PER_SHELF;
                left--) {
            cursor = (cursor + 1) % plan.shelves.length;
            visit(cursor);
            entries += holderCount(cursor);
        }
    }

    /** How many lending boxes hold the title's part of the shelf. */
    int copies(int shelf, int title) {
        Holders holders = index.holders(shelf);
        int copies = 0;
        for (int at = 0; at < holders.size; at++) {
            Lender box = index.holder(holders.entries[at]);
            if (box != null
                    && roster.isLending(box)
                    && (Holders.titles(holders.entries[at]) & Shelf.titleBit(title)) != 0) {
                copies++;
            }
        }
        return copies;
    }

    private void replan() {
        ShelfPlan old = plan;
        plan = new ShelfPlan(context.catalog(), context.index, context.shardsIn(context.region));
        BitSet wasUrgent = new BitSet();
        urgent.forEachInt(wasUrgent::set);
        urgent.clear();
        totalSupply = 0;
        richest = -1;
        orderedUs = context.nowUs;
        for (int at = 0; at < plan.shelves.length; at++) {
            int shelf = plan.shelves[at];
            int before = Arrays.binarySearch(old.shelves, shelf);
            plan.supply[at] = before < 0 ? 0 : old.supply[before];
            totalSupply += plan.supply[at];
            if ((plan.catalog.shelfTitles(shelf) & ~old.catalog.shelfTitles(shelf)) != 0
                    || (before >= 0 && wasUrgent.get(before))) {
                urgent.offerInt(at);
            }
        }
    }

    /** Returns whether the shelf still lacks its first few complete copies. */
    private boolean visit(int at) {
        int shelf = plan.shelves[at];
        int titles = plan.catalog.shelfTitles(shelf);
        Holders holders = index.holders(shelf);
        double supply = 0;
        int complete = 0;
        int known = 0;
        Lender behind = null;
        for (int entry = holders.size - 1; entry >= 0; entry--) {
            Lender box = index.holder(holders.entries[entry]);
            if (box == null) {
                holders.removeAt(entry);
                continue;
            }
            known++;
            supply += load.plausibleBytesPerS(box);
            if ((titles & ~Holders.titles(holders.entries[entry])) == 0) {
                complete += roster.isLending(box) ? 1 : 0;
            } else if (isIdle(box)) {
                behind = box;
            }
        }
        totalSupply += supply - plan.supply[at];
        plan.supply[at] = supply;
        if (known > 1 && plan.plenty(at) > RICH * totalSupply) {
            richest = at;
        } else if (richest == at) {
            richest = -1;
        }
        // The first copy comes from the origin, and one box at a time is enough for that.
        if (fills >= 1
                && (complete > 0
                        || (!seeders.containsKey(shelf)
                                && seeders.size() < LEAST_SEEDERS + load.boxes() / BOXES_PER_SEEDER))) {
            seeding = complete == 0;
            if (behind != null) {
                order(behind, at, -1);
            } else if ((known < LEAST_COPIES || plan.plenty(at) <= totalSupply) && !recruit(at, holders)) {
                displace(at, holders);
            }
        }
        return complete < Math.min(LEAST_COPIES, load.boxes());
    }

    private boolean recruit(int at, Holders holders) {
        for (int sample = 0; sample < RECRUIT_SAMPLES; sample++) {
            Lender box = roster.anyOne();
            if (box != null && plan.hasRoom(box.cacheBytes, box.usedBytes, box.shelves) && mayTake(box, holders)) {
                order(box, at, -1);
                return true;
            }
        }
        return false;
    }

    /** Has a holder of a rich shelf swap it for this one, if this one is starved. */
    private void displace(int at, Holders holders) {
        Holders rich = richest < 0 ? null : index.holders(plan.shelves[richest]);
        if (rich == null
                || rich.size == 0
                || plan.plenty(at) >= STARVED * totalSupply
                || context.nowUs - unsettledUs < SETTLED_US) {
            return;
        }
        Lender box = index.holder(rich.entries[context.random.nextInt(rich.size)]);
        if (box != null && mayTake(box, holders) && rich.size > holderCount(at) + 1) {
            order(box, at, plan.shelves[richest]);
            richest = -1;
        }
    }

    /** A guest from a failed shard will leave again, so it is given nothing new. */
    private boolean mayTake(Lender box, Holders holders) {
        return isIdle(box) && HomeId.homeShard(box.id, plan.shards) == context.index && index.find(holders, box) < 0;
    }

    private void order(Lender box, int at, int evict) {
        fills--;
        orderedUs = context.nowUs;
        context.count(ShardCounter.FILLS);
        ShelfIndex.markFilling(box, context.nowUs);
        box.fillingShelf = plan.shelves[at];
        if (seeding) {
            seeders.put(box.fillingShelf, box);
        }
        context.send(
                box,
                context.link
                        .begin(fill)
                        .term(box.term)
                        .stampUs(context.nowUs)
                        .shelf(plan.shelves[at])
                        .evict(evict));
    }

    private void forgetFinishedSeeders() {
        for (var entries = seeders.entrySet().iterator(); entries.hasNext(); ) {
            entries.next();
            Lender box = entries.getValue();
            if (box.fillingShelf != entries.getIntKey()
                    || box.fillingUntilUs <= context.nowUs
                    || !roster.isLending(box)) {
                entries.remove();
            }
        }
    }

    private boolean isIdle(Lender box) {
        return roster.isUsable(box) && box.fillingUntilUs <= context.nowUs;
    }

    private int holderCount(int at) {
        return index.holders(plan.shelves[at]).size;
    }
}
