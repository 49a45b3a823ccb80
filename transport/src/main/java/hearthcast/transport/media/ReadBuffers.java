package hearthcast.transport.media;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * Arrays for reading stretches, used again and again. A stretch lives until it is acknowledged, too long to die young,
 * so fresh arrays would cost a box a full collection every second. Thread-safe.
 */
public final class ReadBuffers {
    public static final int BYTES = 128 << 10;
    private static final int MOST_SPARE = 16;

    private final BlockingQueue<byte[]> spare = new ArrayBlockingQueue<>(MOST_SPARE);

    /** At least this long, with any content. */
    public byte[] take(int length) {
        byte[] used = length <= BYTES ? spare.poll() : null;
        return used != null ? used : new byte[Math.max(BYTES, length)];
    }

    /** Nothing may use the array afterwards. One that is never given back is simply collected. */
    public void giveBack(byte[] array) {
        if (array.length == BYTES) {
            var _ = spare.offer(array);
        }
    }
}
