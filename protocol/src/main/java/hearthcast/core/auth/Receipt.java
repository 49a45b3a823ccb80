package hearthcast.core.auth;

/**
 * A box's claim to credit for one lease. The ledger checks {@link Mac#mintedBytes} and {@link Mac#proof}.
 *
 * <p>A box's terms rise with time, and leases are numbered from 0 within a term.
 *
 * @param epoch the holder's key epoch, which covers both mint and proof
 */
public record Receipt(long box, long term, int number, long holder, int epoch, int bytes, long mint, long proof) {}
