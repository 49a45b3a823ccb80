package hearthcast.publisher.upload;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.transport.media.Location;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One segment to send. Its content is read only when asked for.
 *
 * @param place null unless it is media that was fetched over HTTP
 */
public record EditionPart(
        int track,
        int sequence,
        int length,
        Supplier<byte[]> content,
        @Nullable Supplier<Location> place) {
    private static final int BATCH_BYTES = 8 << 20;
    private static final int BATCH_SEGMENTS = 256;

    public EditionPart(int track, int sequence, byte[] content) {
        this(track, sequence, content.length, () -> content, null);
    }

    /** As it was last read, since a URL may be renewed. */
    public @Nullable Location location() {
        return place == null ? null : place.get();
    }

    public static long key(int title, EditionPart part) {
        return SegmentKey.of(title, part.track(), part.sequence());
    }

    public static SequencedMap<Long, byte[]> read(int title, List<EditionPart> batch) {
        SequencedMap<Long, byte[]> segments = new LinkedHashMap<>();
        batch.forEach(part -> segments.put(key(title, part), part.content().get()));
        return segments;
    }

    public static List<List<EditionPart>> batches(List<EditionPart> parts) {
        List<List<EditionPart>> batches = new ArrayList<>();
        long bytes = 0;
        for (EditionPart part : parts) {
            if (batches.isEmpty()
                    || bytes + part.length() > BATCH_BYTES
                    || batches.getLast().size() == BATCH_SEGMENTS) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(part);
            bytes += part.length();
        }
        return batches;
    }
}
