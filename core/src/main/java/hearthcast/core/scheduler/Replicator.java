package hearthcast.core.scheduler;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.message.Router;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Directs background copies. It walks round the shard's shelves, seeding cells that no box has and giving those that are
 * short of copies to boxes with room. A starved shelf may displace others from full caches, and is visited out of turn.
 *
 * <p>Of all the shards that keep a shelf, in all regions, one seeds it from the origin. The others copy from that one's boxes.
 */
final class Replicator {
    private static final int SHELVES_PER_TICK = 32;

    /** A tick's walk ends after so many holders, since a popular title's shelves are all long and lie together. */
    private static final int HOLDERS_PER_TICK = 16_384;

    /** The walk slows to this pace when it has found nothing to do for a while. */
    private static final int IDLE_SHELVES_PER_TICK = 2;

    private static final long IDLE_AFTER_US = 1_000_000;
    private static final int RECRUIT_SAMPLES = 8;
    private static final int LEAST_COPIES = 3;
    private static final int MOST_FLOOR = 6;

    /** Few shelves are seeded at once, so that each finishes and can be passed on. */
    private static final int LEAST_SEEDERS = 8;

    private static final int BOXES_PER_SEEDER = 500;

    /** How long a shard waits for the one that should seed a shelf, and how many times that while the cap is precious. */
    private static final long SEEDER_PATIENCE_US = 30_000_000;

    private static final int COLD_PATIENCE = 10;

    private static final int FEW_BOXES = 20;

    /** At most this share of the boxes, but at least so many, start a fill each second. */
    private static final double FILLS_PER_BOX_S = 0.002;

    private static final double LEAST_FILLS_PER_S = 20;

    /** Of those, so many may be for shelves that are short but not starved. */
    private static final double TOP_UPS_PER_BOX_S = 0.0001;

    private static final double LEAST_TOP_UPS_PER_S = 0.25;

    /** Shares of its due copies: below the first a shelf is given to boxes with room, below the second to full ones. */
    private static final double SHORT = 0.8;

    private static final double STARVED = 0.3;

    /** Copies beyond this many would only wear the boxes' flash. A run that needs more gets copies of its own. */
    private static final int PLENTY = 64;

    /** Above this share of the shard's slots, only starved shelves are copied. */
    private static final double BUSY_LOAD = 0.45;

    /**
     * While anyone watches, only so many boxes fill at once: the first share for shelves with few copies, and the second for
     * others or where something must make way. Displacing freely, small caches would only chase each other's gaps.
     */
    private static final double FILLING = 0.04;

    private static final double DISPLACING = 0.005;
    private static final int LEAST_FILLING = 1;

    private record Fill(Member box, int cells) {}

    /** What the replicator remembers about one shelf. */
    private static final class Progress {
        final List<Fill> fills = new ArrayList<>(0);

        @Nullable
        Member seeder;

        long missingSinceUs = -1;
        int missingTier = Shelf.TIERS;
        int seedingTier = Shelf.TIERS;

        boolean queued;
    }

    private final Roster roster;
    private final ShelfIndex index;
    private final Census census;
    private final Survey survey;
    private final RandomGenerator random;
    private final Orders orders;
    private final IntArrayQueue urgent = new IntArrayQueue();
    private final List<Member> seeders = new ArrayList<>();

    /** For each tier, how many shelves that are seeded here have it as their lowest that nobody holds. */
    private final int[] missingByTier = new int[Shelf.TIERS + 1];

    private ShelfPlan plan;
    private Progress[] progress = {};
    private IntPredicate seedsHere = _ -> true;
    private double fills;
    private double topUps;
    private int cursor;
    private long orderedUs;
    private boolean watched;
    private long nowUs;
    private boolean cold;

    Replicator(Roster roster, ShelfIndex index, Census census, RandomGenerator random, Orders orders, ShelfPlan plan) {
        this.roster = roster;
        this.index = index;
        this.census = census;
        this.random = random;
        this.orders = orders;
        this.survey = new Survey(roster, index);
        this.plan = plan;
    }

    ShelfPlan plan() {
        return plan;
    }

    /** Shelves with new cells are visited first. */
    void follow(ShelfPlan next, IntPredicate isSeeder) {
        Progress[] carried = new Progress[next.shelves.length];
        urgent.clear();
        Arrays.fill(missingByTier, 0);
        for (int at = 0; at < carried.length; at++) {
            int before = progress.length == 0 ? -1 : Arrays.binarySearch(plan.shelves, next.shelves[at]);
            carried[at] = before < 0 ? new Progress() : progress[before];
            carried[at].queued |= before < 0 || (next.cells[at] & ~plan.cells[before]) != 0;
            missingByTier[carried[at].seedingTier]++;
            if (carried[at].queued) {
                urgent.offerInt(at);
            }
        }
        plan = next;
        progress = carried;
        seedsHere = isSeeder;
        orderedUs = nowUs;
    }

