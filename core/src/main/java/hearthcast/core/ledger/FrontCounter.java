package hearthcast.core.ledger;

/** What a {@link Front} counts. */
public enum FrontCounter {
    /** Datagrams with a wrong seal, an unknown epoch or a revoked sender. */
    UNAUTHENTIC,
    MALFORMED,
    /** Batches from boxes that belong to another ledger group. */
    WRONG_GROUP,
    /** Batches turned away because this replica does not lead. */
    REDIRECTED,
    /** Batches turned away because too many entries await commit. */
    SHED,
    /** Batches dropped unanswered because the cap leaves no room for answers. */
    OVER_CAP,
    /** Batches whose entry was not seen to commit. */
    UNCOMMITTED,
    /** Batches turned away because they name a key epoch or a form of receipt that this replica has yet to learn. */
    KEYS_BEHIND,
    /** Batches turned away until some of their box's starts are old enough to be forgotten. */
    TOO_MANY_STARTS,
    /** Boxes told their highest term. */
    RECALLED,
    SETTLED,
    /** Microseconds from arrival to answer, summed over settled batches. */
    SETTLE_US,
    RECEIPTS_CREDITED,
    /** Receipts acknowledged again without being credited again. */
    RECEIPTS_REPEATED,
    RECEIPTS_REJECTED,
    RECEIPTS_EXPIRED,
    SENT_BYTES
}
