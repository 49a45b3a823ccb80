package hearthcast.core.transfer;

import hearthcast.core.auth.Ticket;

/** How one home fetches segments. Listeners are called on the home's thread, never from within a call to the transport. */
public interface Transport {
    /** Starts an empty assembly. An abandoned one needs no closing beyond that of its transfers. */
    Assembly assemble(long segment);

    /**
     * This home's box has just sent a holder this lease. The transport may start sending, and so save a round trip; it
     * still calls {@link Source#open} when the holder answers.
     */
    default void onLeased(Ticket ticket, int first, int end) {}
}
