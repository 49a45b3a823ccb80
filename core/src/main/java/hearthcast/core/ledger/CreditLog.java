package hearthcast.core.ledger;

/** A ledger group's replicated log, as one replica's {@link Front} sees it. */
public interface CreditLog {
    int NO_LEADER = -1;

    /** The index of the replica believed to lead, or {@link #NO_LEADER}. Only a hint; called for every datagram. */
    int leader();

    /** Asked of a follower for each batch: whether it takes the batch to the leader, in place of sending its box there. */
    default boolean relays(long batch) {
        return false;
    }

    /** Proposes an entry. Exactly one of the completion's methods is called later, on the front's thread. */
    void append(byte[] entry, Completion completion);

    interface Completion {
        /** The entry is durable on a quorum, and {@link Accounts#apply} returned this for it. */
        void onCommitted(byte[] result);

        /** The entry may or may not commit. */
        void onFailed();
    }
}
