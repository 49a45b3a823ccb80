package hearthcast.net.peer;

import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Puts a transfer's data back in order, in bounded memory. */
final class Reassembly {
    /** How far a source may run ahead of what has arrived in order: 160 Mbps at a round trip of 100 ms. */
    static final int WINDOW_BYTES = 2 << 20;

    private static final int BOOKKEEPING_BYTES = 96;

    private final TreeMap<Integer, byte[]> early = new TreeMap<>();
    private int position;
    private int heldBytes;

    int limit() {
        return position + WINDOW_BYTES;
    }

    /** Passes on whatever is now in order. False if the source has broken the protocol. */
    boolean add(int at, ByteBuffer data, Consumer<ByteBuffer> inOrder) {
        if (at > position) {
            byte[] copy = new byte[data.remaining()];
            data.get(copy);
            if (early.putIfAbsent(at, copy) == null) {
                heldBytes += copy.length + BOOKKEEPING_BYTES;
            }
            return at < limit() && heldBytes <= 2 * WINDOW_BYTES;
        }
        if (at == position) {
            pass(data, inOrder);
            for (byte[] next = early.remove(position); next != null; next = early.remove(position)) {
                heldBytes -= next.length + BOOKKEEPING_BYTES;
                pass(ByteBuffer.wrap(next), inOrder);
            }
        }
        return true;
    }

    private void pass(ByteBuffer data, Consumer<ByteBuffer> inOrder) {
        position += data.remaining();
        inOrder.accept(data);
    }
}
