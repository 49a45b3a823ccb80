package hearthcast.raft;

import java.time.Duration;

/** Notices an index that has further to go and does not move. One thread looks; any may ask. */
final class Stall {
    static final Duration STORING = Duration.ofSeconds(4);

    /** A commit takes up to four syncs in a row, so this allows for disks that are each just within the limit above. */
    static final Duration COMMITTING = STORING.multipliedBy(4);

    /** Time in which nobody looked, as in a pause of the process, says nothing about the disk. */
    private static final Duration LONGEST_STEP = Duration.ofMillis(500);

    private final Duration limit;
    private long reachedIndex = Long.MIN_VALUE;
    private long lookedAtNs;
    private volatile long stuckNs;

    Stall(Duration limit) {
        this.limit = limit;
    }

    void look(long reached, long wanted, long nowNs) {
        boolean isStuck = reached < wanted && reached == reachedIndex;
        stuckNs = isStuck ? stuckNs + Math.min(nowNs - lookedAtNs, LONGEST_STEP.toNanos()) : 0;
        reachedIndex = reached;
        lookedAtNs = nowNs;
    }

    boolean isOverLimit() {
        return stuckNs > limit.toNanos();
    }
}
