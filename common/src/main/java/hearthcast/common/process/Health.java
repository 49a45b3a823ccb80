package hearthcast.common.process;

/**
 * What a replica is doing.
 *
 * @param detail one line for the operator: what it waits for and what to do about it, or empty
 * @param leader the leader's index, or -1 if none is known
 * @param snapshots how many snapshots this process has written
 */
public record Health(
        State state,
        String detail,
        int leader,
        long term,
        long commitIndex,
        long appliedIndex,
        long snapshotIndex,
        long snapshots) {
    /** `recover` moves the term to the next multiple of this, which elections alone would take decades to reach. */
    public static final long TERMS_PER_RECOVERY = 1_000_000_000;

    public enum State {
        /** Takes no part: it has not heard from both other replicas, or its disk cannot be written. */
        WAITING,
        /** Receives the log, but may still lack entries that it acknowledged before it started. */
        CATCHING_UP,
        FOLLOWER,
        LEADER,
        /** Stopped for good. */
        FAILED
    }

    /** Rises before any leader serves that may lack acknowledged entries. A restore sets it back to 0. */
    public long recoveries() {
        return term / TERMS_PER_RECOVERY;
    }

    /** Whether this replica is a full member of a group that has a leader. */
    public boolean isServing() {
        return state == State.LEADER || (state == State.FOLLOWER && leader >= 0);
    }
}
