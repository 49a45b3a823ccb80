package hearthcast.raft;

/** A replica could not see a request through. A command may still commit, so retry only those that are idempotent. */
public final class ReplicaUnavailable extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public enum Reason {
        NOT_LEADER,
        OVERLOADED
    }

    private final Reason reason;
    private final int leader;

    public ReplicaUnavailable(Reason reason, int leader) {
        super(reason == Reason.OVERLOADED ? "too many commands in flight" : "not the leader", null, false, false);
        this.reason = reason;
        this.leader = leader;
    }

    public Reason reason() {
        return reason;
    }

    /** The replica to try instead, or -1 if none is known. */
    public int leader() {
        return leader;
    }
}
