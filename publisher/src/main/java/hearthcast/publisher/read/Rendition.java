package hearthcast.publisher.read;

import hearthcast.client.index.StatedStretch;
import hearthcast.origin.format.FileRole;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One series of segments: a media playlist, or a DASH representation.
 *
 * @param grade null unless it is a rung that players choose among
 * @param role what its manifest says of its segments
 * @param passages how it is played
 * @param spares those of its segments that start after their period's end, which players may ask for all the same
 */
public record Rendition(
        List<Segment> segments, @Nullable Grade grade, FileRole role, List<Passage> passages, Set<Segment> spares) {
    /**
     * Segments that follow one initialisation, with the times of a {@link StatedStretch}.
     *
     * @param breaks how many of a playlist's discontinuities come before them
     */
    public record Passage(
            @Nullable Reference initialization,
            List<Segment> segments,
            long startMs,
            long endMs,
            long mediaStartMs,
            int breaks) {
        public boolean isPeriod() {
            return mediaStartMs != StatedStretch.UNKNOWN;
        }
    }

    /**
     * A segment as its manifest lists it.
     *
     * @param reference null for a gap whose URI means nothing
     * @param startMs on the manifest's timeline, or 0 if it has none
     * @param optional whether the manifest allows that it has no file
     */
    public record Segment(
            @Nullable Reference reference,
            long startMs,
            int durationMs,
            boolean optional,
            @Nullable Reference initialization) {
        public Segment(@Nullable Reference reference, long startMs, int durationMs, boolean optional) {
            this(reference, startMs, durationMs, optional, null);
        }

        public Segment as(FileRole role) {
            return new Segment(
                    reference == null ? null : reference.as(role), startMs, durationMs, optional, initialization);
        }
    }

    /** A rung's declared bandwidth, and text that is equal for rungs that a player can switch between. */
    public record Grade(int kbps, String ladder, Declared declared) {
        private static final int MAX_KBPS = 1 << 30;

        static Grade of(long bitsPerS, String ladder) {
            return new Grade(Math.clamp(bitsPerS / 1000, 1, MAX_KBPS), ladder, Declared.NOTHING);
        }

        Grade with(Declared content) {
            return new Grade(kbps, ladder, content);
        }
    }
}
