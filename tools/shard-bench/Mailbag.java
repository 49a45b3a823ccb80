package hearthcast.lab.bench.placement;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Datagrams on their way, outside the heap as a socket's are. */
final class Mailbag {
    private static final int MOST = 1 << 16;

    private final UnsafeBuffer bytes = new UnsafeBuffer(ByteBuffer.allocateDirect(MOST * 1_400));
    private final UnsafeBuffer view = new UnsafeBuffer(bytes);
    private final int[] starts = new int[MOST + 1];
    private final long[] addresses = new long[MOST];
    int size;

    void add(long address, DirectBuffer datagram, int length) {
        bytes.putBytes(starts[size], datagram, 0, length);
        addresses[size] = address;
        starts[size + 1] = starts[size] + length;
        size++;
    }

    long address(int at) {
        return addresses[at];
    }

    /** Valid until the next call. */
    DirectBuffer datagram(int at) {
        view.wrap(bytes, starts[at], starts[at + 1] - starts[at]);
        return view;
    }
}
