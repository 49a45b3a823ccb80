package hearthcast.core.auth;

import hearthcast.core.catalog.SegmentKey;

/**
 * A shard's permission for one home to take leases on one box, for a run of segments. It reserves no slot. Box, term and
 * number identify it. Its key is derived from all of it, so a home that can use the key shows that a shard made it.
 *
 * @param epoch the holder's key epoch
 * @param segment the run's first, on the highest track allowed
 * @param stripe the chunks that the box relays, or 0 if it serves whole segments from its shelves
 * @param startByUs on the box's clock: the grant is void unless the box has heard of it by then
 * @param lifeUs how long after that it ends
 * @param mint what the ledger may credit; see {@link Run}
 */
public record Grant(
        long box,
        long term,
        int number,
        long holder,
        int epoch,
        long segment,
        int segments,
        int stripe,
        long startByUs,
        int lifeUs,
        long mint) {
    public boolean isRelayed() {
        return stripe != 0;
    }

    /** The chunks that may be taken. */
    public int chunks() {
        return isRelayed() ? stripe : -1;
    }

    /** The sequence number after the run's last. */
    public int endSequence() {
        return SegmentKey.sequence(segment) + segments;
    }

    /** One of the run's leases, without its secret. */
    public Ticket ticket(int lease, long leased, long expiresUs, int chunks, long seal) {
        return new Ticket(box, term, lease, holder, leased, expiresUs, chunks, epoch, mint, seal);
    }

    public boolean spans(int sequence) {
        return sequence >= SegmentKey.sequence(segment) && sequence < endSequence();
    }
}
