package hearthcast.publisher.channel;

import hearthcast.client.index.IndexDeltas;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.PageSizes;
import hearthcast.publisher.upload.EditionPart;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Numbers a live title's indexes, and gives each a delta once they have grown large. */
final class LiveIndexes {
    /** Enough that a gateway which has just heard of an index can still fetch it. */
    static final int KEPT = 64;

    private @Nullable IndexDeltas deltas;
    private int next;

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
    List<EditionPart> write(TitleIndex index, int segmentMs, long nowMs) {
        int sequence = next++;
        byte[] fields = index.toFields();

        byte[] packed = TitleIndex.pack(fields);
        EditionPart whole = new EditionPart(TrackLayout.INDEX_TRACK, sequence, packed);
        if (packed.length >= PageSizes.here().deltasFromBytes()) {
            startDeltas();
        }
        return deltas != null && index.hasDeltas()
                ? List.of(
                        whole,
                        new EditionPart(TrackLayout.DELTA_TRACK, sequence, deltas.next(fields, segmentMs, nowMs)))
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
