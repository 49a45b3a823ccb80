package hearthcast.server.origin;

import hearthcast.BadInput;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bodies that arrive a slice at a time, so that no request is long and a broken line costs only one slice. They are kept
 * in memory; one that has been forgotten starts again from its first byte. Thread-safe.
 */
final class PartialUploads {
    private static final Duration KEPT = Duration.ofMinutes(5);

    /**
     * @param heldBytes where the next slice must start
     * @param whole the body, once it is complete
     */
    record Progress(int heldBytes, byte @Nullable [] whole) {}

    private record Partial(ByteBuffer bytes, long touchedNs) {}

    private final long mostBytes;

    /** The least recently touched comes first. */
    private final SequencedMap<String, Partial> partials = new LinkedHashMap<>();

    PartialUploads(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** A slice that does not start where the last one ended is passed over. */
    synchronized Progress add(String id, int offset, int totalBytes, byte[] slice) {
        if (slice.length > totalBytes - offset) {
            throw new BadInput("the slice ends beyond its upload");
        }
        Partial known = partials.remove(id);
        ByteBuffer bytes =
                known != null && known.bytes.capacity() == totalBytes ? known.bytes : ByteBuffer.allocate(totalBytes);
        if (offset == bytes.position()) {
            bytes.put(slice);
        }
        if (!bytes.hasRemaining()) {
            return new Progress(totalBytes, bytes.array());
        }
        while (!partials.isEmpty() && heldBytes() + totalBytes > mostBytes) {
            partials.pollFirstEntry();
        }
        partials.put(id, new Partial(bytes, System.nanoTime()));
        return new Progress(bytes.position(), null);
    }

    synchronized void forgetAbandoned() {
        partials.values().removeIf(partial -> System.nanoTime() - partial.touchedNs > KEPT.toNanos());
    }

    private long heldBytes() {
        return partials.values().stream()
                .mapToLong(partial -> partial.bytes.capacity())
                .sum();
    }
}
