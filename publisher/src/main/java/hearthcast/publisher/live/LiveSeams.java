package hearthcast.publisher.live;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the discontinuity numbers of a title's playlists in step, as RFC 8216, 6.2.4, asks. Each restart adds one to the
 * encoder's own, and a playlist that is new or has been away takes on what the others add. Thread-safe.
 */
public final class LiveSeams {
    /** What an update did about a restart, its own or another playlist's. */
    public enum Seam {
        NONE,
        MARKED,
        /** It took on the other playlists' count. */
        JOINED
    }

    /** A playlist's newest segment: the encoder's number, what is added to its count, and when it was taken. */
    public record Edge(long number, long added, long takenMs) {}

    /** The count of discontinuities to come up to, and the encoder's number from which on. */
    public record Owed(long discontinuities, long from) {
        public static final Owed NOTHING = new Owed(0, 0);
    }

    /** The encoder's number that a playlist was to take next, and the one that it went on with. */
    public record Skip(long from, long to) {
        /** A sibling may be a segment or two behind. */
        boolean passes(long number) {
            return from >= 0 && from < to && number >= from - 2 && number <= to;
        }
    }

    private final Map<String, Edge> edges = new HashMap<>();

    /** How many restarts each playlist has counted, the most that any has, and since when. */
    private final Map<String, Integer> counted = new HashMap<>();

    private int most;
    private long mostSinceMs;
    private long mostDiscontinuities;
    private Skip mostSkip = new Skip(0, 0);
    /** The last {@link #clearance}, and the count of discontinuities that it was for. */
    private long clearance;

    private long clearedAt = -1;

    /**
     * A playlist that goes on as before has to count another's restart, as when a backup stream has an encoder of its
     * own. One that listed its newest segment before that may be about to restart too. One that still lists what the other
     * has missed counts it at the same segment.
     *
     * @param from the number that it takes next
     * @param last the last that it lists
     */
    public synchronized Owed owedBy(String path, long from, long last, long sightedMs) {
        boolean listsSkipped = mostSkip.passes(from) && last + 2 >= mostSkip.to;
        return counted.getOrDefault(path, 0) < most && (listsSkipped || sightedMs > mostSinceMs)
                ? new Owed(mostDiscontinuities, listsSkipped ? mostSkip.to : 0)
                : Owed.NOTHING;
    }

    /** Another publisher had counted so many restarts for it, and may have died before the other playlists had theirs. */
    public synchronized void adopt(String path, int restarts, long discontinuities) {
        counted.put(path, restarts);
        mostDiscontinuities = restarts > most ? discontinuities : mostDiscontinuities;
        most = Math.max(most, restarts);
    }

    public synchronized int restarts(String path) {
        return counted.getOrDefault(path, 0);
    }

    public synchronized void onSeam(String path, Seam seam, Skip skip, long discontinuities, long nowMs) {
        int count = seam == Seam.JOINED ? most : counted.getOrDefault(path, 0) + (seam == Seam.MARKED ? 1 : 0);
        counted.put(path, count);
        mostSinceMs = count > most ? nowMs : mostSinceMs;
        mostDiscontinuities = count > most ? discontinuities : mostDiscontinuities;
        mostSkip = count > most ? skip : mostSkip;
        most = Math.max(most, count);
    }

    /**
     * How far a new run's numbers are to be ahead of the encoder's, if they would be so far. The first playlist decides for all.
     *
     * @param length that of its window
     */
    public synchronized long clearance(long discontinuities, long ahead, int length) {
        if (discontinuities != clearedAt) {
            clearedAt = discontinuities;
            clearance = ahead < length ? 2L * length : 0;
        }
        return clearance;
    }

    public synchronized void onTaken(String path, Edge edge) {
        edges.put(path, edge);
    }

    /**
     * What to add for a playlist that starts a run with the encoder's segments {@code first} to {@code last}. Null unless
     * it is new, or another has gone on without it and is among those segments.
     */
    public synchronized @Nullable Long addedFor(String path, long first, long last, int segmentMs) {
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
