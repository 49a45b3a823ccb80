package hearthcast.core.scheduler;

import hearthcast.core.catalog.Hand;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.Times;

/**
 * Names holders of an on-demand run, and orders copies of one that is thin, hot or cold, lowest rung first. It orders none
 * in a warm fleet's shortage, where a copy would only take the uplink that viewers lack.
 */
final class Runs {
    /** A run is thin for a viewer who can reach fewer holders than this. */
    private static final int THIN = 4;

    /** Where shelves have settled, a lone viewer gets copies of the lowest rung only below this. More doubled the downgrades in caches-2x. */
    private static final int BARE = 2;

    /** A box that fetches an upper rung for one viewer must be able to send so many times its rate. */
    private static final double GO_BETWEEN_TIMES = 1.5;

    /** It is hot while its holders' uplink is less than so many times what its viewers take. */
    private static final double HOT_LOWEST = 3;

    private static final double HOT_UPPER = 2;

    /** Above these shares of the slots in use, no upper rung is copied, and then none at all. */
    private static final double BUSY = 0.6;

    private static final double BUSIEST = 0.75;

    private static final int MOST_ORDERS = 4;
    /** A hot run's copy takes a viewer's share from its holders. Where that is dear, its box must send this many times as much. */
    private static final double GAIN = 3;

    /**
     * Notices are most of a shard's work. Below this load a modest asker gets so few boxes, if they can send its rung as many
     * times over. In a busier fleet it needs the choice.
     */
    private static final double IDLE = 0.35;

    private static final int FEW = THIN + 1;

    /** In a cold fleet this share of each cache is kept for lowest rungs. */
    private static final double LOWEST_SHARE = 0.5;

    private static final long LATELY_US = 20_000_000;

    private final ShelfIndex index;
    private final Census census;
    private final Viewership audience;
    private final Crowds crowds;
    private final Orders orders;
    private final Throngs throngs;
    private final SliverDraw slivers;
    private final SliverCopies sliverCopies;
    private double unheldShare;
    private long unheldUs = Times.LONG_AGO;
    private int asks;
    private boolean unsettled;

    Runs(ShelfIndex index, Census census, Viewership audience, Crowds crowds, Orders orders, Throngs throngs) {
        this.index = index;
        this.census = census;
        this.audience = audience;
        this.crowds = crowds;
        this.orders = orders;
        this.throngs = throngs;
        slivers = new SliverDraw(index);
        sliverCopies = new SliverCopies(census, orders, slivers);
    }

    /** Whether shelves lack most of what viewers ask for. */
    boolean isCold() {
        return unheldShare > 0.5;
    }

    /** Whether shelves have lately lacked more than the odd run that viewers asked for. A small shard's share is slow to fall. */
    boolean isFilling(long nowUs) {
        return unheldShare > 0.1 && nowUs - unheldUs < LATELY_US;
    }

    /** While boxes are coming back, or many have just gone, every run looks thin. */
    void setUnsettled(boolean now) {
        unsettled = now;
    }

    /**
     * Returns whether there are more holders than it named.
     *
     * @param mayOrder whether the asker is one of this region's viewers, and the shard has datagrams to spare
     */
    boolean name(Question ask, Reel reel, int count, boolean mayOrder, Shortlist list) {
        int rung = reel.rung(ask.segment);
        Crowd crowd = ask.forCopy ? crowds.find(reel, ask.wall) : crowds.of(reel, ask.wall, ask.nowUs);
        int kinds = slivers.begin(ask, reel, rung, crowd, list);
        int forLowest = ask.upper || reel.suitsSlivers(0) ? 0 : THIN - 1;
        slivers.fill(ask, reel, rung, Math.min(kinds, count - forLowest), list);
        int wholes = count - list.size();
        Crowd dealt = crowd != null && crowd.isDealt() ? crowd : null;
        wholes = dealt == null ? wholes : throngs.placesForWholes(ask, dealt, wholes);
        list.beginDraw(wholes);
        list.sample(index.holders(Shelf.of(ask.segment)), reel, rung);
        list.sampleLight(index.holders(Shelf.light(Shelf.of(ask.segment))), reel, rung);
        if (crowd != null) {
            list.sample(crowd.wholes().all, rung);
        }
        boolean more = list.endDraw() >= wholes;
        if (kinds > 0) {
            more = slivers.fill(ask, reel, rung, count, list) || (more && wholes > 0);
            list.held |= slivers.held;
            list.wishedBytesPerS += slivers.bytesPerS;
            list.lowBytesPerS += reel.suitsSlivers(0) ? slivers.bytesPerS : 0;
        } else if (dealt == null && ask.modest && census.load() < IDLE && !unsettled && !census.isOutage()) {
            list.shorten(FEW, rung, FEW * reel.bytesPerS(rung));
        }
        if (crowd != null && !ask.forCopy) {
            crowd.shelvedBytesPerS = list.wishedBytesPerS;
        }
        if (dealt != null) {
            more = throngs.name(ask, dealt, count - list.size(), list);
            list.lowBytesPerS += Throngs.bytesPerS(dealt, 0);
            list.wishedBytesPerS += Throngs.bytesPerS(dealt, rung);
        }
        if (crowd != null && !ask.forCopy && ask.fresh) {
            // One of a throng that has been spread is counted at its own shard only.
            if (ask.first || !ask.crowd) {
                crowd.onViewer(ask.nowUs, true);
            }
            audience.onViewer(ask.candidates.kind(), reel, rung);
            // Until the boxes have listed their shelves, nothing is known of them.
            if (!reel.isPast() && !unsettled && census.boxes() > 0 && !census.isGrowing()) {
                asks = Math.min(32, asks + 1);
                unheldShare += ((list.held ? 0 : 1) - unheldShare) / Math.max(4, asks);
                unheldUs = list.held ? unheldUs : ask.nowUs;
            }
        }
        if (crowd != null
                && mayOrder
                && (isUnshelved(reel)
                        || (!mayWait(crowd, ask.nowUs) && (census.load() < BUSIEST || SliverCopies.isStranded(ask))))) {
            crowds.recount(crowd, false, ask.nowUs);
            boolean inSlivers = sliverCopies.suit(ask, reel, kinds > 0 || ask.chunks != -1, isUnshelved(reel));
            // A hand is pushed by its parents, and no holder of a sliver can be one.
            boolean deals = kinds == 0 && !inSlivers && isWorthDealing(crowd, rung, ask.nowUs);
            if (deals) {
                throngs.order(ask, crowd, rung, list);
            }
            if (inSlivers) {
                sliverCopies.order(ask, crowd, isUnshelved(reel), list);
            } else {
                order(ask, crowd, deals ? 0 : rung, list);
            }
        }
        return more;
    }

