package hearthcast.client.index;

import hearthcast.core.catalog.SegmentKey;
import java.util.Collection;
import java.util.List;

/**
 * What the index says of a stretch of a rendition: one DASH period, or what one EXT-X-MAP applies to.
 *
 * @param segments in the order of play
 * @param startMs on the title's timeline
 * @param endMs likewise, or {@link #UNKNOWN}
 * @param mediaStartMs the timestamp of what is shown at its start, or {@link #UNKNOWN} if its segments are played whole
 * @param goesOn whether a decoder can play on into it from the one before, if their initialisations have the same bytes
 */
public record StatedStretch(
        Bytes initialization, List<Segment> segments, long startMs, long endMs, long mediaStartMs, boolean goesOn) {
    public static final long UNKNOWN = Long.MAX_VALUE;

    /** Of a file of the title, from one offset to before another. */
    public record Bytes(String file, long from, long to) {
        public static final Bytes NONE = new Bytes("", 0, 0);

        /** Equal for a file's initialisation with its index and without, which manifests count either way. */
        public Bytes beginning() {
            return new Bytes(file, from, from);
        }

        /** What a file has before its first segment, which is all of one that has none. */
        public static Bytes beforeMedia(String file, Collection<Piece> pieces) {
            long end = pieces.stream()
                    .takeWhile(piece -> piece.track() == TrackLayout.ASSET_TRACK)
                    .mapToLong(Piece::end)
                    .max()
                    .orElse(0);
            return end == 0 ? NONE : new Bytes(file, 0, end);
        }
    }

    /** One that several renditions have, such as a logo, is stored once, on the first track that has it. */
    public record Segment(int track, int sequence) {
        public static Segment of(Piece piece) {
            return new Segment(piece.track(), piece.sequence());
        }

        public long key(int title) {
            return SegmentKey.of(title, track, sequence);
        }
    }

    public static StatedStretch untimed(Bytes initialization, List<Segment> segments) {
        return new StatedStretch(initialization, segments, UNKNOWN, UNKNOWN, UNKNOWN, true);
    }

    public StatedStretch until(long laterMs) {
        return new StatedStretch(initialization, segments, startMs, laterMs, mediaStartMs, goesOn);
    }
}
