package hearthcast.server.publish;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One series of segments: a media playlist, or a DASH representation.
 *
 * @param grade null unless it is a rung that players choose among
 * @param isText whether its manifest says that it is neither sound nor video
 * @param initializations the paths of its initialisation segments
 * @param spares those of its segments that start after their period's end, which players may ask for all the same
 */
record Rendition(
        List<Segment> segments,
        @Nullable Grade grade,
        boolean isText,
        Set<String> initializations,
        Set<Segment> spares) {
    Rendition(List<Segment> segments, @Nullable Grade grade, boolean isText, Set<String> initializations) {
        this(segments, grade, isText, initializations, Set.of());
    }

    /**
     * A segment as its manifest lists it.
     *
     * @param reference null for a gap whose URI means nothing
     * @param startMs on the manifest's timeline, or 0 if it has none
     * @param optional whether the manifest allows that it has no file
     */
    record Segment(@Nullable Reference reference, long startMs, int durationMs, boolean optional) {}

    /** A rung's declared bandwidth, and text that is equal for rungs that a player can switch between. */
    record Grade(int kbps, String ladder) {
        private static final int MAX_KBPS = 1 << 30;

        static Grade of(long bitsPerS, String ladder) {
            return new Grade(Math.clamp(bitsPerS / 1000, 1, MAX_KBPS), ladder);
        }
    }
}