    /** Whether this viewer should go to its own shard. */
    boolean isCrowded(Question ask, Reel reel) {
        Crowd crowd = ask.mayBeSentHome() ? crowds.find(reel, ask.wall) : null;
        return crowd != null && crowd.isSpread && crowd.isThrongComing(ask.nowUs);
    }

    private boolean isWorthDealing(Crowd crowd, int rung, long nowUs) {
        Reel reel = crowd.reel;
        return crowd.isThrongComing(nowUs)
                && throngs.canFetch(crowd, nowUs)
                && reel.end() - reel.first() >= Hand.COUNT
                && (rung == 0 ? !reel.isCheap() : isUnshelved(reel) || census.load() < BUSY);
    }

    /** Whether copies are all that can stand between a run's viewers and the origin. */
    private boolean isUnshelved(Reel reel) {
        return isCold() || reel.isPast();
    }

    /** Its holders may be about to return. A throng with no cheap rung to fall to is refused meanwhile, and cannot wait. */
    private boolean mayWait(Crowd crowd, long nowUs) {
        return (unsettled || census.isOutage() || census.isGrowing())
                && (!crowd.isThrong(nowUs) || crowd.reel.isCheap());
    }

    private void order(Question ask, Crowd crowd, int rung, Shortlist list) {
        Reel reel = crowd.reel;
        boolean cold = isUnshelved(reel);
        // In a cold fleet every copy waits for the origin, so none is of use sooner for being ordered early.
        double viewers = cold ? crowd.present(ask.nowUs) : crowd.viewers(ask.nowUs);
        if (ask.thin && ask.upper && !cold && list.size() == 0 && census.load() < BUSY) {
            // The viewer cannot reach the holders, so a box that both can reach goes between them.
            Member box = orders.copy(crowd, ask, rung, true, 0, GO_BETWEEN_TIMES * reel.bytesPerS(rung));
            if (box != null) {
                list.add(box, -1);
            }
        }
        for (int nth = 0; nth < MOST_ORDERS; nth++) {
            Crowd.Carriers copies = crowd.wholes();
            boolean thin = nth < 2
                    && list.size() + ask.connected < (cold || reel.title().popularity() == 0 ? THIN : BARE)
                    && (ask.thin || cold || reel.title().popularity() == 0);
            boolean lowShort =
                    viewers > 2 && list.lowBytesPerS + copies.bytesPerS < HOT_LOWEST * viewers * reel.bytesPerS(0);
            boolean upperShort = rung > 0
                    && (viewers > 2 || cold)
                    && census.load() < BUSY
                    && copies.upper < THIN - 1 + viewers
                    && (list.wishedBytesPerS + copies.upperBytesPerS < HOT_UPPER * viewers * reel.bytesPerS(rung)
                            || (cold && ask.first && !list.held && copies.upper < THIN));
            boolean wantsLow = (thin || lowShort) && list.holders + copies.count <= 2 * (THIN + viewers);
            // A pressing copy's lowest rung goes ahead of viewers at the origin, so it must be cheap or serve several.
            boolean pressing = viewers > 2 || reel.isCheap();
            Member box = upperShort ? orders.copy(crowd, ask, rung, pressing, isCold() ? LOWEST_SHARE : 0, 0) : null;
            double leastBytesPerS = cold || reel.isCheap() || copies.count < THIN ? 0 : GAIN * reel.bytesPerS(0);
            box = box == null && wantsLow ? orders.copy(crowd, ask, 0, lowShort, 0, leastBytesPerS) : box;
            if (box == null) {
                return;
            }
            list.add(box, -1);
        }
    }
}
