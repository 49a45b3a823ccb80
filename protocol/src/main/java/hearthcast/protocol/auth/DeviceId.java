package hearthcast.protocol.auth;

/**
 * The {@link HomeId} of a home that enrolled with a token of its own. Its serial holds the token's number, and which use of the token
 * this was. So an id leads to its account by itself, whatever control has lost to a restore.
 */
public final class DeviceId {
    public static final int NONE = -1;
    public static final int MOST_DEVICES = 1 << 30;
    public static final int MOST_USES = 255;

    /** The top quarter of all serials. */
    public static final long FIRST_SERIAL = 3L << 38;

    private DeviceId() {}

    /** Uses count from 1. The id with use 0 stands for the token itself, and no home has it. */
    public static long of(int ledgerGroup, int region, int device, int use) {
        return HomeId.of(ledgerGroup, region, FIRST_SERIAL | (long) device << Byte.SIZE | use);
    }

    /** The token's number, or {@link #NONE} for a home that used the shared one. */
    public static int device(long id) {
        long serial = HomeId.serial(id);
        return id < 0 || serial < FIRST_SERIAL ? NONE : (int) ((serial - FIRST_SERIAL) >>> Byte.SIZE);
    }

    public static int use(long id) {
        return (int) id & MOST_USES;
    }
}
