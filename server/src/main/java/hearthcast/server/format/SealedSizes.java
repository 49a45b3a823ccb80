package hearthcast.server.format;

import java.util.HashSet;
import java.util.Set;

/**
 * What the sizes of a rendition's encrypted sound or video show, which is all that there is to go by without the key. A message
 * that looks like ciphertext is out of place among them if no segment can have its size. Thread-safe.
 */
public final class SealedSizes {
    /** Messages are shorter. A longer file that fits no packets is more likely still being written. */
    private static final int MESSAGE_BYTES = 4096;

    /** Packed audio's timestamp and one frame, padded. Every other container needs more. */
    private static final int LEAST_MEDIA_BYTES = 96;

    /** So many sizes fit a transport stream by chance once in 20,000. */
    private static final int SURE_SIZES = 4;

    private final Set<Long> ofPackets = new HashSet<>();
    private boolean hasOthers;

    public synchronized void note(Shape shape, long size) {
        if (!shape.isSealed() || !shape.isBlocks() || size < MESSAGE_BYTES) {
            return;
        }
        if (size > Integer.MAX_VALUE || !Aes128.mayHoldPackets((int) size)) {
            hasOthers = true;
        } else if (ofPackets.size() < SURE_SIZES) {
            ofPackets.add(size);
        }
    }

    public synchronized boolean allow(Shape shape, long size) {
        if (!shape.isSealed() || !shape.format().isUnframed() || size >= MESSAGE_BYTES) {
            return true;
        }
        if (ofPackets.size() == SURE_SIZES && !hasOthers) {
            return size > 2 * Containers.PACKET_BYTES && Aes128.mayHoldPackets((int) size);
        }
        return (ofPackets.isEmpty() && !hasOthers) || (size >= LEAST_MEDIA_BYTES && !shape.mayBeText());
    }
}
