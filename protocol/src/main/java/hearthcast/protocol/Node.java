package hearthcast.protocol;

import org.agrona.DirectBuffer;

/** A core that talks in datagrams. The host calls {@link #onWake} once to start it, and never calls re-entrantly. */
public interface Node {
    /** The datagram starts at offset 0, is untrusted, and is valid only during the call. */
    void onDatagram(DirectBuffer datagram, int length, long from);

    void onWake();

    /** A hint, which a host need not give, that these datagrams come next. A node may prepare, or shed load. */
    default void expect(Batch batch) {}
}
