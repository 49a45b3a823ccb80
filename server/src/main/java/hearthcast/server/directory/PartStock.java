package hearthcast.server.directory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The directory's parts, by hash. Those of earlier versions stay for a while, since a library's upload makes many versions
 * in the time that one takes to fetch. Thread-safe.
 */
final class PartStock {
    /** Some 800 changes of a full page. */
    private static final long MOST_EARLIER_BYTES = 16 << 20;

    private static final int MOST_EARLIER_PARTS = 4_096;

    private Map<String, byte[]> present = Map.of();
    private final SequencedMap<String, byte[]> earlier = new LinkedHashMap<>();
    private long earlierBytes;

    /** The parts that this replaces are kept whatever their size. */
    synchronized void stock(Map<String, byte[]> next) {
        while (earlierBytes > MOST_EARLIER_BYTES || earlier.size() > MOST_EARLIER_PARTS) {
            earlierBytes -= earlier.pollFirstEntry().getValue().length;
        }
        present.forEach((hash, bytes) -> {
            if (!next.containsKey(hash) && earlier.putLast(hash, bytes) == null) {
                earlierBytes += bytes.length;
            }
        });
        present = next;
    }

    synchronized byte @Nullable [] get(String hash) {
        return present.containsKey(hash) ? present.get(hash) : earlier.get(hash);
    }
}
