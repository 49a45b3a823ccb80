package hearthcast.protocol.auth;

/**
 * How a run is written in numbers. A shard grants it, and the box issues its leases one at a time and in order. A lease's
 * number holds the grant's and its own index. The mint's lowest bits hold what was granted, and its MAC covers them.
 */
public final class Run {
    private static final int INDEX_BITS = 6;

    public static final int MAX_LEASES = 1 << INDEX_BITS;

    /** A term has no more, since the number of a lease must not be negative. */
    public static final int MAX_GRANTS = 1 << (Integer.SIZE - 1 - INDEX_BITS);

    /** Above the {@link Worth} come the number of leases less one, then this. */
    private static final int FOR_COPY = MAX_LEASES << Byte.SIZE;

    static final int TERMS_MASK = 2 * FOR_COPY - 1;

    private Run() {}

    public static int number(int grant, int index) {
        return grant << INDEX_BITS | index;
    }

    public static int grant(int number) {
        return number >>> INDEX_BITS;
    }

    public static int index(int number) {
        return number & (MAX_LEASES - 1);
    }

    public static int leases(long mint) {
        return index((int) mint >> Byte.SIZE) + 1;
    }

    public static boolean isForCopy(long mint) {
        return (mint & FOR_COPY) != 0;
    }

    public static boolean isPaid(long mint) {
        return (mint & Worth.MASK) != Worth.NOTHING;
    }

    /** The most that each lease can earn. */
    public static long leaseBytes(long mint) {
        return Worth.bytes((int) mint & Worth.MASK);
    }

    /** The most that the lease of this number and all before it can earn together. */
    public static long totalBytes(long mint, int number) {
        return leaseBytes(mint) * (index(number) + 1);
    }

    static int terms(int worth, int leases, boolean forCopy) {
        if (leases < 1 || leases > MAX_LEASES) {
            throw new IllegalArgumentException("a run cannot have " + leases + " leases");
        }
        return (forCopy ? FOR_COPY : 0) | (leases - 1) << Byte.SIZE | worth;
    }
}
