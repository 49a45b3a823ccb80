package hearthcast.core.catalog;

/**
 * One numbered series of segments of a title: a rung of the ladder, an audio or subtitle rendition, or its playlists.
 *
 * @param segmentBytes the mean size of a segment
 * @param segments how many there are, numbered from 0; unused while the title is live
 * @param lower the track that may stand in for this one at the same segment number, or {@link #NONE}
 * @param largestBytes no segment is larger, which bounds the credit for a lease; 0 if unknown
 * @param lowerUnproven whether {@code lower} may number each moment otherwise. A player that goes by its playlists can be
 *     steered there, but one segment must not be put for another.
 */
public record Track(
        int kbps, int segmentBytes, int segmentMs, int segments, int lower, int largestBytes, boolean lowerUnproven) {
    public static final int NONE = -1;

    /** The track of a title's decryption keys. It is in no title's list, and only the origin ever holds or sends it. */
    public static final int KEYS = SegmentKey.MAX_TRACKS - 1;

    /**
     * The track of the changes to a live title's first track, which is its index. It is not listed, so that it can begin
     * without homes' having to hear of a new catalogue.
     */
    public static final int DELTAS = KEYS - 1;

    /** The size of what a live track has where its encoder lost a segment. */
    public static final int GAP_BYTES = 1;

    static final Track OF_KEYS = new Track(1, 16, 1, 0, NONE);

    /** A track whose largest segment is unknown. */
    public Track(int kbps, int segmentBytes, int segmentMs, int segments, int lower) {
        this(kbps, segmentBytes, segmentMs, segments, lower, 0);
    }

    public Track(int kbps, int segmentBytes, int segmentMs, int segments, int lower, int largestBytes) {
        this(kbps, segmentBytes, segmentMs, segments, lower, largestBytes, false);
    }

    public Track withLowerUnproven() {
        return new Track(kbps, segmentBytes, segmentMs, segments, lower, largestBytes, true);
    }
}
