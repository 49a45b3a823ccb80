package hearthcast.server.publish;

import hearthcast.client.hls.IndexDeltas;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.server.publish.Edition.Part;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Numbers a live title's indexes, and gives each a delta once they have grown large. */
final class LiveIndexes {
    /** Enough that a gateway which has just heard of an index can still fetch it. */
    private static final int KEPT = 64;

    private @Nullable IndexDeltas deltas;
    private int next;
    private int lastBytes;

    /** Of the last one that was written, unpacked. */
    int lastBytes() {
        return lastBytes;
    }

    /** The number that the next one gets. */
    int next() {
        return next;
    }

    /** Another publisher has stored an index or a delta with this number. */
    void onStored(int sequence) {
        next = Math.max(next, sequence + 1);
    }

    /** Homes follow deltas once an index has told of them, so they never stop. */
    void startDeltas() {
        deltas = deltas == null ? new IndexDeltas() : deltas;
    }

    /** @param tracks how many the title has */
    boolean hasDeltas(int tracks) {
        return deltas != null && tracks <= TrackLayout.DELTA_TRACK;
    }

    /** What is to be stored for this index, in one batch. */
    List<Part> write(TitleIndex index, int segmentMs, long nowMs) {
        int sequence = next++;
        byte[] fields = index.toFields();
        lastBytes = fields.length;
        byte[] packed = TitleIndex.pack(fields);
        Part whole = new Part(TrackLayout.INDEX_TRACK, sequence, packed);
        if (packed.length >= IndexDeltas.WORTH_FROM_BYTES) {
            startDeltas();
        }
        return deltas != null && index.hasDeltas()
                ? List.of(whole, new Part(TrackLayout.DELTA_TRACK, sequence, deltas.next(fields, segmentMs, nowMs)))
                : List.of(whole);
    }

    /** The oldest that origins should keep, on each of its tracks. */
    Stream<Long> oldestKept(int title, int tracks) {
        return (hasDeltas(tracks)
                        ? Stream.of(TrackLayout.INDEX_TRACK, TrackLayout.DELTA_TRACK)
                        : Stream.of(TrackLayout.INDEX_TRACK))
                .map(track -> SegmentKey.of(title, track, Math.max(0, next - KEPT)));
    }
}
