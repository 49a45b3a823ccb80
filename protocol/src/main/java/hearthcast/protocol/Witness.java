package hearthcast.protocol;

import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.Verdict;
import java.util.List;

/** Told what one home sends and gets back, as it happens. Records and metrics hang on it; it changes nothing. */
public interface Witness {
    Witness NONE = new Witness() {};

    /** The holder has bid for a lease. The box may take it up and spend it without the holder's ever hearing. */
    default void leaseSought(Ticket ticket, long expiresUs) {}

    /** A lease reached its holder, who will not use it after {@code expiresUs} on its own clock. */
    default void leaseArrived(Ticket ticket, long expiresUs) {}

    /** The holder will not use the lease again. Called at most once, perhaps after the lease expired. */
    default void leaseGivenUp(Ticket ticket) {}

    /** The holder gave the box a proof of so many bytes. */
    default void leaseProved(Ticket ticket, int bytes) {}

    /** The box ended this lease's upload and will honour the lease no more. */
    default void leaseSpent(Ticket ticket) {}

    /** The number of slots that the box lends from now on. */
    default void slotsAdvertised(int slots) {}

    /** A datagram asked a scheduler for a source, for a player or else for a copy. */
    default void askSent(boolean forCopy) {}

    /** A scheduler first granted or refused a player's segment or run, this long after the first ask for it. */
    default void decided(long tookUs) {}

    /** The viewer stopped asking for a player's segment or run, and no scheduler had granted or refused it. */
    default void undecided() {}

    /** This origin had room and yet sent slowly, and another has just sent far faster. */
    default void originOutpaced(long origin) {}

    /** What it makes of the servers, packed, for a beat to carry. The core does not read it. */
    default List<Long> words() {
        return List.of();
    }

    default void copyStored(long segment, int bytes) {}

    default void receiptHeld(Receipt receipt) {}

    /** Until now a total might have been replaced by a later one. */
    default void receiptSubmitted(Receipt receipt) {}

    default void receiptSettled(Receipt receipt, Verdict verdict) {}
}
