package hearthcast.protocol.auth;

/**
 * A shard's permission for one home to take leases on one box, for one reel. It reserves nothing. Box, term and number
 * identify it. Its key is derived from all of it, so a home that can use the key shows that a shard made it.
 *
 * @param epoch the holder's key epoch
 * @param segment the reel's first, on the highest track allowed
 * @param startByUs on the box's clock: the grant is void unless the box has heard of it by then
 * @param lifeUs how long after that it ends, plus its {@link #ispTag}
 * @param mint what the ledger may credit; see {@link Run}
 */
public record Grant(
        long box, long term, int number, long holder, int epoch, long segment, long startByUs, int lifeUs, long mint) {
    public static final int ISP_TAGS = 64;

    /** An unsigned ticket for the lease at this place among the grant's. */
    public Ticket ticket(int index, long wanted, int chunks) {
        return new Ticket(box, term, Run.number(number, index), holder, wanted, 0, chunks, epoch, mint, 0);
    }

    /** Puts a {@link Mac#veil} over its title and track, or takes it off. */
    public Grant veiled(long veil) {
        return new Grant(box, term, number, holder, epoch, segment ^ veil << Short.SIZE, startByUs, lifeUs, mint);
    }

    public boolean is(long otherTerm, int otherNumber) {
        return term == otherTerm && number == otherNumber;
    }

    /** On the box's clock. */
    public long endUs() {
        return startByUs + lastsUs();
    }

    public int lastsUs() {
        return lifeUs - ispTag();
    }

    /** What its shard calls the holder's ISP, or 0. A home before 0.7.0 takes it for a few more microseconds. */
    public int ispTag() {
        return lifeUs & (ISP_TAGS - 1);
    }
}
