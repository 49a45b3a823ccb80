package hearthcast.raft;

import java.time.Duration;

/** Notices a log that has entries to store and stores none. One thread looks; any may ask. */
final class Stall {
    static final Duration LIMIT = Duration.ofSeconds(4);

    /** Time in which nobody looked, as in a pause of the process, says nothing about the disk. */
    private static final Duration LONGEST_STEP = Duration.ofMillis(500);

    private long storedIndex = Long.MIN_VALUE;
    private long lookedAtNs;
    private volatile long stuckNs;

    void look(long stored, long wanted, long nowNs) {
        boolean isStuck = stored < wanted && stored == storedIndex;
        stuckNs = isStuck ? stuckNs + Math.min(nowNs - lookedAtNs, LONGEST_STEP.toNanos()) : 0;
        storedIndex = stored;
        lookedAtNs = nowNs;
    }

    boolean isOverLimit() {
        return stuckNs > LIMIT.toNanos();
    }
}