    /**
     * @param settled false while boxes are still arriving, when every shelf looks starved
     * @param isCold whether shelves lack most of what viewers ask for
     * @param isWatched whether any viewer has asked lately
     */
    void onTick(long elapsedUs, boolean settled, boolean isCold, boolean isWatched, long atUs) {
        watched = isWatched;
        nowUs = atUs;
        cold = isCold;
        if (!settled || (census.isOutage() && !cold) || census.boxes() == 0) {
            return;
        }
        double perS = Math.max(LEAST_FILLS_PER_S, roster.size() * FILLS_PER_BOX_S);
        fills = Math.min(perS, fills + perS * (double) elapsedUs / 1e6);
        topUps = Math.min(
                LEAST_COPIES,
                topUps + Math.max(LEAST_TOP_UPS_PER_S, roster.size() * TOP_UPS_PER_BOX_S) * (double) elapsedUs / 1e6);
        seeders.removeIf(this::hasFinished);
        int shelves = nowUs - orderedUs < IDLE_AFTER_US ? SHELVES_PER_TICK : IDLE_SHELVES_PER_TICK;
        int holders = HOLDERS_PER_TICK;
        for (int left = Math.min(urgent.size(), shelves); left > 0 && holders > HOLDERS_PER_TICK / 3; left--) {
            int at = urgent.pollInt();
            progress[at].queued = false;
            holders -= visit(at);
        }
        for (int left = Math.min(progress.length, shelves / 2); left > 0 && holders > 0; left--) {
            cursor = (cursor + 1) % progress.length;
            holders -= visit(cursor);
        }
    }

    /** How many usable boxes hold all of the title's part of the shelf. */
    int copies(int shelf, int title, Catalog catalog, long atUs) {
        survey.look(shelf, atUs);
        int cells = Shelf.cells(shelf, catalog) & Shelf.titleCells(title);
        return (cells & ~survey.present) == 0 ? survey.copies(title % Shelf.TITLES) : 0;
    }

    /** Returns about how many holders it looked at. */
    private int visit(int at) {
        Progress shelf = progress[at];
        shelf.fills.removeIf(fill -> !isFilling(fill.box, at));
        Member seeder = shelf.seeder;
        shelf.seeder = seeder != null && isFilling(seeder, at) ? seeder : null;
        int looked = survey.look(plan.shelves[at], plan.cells[at], PLENTY, random.nextInt(), nowUs);
        boolean missing = seed(at, shelf);
        boolean starved = replicate(at, shelf);
        if ((missing || starved) && !shelf.queued) {
            shelf.queued = true;
            urgent.offerInt(at);
        }
        return looked;
    }

    /** Returns whether some cell is on no box. */
    private boolean seed(int at, Progress shelf) {
        int missing = plan.cells[at] & ~survey.present;
        int tier = 0;
        while (tier < Shelf.TIERS && (missing & Shelf.tierCells(tier)) == 0) {
            tier++;
        }

        shelf.missingSinceUs = missing == 0 ? -1 : tier != shelf.missingTier ? nowUs : shelf.missingSinceUs;
        shelf.missingTier = tier;

        long patienceUs = census.boxes() < FEW_BOXES ? 0 : SEEDER_PATIENCE_US * (cold ? COLD_PATIENCE : 1);
        boolean fromOrigin = seedsHere.test(plan.shelves[at]) || nowUs - shelf.missingSinceUs >= patienceUs;
        missingByTier[shelf.seedingTier]--;
        shelf.seedingTier = fromOrigin ? tier : Shelf.TIERS;
        missingByTier[shelf.seedingTier]++;
        if (missing == 0 || fills < 1 || shelf.seeder != null || isFilledEnough(FILLING)) {
            return missing != 0;
        }
        int wanted = Survey.ofTitles(missing) & plan.cells[at];
        for (int other = 0; other < Shelf.TIERS; other++) {
            // A shelf gets its lowest rungs first. While the cap is precious, all do before any gets the next.
            boolean waits = cold
                    && fromOrigin
                    && other < tier
                    && missingByTier[other] > 0
                    && nowUs - shelf.missingSinceUs < patienceUs;
            wanted &= waits ? 0 : other > tier ? ~Shelf.tierCells(other) : -1;
        }
        int title = Integer.numberOfTrailingZeros(missing & Shelf.tierCells(tier)) / Shelf.TIERS;
        wanted &= cold ? Shelf.titleCells(title) : -1;
        if (wanted != 0 && (!fromOrigin || seeders.size() < LEAST_SEEDERS + census.boxes() / BOXES_PER_SEEDER)) {
            Fill fill = order(survey.idle(title), at, title, wanted, true, fromOrigin);
            fill = fill == null ? recruit(at, title, wanted, due(at) >= 1, fromOrigin) : fill;
            shelf.seeder = fill == null ? null : fill.box;
            if (shelf.seeder != null && fromOrigin) {
                seeders.add(shelf.seeder);
            }
        }
        return true;
    }

