package hearthcast.protocol;

import org.agrona.DirectBuffer;

/** Datagrams that arrived together. They are untrusted. */
public interface Batch {
    /** No batch is larger. Enough to share a system call, and few enough that what is fetched for one stays cached. */
    int CAPACITY = 32;

    int size();

    /** How long the last of them lay in the socket, or 0 if nothing waits behind it. */
    long waitedMs();

    /** The buffer's capacity is the datagram's length. It is valid until the next call. */
    DirectBuffer datagram(int index);
}
