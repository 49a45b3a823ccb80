package hearthcast.core.viewer;

/** The requester of a relay's copy, which asks only the shard that directs it. */
public interface Relayed extends Requester {
    long shard();
}
