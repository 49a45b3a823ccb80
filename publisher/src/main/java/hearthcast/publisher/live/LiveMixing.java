package hearthcast.publisher.live;

import hearthcast.origin.format.Framing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds which live ladders' rungs can be mixed in one stream, from every segment that is placed. Rungs are compared by sequence,
 * as homes mix them. A segment that does not fit may stay in the window for hours, so it ends its ladder's mixing. Thread-safe.
 */
final class LiveMixing {
    private final int mostSegments;

    /** By ladder and sequence, a checksum of the framing that came first. */
    private final Map<String, NavigableMap<Integer, Integer>> framings = new HashMap<>();

    private final Set<String> unfit = new HashSet<>();

    /** @param mostSegments in a window */
    LiveMixing(int mostSegments) {
        this.mostSegments = mostSegments;
    }

    synchronized void onSegment(String ladder, int sequence, Optional<Framing> framing) {
        NavigableMap<Integer, Integer> known = framings.computeIfAbsent(ladder, _ -> new TreeMap<>());
        if (framing.map(Framing::checksum)
                .filter(own -> own.equals(known.computeIfAbsent(sequence, _ -> own)))
                .isEmpty()) {
            unfit.add(ladder);
        }
        known.headMap(sequence - mostSegments).clear();
    }

    synchronized boolean isFit(String ladder) {
        return !unfit.contains(ladder);
    }
}
