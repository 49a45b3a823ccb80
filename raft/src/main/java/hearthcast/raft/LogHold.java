package hearthcast.raft;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Keeps a leader's log for a follower that has fetched its snapshot, until that follower has caught up. Otherwise one that
 * loads slowly would find the log gone, and fetch another for ever. Thread-safe.
 */
final class LogHold {
    /** Time enough for the largest snapshot on the slowest link. */
    static final Duration PATIENCE = Duration.ofMinutes(30);

    static final long NONE = Long.MAX_VALUE;

    private final Map<Integer, Long> storedSince = new HashMap<>();
    private long heldFrom = NONE;
    private long movedAtNs;

    synchronized void onSnapshotSent(long index, long nowNs) {
        storedSince.clear();
        heldFrom = index;
        movedAtNs = nowNs;
    }

    synchronized void onStored(int follower, long index, long nowNs) {
        storedSince.put(follower, index);
        if (heldFrom != NONE && isEachHeard() && Collections.min(storedSince.values()) > heldFrom) {
            heldFrom = Collections.min(storedSince.values());
            movedAtNs = nowNs;
        }
    }

    /** The last entry that may go. The hold ends once both followers are past the latest snapshot, or one stands still. */
    synchronized long limit(long latestSnapshot, BooleanSupplier canHold, long nowNs) {
        boolean isCaughtUp = isEachHeard() && heldFrom > latestSnapshot;
        if (heldFrom != NONE && (isCaughtUp || nowNs - movedAtNs > PATIENCE.toNanos() || !canHold.getAsBoolean())) {
            heldFrom = NONE;
        }
        return heldFrom;
    }

    private boolean isEachHeard() {
        return storedSince.size() == ReplicaConfig.MEMBERS - 1;
    }
}
