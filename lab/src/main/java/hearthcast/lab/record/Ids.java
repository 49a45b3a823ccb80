package hearthcast.lab.record;

/** Packs ids of several parts into one long. */
public final class Ids {
    private Ids() {}

    /** The leases of one term get consecutive keys. Two terms' ranges meet with a chance of about 2^-50. */
    public static long lease(long box, long term, int number) {
        return mix(mix(box) + term) + number;
    }

    /** The finaliser of SplitMix64, which maps longs one to one. */
    public static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
        return mixed ^ mixed >>> 31;
    }
}
