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
 * @param partMs how long the parts last in which a live track's segments are also published, as they are made; 0 if they
 *     are not. See {@link #partsOf}.
 */
public record Track(
        int kbps,
        int segmentBytes,
        int segmentMs,
        int segments,
        int lower,
        int largestBytes,
        boolean lowerUnproven,
        int partMs) {
    public static final int NONE = -1;

    /** The track of a title's decryption keys. It is in no title's list, and only the origin ever holds or sends it. */
    public static final int KEYS = SegmentKey.MAX_TRACKS - 1;

    /**
     * The track of the changes to a live title's first track, which is its index. It is not listed, so that it can begin
     * without homes' having to hear of a new catalogue.
     */
    public static final int DELTAS = KEYS - 1;

    /** Part tracks begin here. Like {@link #DELTAS} they are not listed, so homes that know no parts never meet them. */
    private static final int FIRST_OF_PARTS = SegmentKey.MAX_TRACKS / 2;

    /** A title with more tracks than this has no numbers left for parts. */
    public static final int MOST_WITH_PARTS = DELTAS - FIRST_OF_PARTS;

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

    public Track(
            int kbps,
            int segmentBytes,
            int segmentMs,
            int segments,
            int lower,
            int largestBytes,
            boolean lowerUnproven) {
        this(kbps, segmentBytes, segmentMs, segments, lower, largestBytes, lowerUnproven, 0);
    }

    /** The number of the track that has this one's parts, if {@link Title#hasParts}. Each begins with a {@link PartHeader}. */
    public static int partsOf(int track) {
        return track + FIRST_OF_PARTS;
    }

    /** Undoes {@link #partsOf}. */
    public static int segmentsOf(int partTrack) {
        return partTrack - FIRST_OF_PARTS;
    }

    public Track withLowerUnproven() {
        return new Track(kbps, segmentBytes, segmentMs, segments, lower, largestBytes, true, partMs);
    }

    public Track withPartMs(int partMs) {
        return new Track(kbps, segmentBytes, segmentMs, segments, lower, largestBytes, lowerUnproven, partMs);
    }

    /** Its part track, on which each part counts as a segment. */
    Track inParts(int lowerPartTrack) {
        int bytes = (int) ((long) segmentBytes * partMs / Math.max(partMs, segmentMs));
        return new Track(kbps, Math.max(1, bytes), partMs, 0, lowerPartTrack, largestBytes, lowerUnproven);
    }
}
