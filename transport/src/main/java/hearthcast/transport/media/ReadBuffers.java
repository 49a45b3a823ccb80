package hearthcast.transport.media;

import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Arrays for reading stretches, used again and again. A stretch lives until it is acknowledged, too long to die young,
 * so fresh arrays would cost a box a full collection every second. The last one back is the next one out, since it may
 * still be in the processor's cache. Thread-safe.
 */
public final class ReadBuffers {
    public static final int BYTES = 128 << 10;

    private final int bytes;
    private final BlockingDeque<byte[]> spare;

    /** For a box. */
    public ReadBuffers() {
        this(BYTES, 16);
    }

    public ReadBuffers(int bytes, int mostSpare) {
        this.bytes = bytes;
        spare = new LinkedBlockingDeque<>(mostSpare);
    }

    public int bytes() {
        return bytes;
    }

    /** At least this long, with any content. A short stretch does not tie up a long array. */
    public byte[] take(int length) {
        if (length > bytes || length < bytes / 8) {
            return new byte[length];
        }
        byte[] used = spare.pollFirst();
        return used != null ? used : new byte[bytes];
    }

    /** Nothing may use the array afterwards. One that is never given back is simply collected. */
    public void giveBack(byte[] array) {
        if (array.length == bytes) {
            var _ = spare.offerFirst(array);
        }
    }
}
