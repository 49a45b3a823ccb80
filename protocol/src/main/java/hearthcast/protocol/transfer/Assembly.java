package hearthcast.protocol.transfer;

import hearthcast.protocol.auth.Ticket;

/** Collects one segment's chunks from any number of sources, keeping only those that match its signed manifest. */
public interface Assembly {
    /** Fetches chunks {@code first} up to, not including, {@code end}, in order. Ranges may overlap. */
    Transfer fetch(long address, Ticket ticket, int first, int end, Transfer.Listener listener);

    /** The segment, once every chunk has been verified. */
    Segment segment();

    /** The manifest and only the bytes of these chunks, once they have been verified. */
    Segment part(int first, int end);
}
