package hearthcast.transport.peer;

import hearthcast.transport.media.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Mends one lost packet among a few without a round trip. A loss in mid-transfer costs nothing, since its repair overlaps
 * other data; one near the end holds up the whole lease.
 *
 * <p>The bytes from {@code from} to {@code to} are folded by exclusive or at a packet's width, so any one packet's bytes
 * fall on distinct places.
 */
record Parity(int from, int to, byte[] folded) {
    /** The least, which is that of a narrow route. */
    static final int WIDTH = Uplink.PACKET_DATA_BYTES;

    static final int MOST_BYTES = 20 * WIDTH;
    private static final int LEAST_BYTES = 4 * WIDTH;

    /** One for each stretch of consecutive slices that is long enough to be worth it. */
    static List<Parity> over(List<Slice> slices) {
        int width = slices.stream().mapToInt(Slice::length).reduce(WIDTH, Math::max);
        List<Parity> all = new ArrayList<>();
        for (Slice slice : slices) {
            boolean follows = !all.isEmpty()
                    && all.getLast().to == slice.position()
                    && slice.endPosition() - all.getLast().from <= MOST_BYTES;
            Parity open = follows ? all.removeLast() : new Parity(slice.position(), 0, new byte[width]);
            open.fold(slice.position(), slice.bytes(), slice.offset(), slice.length());
            all.add(new Parity(open.from, slice.endPosition(), open.folded));
        }
        all.removeIf(parity -> parity.to - parity.from < LEAST_BYTES);
        return all;
    }

    /** Null if it is malformed. */
    static @Nullable Parity read(ByteBuffer body) {
        Parity parity = new Parity(body.getInt(), body.getInt(), new byte[body.remaining()]);
        if (parity.from < 0
                || parity.to <= parity.from
                || parity.to - parity.from > MOST_BYTES
                || parity.width() < WIDTH
                || parity.width() > Width.WIDE_BYTES) {
            return null;
        }
        body.get(parity.folded);
        return parity;
    }

    int width() {
        return folded.length;
    }

    void write(ByteBuffer body) {
        body.putInt(from).putInt(to).put(folded);
    }

    /** Adds bytes that start at this position in the transfer, or takes them out again. */
    void fold(int position, byte[] bytes, int offset, int length) {
        for (int at = 0, place = position % width(); at < length; at++, place = place + 1 == width() ? 0 : place + 1) {
            folded[place] ^= bytes[offset + at];
        }
    }

    /** What is left once all other bytes have been taken out. */
    byte[] unfold(int position, int length) {
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; at++) {
            bytes[at] = folded[(position + at) % width()];
        }
        return bytes;
    }
}
