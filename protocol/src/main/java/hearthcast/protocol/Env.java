package hearthcast.protocol;

import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/** What a host gives one {@link Node}. A node and its environment belong to one thread. */
public interface Env {
    /** This node's monotonic clock, never negative. It keeps running while the process is paused. */
    long nowUs();

    /** Calendar time. It orders identifiers and finds habits; no promise rests on it. */
    long wallMs();

    /** Sends a datagram, which may be lost, repeated or reordered. The buffer is valid only during the call. */
    void send(long address, DirectBuffer datagram, int length);

    /** Sends with a time to live so short that the datagram opens this home's own routers and reaches no other. */
    default void sendNear(long address, DirectBuffer datagram, int length) {}

    /** Sends from another port of this host, which shows whether the receiver's router lets strangers in. */
    default void sendAside(long address, DirectBuffer datagram, int length) {}

    /** Whether a server's datagrams to homes keep having to wait for room under the cap, so that it should shed work. */
    default boolean isBackedUp() {
        return false;
    }

    /** The socket's own IPv4 address, private or public, and its global IPv6 address, where it has them. */
    default List<Long> ownAddresses() {
        return List.of();
    }

    /** 16 bits that homes behind one home router have in common, and others seldom. 0 if the host cannot tell. */
    default int routerTag() {
        return 0;
    }

    /** Tells the host where a server sees this home, so that it can explore the routers up to there. */
    default void onSeenAs(long address) {}

    /** Whether the router with the public address turns a datagram for it round, so that homes behind it can meet there. */
    default boolean hairpins() {
        return false;
    }

    /** Whether more than one router lies between the home and its public address. */
    default boolean isNested() {
        return false;
    }

    /** Asks for {@link Node#onWake} at this time. Only the earliest pending wish is kept; waking clears it. */
    void wakeAt(long atUs);

    /**
     * Asks for a wake that a promise rests on. A host that has fallen behind gives it before its other work. The node
     * repeats the wish at every wake until then, as with {@link #wakeAt}, and may be woken although it has stopped.
     */
    default void wakeUrgentlyAt(long atUs) {
        wakeAt(atUs);
    }

    /** Seeded in the simulator. Elsewhere it must differ on every start, since incarnations are drawn from it. */
    RandomGenerator random();
}
