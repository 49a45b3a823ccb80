package hearthcast.raft;

/** What is known of a group outside it. Three replicas whose folders are as they were founded have nothing else to go by. */
public enum Repute {
    /** Nobody has answered yet. */
    UNKNOWN,
    NEW,
    HAS_RUN,
    /** The operator has said that it begins from nothing, whether or not it has run. */
    BEGINS_ANEW
}
