package hearthcast.origin.format;

import java.util.HashSet;
import java.util.Set;

/**
 * What the sizes of a rendition's encrypted sound or video show, which is all that there is to go by without the key. A message
 * that looks like ciphertext is out of place among them if no segment of its duration can have its size. Thread-safe.
 */
public final class SealedSizes {
    /** Most messages are shorter. A longer file is taken for one only if it fits no packets, and is too small as well. */
    private static final int MESSAGE_BYTES = 4096;

    /** A longer file is no message. */
    private static final int LONG_MESSAGE_BYTES = 64 << 10;

    /** Packed audio's timestamp and one frame, padded. Every other container needs more. */
    private static final int LEAST_MEDIA_BYTES = 96;

    /** So many sizes fit a transport stream by chance once in 20,000. */
    private static final int SURE_SIZES = 4;

    /** A rendition's least segment may be so many times smaller, for its duration, than any before it. */
    private static final int SLACK = 2;

    /** The same for one of under half the usual duration, which may be a single frame that only tells what changed. */
    private static final int SHORT_SLACK = 16;

    /** Silence is that small at any bit rate: 47 frames of AAC a second, of 13 bytes each. */
    private static final double SILENCE_BYTES_PER_MS = 0.6;

    private final Set<Long> ofPackets = new HashSet<>();
    private int noted;
    private long fitting;

    /** Those that fit no packets, and may be messages or not. */
    private long odd;

    private boolean hasLongOthers;
    private double leastBytesPerMs = Double.MAX_VALUE;
    private int longestMs;

    /** {@code durationMs} is 0 if it is not known. */
    public synchronized void note(Shape shape, long size, int durationMs) {
        if (!shape.isSealed() || !shape.isBlocks() || size < MESSAGE_BYTES) {
            return;
        }
        if (size > Integer.MAX_VALUE || !Aes128.mayHoldPackets((int) size)) {
            hasLongOthers |= size >= LONG_MESSAGE_BYTES;
            odd++;
            return;
        }
        fitting++;
        if (ofPackets.size() < SURE_SIZES) {
            ofPackets.add(size);
        }
        if (durationMs > 0) {
            noted = Math.min(noted + 1, SURE_SIZES);
            leastBytesPerMs = Math.min(leastBytesPerMs, (double) size / durationMs);
            longestMs = Math.max(longestMs, durationMs);
        }
    }

    /** {@code isSound} is whether its manifest says that the rendition has no pictures. */
    public synchronized boolean allow(Shape shape, long size, int durationMs, boolean isSound) {
        if (!shape.isSealed() || !shape.format().isUnframed() || size >= LONG_MESSAGE_BYTES) {
            return true;
        }
        // A few messages must not make it pass for a rendition of another container.
        boolean hasOthers = hasLongOthers || odd * SURE_SIZES > fitting;
        if (size >= MESSAGE_BYTES) {
            return hasOthers
                    || noted < SURE_SIZES
                    || Aes128.mayHoldPackets((int) size)
                    || lasts(size, durationMs, isSound);
        }
        // Other containers need only a few bytes for a still picture.
        if (noted == SURE_SIZES && !hasOthers && !lasts(size, durationMs, isSound)) {
            return false;
        }
        if (ofPackets.size() == SURE_SIZES && !hasOthers) {
            return size > 2 * Containers.PACKET_BYTES && Aes128.mayHoldPackets((int) size);
        }
        return (ofPackets.isEmpty() && !hasOthers) || (size >= LEAST_MEDIA_BYTES && !shape.mayBeText());
    }

    /** Whether so few bytes of this rendition can play for so long. */
    private boolean lasts(long size, int durationMs, boolean isSound) {
        double bytesPerMs = isSound ? Math.min(leastBytesPerMs, SILENCE_BYTES_PER_MS) : leastBytesPerMs;
        return size * (2L * durationMs < longestMs ? SHORT_SLACK : SLACK) >= bytesPerMs * durationMs;
    }
}
