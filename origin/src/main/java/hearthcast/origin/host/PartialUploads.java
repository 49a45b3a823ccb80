package hearthcast.origin.host;

import hearthcast.BadInput;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bodies that arrive a slice at a time, so that no request is long and a broken line costs only one slice. They are kept
 * in memory; one that has been forgotten starts again from its first byte. Thread-safe.
 */
final class PartialUploads {
    private static final Duration KEPT = Duration.ofMinutes(5);

    /** A slice takes a few seconds, and may wait for the {@link Intake}. */
    private static final Duration UNDER_WAY = Duration.ofSeconds(15);

    /**
     * @param heldBytes where the next slice must start
     * @param whole the body, once it is complete
     */
    record Progress(int heldBytes, byte @Nullable [] whole) {}

    private record Partial(byte[] bytes, int heldBytes, long touchedNs) {}

    private final long mostBytes;
    private final LongSupplier clockNs;

    /** The least recently touched comes first. */
    private final SequencedMap<String, Partial> partials = new LinkedHashMap<>();

    PartialUploads(long mostBytes, LongSupplier clockNs) {
        this.mostBytes = mostBytes;
        this.clockNs = clockNs;
    }

    /**
     * A slice that does not start where the last one ended is passed over.
     *
     * @throws IOException if it begins an upload and others that are under way have the room. To push those out would let none finish.
     */
    synchronized Progress add(String id, int offset, int totalBytes, byte[] slice) throws IOException {
        if (slice.length > totalBytes - offset) {
            throw new BadInput("the slice ends beyond its upload");
        }
        Partial known = partials.remove(id);
        if (slice.length == totalBytes) {
            return new Progress(totalBytes, slice);
        }
        Partial partial = known != null && known.bytes.length == totalBytes ? known : begin(totalBytes);
        int held = partial.heldBytes;
        if (offset == held) {
            System.arraycopy(slice, 0, partial.bytes, held, slice.length);
            held += slice.length;
        }
        if (held == totalBytes) {
            return new Progress(held, partial.bytes);
        }
        partials.put(id, new Partial(partial.bytes, held, clockNs.getAsLong()));
        return new Progress(held, null);
    }

    private Partial begin(int totalBytes) throws IOException {
        while (!partials.isEmpty() && heldBytes() + totalBytes > mostBytes) {
            if (clockNs.getAsLong() - partials.firstEntry().getValue().touchedNs < UNDER_WAY.toNanos()) {
                throw new IOException(Intake.BUSY);
            }
            partials.pollFirstEntry();
        }
        return new Partial(new byte[totalBytes], 0, clockNs.getAsLong());
    }

    synchronized void forgetAbandoned() {
        partials.values().removeIf(partial -> clockNs.getAsLong() - partial.touchedNs > KEPT.toNanos());
    }

    private long heldBytes() {
        return partials.values().stream()
                .mapToLong(partial -> partial.bytes.length)
                .sum();
    }
}