    /** Returns whether the shelf is starved of copies. */
    private boolean replicate(int at, Progress shelf) {
        double due = due(at);

        double least = Math.min(census.boxes(), Math.min(LEAST_COPIES, Math.ceil(due)));
        double floor = due < LEAST_COPIES ? 0 : Math.max(least, Math.min(STARVED * due, MOST_FLOOR));
        int wanted = 0;
        for (int title = 0; title < Shelf.TITLES; title++) {
            double enough = Math.max(least, Math.min(SHORT * due, PLENTY));
            boolean isShort = survey.holders(title) + filling(shelf, title) < Math.min(enough, census.boxes());
            wanted |= isShort ? Shelf.titleCells(title) : 0;
        }
        int present = survey.present & plan.cells[at];
        boolean pressing = false;
        for (int step = 0, first = random.nextInt(Shelf.TITLES); step < Shelf.TITLES; step++) {
            int title = (first + step) % Shelf.TITLES;
            int cells = present & Shelf.titleCells(title);
            int filling = filling(shelf, title);
            boolean isStarved = survey.copies(title) < Math.min(floor, census.boxes());
            boolean isFew = isStarved || survey.copies(title) < least;
            pressing |= cells != 0 && isFew;
            boolean mustWait = isFilledEnough(isFew ? FILLING : DISPLACING);
            boolean mayDisplace = !isFilledEnough(DISPLACING);
            // Each copy needs a source, so their number can only about double at a time.
            if (cells == 0 || fills < 1 || filling > survey.copies(title) || mustWait) {
                continue;
            }
            Member behind = survey.behind(title);
            Fill fill = null;
            if (isStarved && survey.holders(title) + filling < floor && (behind == null || filling > 0)) {
                // A small portion is soon a source itself.
                fill = recruit(at, title, cells, mayDisplace, false);
            } else if (behind != null) {
                fill = order(behind, at, title, cells, mayDisplace, false);
            } else if ((wanted & cells) != 0 && (isFew || (census.load() < BUSY_LOAD && topUps >= 1))) {
                fill = recruit(at, title, wanted & present, false, false);
                topUps -= fill == null || isFew ? 0 : 1;
            }
            if (fill != null) {
                shelf.fills.add(fill);
            }
        }
        return pressing;
    }

    private boolean isFilledEnough(double share) {
        return !cold && watched && census.filling() >= Math.max(LEAST_FILLING, share * census.boxes());
    }

    private static int filling(Progress shelf, int title) {
        int count = 0;
        for (Fill fill : shelf.fills) {
            count += (fill.cells & Shelf.titleCells(title)) == 0 ? 0 : 1;
        }
        return count;
    }

    private double due(int at) {
        return census.cacheBytes() * Shelf.CACHE_SHARE * plan.weights[at];
    }

    /** Finds a box with room for these cells, or if it may displace, any. Copies that are pressing go to the quicker ones. */
    private @Nullable Fill recruit(int at, int title, int wanted, boolean displace, boolean seed) {
        for (int sample = 0; sample < (displace ? 2 : 1) * RECRUIT_SAMPLES; sample++) {
            Member box = roster.anyOne(random);
            Member other = displace ? roster.anyOne(random) : null;
            box = box != null && other != null && other.bytesPerS * other.stays > box.bytesPerS * box.stays
                    ? other
                    : box;
            // A guest from a failed shard will leave again. A first copy must be where most others can reach it.
            boolean suits = box != null
                    && (census.boxes() < FEW_BOXES
                            || (plan.region.choice(box.id, 0) == plan.shard
                                    && ((wanted & ~survey.present) == 0 || box.candidates.router != Router.SYMMETRIC)));
            Fill fill = suits ? order(box, at, title, wanted, sample >= RECRUIT_SAMPLES, seed) : null;
            if (fill != null) {
                return fill;
            }
        }
        return null;
    }

    private @Nullable Fill order(@Nullable Member box, int at, int title, int wanted, boolean displace, boolean seed) {
        if (box == null || !survey.isIdle(box, nowUs)) {
            return null;
        }
        int held = index.cells(plan.shelves[at], box);
        // Other shelves can make way, but not what the box has of this one.
        int portion = plan.beside(at, held, plan.portion(at, wanted & ~held, box.cacheBytes, title), box.cacheBytes);
        if (portion == 0 || !(displace || plan.fits(at, portion, box.cacheBytes, box.usedBytes))) {
            return null;
        }
        fills--;
        census.onFill();
        orderedUs = nowUs;
        ShelfIndex.markFilling(box, plan.shelves[at], nowUs);
        orders.fill(box, plan.shelves[at], portion, displace, seed, nowUs);
        return new Fill(box, portion);
    }

    private boolean isFilling(Member box, int at) {
        return !hasFinished(box) && box.fillingShelf == plan.shelves[at];
    }

    private boolean hasFinished(Member filler) {
        return filler.fillingUntilUs <= nowUs || !roster.isPresent(filler, nowUs);
    }
}
