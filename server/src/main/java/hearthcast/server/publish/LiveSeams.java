package hearthcast.server.publish;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the discontinuity numbers of a title's playlists in step, as RFC 8216, 6.2.4, asks. Each restart adds one to the
 * encoder's own, and a playlist that is new or has been away takes on what the others add. Thread-safe.
 */
final class LiveSeams {
    /** A playlist's newest segment: the encoder's number, what is added to its count, and when it was taken. */
    record Edge(long number, long added, long takenMs) {}

    private final Map<String, Edge> edges = new HashMap<>();

    synchronized void onTaken(String path, Edge edge) {
        edges.put(path, edge);
    }

    /**
     * What to add for a playlist that starts a run with the encoder's segments {@code first} to {@code last}. Null unless
     * it is new, or another has gone on without it and is among those segments.
     */
    synchronized @Nullable Long addedFor(String path, long first, long last, int segmentMs) {
        Edge own = edges.get(path);
        Optional<Edge> latest = edges.values().stream()
                .filter(other -> own == null
                        || (other.takenMs > own.takenMs + segmentMs * 3L / 2
                                && other.number >= first - 1
                                && other.number <= last + 1))
                .max(Comparator.comparingLong(Edge::takenMs).thenComparingLong(Edge::added));
        return latest.map(Edge::added).orElse(null);
    }
}
