package hearthcast.publisher.live;

import hearthcast.publisher.read.Rendition.Segment;
import java.util.List;

/** How much of what a live source already lists the edge waits for. See {@link LiveHistory} for the rest. */
public final class LiveBacklog {
    /** What is kept of one that is too long: enough for a player that starts three long segments from the edge. */
    public static final long KEPT_MS = 40_000;

    /** An encoder that was started a little before its publisher loses nothing. */
    public static final long MOST_AT_START_MS = 60_000;

    /** Nor does an outage that players may sit out. */
    public static final long MOST_MS = 600_000;

    /** The rest is read in turns. A new segment waits for the one under way, which ends after so many bytes or files. */
    public static final int TURN_BYTES = 256 << 10;

    public static final int LOCAL_TURN = 64;
    public static final int FETCHED_TURN = 2;

    /** A source that fails is asked again later, and the segment is given up after so many tries while the source was up. */
    public static final int TRIES = 3;

    private LiveBacklog() {}

    /** How many of the first of these are left out. */
    public static int stale(List<Segment> waiting, long mostMs) {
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
