package hearthcast.lab.baseline;

import hearthcast.protocol.Env;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A datagram of the baselines: a type and some longs. They exist only in the simulator, so nothing is sealed. */
record Message(Type type, long[] words) {
    static final int MAX_WORDS = 170;
    private static final Type[] TYPES = Type.values();
    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    enum Type {
        /** Box to tracker: id, speed, own IPv4 and IPv6 addresses, load in percent, pages of shelves, relayed swarms. */
        ANNOUNCE,
        /** Tracker to box: send your shelves. */
        WHICH_SHELVES,
        /** Box to tracker: id, page number, then shelves above their masks. */
        SHELVES,
        /** Client to tracker: id, IPv6 address, swarm, how many peers it wants, and an {@link Swarm.Reason}. */
        ASK,
        /** Tracker to client: the swarm, then id, address, advertised speed and measured speed of each peer. */
        PEERS,
        /** Tracker to box: a swarm and a client's address, to which the box opens its router. */
        INTRODUCE,
        /** Client to box: a swarm, and the id and uplink of a client that relays it. */
        PING,
        /** Box to client: id, swarm, and masks of the segments that it has on the top and lowest rungs. */
        HAVE,
        /** Client to tracker: pairs of a peer's id and the speed that it gave. */
        REPORT,
        /** Origin to tracker: a new live segment. */
        PUBLISHED,
        /** Tracker to box: cache this swarm; the sequence number to reach; 1 if it may use the origin. */
        RELAY,
        /** Tracker to itself: the time, which shows how long its queues are. */
        ECHO
    }

    static Message read(DirectBuffer datagram, int length) {
        long[] words = new long[length / Long.BYTES - 1];
        Arrays.setAll(words, word -> datagram.getLong((word + 1) * Long.BYTES, ByteOrder.LITTLE_ENDIAN));
        return new Message(TYPES[datagram.getByte(0)], words);
    }

    /** Keeps this home's router open to the address, without troubling it. */
    static void keepOpen(Env env, long address) {
        env.sendNear(address, NOTHING, 0);
    }

    static void send(Env env, long address, Type type, long... words) {
        UnsafeBuffer datagram = new UnsafeBuffer(new byte[(words.length + 1) * Long.BYTES]);
        datagram.putByte(0, (byte) type.ordinal());
        for (int word = 0; word < words.length; word++) {
            datagram.putLong((word + 1) * Long.BYTES, words[word], ByteOrder.LITTLE_ENDIAN);
        }
        env.send(address, datagram, datagram.capacity());
    }
}
