package hearthcast.server.publish;

import hearthcast.server.publish.Rendition.Segment;
import java.util.List;

/** How much of what a live source already lists the edge waits for. See {@link LiveHistory} for the rest. */
final class LiveBacklog {
    /** What is kept of one that is too long: enough for a player that starts three long segments from the edge. */
    static final long KEPT_MS = 40_000;

    /** An encoder that was started a little before its publisher loses nothing. */
    private static final long MOST_AT_START_MS = 60_000;

    /** Nor does an outage that players may sit out. */
    private static final long MOST_MS = 600_000;

    private LiveBacklog() {}

    /** @param starting whether nothing of this run has been published */
    static boolean isTooLong(long backlogMs, boolean starting) {
        return backlogMs > (starting ? MOST_AT_START_MS : MOST_MS);
    }

    /** How many of the first of these are left out. */
    static int stale(List<Segment> waiting, boolean starting) {
        if (!isTooLong(waiting.stream().mapToLong(Segment::durationMs).sum(), starting)) {
            return 0;
        }
        int stale = waiting.size();
        for (long keptMs = 0; keptMs < KEPT_MS; ) {
            keptMs += waiting.get(--stale).durationMs();
        }
        return stale;
    }
}
