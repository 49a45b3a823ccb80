package hearthcast.transport.peer;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Puts a transfer's data back in order, and mends what parity can, in bounded memory. */
final class Reassembly {
    /** How far a source may run ahead of what has arrived in order: 160 Mbps at a round trip of 100 ms. */
    static final int WINDOW_BYTES = 2 << 20;

    private static final int BOOKKEEPING_BYTES = 96;
    private static final int MOST_PARITIES = WINDOW_BYTES / Parity.MOST_BYTES;

    private final Consumer<ByteBuffer> inOrder;
    private final TreeMap<Integer, byte[]> early = new TreeMap<>();
    private final TreeMap<Integer, Parity> parities = new TreeMap<>();

    /** The last bytes passed on, as a ring that grows to its size, since many transfers are turned away or short. */
    private byte[] past = {};

    private int position;
    private int heldBytes;

    Reassembly(Consumer<ByteBuffer> inOrder) {
        this.inOrder = inOrder;
    }

    int limit() {
        return position + WINDOW_BYTES;
    }

    int earlyBytes() {
        return heldBytes - early.size() * BOOKKEEPING_BYTES;
    }

    /** Passes on whatever is now in order. False if the source has broken the protocol. */
    boolean add(int at, ByteBuffer data) {
        if (at > position) {
            byte[] copy = new byte[data.remaining()];
            data.get(copy);
            if (early.putIfAbsent(at, copy) == null) {
                heldBytes += copy.length + BOOKKEEPING_BYTES;
            }
            return at < limit() && heldBytes <= 2 * WINDOW_BYTES;
        }
        passNew(at, data);
        catchUp();
        return true;
    }

    void add(Parity parity) {
        if (parities.size() < MOST_PARITIES) {
            parities.put(parity.from(), parity);
            catchUp();
        }
    }

    private void catchUp() {
        do {
            while (!early.isEmpty() && early.firstKey() <= position) {
                Map.Entry<Integer, byte[]> next = early.pollFirstEntry();
                heldBytes -= next.getValue().length + BOOKKEEPING_BYTES;
                passNew(next.getKey(), ByteBuffer.wrap(next.getValue()));
            }
        } while (mend());
    }

    /** Fills the first gap, if it is all that a parity lacks. */
    private boolean mend() {
        Map.Entry<Integer, Parity> entry = parities.floorEntry(position);
        if (entry == null || entry.getValue().to() <= position) {
            return false;
        }
        Parity parity = entry.getValue();
        SortedMap<Integer, byte[]> after = early.subMap(position, parity.to());
        int gapEnd = after.isEmpty() ? parity.to() : after.firstKey();
        int reached = gapEnd;
        // A slice may be here beside a part of itself, which must not be folded twice.
        SortedMap<Integer, byte[]> chain = new TreeMap<>();
        for (Map.Entry<Integer, byte[]> each : after.entrySet()) {
            if (each.getKey() == reached) {
                chain.put(reached, each.getValue());
                reached += each.getValue().length;
            }
        }
        if (gapEnd - position > parity.width() || reached != parity.to()) {
            return false;
        }
        parities.remove(parity.from());
        chain.forEach((at, bytes) -> parity.fold(at, bytes, 0, bytes.length));
        for (int at = parity.from(); at < position; at++) {
            parity.fold(at, past, at % Parity.MOST_BYTES, 1);
        }
        pass(ByteBuffer.wrap(parity.unfold(position, gapEnd - position)));
        return true;
    }

    /** Data may overlap what has been passed on, since a source cuts a packet up when its route narrows. */
    private void passNew(int at, ByteBuffer data) {
        if (at >= 0 && position - at < data.remaining()) {
            pass(data.position(data.position() + position - at));
        }
    }

    private void pass(ByteBuffer data) {
        int needed = Math.min(Parity.MOST_BYTES, position + data.remaining());
        if (past.length < needed) {
            past = Arrays.copyOf(past, Math.min(Parity.MOST_BYTES, 3 * needed));
        }
        for (int at = data.position(); at < data.limit(); ) {
            int length = Math.min(data.limit() - at, Parity.MOST_BYTES - position % Parity.MOST_BYTES);
            data.get(at, past, position % Parity.MOST_BYTES, length);
            at += length;
            position += length;
        }
        inOrder.accept(data);
    }
}
