package hearthcast.server.publish;

import hearthcast.server.publish.Rendition.Segment;
import java.util.List;

/** How much of what a live source already lists the edge waits for. See {@link LiveHistory} for the rest. */
final class LiveBacklog {
    /** What is kept of one that is too long: enough for a player that starts three long segments from the edge. */
    static final long KEPT_MS = 40_000;

    /** An encoder that was started a little before its publisher loses nothing. */
    static final long MOST_AT_START_MS = 60_000;

    /** Nor does an outage that players may sit out. */
    static final long MOST_MS = 600_000;

    private LiveBacklog() {}

    /** How many of the first of these are left out. */
    static int stale(List<Segment> waiting, long mostMs) {
        if (waiting.stream().mapToLong(Segment::durationMs).sum() <= mostMs) {
            return 0;
        }
        int stale = waiting.size();
        for (long keptMs = 0; keptMs < KEPT_MS; ) {
            keptMs += waiting.get(--stale).durationMs();
        }
        return stale;
    }
}
