package hearthcast.box.gateway;

import hearthcast.common.process.Ambient;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Track;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The rung on which this home's players got each segment of an automatic stream in parts. A part that brings no initialisation
 * has to be on the same, and nothing that is published says which that was. It outlasts an edition's index. Thread-safe.
 */
final class GivenRungs {
    /** It has the last so many segments of a stream, beside those of 31 others. */
    static final int SURELY_KEPT = 128;

    private static final int MOST = 32 * SURELY_KEPT;

    /** @param key on the stream's own track */
    record Segment(long key, Nonce edition) {}

    private record Given(int track, int fromPlace) {}

    private final long startedNs = Ambient.here().nanoTime();
    private final SequencedMap<Segment, Given> given = new LinkedHashMap<>();

    /** What players got before then, they got from another process. */
    Duration age() {
        return Duration.ofNanos(Ambient.here().nanoTime() - startedNs);
    }

    /** The track that a player has had up to this place, or {@link Track#NONE}. */
    synchronized int at(Segment segment, int place) {
        Given known = given.get(segment);
        return known == null || place < known.fromPlace ? Track.NONE : known.track;
    }

    /** Has the segment go on from this place. Returns its track, which is this one unless it has another already. */
    synchronized int settle(Segment segment, int track, int place) {
        Given settled = given.merge(
                segment, new Given(track, place), (old, _) -> new Given(old.track, Math.min(old.fromPlace, place)));
        if (given.size() > MOST) {
            given.pollFirstEntry();
        }
        return settled.track;
    }
}
