package hearthcast.box.gateway;

import hearthcast.client.Fetched;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.index.IndexDeltas;
import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Fetches indexes and reads them, one at a time, since an index is many times larger unpacked. Thread-safe; calls block. */
final class Indexes {
    static final Duration DEADLINE = Duration.ofSeconds(2);

    private final SegmentFetcher fetcher;
    private final Segments segments;
    private final Memory memory;
    private final long capacityBytes;

    /** @param capacityBytes of the heap, for one index */
    Indexes(SegmentFetcher fetcher, Segments segments, Memory memory, long capacityBytes) {
        this.fetcher = fetcher;
        this.segments = segments;
        this.memory = memory;
        this.capacityBytes = capacityBytes;
    }

    /** Tries for as long as the player can wait. */
    Contents load(long segment, Patience patience) throws Unavailable, InterruptedException {
        Track track = fetcher.catalog().track(segment);
        try (Memory.Share room = memory.take(segment, track == null ? 0 : track.segmentBytes(), patience.left())) {
            return read(segments.fetch(segment, DEADLINE, patience, true, room, () -> {}));
        }
    }

    /** The bytes of one of this edition's pages. */
    byte[] page(int edition, Piece piece, Patience patience) throws Unavailable, InterruptedException {
        long segment = piece.key(edition);
        fetcher.onPublished(segment + Pages.FOLLOWED_BY);
        try (Memory.Share room = memory.take(segment, piece.length(), patience.left())) {
            byte[] content = segments.fetch(segment, DEADLINE, patience, true, room, () -> {})
                    .content();
            if (!piece.matches(content)) {
                throw new Unavailable("page " + SegmentKey.format(segment) + " is not the one that the index named", 0);
            }
            return content;
        }
    }

    synchronized Contents read(Fetched whole) throws Unavailable {
        try {
            return new Contents(TitleIndex.unpack(whole.content(), mostBytes()));
        } catch (IOException e) {
            throw new Unavailable(
                    "the index of edition " + SegmentKey.title(whole.segment()) + " cannot be read: " + e.getMessage(),
                    0);
        }
    }

    /** Null if the delta does not lead on from an index so many before its own, and the whole is needed. */
    synchronized @Nullable Contents apply(Fetched delta, Contents known, int steps) {
        byte[] fields = known.fields();
        try {
            return fields == null ? null : new Contents(IndexDeltas.apply(delta.content(), fields, steps, mostBytes()));
        } catch (IOException _) {
            return null;
        }
    }

    private long mostBytes() {
        return capacityBytes / TitleIndex.HEAP_PER_BYTE;
    }
}
