package hearthcast.protocol.auth;

/** A home's id carries its ledger group and region, so that both are fixed at enrolment and authenticated with it. */
public final class HomeId {
    /** Stands for the origin wherever a box's id is expected. Enrolment starts at serial 1. */
    public static final long ORIGIN = 0;

    /** The id under which servers seal datagrams to each other. */
    public static final long SERVER = 1L << 62;

    private HomeId() {}

    public static long of(int ledgerGroup, int region, long serial) {
        return (long) ledgerGroup << 48 | (long) region << 40 | serial;
    }

    public static int ledgerGroup(long id) {
        return (int) (id >>> 48) & 0xff;
    }

    public static int region(long id) {
        return (int) (id >>> 40) & 0xff;
    }

    public static long serial(long id) {
        return id & ((1L << 40) - 1);
    }
}
