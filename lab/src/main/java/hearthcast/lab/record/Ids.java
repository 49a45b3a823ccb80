package hearthcast.lab.record;

import hearthcast.protocol.Scatter;

/** Packs ids of several parts into one long. */
public final class Ids {
    private Ids() {}

    /** The leases of one term get consecutive keys. Two terms' ranges meet with a chance of about 2^-50. */
    public static long lease(long box, long term, int number) {
        return Scatter.mix(Scatter.mix(box) + term) + number;
    }
}
