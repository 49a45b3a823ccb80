package hearthcast.harness.baseline;

import hearthcast.core.Env;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A datagram of the baselines: a type and some longs. They exist only in the simulator, so nothing is sealed. */
record Message(Type type, long[] words) {
    static final int MAX_WORDS = 170;
    private static final Type[] TYPES = Type.values();

    enum Type {
        /** Box to tracker: uplink, whether this is its home tracker, page number, then shelves above their masks. */
        ANNOUNCE,
        /** Client to tracker: a number to echo, the segment, the least speed that will do, whether it is a first ask. */
        ASK,
        /** Tracker to client: the number, then address, advertised speed and measured speed of each peer. */
        PEERS,
        /** Client to tracker: a peer's address and the speed that it gave, or 0 if it failed. */
        REPORT,
        /** Origin to tracker: a new live segment. */
        PUBLISHED,
        /** Tracker to box: cache this segment from this address. */
        FETCH,
        /** Box to tracker: the segment, the address that it was to come from, and 1 if it did. */
        FETCHED
    }

    static Message read(DirectBuffer datagram, int length) {
        long[] words = new long[length / Long.BYTES - 1];
        Arrays.setAll(words, word -> datagram.getLong((word + 1) * Long.BYTES, ByteOrder.LITTLE_ENDIAN));
        return new Message(TYPES[datagram.getByte(0)], words);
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
