package hearthcast.publisher.upload;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * When uploads last got further than before. A full origin takes every slice but the last, again and again, and that is
 * no headway. Thread-safe.
 */
final class Headway {
    /** Far more than are ever in flight. The rest were given up. */
    private static final int MOST_UPLOADS = 1_024;

    private final LongSupplier clockNs;
    private final SequencedMap<String, Integer> furthest = new LinkedHashMap<>();
    private long lastNs;

    Headway(LongSupplier clockNs) {
        this.clockNs = clockNs;
        lastNs = clockNs.getAsLong();
    }

    synchronized void onSlice(String upload, int heldBytes, int totalBytes) {
        if (heldBytes == totalBytes) {
            furthest.remove(upload);
            onStored();
        } else if (heldBytes > furthest.getOrDefault(upload, 0)) {
            furthest.putLast(upload, heldBytes);
            if (furthest.size() > MOST_UPLOADS) {
                furthest.pollFirstEntry();
            }
            onStored();
        }
    }

    synchronized void onStored() {
        lastNs = clockNs.getAsLong();
    }

    synchronized long idleNs() {
        return clockNs.getAsLong() - lastNs;
    }
}
