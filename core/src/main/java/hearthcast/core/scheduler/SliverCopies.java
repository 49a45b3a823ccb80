package hearthcast.core.scheduler;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Sliver;

/**
 * Orders a run's copies a sliver at a time, where even its lowest rung is too much for one box. A whole copy would take a
 * viewer's share from its sources, and then give back less than that.
 */
final class SliverCopies {
    /** A shard with fewer could not give each sliver a box and a spare. */
    private static final int LEAST_BOXES = 2 * Sliver.COUNT;

    /** A run is hot while its holders' uplink is less than so many times what its viewers take. */
    private static final double HOT = 2;

    private final Census census;
    private final Orders orders;
    private final SliverDraw draw;

    SliverCopies(Census census, Orders orders, SliverDraw draw) {
        this.census = census;
        this.orders = orders;
        this.draw = draw;
    }

    /**
     * Whether the run is to be copied in slivers.
     *
     * @param isCut whether boxes have slivers of it already
     * @param cold whether no shelves stand behind the copies
     */
    boolean suit(Question ask, Reel reel, boolean isCut, boolean cold) {
        boolean isSlow = census.meanAdvertisedBytesPerS() < reel.bytesPerS(0)
                && census.boxes() >= LEAST_BOXES
                && census.takesCuts();
        return (isCut || (cold && isSlow)) && ask.takesSlivers && reel.suitsSlivers(0);
    }

    /** Whether the asker's boxes cannot make a segment at all, so that it needs copies however busy the fleet is. */
    static boolean isStranded(Question ask) {
        return ask.thin && ask.chunks != -1 && ask.connected <= Sliver.COUNT;
    }

    /**
     * Orders the slivers that a thin pool asks for and cannot be given, and the rarest of a hot run.
     *
     * @param cold whether no shelves stand behind the copies
     */
    void order(Question ask, Crowd crowd, boolean cold, Shortlist list) {
        double viewers = cold ? crowd.present(ask.nowUs) : crowd.viewers(ask.nowUs);
        boolean thin = ask.thin || (cold && ask.first && ask.fresh && list.size() == 0);
        double lackedBytesPerS = viewers > 2 ? HOT * viewers * crowd.reel.bytesPerS(0) - list.lowBytesPerS : 0;
        double mean = 0;
        for (int sliver = 0; sliver < Sliver.COUNT; sliver++) {
            mean += draw.bytesPerSOf[sliver] / Sliver.COUNT;
        }
        // Parity that no box has costs a whole segment to make, so it is copied only for one that asks for it by name.
        int kinds = ask.chunks == -1 ? Sliver.COUNT : Sliver.kinds(crowd.reel.title());
        for (int sliver = 0; sliver < kinds; sliver++) {
            boolean isLacked = thin && (draw.unfound >>> sliver & 1) != 0 && (ask.chunks >>> sliver & 1) != 0;
            boolean isRare = lackedBytesPerS > 0 && ask.chunks == -1 && draw.bytesPerSOf[sliver] <= mean;
            if ((isLacked || isRare) && crowd.carriers(Sliver.stripe(sliver)).count <= viewers) {
                Member box = orders.copySliver(crowd, ask, sliver, cold, viewers > 2 || !cold);
                if (box != null) {
                    list.addSliver(box, sliver);
                }
            }
        }
    }
}
