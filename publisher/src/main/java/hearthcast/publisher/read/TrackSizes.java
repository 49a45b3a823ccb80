package hearthcast.publisher.read;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.read.Rendition.Segment;
import java.util.List;

/** How a title's tracks are sized and stated in the catalogue, live or on demand. */
public final class TrackSizes {
    /** The pace that the catalogue states for tracks that have no timing of their own. */
    public static final int NOMINAL_SEGMENT_MS = 4000;

    /** Small enough for one home to deliver within a lease. */
    public static final int FILLER_BYTES = 2 << 20;

    private TrackSizes() {}

    public static int meanSegmentMs(List<Segment> listed) {
        double mean = listed.stream().mapToInt(Segment::durationMs).average().orElse(NOMINAL_SEGMENT_MS);
        return (int) Math.max(1, Math.round(mean));
    }

    public static Track track(long meanBytes, int largestBytes, int segmentMs, int segments, int lower) {
        int size = Math.clamp(meanBytes, 1, TrackLayout.MAX_PIECE_BYTES);
        return new Track(Math.max(1, size * Byte.SIZE / segmentMs), size, segmentMs, segments, lower, largestBytes);
    }

    public static void checkTracks(String where, int mediaTracks) {
        if (mediaTracks > TrackLayout.MAX_MEDIA_TRACKS) {
            throw PackageFiles.bad(
                    where,
                    "a title has at most " + TrackLayout.MAX_MEDIA_TRACKS + " media playlists or representations",
                    null);
        }
    }
}
