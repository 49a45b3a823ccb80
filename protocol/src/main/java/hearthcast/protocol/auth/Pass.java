package hearthcast.protocol.auth;

/**
 * A shard's permission for one home to bid for segments at an origin. It reserves nothing, and the origin
 * keeps no record of it: a ticket carries all that its key is derived from.
 *
 * @param epoch the holder's key epoch
 * @param standing {@link #VIEWER}, or what {@link #ofCopy} makes
 * @param expiresUs by the origin's calendar, so that a pass outlives a restart
 */
public record Pass(long holder, int epoch, int standing, long expiresUs) {
    public static final int VIEWER = 0;

    private static final int COPY = 1;
    private static final int COLD = 2;
    private static final int FLAG_BITS = 2;
    private static final int REGION_BITS = 8;

    /**
     * The standing of a box that copies for this shard.
     *
     * @param cold whether the shard's boxes lack most of what viewers ask for
     */
    public static int ofCopy(int region, int shard, boolean cold) {
        return (shard << REGION_BITS | region) << FLAG_BITS | COPY | (cold ? COLD : 0);
    }

    /** The pass that a ticket for an origin claims to be made under. */
    public static Pass behind(Ticket ticket) {
        return new Pass(ticket.holder(), ticket.epoch(), (int) ticket.mint(), ticket.expiresUs());
    }

    /** An unsigned ticket. Its term and number only tell the home's leases apart in a record. */
    public Ticket ticket(int serial, long segment, int chunks) {
        return new Ticket(
                HomeId.ORIGIN,
                expiresUs ^ holder << 20,
                serial,
                holder,
                segment,
                expiresUs,
                chunks,
                epoch,
                standing,
                0);
    }

    public boolean isForCopy() {
        return (standing & COPY) != 0;
    }

    public boolean isCold() {
        return (standing & COLD) != 0;
    }

    /** Tells apart the shards that copies are for. */
    public int shard() {
        return standing >>> FLAG_BITS;
    }

    /** Of that shard. */
    public int region() {
        return shard() & ((1 << REGION_BITS) - 1);
    }
}
