package hearthcast.core;

import org.agrona.DirectBuffer;

/** Datagrams that arrived together. They are untrusted. */
public interface Batch {
    /** No batch is larger. */
    int CAPACITY = 256;

    int size();

    /** The buffer's capacity is the datagram's length. It is valid until the next call. */
    DirectBuffer datagram(int index);
}
